//! Sends each message as a plain-text e-mail.

use anyhow::{Context, anyhow, ensure};
use lettre::message::header::{ContentType, HeaderName, HeaderValue};
use lettre::message::{Mailbox, MessageBuilder};
use lettre::transport::smtp::authentication::Credentials;
use lettre::transport::smtp::client::{Certificate, CertificateStore, Tls, TlsParameters};
use lettre::transport::smtp::extension::ClientId;
use lettre::{AsyncSmtpTransport, AsyncTransport, Tokio1Executor};
use serde_json::json;

use crate::config::{OutputConfig, Protocol};
use crate::syslog::decode_host;
use crate::text::{LinkedMessage, Template, replace_control};
use crate::{CONNECT_TIMEOUT, DeliveryFailure, FailureKind, SEND_TIMEOUT};

const DEFAULT_SUBJECT: &str = "{{ heading }}";
const DEFAULT_BODY: &str =
    "{{ heading }}\n\n{% for line in lines %}{{ line }}\n{% endfor %}\n{{ url }}";

pub struct SmtpSender {
    transport: AsyncSmtpTransport<Tokio1Executor>,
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
    pub fn new(config: &OutputConfig, host_name: &str) -> anyhow::Result<Self> {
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
        let mut transport = AsyncSmtpTransport::<Tokio1Executor>::builder_dangerous(host)
            .port(url.port().unwrap_or(default_port))
            .hello_name(ClientId::Domain(host_name.to_owned()))
            .timeout(Some(CONNECT_TIMEOUT))
            .tls(tls);
        match (config.user.clone(), config.password.clone()) {
            (None, None) => {}
            (Some(user), Some(password)) => {
                ensure!(
                    protocol != Protocol::Smtp,
                    "a password needs smtp+starttls:// or smtps://"
                );
                transport = transport.credentials(Credentials::new(user, password));
            }
            _ => anyhow::bail!("user and password must be set together"),
        }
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
        for recipient in &config.to {
            builder = builder.to(parse_mailbox("to", recipient)?);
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
            transport: transport.build(),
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

    pub async fn send_message(&self, linked: &LinkedMessage<'_>) -> Result<(), DeliveryFailure> {
        let email = self
            .build_email(linked)
            .map_err(DeliveryFailure::from_refusal)?;
        match tokio::time::timeout(SEND_TIMEOUT, self.transport.send(email)).await {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(error)) if error.is_permanent() => {
                Err(DeliveryFailure::from_refusal(error.into()))
            }
            Ok(Err(error)) if error.is_transient() => Err(DeliveryFailure {
                error: error.into(),
                kind: FailureKind::Transient,
            }),
            Ok(Err(error)) => Err(DeliveryFailure::from_connect_error(error.into())),
            Err(_) => Err(DeliveryFailure::from_connect_error(anyhow!(
                "no reply within {SEND_TIMEOUT:?}"
            ))),
        }
    }
}
