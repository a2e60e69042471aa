//! Sends each message as a plain-text e-mail.

use anyhow::{Context, ensure};
use lettre::Address;
use lettre::message::header::{ContentType, HeaderName, HeaderValue};
use lettre::message::{Mailbox, MessageBuilder};
use lettre::transport::smtp::authentication::Credentials;
use lettre::transport::smtp::client::{Certificate, CertificateStore, Tls, TlsParameters};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::config::{OutputConfig, Protocol};
use crate::progress::ConnectionProgress;
use crate::smtp_session::MailServer;
use crate::syslog::decode_host;
use crate::text::{LinkedMessage, Template, replace_control};
use crate::{DeliveryFailure, FailureKind};

const DEFAULT_SUBJECT: &str = "{{ heading }}";
const DEFAULT_BODY: &str =
    "{{ heading }}\n\n{% for line in lines %}{{ line }}\n{% endfor %}\n{{ url }}";

pub struct SmtpSender {
    server: MailServer,
    recipients: Vec<Address>,
    /// Has the sender and the recipients.
    builder: MessageBuilder,
    domain: String,
    template: Template,
}

fn parse_mailbox(key: &str, text: &str) -> anyhow::Result<Mailbox> {
    text.parse()
        .with_context(|| format!("{key}: {text:?} is not an e-mail address"))
}

fn build_tls_parameters(config: &OutputConfig, host: &str) -> anyhow::Result<TlsParameters> {
    let mut builder = TlsParameters::builder(host.to_owned());
    if let Some(path) = &config.ca_file {
        builder = builder.certificate_store(CertificateStore::None);
        for certificate in hmesh_runtime::read_certificates(path)? {
            builder = builder.add_root_certificate(Certificate::from_der(certificate.to_vec())?);
        }
    }
    Ok(builder.build_rustls()?)
}

impl SmtpSender {
    pub fn new(config: &OutputConfig) -> anyhow::Result<Self> {
        let (url, protocol) = (&config.url.url, config.url.protocol);
        let host = decode_host(url)?;
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "put the url's credentials in user and password"
        );
        let (tls, default_port) = match protocol {
            Protocol::SmtpTls => (Tls::Wrapper(build_tls_parameters(config, &host)?), 465),
            Protocol::SmtpStartTls => (Tls::Required(build_tls_parameters(config, &host)?), 587),
            _ => (Tls::None, 25),
        };
        let credentials = match (config.user.clone(), config.password.clone()) {
            (None, None) => None,
            (Some(user), Some(password)) => {
                ensure!(
                    protocol != Protocol::Smtp,
                    "a password needs smtp+starttls:// or smtps://"
                );
                Some(Credentials::new(user, password))
            }
            _ => anyhow::bail!("user and password must be set together"),
        };
        let from = parse_mailbox("from", config.from.as_deref().context("e-mail needs from")?)?;
        ensure!(
            !config.to.is_empty(),
            "e-mail needs to, a list of addresses"
        );
        let automatic = HeaderValue::new(
            HeaderName::new_from_ascii_str("Auto-Submitted"),
            "auto-generated".to_owned(),
        );
        let domain = from.email.domain().to_owned();
        let mut builder = MessageBuilder::new()
            .from(from)
            .header(ContentType::TEXT_PLAIN)
            .raw_header(automatic);
        let mut recipients = Vec::new();
        for recipient in &config.to {
            let mailbox = parse_mailbox("to", recipient)?;
            recipients.push(mailbox.email.clone());
            builder = builder.to(mailbox);
        }
        let mut document = json!({"subject": DEFAULT_SUBJECT, "body": DEFAULT_BODY});
        for (name, text) in config.template.iter().flatten() {
            ensure!(
                document.get(name).is_some() && text.is_string(),
                "the template of an e-mail has the strings subject and body, not {name:?}"
            );
            document[name] = text.clone();
        }
        Ok(Self {
            server: MailServer {
                address: (host, url.port().unwrap_or(default_port)),
                tls,
                credentials,
            },
            recipients,
            builder,
            domain,
            template: Template::compile(document)?,
        })
    }

    fn build_email(&self, linked: &LinkedMessage) -> anyhow::Result<lettre::Message> {
        let document = self.template.render(linked)?;
        let [subject, body] =
            ["subject", "body"].map(|name| document[name].as_str().unwrap_or_default());
        let id = format!("<{}@{}>", linked.message.format_key(), self.domain);
        let subject = String::from_iter(subject.trim().chars().map(replace_control));
        let builder = self.builder.clone().message_id(Some(id)).subject(subject);
        Ok(builder.body(body.to_owned())?)
    }

    /// Returns, for each recipient, the key under which its copy of the message `key` is recorded.
    pub fn list_recipient_keys(&self, key: &str) -> Vec<String> {
        let hash_address = |address: &Address| xxh3_64(address.to_string().as_bytes());
        let hashes = self.recipients.iter().map(hash_address);
        hashes.map(|hash| format!("{key}-to-{hash:016x}")).collect()
    }

    /// Sends the message to the recipients whose keys `accepted_keys` lacks, and adds those that get it.
    /// Returns the permanent refusals if there is no other failure, and some recipient has the message.
    pub async fn send_message(
        &self,
        linked: &LinkedMessage<'_>,
        accepted_keys: &mut Vec<String>,
        progress: &ConnectionProgress,
    ) -> Result<Vec<DeliveryFailure>, DeliveryFailure> {
        let email = self
            .build_email(linked)
            .map_err(DeliveryFailure::from_refusal)?;
        let keys = self.list_recipient_keys(&linked.message.format_key());
        let (keys, recipients): (Vec<_>, Vec<_>) = (keys.into_iter().zip(&self.recipients))
            .filter(|(key, _)| !accepted_keys.contains(key))
            .unzip();
        let results = self
            .server
            .send_email(&email, &recipients, progress)
            .await?;
        let mut failures = Vec::new();
        for (key, result) in keys.into_iter().zip(results) {
            match result {
                Ok(()) => accepted_keys.push(key),
                Err(failure) => failures.push(failure),
            }
        }
        let temporary = (failures.iter()).position(|failure| failure.kind != FailureKind::Refused);
        match temporary.or(accepted_keys.is_empty().then_some(0)) {
            Some(index) => Err(failures.swap_remove(index)),
            None => Ok(failures),
        }
    }
}
