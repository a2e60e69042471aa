//! `hmesh entity --values`: checks a list of indicators against the recorded events.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use hmesh_alerts::{IndicatorKind, Timestamp, VALUES_PATH, ValuesReport, ValuesRequest};
use hmesh_console::ApiClient;
use reqwest::Method;
use tabwriter::TabWriter;

use super::values_file::parse_values;
use super::{EVENT_HEADER, format_event, format_missing_site};

const MAX_FILE_BYTES: u64 = 64 << 20;

/// The distinct values of a file.
pub type Values = BTreeMap<String, IndicatorKind>;

/// Reads the file `path`, or standard input for `-`.
pub fn read_values(path: &Path) -> anyhow::Result<Values> {
    let read_and_parse = || {
        let reader: Box<dyn Read> = match path == Path::new("-") {
            true => Box::new(std::io::stdin()),
            false => Box::new(std::fs::File::open(path)?),
        };
        let mut bytes = Vec::new();
        reader.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(
            bytes.len() as u64 <= MAX_FILE_BYTES,
            "the file exceeds the limit of {MAX_FILE_BYTES} bytes"
        );
        parse_values(&bytes)
    };
    read_and_parse().with_context(|| format!("cannot read {}", path.display()))
}

/// Sends `values` in as many requests as they need, and merges the replies.
pub async fn check_values(
    client: &ApiClient,
    values: &Values,
    (since, until): (Option<Timestamp>, Option<Timestamp>),
) -> anyhow::Result<ValuesReport> {
    let mut merged = ValuesReport::default();
    for values in Vec::from_iter(values.keys().cloned()).chunks(ValuesRequest::MAX_VALUES) {
        let request = (client.build_request(Method::POST, VALUES_PATH)).json(&ValuesRequest {
            values: values.to_vec(),
            since,
            until,
        });
        let report: ValuesReport = ApiClient::send(request).await?.json().await?;
        merged.matches.extend(report.matches);
        merged.unanswered_sites.extend(report.unanswered_sites);
        merged.missing_sites.extend(report.missing_sites);
        for (site, time) in report.scanned_since {
            let latest = merged.scanned_since.entry(site).or_insert(time);
            *latest = time.max(*latest);
        }
        merged.searched_sites = report.searched_sites;
        merged.indexed_fields = report.indexed_fields;
    }
    (merged.matches).sort_by_key(|found| std::cmp::Reverse(found.last_event.time));
    (merged.missing_sites).sort_by(|left, right| left.site.cmp(&right.site));
    (merged.missing_sites).dedup_by(|left, right| left.site == right.site);
    Ok(merged)
}

fn join_names<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter(
        names
            .into_iter()
            .map(|name| name.escape_debug().to_string()),
    )
    .join(",")
}

/// Prints the matches, and then what was and was not searched.
pub fn print_report(values: &Values, report: &ValuesReport) -> std::io::Result<()> {
    let mut output = TabWriter::new(std::io::stdout());
    if !report.matches.is_empty() {
        writeln!(output, "VALUE\tSITES\tLAST {EVENT_HEADER}")?;
        for found in &report.matches {
            let (value, sites) = (found.value.escape_debug(), join_names(&found.sites));
            writeln!(
                output,
                "{value}\t{sites}\t{}",
                format_event(&found.last_event)
            )?;
        }
        writeln!(output)?;
    }
    let counts = [
        (IndicatorKind::Address, "addresses"),
        (IndicatorKind::Network, "networks"),
        (IndicatorKind::Name, "names with dots"),
        (IndicatorKind::Text, "other texts"),
    ]
    .map(|(kind, label)| {
        let count = values.values().filter(|other| **other == kind).count();
        format!("{label}: {count}")
    });
    writeln!(output, "values: {} ({})", values.len(), counts.join(", "))?;
    writeln!(output, "found: {}", report.matches.len())?;
    let site_count = report.searched_sites.len();
    let answered_count = site_count.saturating_sub(report.unanswered_sites.len());
    match &report.searched_sites[..] {
        [_] if answered_count == 1 => writeln!(
            output,
            "searched only: {}",
            join_names(&report.searched_sites)
        )?,
        _ => writeln!(
            output,
            "sites that answered: {answered_count} of {site_count}"
        )?,
    }
    for missing in &report.missing_sites {
        let problem = match report.unanswered_sites.contains(&missing.site) {
            true => "did not answer",
            false => "is cut off or catching up, so events may be missing",
        };
        writeln!(output, "{problem}: {}", format_missing_site(missing))?;
    }
    if let Some(time) = report.scanned_since.values().max() {
        writeln!(
            output,
            "before {time}, only the indexes of {} were searched in {}; continue with --until {time}",
            join_names(&report.indexed_fields),
            join_names(report.scanned_since.keys())
        )?;
    }
    output.flush()
}
