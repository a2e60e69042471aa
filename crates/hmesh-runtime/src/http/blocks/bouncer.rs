//! The two requests with which CrowdSec's bouncers read decisions. Each block of `source.ip` is a ban.
//!
//! In the stream, the server remembers what it has told each bouncer. The protocol has no
//! acknowledgement, so a bouncer also gets everything again periodically.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use hmesh_alerts::{ApiError, UserName};
use hmesh_proto::{BlockRecord, canonicalize_block_value, parse_network};
use ipnet::IpNet;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use super::{BlockView, BlocksState, run_blocking};
use crate::http::ClientAddress;
use crate::http::parameters::Parameters;

const FIELD: &str = "source.ip";
/// The longest time for which a lost reply leaves a bouncer wrong.
const REPEAT_INTERVAL: Duration = Duration::from_secs(600);
/// A bouncer's own timeout of a ban ends at most this long after the block's end.
const TIMEOUT_LAG_MS: i64 = 3000;
/// Further bouncers get the whole list in every reply.
const MAX_BOUNCERS: usize = 1024;

/// A token's name, a client's address, and its `User-Agent`.
type BouncerId = (String, IpAddr, Option<HeaderValue>);

/// The ends that a bouncer was sent and that have changed since, each with its value. No record may have them
/// any more, because a new rule pack derives automatic blocks again.
type SupersededEnds = BTreeSet<(i64, String)>;

struct BouncerState {
    /// The blocks of its last reply.
    view: BlockView,
    /// When it last got all blocks.
    repeated_at: Instant,
    superseded_ends: Arc<Mutex<SupersededEnds>>,
}

/// What each bouncer has been sent.
#[derive(Default)]
pub struct Bouncers(Mutex<HashMap<BouncerId, BouncerState>>);

impl Bouncers {
    /// Records that `id` gets `view`. Returns its former view, whether it must get all blocks, and its
    /// superseded ends.
    fn replace_view(
        &self,
        id: BouncerId,
        view: &BlockView,
    ) -> (Option<BlockView>, bool, Arc<Mutex<SupersededEnds>>) {
        let mut states = self.0.lock();
        let former = states.remove(&id);
        let repeated_at = (former.as_ref().map(|state| state.repeated_at))
            .filter(|time| time.elapsed() < REPEAT_INTERVAL);
        let (former_view, superseded_ends) =
            (former.map(|state| (state.view, state.superseded_ends))).unzip();
        let superseded_ends = superseded_ends.unwrap_or_default();
        states.retain(|_, state| state.repeated_at.elapsed() < 2 * REPEAT_INTERVAL);
        if states.len() < MAX_BOUNCERS {
            let state = BouncerState {
                view: view.clone(),
                repeated_at: repeated_at.unwrap_or_else(Instant::now),
                superseded_ends: superseded_ends.clone(),
            };
            states.insert(id, state);
        }
        (former_view, repeated_at.is_none(), superseded_ends)
    }
}

#[derive(Serialize)]
struct Decision<'a> {
    id: u64,
    origin: &'static str,
    scenario: &'a str,
    scope: &'static str,
    r#type: &'static str,
    value: &'a str,
    duration: String,
}

fn build_decision<'a>(
    value: &'a str,
    record: Option<&'a BlockRecord>,
    unix_ms: i64,
) -> Decision<'a> {
    let remaining_ms =
        (record.and_then(|record| record.expires_at_ms)).map_or(0, |end_ms| end_ms - unix_ms);
    Decision {
        // Some bouncers parse it as a signed integer of 32 bits.
        id: (hmesh_proto::encoding::compute_hash(&value) >> 33).max(1),
        origin: "hmesh",
        scenario: (record.map(|record| &*record.list.reason))
            .filter(|reason| !reason.is_empty())
            .unwrap_or("block"),
        scope: if value.contains('/') { "Range" } else { "Ip" },
        r#type: "ban",
        value,
        duration: format!("{}s", remaining_ms.max(0).unsigned_abs().div_ceil(1000)),
    }
}

#[derive(Serialize)]
struct Changes<'a> {
    new: Vec<Decision<'a>>,
    deleted: Vec<Decision<'a>>,
}

