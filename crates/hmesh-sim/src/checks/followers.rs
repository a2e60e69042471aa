//! The rules with `evidence-of`: no alert of them is false, and the console misses none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{Extractor, RuleSet};
use hmesh_oracle::{Delivery, Episode, Oracle};
use hmesh_proto::{Alert, Stream};

use super::complete::may_expire_unlisted;
use super::exactly_once::may_be_void;
use super::{EventCopy, Run, TIMELY_MS, iter_copies, iter_surviving_copies};
use crate::follower::{
    EVIDENCE_BIT, FOLLOWED_RULES, build_follower_oracle_rule, get_follower_entity,
    parse_follower_episode,
};
use crate::history::ServedAlert;
use crate::workload::{EPOCH_MS, Entity, EventKey, get_rule_kind, parse_episode};
use crate::{Event, Pack};

/// The node of the deliveries that stand for the evidence of alerts. No host has it.
const ATTESTING_NODE: u32 = u32::MAX;

/// Returns the oracle of the followers. The events for which `is_evidence` holds are the evidence of an alert.
fn build_follower_oracle<'a>(
    run: &Run,
    copies: impl Iterator<Item = EventCopy<'a>>,
    mut is_evidence: impl FnMut(&Event) -> bool,
) -> Oracle<Entity> {
    let mut history =
        hmesh_oracle::History::new(FOLLOWED_RULES.map(build_follower_oracle_rule).into());
    for EventCopy {
        event,
        submission,
        acknowledged_ms,
    } in copies
    {
        let Some(rule) = FOLLOWED_RULES.iter().position(|rule| *rule == event.rule) else {
            continue;
        };
        let entity = get_follower_entity(&event);
        let delivery = event.build_delivery(run.topology, submission, acknowledged_ms);
        history.add_delivery(rule, entity, delivery);
        if is_evidence(&event) {
            let evidence = Delivery {
                matched_rules: 1 << EVIDENCE_BIT,
                node: ATTESTING_NODE,
                acknowledged_ms: Some(submission.sent_ms),
                ..delivery
            };
            history.add_delivery(rule, entity, evidence);
        }
    }
    history.into_oracle()
}

fn find_followed_key(alert: &Alert) -> Option<EventKey> {
    let episode = parse_episode(alert)?;
    Some((get_rule_kind(episode.rule), episode.entity.0))
        .filter(|key| FOLLOWED_RULES.contains(&key.0))
}

pub fn find_violations(run: &Run) -> Vec<String> {
    match run.history.has_followers {
        true => [list_false(run), list_missed(run)].concat(),
        false => Vec::new(),
    }
}

/// An item may match every event of an episode that has an alert.
fn list_false(run: &Run) -> Vec<String> {
    let mut times_ms = BTreeMap::<_, BTreeSet<_>>::new();
    for ServedAlert { alert, .. } in &run.history.alerts {
        let (start_ms, end_ms) = (alert.window.start.0, alert.window.end.0);
        let times = times_ms.entry(find_followed_key(alert)).or_default();
        times.insert((2 * start_ms - end_ms, end_ms));
    }
    let copies =
        (run.history.submissions.iter()).flat_map(|submission| iter_copies(submission, true));
    let oracle = build_follower_oracle(run, copies, |event| {
        let mut ranges = times_ms.get(&Some(event.get_key())).into_iter().flatten();
        ranges.any(|(start_ms, end_ms)| (*start_ms..*end_ms).contains(&(EPOCH_MS + event.time_ms)))
    });
    let describe_violation = |served: &ServedAlert| {
        let alert = &served.alert;
        let claims = hmesh_oracle::Alert {
            episode: parse_follower_episode(alert)?,
            event_time_ms: alert.event_time.0,
            score: alert.score,
            detected_ms: served.time_ms,
        };
        let violation = oracle.check_alert(&claims, |_| false).err()?;
        let (host, time_ms, entity) = (served.host, served.time_ms, &alert.entity);
        Some(format!(
            "host {host} served a false alert of {entity:?} at {time_ms} ms: {violation}"
        ))
    };
    (run.history.follower_alerts.iter())
        .filter_map(describe_violation)
        .collect()
}

/// An item must match the events that a verdict lists, if a node of the deciding site keeps that verdict.
fn list_missed(run: &Run) -> Vec<String> {
    let history = run.history;
    if run.topology.get_shore_sites().is_empty() {
        return Vec::new();
    }
    let mut listed_events = BTreeSet::new();
    for served in &history.alerts {
        if served.host != run.topology.get_console()
            && served.position.log.stream == Stream::Verdict
            && served.time_ms + TIMELY_MS < history.end_ms
            && !history.is_disk_lost(served.host, served.time_ms, i64::MAX)
            && history.find_exclusion_ms(served.host) == i64::MAX
            && !may_be_void(run, served)
        {
            let (key, items) = (
                find_followed_key(&served.alert),
                served.alert.evidence.iter(),
            );
            listed_events.extend(items.map(|item| (key, item.time.0, item.fingerprint)));
        }
    }
    let rules = RuleSet::compile(&Pack::default().build_sources(&[], false, 0));
    let mut extractor = Extractor::new(Arc::new(rules.expect("rules.yml is valid")));
    let copies = iter_surviving_copies(run, run.topology.get_hosts());
    let oracle = build_follower_oracle(run, copies, |event| {
        let fingerprint = event.extract_observations(&mut extractor)[0].get_masked_fingerprint();
        listed_events.contains(&(Some(event.get_key()), EPOCH_MS + event.time_ms, fingerprint))
    });
    let alerts = (history.console_follower_alerts.iter())
        .filter(|stored| stored.alert.verified || stored.alert.revoked);
    let listed = Vec::<Episode<Entity>>::from_iter(
        alerts.filter_map(|stored| parse_follower_episode(&stored.alert)),
    );
    let describe_violation = |required: hmesh_oracle::RequiredEpisode<Entity>| {
        let count = listed
            .iter()
            .filter(|episode| **episode == required.episode)
            .count();
        (count > 1 || count == 0 && !may_expire_unlisted(run, &required))
            .then(|| format!("the console lists {count} verified alerts of {required:?}"))
    };
    (oracle.find_required_episodes().into_iter())
        .filter_map(describe_violation)
        .collect()
}
