//! `hmesh send`: replays log files to a node over HTTP.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_console::{ApiClient, StatusError};
use hmesh_event::{
    DeclaredHost, Format, MAX_LINE_BYTES, ParseError, Parser, ParserOptions, SourceSettings,
    TimeZone,
};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::{SignedDuration, Timestamp};
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use super::log_file::{RejectionLog, open_lines};
use super::server::ServerArguments;

const BATCH_BYTES: usize = 1 << 20;
/// Bounds the `#` lines of a Zeek header, which every request repeats.
const MAX_HEADER_BYTES: usize = 64 << 10;
const HALF_YEAR_MS: i64 = 183 * 86_400_000;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// The arguments of `hmesh send`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Log files in any supported format, one event a line. gzip, bzip2, xz and zstd are decompressed
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Move all events by the same amount, so that the newest one is dated now
    #[arg(long)]
    shift: bool,
    /// Move all events by this amount, such as 720h or -90m
    #[arg(
        long,
        value_name = "DURATION",
        conflicts_with = "shift",
        allow_hyphen_values = true
    )]
    shift_by: Option<SignedDuration>,
    /// The IANA time zone of timestamps that state none [default: the node's; UTC with a shift]
    #[arg(long, value_parser = TimeZone::get)]
    time_zone: Option<TimeZone>,
    /// The machine that wrote the lines, or * if each line names it
    #[arg(long)]
    host: Option<DeclaredHost>,
    /// The format of every line, such as web_access, cef or json
    #[arg(long, default_value_t)]
    format: Format,
    #[command(flatten)]
    server: ServerArguments,
}

/// Sends every line until it is acknowledged. Fails if lines were rejected and none was accepted.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        files,
        shift,
        mut shift_by,
        mut time_zone,
        host,
        format,
        server,
    } = arguments;
    let mut total_bytes = 0;
    for path in &files {
        let metadata = path.metadata().with_context(|| describe_read_error(path))?;
        ensure!(
            !shift || metadata.is_file(),
            "--shift reads each file twice, but {} is not a regular file; save it first, or pass --shift-by",
            path.display()
        );
        total_bytes += metadata.len();
    }
    let progress = ProgressBar::new(total_bytes)
        .with_style(ProgressStyle::with_template(
            "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}",
        )?)
        .with_finish(ProgressFinish::AndClear);
    if shift || shift_by.is_some() {
        // The node must read the timestamps as they are read here.
        let time_zone = time_zone.get_or_insert(TimeZone::UTC);
        if shift {
            progress.set_message("scanning");
            let duration = compute_shift(&files, time_zone, format, &progress)?;
            progress
                .suspend(|| eprintln!("to send the same events again, pass --shift-by {duration}"));
            progress.reset();
            shift_by = Some(duration);
        }
    }
    let mut query =
        Vec::from_iter(shift_by.map(|duration| ("shift_ms", duration.as_millis().to_string())));
    query.extend(time_zone.map(|zone| ("time_zone", zone.iana_name().unwrap_or("UTC").to_owned())));
    query.extend(host.map(|host| ("host", host.into())));
    query.extend((format != Format::Auto).then(|| ("format", format.to_string())));
    progress.set_message("sending");
    server.run_with_client(async |client| {
        let mut sender = Sender {
            client,
            query,
            rejections: RejectionLog::new(&progress),
            progress,
            accepted_count: 0,
        };
        for path in &files {
            sender
                .send_file(path)
                .await
                .with_context(|| format!("cannot send {}", path.display()))?;
        }
        sender.progress.finish_and_clear();
        println!(
            "{} accepted, {} rejected",
            sender.accepted_count, sender.rejections.count
        );
        ensure!(
            sender.accepted_count > 0 || sender.rejections.count == 0,
            "every line was rejected"
        );
        Ok(())
    })
}

