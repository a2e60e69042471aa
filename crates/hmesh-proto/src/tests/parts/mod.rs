//! Each part by itself: a [`Context`], the lower parts that it takes, and no `Mesh`.

mod context;
mod control;
mod decisions;
mod layers;
mod lookups;
mod replication;
mod retention;
mod uplink;

use std::ops::Range;

use hmesh_correlate::{Fact, Key};
use hmesh_identity::{Credentials, Role, SiteId};
use rand::SeedableRng;

use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::directory::is_vessel_node;
use crate::harness::*;
use crate::link::{LinkKind, SubscriptionKey};
use crate::log::{Appended, get_event_time};
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose, SyncMessage};
use crate::{ConnectionId, Coverage, MeshConfig, NetworkCommand, Now};

fn issue_node(name: &str, site: &str) -> Credentials {
    issue_credentials(&AUTHORITY, name, site, Role::Node)
}

fn build_target_key() -> Key {
    build_key(SMALL_RULE, "target")
}

/// Returns the context of a process that has just started, and knows the sites `port` and `vessel`.
fn start_context(credentials: Credentials, storage: &MemoryStorage) -> Context {
    let random = rand_chacha::ChaCha8Rng::seed_from_u64(credentials.identity().node.0);
    let now = Now {
        monotonic_ms: 0,
        unix_ms: START_MS,
    };
    let (config, storage) = (MeshConfig::default(), Box::new(storage.clone()));
    let mut context = Context::new(config, credentials, RULES.clone(), storage, random, now);
    for site in ["port", "vessel"] {
        (context.directory).certify_site(issue_node("seed", site).identity(), vec![get_address(0)]);
    }
    context.membership.refresh_view();
    context
}

fn mark_ready(context: &mut Context) {
    context.membership.announce_ready();
    advance_time(context, 1000);
}

/// Returns the context and the empty replica of the only node of `site`, which is ready.
fn create_node(site: &str) -> (Context, Replicas) {
    let mut context = start_context(issue_node("local", site), &MemoryStorage::default());
    mark_ready(&mut context);
    let mut replicas = Replicas::default();
    replicas.open_replica(&mut context, SiteId::from_name(site));
    (context, replicas)
}

fn advance_time(context: &mut Context, duration_ms: i64) {
    let monotonic_ms = context.clock_ms + duration_ms;
    let unix_ms = START_MS + monotonic_ms;
    context.advance_clock(
        Now {
            monotonic_ms,
            unix_ms,
        },
        monotonic_ms,
    );
    context.membership.refresh_view();
}

/// Establishes a link that `peer` has dialled.
fn accept_link(context: &mut Context, peer: &Credentials) -> ConnectionId {
    let (peer, index) = (peer.identity().clone(), context.links.len() + 1);
    let kind = if context.is_own_site(peer.site) {
        LinkKind::Site
    } else if is_vessel_node(&peer) {
        LinkKind::Satellite
    } else {
        LinkKind::Shore
    };
    let connection = ConnectionId(2 * index as u64 + 1);
    assert!(
        context
            .links
            .establish_link(connection, peer.into(), get_address(index), kind)
    );
    connection
}

/// Establishes a link that this process has dialled to the seed of `port`.
fn dial_seed(context: &mut Context, kind: LinkKind) -> ConnectionId {
    let peer = issue_node("seed", "port").identity().clone();
    let connection = context.links.dial_link(get_address(0), kind);
    assert!(
        context
            .links
            .establish_link(connection, peer.into(), get_address(0), kind)
    );
    connection
}

/// Passes the `Subscribe` of a peer that holds nothing.
fn receive_subscription(
    context: &mut Context,
    replicas: &mut Replicas,
    replicator: &mut Replicator,
    key: SubscriptionKey,
    purpose: Purpose,
) {
    let covered = Coverage::default();
    replicator.handle_sync_message(
        context,
        replicas,
        key,
        SyncMessage::Subscribe { purpose, covered },
    );
}

/// Removes the messages that were sent on `link`.
fn take_messages(context: &mut Context, link: ConnectionId) -> Vec<Message> {
    let mut messages = Vec::new();
    context.links.commands.retain(|command| match command {
        NetworkCommand::Send {
            connection,
            payload,
            ..
        } if *connection == link => {
            messages.push(Message::decode(payload).unwrap());
            false
        }
        _ => true,
    });
    messages
}

/// Stores a new log of `origin` with events of the target key.
fn store_events(context: &mut Context, origin: &Credentials, event_ids: Range<u32>) -> Appended {
    let piece = sign_events(origin, &build_target_key(), event_ids);
    (context
        .logs
        .accept_piece(&piece, |_, entry| get_event_time(entry).unwrap()))
    .unwrap()
}

/// Like [`store_events`], and indexes the facts.
fn index_events(
    context: &mut Context,
    replicas: &mut Replicas,
    origin: &Credentials,
    event_ids: Range<u32>,
) -> Vec<Fact> {
    let (change, mut facts) = (store_events(context, origin, event_ids), Vec::new());
    context
        .logs
        .read_facts(&RULES, change.chunk, change.offsets, &mut facts);
    replicas.index_facts(context, change.chunk.log, &facts);
    facts
}