/// Some bouncers apply `new` first, so a blocked value is never in `deleted`. Others ignore a new value that
/// they have, and drop it at its former end, so an extended block is in `new` again after that end.
fn list_changes<'a>(
    former: Option<&'a BlockView>,
    view: &'a BlockView,
    is_repeat: bool,
    superseded_ends: &mut SupersededEnds,
) -> Changes<'a> {
    let records = (view.table.records.iter().chain(&view.table.ended_records))
        .filter(|record| record.list.field == FIELD);
    let has_just_passed = |end_ms: i64| {
        let times_ms = former.map_or(view.unix_ms, |former| former.unix_ms) + 1..=view.unix_ms;
        times_ms.contains(&end_ms) || times_ms.contains(&(end_ms + TIMEOUT_LAG_MS))
    };
    // The records also have the ends that were sent before a restart of this process.
    let timed_out_values = BTreeSet::from_iter(
        (records
            .clone()
            .filter(|record| record.expires_at_ms.is_some_and(has_just_passed)))
        .flat_map(|record| &record.list.values)
        .chain(
            (superseded_ends.iter())
                .filter_map(|(end_ms, value)| has_just_passed(*end_ms).then_some(value)),
        )
        .cloned(),
    );
    superseded_ends.retain(|(end_ms, value)| {
        end_ms + TIMEOUT_LAG_MS > view.unix_ms
            && view.table.find_block(FIELD, value, view.unix_ms).is_some()
    });
    let new = (view.table.iter_blocks(FIELD, view.unix_ms)).filter(|(value, record)| {
        let sent_end_ms = former
            .and_then(|former| former.table.find_block(FIELD, value, former.unix_ms))
            .and_then(|sent| sent.expires_at_ms);
        let is_changed = sent_end_ms != record.expires_at_ms;
        if is_changed && let Some(end_ms) = sent_end_ms {
            superseded_ends.insert((end_ms, (*value).to_owned()));
        }
        is_repeat || is_changed || timed_out_values.contains(*value)
    });
    let sent = (former.into_iter())
        .flat_map(|former| former.table.iter_blocks(FIELD, former.unix_ms))
        .map(|(value, record)| (value, Some(record)));
    // The bouncer may have any value that a record or a verdict names, from before a restart of this process.
    let named = records
        .flat_map(|record| {
            (record.list.values.iter()).map(|value| (value.as_str(), Some(&**record)))
        })
        .chain((view.table.lifted_addresses.iter()).map(|value| (&**value, None)))
        .take_while(|_| is_repeat)
        .filter(|(value, _)| parse_network(value).is_some());
    let mut deleted_values = BTreeSet::new();
    let deleted = sent.chain(named).filter(|(value, _)| {
        view.table.find_block(FIELD, value, view.unix_ms).is_none() && deleted_values.insert(*value)
    });
    let to_decision = |(value, record)| build_decision(value, record, view.unix_ms);
    Changes {
        new: (new.map(|(value, record)| to_decision((value, Some(record))))).collect(),
        deleted: deleted.map(to_decision).collect(),
    }
}

pub async fn stream_decisions(
    State(blocks): BlocksState,
    Extension(UserName(name)): Extension<UserName>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    headers: HeaderMap,
    parameters: Parameters,
) -> Result<Response, ApiError> {
    let view = blocks.load_view().await?;
    let id = (name, address, headers.get(header::USER_AGENT).cloned());
    let (former, is_repeat, superseded_ends) = blocks.bouncers.replace_view(id, &view);
    let is_repeat = is_repeat || parameters.get_optional("startup") == Some("true");
    run_blocking(move || {
        let changes = list_changes(
            former.as_ref(),
            &view,
            is_repeat,
            &mut superseded_ends.lock(),
        );
        Json(changes).into_response()
    })
    .await
}

/// Answers a bouncer that asks about each client. Such a bouncer expects `null` for no decision.
pub async fn find_decisions(
    State(blocks): BlocksState,
    parameters: Parameters,
) -> Result<Response, ApiError> {
    let text = parameters.get_required("ip")?;
    let network = parse_network(text)
        .ok_or_else(|| ApiError::bad_request(format!("ip={text:?} is not an address")))?;
    let BlockView { table, unix_ms } = blocks.load_view().await?;
    let values = Vec::from_iter(
        std::iter::successors(Some(network.trunc()), IpNet::supernet)
            .filter_map(|network| canonicalize_block_value(FIELD, &network.to_string()).ok()),
    );
    let decisions = Vec::from_iter(values.iter().filter_map(|value| {
        let record = table.find_block(FIELD, value, unix_ms)?;
        Some(build_decision(value, Some(record), unix_ms))
    }));
    Ok(Json(Some(decisions).filter(|decisions| !decisions.is_empty())).into_response())
}

#[cfg(test)]
mod tests {
    use hmesh_correlate::RuleSet;
    use hmesh_proto::{BlockList, BlockSnapshot, BlockTable};

    use super::*;

    /// Returns a view at `unix_ms` whose only record blocks one address until `end_ms`.
    fn build_view(rules: &Arc<RuleSet>, end_ms: i64, unix_ms: i64) -> BlockView {
        let record = BlockRecord {
            id: 1,
            list: BlockList::new(FIELD, ["203.0.113.9"]).unwrap(),
            created_by: String::new(),
            issued_at_ms: 0,
            expires_at_ms: Some(end_ms),
            site_names: Vec::new(),
            alert: None,
            copies: Vec::new(),
        };
        let snapshot = BlockSnapshot {
            version: 0,
            records: vec![Arc::new(record)],
            ended_records: Vec::new(),
            lifted_addresses: Vec::new(),
            response_ends: Vec::new(),
            site_name: "port".to_owned(),
            rules: rules.clone(),
            fleet_addresses: BTreeSet::new(),
            annotations: Vec::new(),
        };
        let table = Arc::new(BlockTable::new(snapshot, |_| false));
        BlockView { table, unix_ms }
    }

    #[test]
    fn a_block_is_sent_again_after_a_former_end_that_no_record_has() {
        let rules = Arc::new(RuleSet::compile(&hmesh_rules::get_default_sources()).unwrap());
        let bouncers = Bouncers::default();
        let id: BouncerId = ("firewall".to_owned(), [192, 0, 2, 1].into(), None);
        for (end_ms, unix_ms, new_count, superseded_count) in [
            (30_000, 0, 1, 0),
            (900_000, 10_000, 1, 1),
            (900_000, 29_000, 0, 1),
            (900_000, 31_000, 1, 1),
            (900_000, 32_000, 0, 1),
            (900_000, 34_000, 1, 0),
            (900_000, 40_000, 0, 0),
        ] {
            let view = build_view(&rules, end_ms, unix_ms);
            let (former, is_repeat, ends) = bouncers.replace_view(id.clone(), &view);
            let changes = list_changes(former.as_ref(), &view, is_repeat, &mut ends.lock());
            assert_eq!(
                (changes.new.len(), changes.deleted.len(), ends.lock().len()),
                (new_count, 0, superseded_count),
                "at {unix_ms} ms"
            );
        }
    }
}
