//! E-mail over STARTTLS and implicit TLS, with aiosmtpd as the server.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use hmesh_alerts::testing::{build_alert, submit_alert};

use super::tests::{build_config, build_queue, open_store, run_until, wait_for_count};
use super::*;

const SERVER_SCRIPT: &str = include_str!("../../../tests/system/node/mail_server.py");

struct MailServer {
    process: Child,
    port: u16,
}

impl MailServer {
    fn start(directory: &Path, scheme: &str) -> Self {
        // Debian's package is installed for this interpreter.
        let mut command = Command::new("/usr/bin/python3");
        command
            .args(["-c", SERVER_SCRIPT, scheme])
            .current_dir(directory);
        let mut process = command
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let line = BufReader::new(process.stdout.take().unwrap())
            .lines()
            .next();
        let port = line.unwrap().unwrap().parse().unwrap();
        Self { process, port }
    }
}

impl Drop for MailServer {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn read_emails(directory: &Path) -> Vec<String> {
    let entries = directory.join("mail/new").read_dir().into_iter().flatten();
    (entries.map(|entry| std::fs::read_to_string(entry.unwrap().path()).unwrap())).collect()
}

#[tokio::test]
#[ignore = "needs python3-aiosmtpd"]
async fn an_email_over_tls_waits_for_a_trusted_server_and_the_right_password() {
    for scheme in ["smtp+starttls", "smtps"] {
        let directory = tempfile::tempdir().unwrap();
        let (store, path) = (open_store(&directory), directory.path());
        for name in ["server", "other"] {
            let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
            std::fs::write(path.join(format!("{name}.pem")), identity.cert.pem()).unwrap();
            std::fs::write(
                path.join(format!("{name}.key")),
                identity.signing_key.serialize_pem(),
            )
            .unwrap();
        }
        // The plaintext server would accept the password and the e-mail.
        let [server, plaintext_server] =
            [scheme, "smtp"].map(|scheme| MailServer::start(path, scheme));
        let build_output = |host: &str, port: u16, ca_file: Option<&str>, password: &str| {
            let config = OutputConfig {
                ca_file: ca_file.map(|name| path.join(name)),
                from: Some("hmesh@example.com".to_owned()),
                to: vec!["master@example.com".to_owned()],
                user: Some("hmesh".to_owned()),
                password: Some(password.to_owned()),
                ..build_config(format!("{scheme}://{host}:{port}"))
            };
            build_queue(&config, &store, "console").unwrap()
        };
        submit_alert(
            &store,
            0,
            build_alert("ops\r\nBcc: other@example.com\r\n.\r\n", 1),
        );
        for output in [
            build_output("127.0.0.1", server.port, Some("other.pem"), "secret"),
            build_output("127.0.0.1", server.port, None, "secret"),
            build_output("localhost", server.port, Some("server.pem"), "secret"),
            build_output(
                "127.0.0.1",
                plaintext_server.port,
                Some("server.pem"),
                "secret",
            ),
            build_output("127.0.0.1", server.port, Some("server.pem"), "wrong"),
        ] {
            run_until(&output, wait_for_count(&output.failure_count, 1)).await;
            assert_eq!(read_emails(path), [""; 0], "{scheme}");
        }
        let output = build_output("127.0.0.1", server.port, Some("server.pem"), "secret");
        run_until(&output, wait_for_count(&output.sent_count, 1)).await;
        let [email] = &read_emails(path)[..] else {
            panic!("{scheme}: expected one e-mail");
        };
        assert!(
            email.contains("X-RcptTo: master@example.com\n") && !email.contains("\nBcc"),
            "{email}"
        );
        assert!(
            email.contains("https://hmesh.example/#incidents/"),
            "{email}"
        );
    }
}
