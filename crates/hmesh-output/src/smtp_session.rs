//! One SMTP connection, on which the server accepts or refuses each recipient by itself.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, anyhow};
use lettre::Address;
use lettre::transport::smtp::Error;
use lettre::transport::smtp::authentication::{Credentials, DEFAULT_MECHANISMS};
use lettre::transport::smtp::client::{AsyncSmtpConnection, Tls};
use lettre::transport::smtp::commands::{Data, Mail, Rcpt};
use lettre::transport::smtp::extension::{ClientId, MailBodyParameter, MailParameter};

use crate::progress::ConnectionProgress;
use crate::{CONNECT_TIMEOUT, DeliveryFailure, FailureKind, SEND_TIMEOUT};

/// A server may scan a message before it answers, and gets it again after a timeout (RFC 5321, 4.5.3.2.6).
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(120);
const QUIT_TIMEOUT: Duration = Duration::from_secs(1);
/// RFC 821's reply for too many recipients, which is temporary (RFC 5321, 4.5.3.1.10).
const TOO_MANY_RECIPIENTS: u16 = 552;
const START_MAIL_INPUT: u16 = 354;

impl From<Error> for DeliveryFailure {
    fn from(error: Error) -> Self {
        match (error.is_permanent(), error.is_transient()) {
            (true, _) => Self::from_refusal(error.into()),
            (_, true) => anyhow!(error).into(),
            _ => Self::from_connect_error(error.into()),
        }
    }
}

/// How to reach a mail server.
pub struct MailServer {
    pub address: (String, u16),
    pub tls: Tls,
    pub credentials: Option<Credentials>,
}

async fn run_step<T>(
    timeout: Duration,
    step: impl Future<Output = Result<T, DeliveryFailure>>,
) -> Result<T, DeliveryFailure> {
    let build_failure =
        || DeliveryFailure::from_connect_error(anyhow!("no reply within {timeout:?}"));
    (tokio::time::timeout(timeout, step).await).unwrap_or_else(|_| Err(build_failure()))
}

/// Returns this machine's address towards the first of `addresses` that has a route. EHLO needs that or
/// a full domain name (RFC 5321, 4.1.4), and a node's name is neither.
fn find_hello_name(addresses: &[SocketAddr]) -> Option<ClientId> {
    addresses.iter().find_map(|address| {
        let unspecified = match address {
            SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
            SocketAddr::V6(_) => IpAddr::from(Ipv6Addr::UNSPECIFIED),
        };
        // Connecting a UDP socket sends nothing.
        let socket = std::net::UdpSocket::bind((unspecified, 0)).ok()?;
        socket.connect(address).ok()?;
        Some(match socket.local_addr().ok()?.ip() {
            IpAddr::V4(own) => ClientId::Ipv4(own),
            IpAddr::V6(own) => ClientId::Ipv6(own),
        })
    })
}

impl MailServer {
    async fn open_connection(&self) -> Result<AsyncSmtpConnection, DeliveryFailure> {
        let resolve_server = async {
            let addresses = Vec::from_iter(tokio::net::lookup_host(&self.address).await?);
            let name = find_hello_name(&addresses).context("no route to the mail server")?;
            Ok((addresses, name))
        };
        let (addresses, name) =
            (resolve_server.await).map_err(DeliveryFailure::from_connect_error)?;
        let implicit_tls = match &self.tls {
            Tls::Wrapper(parameters) => Some(parameters.clone()),
            _ => None,
        };
        let timeout = Some(CONNECT_TIMEOUT);
        let mut connection =
            AsyncSmtpConnection::connect_tokio1(&addresses[..], timeout, &name, implicit_tls, None)
                .await?;
        if let Tls::Required(parameters) = &self.tls {
            connection.starttls(parameters.clone(), &name).await?;
        }
        if let Some(credentials) = &self.credentials {
            connection.auth(DEFAULT_MECHANISMS, credentials).await?;
        }
        Ok(connection)
    }

    /// Sends `email` to those of `recipients` that the server accepts, and returns the result of each.
    /// After an error, none is known to have it.
    pub async fn send_email(
        &self,
        email: &lettre::Message,
        recipients: &[&Address],
        progress: &ConnectionProgress,
    ) -> Result<Vec<Result<(), DeliveryFailure>>, DeliveryFailure> {
        let (bytes, sender) = (email.formatted(), email.envelope().from());
        let mut parameters = Vec::new();
        let mut addresses = recipients.iter().copied().chain(sender);
        if addresses.any(|address| !AsRef::<str>::as_ref(address).is_ascii()) {
            parameters.push(MailParameter::SmtpUtfEight);
        }
        if !bytes.is_ascii() {
            parameters.push(MailParameter::Body(MailBodyParameter::EightBitMime));
        }
        progress.start_connecting();
        let mut connection = run_step(SEND_TIMEOUT, self.open_connection()).await?;
        progress.finish_connecting();
        let transaction = async {
            let mail = Mail::new(sender.cloned(), parameters);
            let results = run_step(
                SEND_TIMEOUT,
                send_envelope(&mut connection, mail, recipients),
            )
            .await?;
            if results.iter().any(Result::is_ok) {
                run_step(ACCEPTANCE_TIMEOUT, send_content(&mut connection, &bytes)).await?;
            }
            Ok(results)
        };
        let result = transaction.await;
        _ = tokio::time::timeout(QUIT_TIMEOUT, connection.abort()).await;
        result
    }
}

async fn send_envelope(
    connection: &mut AsyncSmtpConnection,
    mail: Mail,
    recipients: &[&Address],
) -> Result<Vec<Result<(), DeliveryFailure>>, DeliveryFailure> {
    connection.command(mail).await?;
    let mut results = Vec::new();
    for &recipient in recipients {
        let Err(error) = connection
            .command(Rcpt::new(recipient.clone(), Vec::new()))
            .await
        else {
            results.push(Ok(()));
            continue;
        };
        let kind = match error.status().map(u16::from) {
            None => return Err(error.into()),
            Some(..500 | TOO_MANY_RECIPIENTS) => FailureKind::Transient,
            Some(_) => FailureKind::Refused,
        };
        let error = anyhow!(error).context(format!("recipient {recipient}"));
        results.push(Err(DeliveryFailure { error, kind }));
    }
    Ok(results)
}

async fn send_content(
    connection: &mut AsyncSmtpConnection,
    bytes: &[u8],
) -> Result<(), DeliveryFailure> {
    let mut reply = connection.command(Data).await?;
    if reply.has_code(START_MAIL_INPUT) {
        reply = connection.message(bytes).await?;
        if u16::from(reply.code()) < 300 {
            return Ok(());
        }
    }
    Err(anyhow!("unexpected reply code {}", reply.code()).into())
}
