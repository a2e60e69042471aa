//! A webhook and a mail server that confirm each message when the test has dropped it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use crate::harness::RECOVERY_TIMEOUT;

/// The mail server refuses this recipient permanently.
pub const UNKNOWN_RECIPIENT: &str = "former@example.com";
/// The mail server defers this recipient once.
pub const GREYLISTED_RECIPIENT: &str = "late@example.com";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReceiverKind {
    Webhook,
    Mail,
}

/// A message. Its receiver confirms it when this is dropped.
#[derive(Debug, Default)]
pub struct Delivery {
    pub key: String,
    /// The name of the node or console, which the template of [`MockReceiver::format_section`] states.
    pub sender: String,
    pub recipients: Vec<String>,
    confirmation: Option<Sender<()>>,
}

pub struct MockReceiver {
    kind: ReceiverKind,
    address: SocketAddr,
    deliveries: Receiver<Delivery>,
}

/// Passes `delivery` to the test, and returns when it may be confirmed.
fn submit_delivery(mut delivery: Delivery, text: &str, deliveries: &Sender<Delivery>) {
    let (confirmation, dropped) = mpsc::channel();
    let name = text
        .split("sent-by(")
        .nth(1)
        .and_then(|rest| rest.split(')').next());
    (delivery.sender, delivery.confirmation) = (name.unwrap_or("").into(), Some(confirmation));
    _ = deliveries.send(delivery);
    _ = dropped.recv();
}

/// Returns the lines before `terminator`, or `None` if the stream ends first.
fn read_lines(reader: &mut impl BufRead, terminator: &str) -> Option<Vec<String>> {
    let mut lines = Vec::new();
    for line in reader.lines() {
        match line.ok()? {
            line if line == terminator => return Some(lines),
            line => lines.push(line),
        }
    }
    None
}

fn find_header<'a>(lines: &'a [String], prefix: &str) -> Option<&'a str> {
    lines.iter().find_map(|line| line.strip_prefix(prefix))
}

fn serve_http(mut stream: &TcpStream, deliveries: &Sender<Delivery>) -> Option<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let head = read_lines(&mut reader, "")?;
        let mut body = vec![0; find_header(&head, "content-length: ")?.parse().ok()?];
        reader.read_exact(&mut body).ok()?;
        let key = find_header(&head, "idempotency-key: ")?.into();
        let delivery = Delivery {
            key,
            ..Delivery::default()
        };
        submit_delivery(delivery, &String::from_utf8_lossy(&body), deliveries);
        (stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")).ok()?;
    }
}

fn serve_smtp(
    mut stream: &TcpStream,
    deliveries: &Sender<Delivery>,
    has_deferred: &AtomicBool,
) -> Option<()> {
    let (mut reader, mut recipients, mut reply) = (BufReader::new(stream), Vec::new(), "220 mail");
    loop {
        stream.write_all(format!("{reply}\r\n").as_bytes()).ok()?;
        let line = (&mut reader).lines().next()?.ok()?;
        let argument = line.split(['<', '>']).nth(1).unwrap_or("");
        reply = match (line.get(..4)?, argument) {
            // Postfix's `reject_non_fqdn_helo_hostname`.
            ("EHLO", _) if !line.contains(['.', '[']) => "504 need a full name",
            ("RCPT", UNKNOWN_RECIPIENT) => "550 no such user",
            ("RCPT", GREYLISTED_RECIPIENT) if !has_deferred.swap(true, Relaxed) => "450 try again",
            ("RCPT", _) => {
                recipients.push(argument.to_owned());
                "250 ok"
            }
            ("DATA", _) => {
                stream.write_all(b"354 continue\r\n").ok()?;
                let lines = read_lines(&mut reader, ".")?;
                let text = lines.join("\n");
                let id = text.split("Message-ID:").nth(1)?.split(['<', '@']).nth(1)?;
                let (key, recipients) = (id.into(), std::mem::take(&mut recipients));
                let delivery = Delivery {
                    key,
                    recipients,
                    ..Delivery::default()
                };
                submit_delivery(delivery, &text, deliveries);
                "250 queued"
            }
            _ => "250 ok",
        };
    }
}

impl MockReceiver {
    pub fn start(kind: ReceiverKind) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (sender, deliveries)) = (listener.local_addr().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let (sender, has_deferred) = (&sender, &AtomicBool::new(false));
            std::thread::scope(|scope| {
                for stream in listener.incoming().flatten() {
                    scope.spawn(move || match kind {
                        ReceiverKind::Webhook => serve_http(&stream, sender),
                        ReceiverKind::Mail => serve_smtp(&stream, sender, has_deferred),
                    });
                }
            });
        });
        Self {
            kind,
            address,
            deliveries,
        }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the section of an output of `sender` to this receiver, for the messages of the kind `include`.
    pub fn format_section(&self, sender: &str, include: &str) -> String {
        let (address, kind) = (self.address, self.kind);
        let receiver = match kind {
            ReceiverKind::Webhook => format!("url = 'http://{address}/'"),
            ReceiverKind::Mail => {
                format!(
                    "url = 'smtp://{address}'\nfrom = 'hmesh@example.com'\nto = ['soc@example.com']"
                )
            }
        };
        let template = format!("template = {{ subject = 'sent-by({sender})' }}");
        format!("[[output]]\nname = '{kind:?}'\ninclude = ['{include}']\n{template}\n{receiver}")
    }

    pub fn try_receive(&self, timeout: Duration) -> Option<Delivery> {
        self.deliveries.recv_timeout(timeout).ok()
    }

    #[track_caller]
    pub fn receive_delivery(&self) -> Delivery {
        let delivery = self.try_receive(3 * RECOVERY_TIMEOUT);
        delivery.unwrap_or_else(|| panic!("the {:?} receiver got no further message", self.kind))
    }
}
