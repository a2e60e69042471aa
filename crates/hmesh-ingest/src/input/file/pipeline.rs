//! Passes the lines of files to the node's ingest path, with the settings of their spans.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hmesh_event::{SourceSettings, TimeZone};
use jiff::fmt::temporal::{DateTimeParser, DateTimePrinter};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::registry::Settings;
use super::rotation::list_log_paths;
use crate::input::Input;
use crate::pipeline::{Batch, DropReason, EventStream, Protocol};

/// Leaves time to sync the registry within the service's shutdown timeout.
pub const SHUTDOWN_GRACE_TIME: Duration = Duration::from_secs(2);

/// The destination of one input's lines.
pub trait Pipeline {
    type Sink: LineSink;

    /// Returns the settings that lines of the log `log_path` get if they are first read now.
    fn get_settings(&self, log_path: &Path) -> Settings;

    fn create_sink(&self, settings: &Settings) -> Self::Sink;

    fn count_drop(&self, reason: DropReason);
}

/// Receives the lines of one file.
pub trait LineSink {
    /// Restores the parser's state from `lines`, which were ingested earlier.
    fn replay_lines(&mut self, lines: &[u8]);

    /// Makes the evidence in `lines` durable. The sink is not used after an error.
    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<()>;
}

/// The content of a [`Settings`].
#[derive(Serialize, Deserialize)]
struct StoredSettings {
    /// An IANA name, a POSIX rule or an offset.
    time_zone: String,
    #[serde(flatten)]
    source: SourceSettings,
}

pub struct IngestorPipeline {
    input: Input,
    /// The last zone that was encoded, and its encoding.
    encoded_zone: Mutex<Option<(TimeZone, String)>>,
}

impl IngestorPipeline {
    pub fn new(input: Input) -> Self {
        Self {
            input,
            encoded_zone: Mutex::new(None),
        }
    }

    fn get_time_zone(&self) -> (TimeZone, String) {
        let zone =
            (self.input.time_zone.clone()).unwrap_or_else(|| self.input.ingestor.get_time_zone());
        let mut encoded = self.encoded_zone.lock();
        encoded.take_if(|(previous, _)| *previous != zone);
        let encode_zone = || {
            let text = encode_time_zone(&zone, &crate::pipeline::get_system_zone_path());
            (zone, text)
        };
        encoded.get_or_insert_with(encode_zone).clone()
    }
}

/// A zone has no name if `tzif_path`, such as `/etc/localtime`, is a copy and no link. The last line
/// of that file is a POSIX rule for the present.
fn encode_time_zone(zone: &TimeZone, tzif_path: &Path) -> String {
    let offset = zone.to_offset(jiff::Timestamp::now());
    let read_rule = || {
        let bytes = std::fs::read(tzif_path).ok()?;
        let rule = str::from_utf8(bytes.rsplit(|byte| *byte == b'\n').nth(1)?).ok()?;
        let rule_offset = TimeZone::posix(rule)
            .ok()?
            .to_offset(jiff::Timestamp::now());
        (rule_offset == offset).then(|| rule.to_owned())
    };
    let print_zone = |zone: &TimeZone| DateTimePrinter::new().time_zone_to_string(zone).ok();
    (print_zone(zone).or_else(read_rule))
        .or_else(|| print_zone(&TimeZone::fixed(offset)))
        .unwrap_or_default()
}

fn decode_time_zone(text: &str) -> Option<TimeZone> {
    DateTimeParser::new().parse_time_zone(text).ok()
}

impl Pipeline for IngestorPipeline {
    type Sink = StreamSink;

    fn get_settings(&self, log_path: &Path) -> Settings {
        // The pattern may match a rotation too, which has the format of its log.
        let declared = &self.input.settings;
        let mut paths = [log_path.to_owned()]
            .into_iter()
            .chain(list_log_paths(log_path));
        let path =
            paths.find(|path| (declared.formats.find_format(&path.to_string_lossy())).is_some());
        let settings = StoredSettings {
            time_zone: self.get_time_zone().1,
            source: declared.for_file(path.as_deref().unwrap_or(log_path)),
        };
        let json = serde_json::to_string(&settings).expect("the settings have only string keys");
        json.into()
    }

    fn create_sink(&self, settings: &Settings) -> StreamSink {
        let (mut zone, zone_text) = self.get_time_zone();
        let source = match serde_json::from_str::<StoredSettings>(settings) {
            Ok(stored) => {
                if stored.time_zone != zone_text {
                    zone = decode_time_zone(&stored.time_zone).unwrap_or(zone);
                }
                Arc::new(stored.source)
            }
            Err(error) => {
                tracing::warn!(%error, "cannot decode the settings of a file's lines; using the present ones");
                self.input.settings.clone()
            }
        };
        let mut stream = self.input.ingestor.open_stream(Protocol::File, Some(zone));
        stream.settings = source;
        StreamSink {
            stream,
            shutdown: self.input.shutdown.clone(),
        }
    }

    fn count_drop(&self, reason: DropReason) {
        self.input.ingestor.count_drop(reason);
    }
}

pub struct StreamSink {
    stream: EventStream,
    shutdown: CancellationToken,
}

impl LineSink for StreamSink {
    fn replay_lines(&mut self, lines: &[u8]) {
        self.stream.replay_lines(lines);
    }

    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<()> {
        let ingestion = self.stream.ingest_batch(Batch::from_lines(lines.into()));
        let result = Handle::current().block_on(run_until_shutdown(&self.shutdown, ingestion));
        (result.ok_or(io::ErrorKind::Interrupted)?)
            .map(drop)
            .map_err(io::Error::other)
    }
}

/// Starts no `ingestion` after `shutdown`, but gives one in progress [`SHUTDOWN_GRACE_TIME`]. Its
/// observations may already be submitted, and the saved checkpoint should cover them.
async fn run_until_shutdown<T>(
    shutdown: &CancellationToken,
    ingestion: impl Future<Output = T>,
) -> Option<T> {
    if shutdown.is_cancelled() {
        return None;
    }
    let mut ingestion = std::pin::pin!(ingestion);
    match shutdown.run_until_cancelled(&mut ingestion).await {
        Some(result) => Some(result),
        None => tokio::time::timeout(SHUTDOWN_GRACE_TIME, ingestion)
            .await
            .ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_shutdown_lets_the_block_in_progress_finish_and_starts_no_other() {
        for (sync_ms, expected) in [(500, Some(())), (4000, None)] {
            let shutdown = CancellationToken::new();
            let ingestion = async {
                shutdown.cancel();
                tokio::time::sleep(Duration::from_millis(sync_ms)).await;
            };
            assert_eq!(run_until_shutdown(&shutdown, ingestion).await, expected);
            assert_eq!(run_until_shutdown(&shutdown, async {}).await, None);
        }
    }

    #[test]
    fn a_stored_zone_keeps_its_offsets_in_summer_and_winter() {
        let rule = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let fixed = TimeZone::fixed(jiff::tz::offset(-7));
        let named = TimeZone::get("Asia/Kolkata").unwrap();
        for zone in [rule, fixed, named, TimeZone::UTC, TimeZone::unknown()] {
            let text = encode_time_zone(&zone, Path::new(""));
            for time in ["2027-01-08T00:00Z", "2027-07-08T00:00Z"] {
                let time = time.parse().unwrap();
                let decoded = decode_time_zone(&text).expect(&text);
                assert_eq!(decoded.to_offset(time), zone.to_offset(time), "{text}");
            }
        }
    }
}