fn describe_read_error(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// Returns the time from the newest event in `files` until now.
fn compute_shift(
    files: &[PathBuf],
    time_zone: &TimeZone,
    format: Format,
    progress: &ProgressBar,
) -> anyhow::Result<SignedDuration> {
    let now_ms = Timestamp::now().as_millisecond();
    let (oldest_ms, mut newest_ms) = find_time_range(files, time_zone, format, now_ms, progress)?;
    // A log without years that spans the limit of the year's inference is split in two. Seen from
    // half a year earlier, it is contiguous.
    if newest_ms - oldest_ms > HALF_YEAR_MS {
        progress.reset();
        let (other_oldest_ms, other_newest_ms) =
            find_time_range(files, time_zone, format, now_ms - HALF_YEAR_MS, progress)?;
        if other_newest_ms - other_oldest_ms < newest_ms - oldest_ms {
            newest_ms = other_newest_ms;
        }
    }
    Ok(SignedDuration::from_millis(
        now_ms.saturating_sub(newest_ms),
    ))
}

/// Returns the times of the oldest and the newest event. Missing years are inferred from `now_ms`.
fn find_time_range(
    files: &[PathBuf],
    time_zone: &TimeZone,
    format: Format,
    now_ms: i64,
    progress: &ProgressBar,
) -> anyhow::Result<(i64, i64)> {
    let mut range = None;
    for path in files {
        let mut parser = Parser::new(ParserOptions {
            time_zone: time_zone.clone(),
            ..ParserOptions::default()
        });
        parser.set_pack_parsers(hmesh_rules::get_builtin_parsers());
        parser.set_settings(Arc::new(SourceSettings {
            format,
            ..SourceSettings::default()
        }));
        let mut lines = open_lines(path, progress).with_context(|| describe_read_error(path))?;
        while let Some((_, line)) = lines
            .read_line()
            .with_context(|| describe_read_error(path))?
        {
            if let Ok(Some(event)) = parser.parse_line(line, now_ms)
                && let Some(time_ms) = event.time_ms
            {
                let (oldest_ms, newest_ms) = range.unwrap_or((time_ms, time_ms));
                range = Some((time_ms.min(oldest_ms), time_ms.max(newest_ms)));
            }
        }
    }
    range.context("cannot shift: no line has a timestamp")
}

#[derive(Deserialize)]
struct Reply {
    accepted: u64,
    rejected: Vec<Rejection>,
    #[serde(default)]
    rejected_unlisted: u64,
}

#[derive(Deserialize)]
struct Rejection {
    line: usize,
    reason: String,
}

/// A request body, and the number that each of its lines has in the file.
#[derive(Clone, Default)]
struct Batch {
    body: Vec<u8>,
    line_numbers: Vec<u64>,
}

impl Batch {
    fn push_line(&mut self, line_number: u64, line: &[u8]) {
        self.body.extend_from_slice(line);
        self.line_numbers.push(line_number);
    }
}

struct Sender<'a> {
    client: &'a ApiClient,
    query: Vec<(&'static str, String)>,
    progress: ProgressBar,
    accepted_count: u64,
    rejections: RejectionLog,
}

impl Sender<'_> {
    async fn send_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let mut lines = open_lines(path, &self.progress)?;
        let (mut header, mut batch) = (Batch::default(), Batch::default());
        while let Some((line_number, line)) = lines.read_line()? {
            // The reader has truncated such a line.
            if line.len() > MAX_LINE_BYTES + "\r\n".len() {
                self.rejections
                    .report_line(path, line_number, ParseError::LineTooLong);
                continue;
            }
            batch.push_line(line_number, line);
            if line.starts_with(b"#separator") {
                header = Batch::default();
            }
            if line.starts_with(b"#") && header.body.len() + line.len() <= MAX_HEADER_BYTES {
                header.push_line(line_number, line);
            }
            if batch.body.len() >= BATCH_BYTES {
                self.send_batch(path, std::mem::replace(&mut batch, header.clone()))
                    .await?;
            }
        }
        self.send_batch(path, batch).await
    }

    async fn send_batch(&mut self, path: &Path, batch: Batch) -> anyhow::Result<()> {
        let request = self
            .client
            .build_request(Method::POST, "/v1/events")
            .query(&self.query)
            .body(batch.body);
        let started = Instant::now();
        let reply: Reply = loop {
            match ApiClient::send(request.try_clone().context("invalid URL or token")?).await {
                Ok(response) => break response.json().await?,
                Err(error) if self.is_transient(&error) && started.elapsed() < RETRY_TIMEOUT => {
                    self.progress.suspend(|| eprintln!("retrying: {error:#}"));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        };
        for Rejection { line, reason } in reply.rejected {
            let line_number = batch
                .line_numbers
                .get(line.wrapping_sub(1))
                .context("invalid line number in the reply")?;
            self.rejections.report_line(path, *line_number, &reason);
        }
        self.accepted_count += reply.accepted;
        self.rejections.count += reply.rejected_unlisted;
        Ok(())
    }

    fn is_transient(&self, error: &anyhow::Error) -> bool {
        match error.downcast_ref::<StatusError>() {
            Some(error) => matches!(
                error.status,
                StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
// A reverse proxy sends these while its node restarts or is slow.
| StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT
            ),
            // A server that has never answered is more likely a wrong URL than a restarting node.
            None => self.accepted_count + self.rejections.count > 0,
        }
    }
}
