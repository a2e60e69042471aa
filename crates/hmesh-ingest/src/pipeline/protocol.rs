//! The kinds of input, and how their guarantees differ.

/// How records arrive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Otlp,
    Relp,
    Beats,
    SyslogTcp,
    SyslogUdp,
    File,
    /// A replay of lines that another input rejected for their time.
    Deferred {
        is_file: bool,
    },
}

impl Protocol {
    /// Returns the value of the metric label `input`.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Http => "http",
            Self::Relp => "relp",
            Self::Otlp => "otlp",
            Self::Beats => "beats",
            Self::SyslogTcp => "syslog_tcp",
            Self::SyslogUdp => "syslog_udp",
            Self::File => "file",
            Self::Deferred { .. } => "deferred",
        }
    }

    /// Whether the client sends a batch again if it is not acknowledged.
    pub fn has_client_retries(self) -> bool {
        matches!(self, Self::Http | Self::Otlp | Self::Relp | Self::Beats)
    }

    /// Whether a stream is one HTTP request, so that parsers are worth reusing.
    pub fn is_request(self) -> bool {
        matches!(self, Self::Http | Self::Otlp)
    }

    /// Whether equal lines are different events.
    pub fn counts_equal_lines(self) -> bool {
        matches!(self, Self::File | Self::Deferred { is_file: true })
    }

    /// Whether lines that are rejected for their time are kept until the clock is corrected.
    pub fn defers_lines(self) -> bool {
        !matches!(self, Self::Http | Self::Deferred { .. })
    }

    /// Whether an event without a timestamp gets the time of receipt, which a retry would change.
    pub fn uses_receipt_time(self) -> bool {
        matches!(self, Self::SyslogTcp | Self::SyslogUdp)
    }
}
