//! Turns one log file into the facts that a node would derive from it.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use hmesh_cluster::Topology;
use hmesh_correlate::{Extractor, Fact, Observation, ObservationOrigin, RuleSet, Source};
use hmesh_event::{Parser, ParserOptions, SourceSettings, TimeZone, UnrecognisedCounts};
use indicatif::ProgressBar;

use crate::commands::log_file::{RejectionLog, open_lines};

/// A file that stands for all that one node acknowledged.
pub struct NodeLog<'a> {
    pub path: &'a Path,
    pub node_name: String,
    pub settings: Arc<SourceSettings>,
    pub origin: ObservationOrigin<'a>,
}

impl<'a> NodeLog<'a> {
    /// With a `topology`, the file's stem names the node. Without, all nodes share one shore site.
    pub fn new(path: &'a Path, node: u64, topology: Option<&'a Topology>) -> anyhow::Result<Self> {
        let mut log = Self {
            path,
            node_name: path.display().to_string(),
            settings: Arc::default(),
            origin: ObservationOrigin {
                source: Source {
                    site: 0,
                    node,
                    log: node,
                    sequence: 0,
                },
                site_name: "local",
                is_satellite: false,
                is_flooded: false,
            },
        };
        if let Some(topology) = topology {
            log.node_name = path.file_prefix().unwrap_or_default().display().to_string();
            let (site_index, site) = (0..)
                .zip(&topology.sites)
                .find(|(_, site)| site.get_node_names().any(|name| name == log.node_name))
                .with_context(|| {
                    format!(
                        "{}: the topology has no node `{}`",
                        path.display(),
                        log.node_name
                    )
                })?;
            log.origin.source.site = site_index;
            log.origin.site_name = &site.name;
            log.origin.is_satellite = site.is_vessel();
        }
        Ok(log)
    }

    /// Reads the file, and prints its counts to standard error. It also returns the observations that an
    /// alert can make evidence of another rule.
    pub fn read_facts(
        &self,
        rules: &Arc<RuleSet>,
        time_zone: &TimeZone,
        now_ms: i64,
        progress: &ProgressBar,
    ) -> io::Result<(Vec<Fact>, BTreeMap<Source, Observation>)> {
        let mut lines = open_lines(self.path, progress)?;
        let mut parser = Parser::new(ParserOptions {
            time_zone: time_zone.clone(),
            count_equal_lines: true,
        });
        parser.set_settings(self.settings.clone());
        parser.set_pack_parsers(rules.pack().get_parsers());
        let mut origin = self.origin;
        let mut extractor = Extractor::new(rules.clone());
        extractor.set_site(origin.site_name, origin.is_satellite);
        let (mut event_count, mut rejections) = (0u64, RejectionLog::new(progress));
        let (mut observations, mut facts) = (Vec::new(), Vec::new());
        let ids = rules.rules().iter().map(|rule| rule.id());
        let followed_rules = Vec::from_iter(ids.filter(|id| rules.is_followed(*id)));
        let mut followed = BTreeMap::new();
        let mut unrecognised_counts = UnrecognisedCounts::default();
        while let Some((line_number, line)) = lines.read_previewed_line(&parser)? {
            match parser.parse_line(line, now_ms) {
                Ok(None) => {}
                Ok(Some(event)) => match event.require_time() {
                    Ok(_) => {
                        event_count += 1;
                        unrecognised_counts.add_event(&event);
                        extractor.extract_observations(&event, &mut observations);
                        if !observations.is_empty()
                            && let Some(summary) = event.record_match()
                        {
                            hmesh_correlate::mark_repeats(&summary, observations.iter_mut());
                        }
                    }
                    Err(error) => rejections.report_line(self.path, line_number, error),
                },
                Err(error) => rejections.report_line(self.path, line_number, error),
            }
            for observation in observations.drain(..) {
                let start = facts.len();
                rules.derive_indexed_facts(&observation, &origin, &mut facts);
                if (facts[start..].iter())
                    .any(|fact| followed_rules.contains(&fact.contribution.key.rule))
                {
                    followed.insert(origin.source, observation);
                }
                origin.source.sequence += 1;
            }
        }
        let contributions = facts.iter().filter(|fact| !fact.contribution.is_mark());
        progress.suspend(|| {
            eprintln!(
                "{}: events: {event_count}, observations: {}, contributions: {}, rejected lines: {}",
                self.path.display(), origin.source.sequence, contributions.count(), rejections.count
            );
            if !unrecognised_counts.is_empty() {
                eprintln!("{}: {unrecognised_counts}", self.path.display());
            }
        });
        Ok((facts, followed))
    }
}
