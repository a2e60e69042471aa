//! The kinds of input, and how their guarantees differ.

/// How records arrive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Relp,
    SyslogTcp,
    SyslogUdp,
    File,
}

impl Protocol {
    /// Returns the value of the metric label `input`.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Http => "http",
            Self::Relp => "relp",
            Self::SyslogTcp => "syslog_tcp",
            Self::SyslogUdp => "syslog_udp",
            Self::File => "file",
        }
    }

    /// Whether the client sends a batch again if it is not acknowledged.
    pub fn has_client_retries(self) -> bool {
        matches!(self, Self::Http | Self::Relp)
    }

    /// Whether an event without a timestamp gets the time of receipt, which a retry would change.
    pub fn uses_receipt_time(self) -> bool {
        matches!(self, Self::SyslogTcp | Self::SyslogUdp)
    }
}
