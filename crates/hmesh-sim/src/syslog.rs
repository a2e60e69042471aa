//! Events that arrive as syslog lines, whose copies can have another host or be a repeat summary.

use hmesh_correlate::{BusyKeys, Extractor, Observation};
use hmesh_event::Parser;
use hmesh_oracle::Host;
use hmesh_proto::{Mesh, Timestamp};

use crate::Event;
use crate::workload::EPOCH_MS;

/// The time from an event to its summary, and from the previous equal line to the event.
pub const SUMMARY_DELAY_MS: i64 = 1000;
const RELAY_HOST: Host = Host::Name(99);

/// How a request's events are logged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LineForm {
    /// Each as a line with its own time and host.
    Full,
    /// Like [`Self::Full`], after a relay has replaced the host.
    Relayed,
    /// Each as `message repeated 1 times`, a second after its time.
    Summarized,
}

impl LineForm {
    /// Returns the host that a copy of `event` names.
    pub(crate) fn get_host(self, event: &Event) -> Host {
        match self {
            Self::Relayed => RELAY_HOST,
            Self::Full | Self::Summarized => event.host,
        }
    }

    /// Returns the observations of `event`, with the identity and the marks that `mesh` gives its line.
    pub(crate) fn extract_observations(
        self,
        event: &Event,
        extractor: &mut Extractor,
        mesh: &mut Mesh,
    ) -> Vec<Observation> {
        let mut message = format!("event {} of {}", event.id, event.entity);
        let (mut parser, mut time_ms) = (Parser::default(), event.time_ms);
        let format_line = |time_ms, message: &str| {
            format!("{} server app[1]: {message}", Timestamp(EPOCH_MS + time_ms))
        };
        if self == Self::Summarized {
            let previous = format_line(time_ms - SUMMARY_DELAY_MS, &message);
            let previous = parser.parse_line(previous.as_bytes(), EPOCH_MS);
            previous
                .ok()
                .flatten()
                .expect("the line is an event")
                .record_match();
            message = format!("message repeated 1 times: [ {message}]");
            time_ms += SUMMARY_DELAY_MS;
        }
        let line = format_line(time_ms, &message);
        let line = parser.parse_line(line.as_bytes(), EPOCH_MS);
        let line = line.ok().flatten().expect("the line is an event");
        let host = self.get_host(event);
        let mut observations = Event {
            time_ms,
            host,
            ..*event
        }
        .extract_observations(extractor);
        for (observation, fingerprint) in observations.iter_mut().zip(line.get_fingerprints()) {
            observation.fingerprint = fingerprint;
        }
        if let Some(summary) = line.record_match() {
            let busy_keys = &mut BusyKeys::default();
            mesh.identify_repeats(&summary, &|_, _| false, &[], busy_keys, &mut observations);
        }
        observations
    }
}
