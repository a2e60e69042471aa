//! The gateway, the route check, the diagnosis and the record of shore contact.

use hmesh_identity::NodeId;

use super::*;
use crate::fleet::route_check::RouteCheck;
use crate::fleet::uplink::{Gateway, ShoreContact};
use crate::query::diagnosis::Diagnosis;
use crate::site::membership::probe::ProbeKind;

#[test]
fn a_gateway_dials_once_it_is_ready_and_uploads_until_the_link_closes() {
    let mut context = start_context(issue_node("local", "vessel"), &MemoryStorage::default());
    let (mut replicator, mut route_check, mut gateway) =
        <(Replicator, RouteCheck, Gateway)>::default();
    let mut reconcile_uplink = |context: &mut Context| {
        gateway.reconcile_gateway(context, &mut replicator, &mut route_check);
        gateway.get_uplink()
    };
    reconcile_uplink(&mut context);
    assert!(!context.links.has_dialled(get_address(0)));
    mark_ready(&mut context);
    assert_eq!(reconcile_uplink(&mut context), None);
    assert!(context.links.has_dialled(get_address(0)));
    let connection = dial_seed(&mut context, LinkKind::Satellite);
    assert_eq!(reconcile_uplink(&mut context), Some(connection));
    assert!(matches!(
        take_messages(&mut context, connection)[..],
        [Message::Sync(_, SyncMessage::Subscribe { .. })]
    ));
    context.close_link(connection, true);
    assert_eq!(reconcile_uplink(&mut context), None);
}

#[test]
fn failing_route_tests_are_diagnosed_as_no_route_only_while_a_member_has_one() {
    for (report_count, expected_kinds) in [(1, &[][..]), (4, &["no_route"])] {
        let (mut context, _) = create_node("vessel");
        let (mut route_check, mut diagnosis) = <(RouteCheck, Diagnosis)>::default();
        for index in 0..4 {
            route_check.reconcile_route(&mut context);
            if index < report_count {
                route_check.handle_probe(
                    &mut context,
                    get_address(1),
                    NodeId(1),
                    ProbeKind::RouteFound(get_address(0)),
                );
            }
            advance_time(&mut context, 1000);
        }
        diagnosis.update_findings(&context, &route_check, 0);
        assert_eq!(
            Vec::from_iter(diagnosis.iter_problems().map(|problem| &problem.kind[..])),
            expected_kinds
        );
    }
}

#[test]
fn the_start_and_size_of_an_outage_survive_a_restart() {
    let (mut context, _) = create_node("vessel");
    let (start_ms, mut contact) = (context.unix_ms, ShoreContact::default());
    contact.load_report(&mut context);
    contact.add_entries(5);
    contact.store_report(&mut context);
    advance_time(&mut context, 60_000);
    contact = ShoreContact::default();
    contact.load_report(&mut context);
    assert_eq!(contact.get_contact_ms(), Some(start_ms));
    assert_eq!(contact.count_outage_entries(&context), Some(5));
}
