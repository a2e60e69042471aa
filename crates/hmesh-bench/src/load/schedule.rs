//! The faults of a running load. One that is aimed at a role goes to a node that holds it then.
//!
//! The plan knows only the initial holders. Roles by rank return to those, but an uplink may not:
//! it can start at any shore node that answers first.

use std::sync::{Mutex, MutexGuard, PoisonError};

use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Cluster, sleep_until};

use super::faults::{Fault, FaultKind, is_disturbed, is_free, may_lack_contact};
use super::monitor::POLL_TIMEOUT;
use super::plan::Plan;
use super::roles::fetch_roles;

/// The search for a holder starts this long before its fault, so that it does not shorten that.
const SEARCH_LEAD_MS: i64 = 2_000;

pub(super) struct Schedule<'a> {
    plan: &'a Plan,
    /// The plan's faults, with their current members.
    faults: Mutex<Vec<Fault>>,
}

impl<'a> Schedule<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        let faults = Mutex::new(plan.faults.clone());
        Self { plan, faults }
    }

    fn lock_faults(&self) -> MutexGuard<'_, Vec<Fault>> {
        self.faults.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the members that are down or reconnecting at `time_ms`.
    pub(super) fn list_disturbed_members(&self, time_ms: i64) -> Vec<usize> {
        (self.lock_faults().iter())
            .filter(|fault| is_disturbed(&(time_ms..time_ms), &fault.period_ms))
            .map(|fault| fault.member)
            .collect()
    }

    /// Causes and ends the plan's fault `index`, and returns what actually happened.
    pub(super) fn execute_fault(&self, cluster: &Cluster, index: usize) -> anyhow::Result<Fault> {
        let mut fault = self.plan.faults[index].clone();
        if let Some(role) = fault.role {
            let is_holder = |node| {
                (cluster.get_process(node)).is_some_and(|process| !process.is_paused())
                    && fetch_roles(&cluster.get_client(node).with_timeout(POLL_TIMEOUT))
                        .is_ok_and(|roles| roles.contains(&role))
            };
            sleep_until(fault.period_ms.start - SEARCH_LEAD_MS);
            if !is_holder(fault.member) {
                let nodes = Vec::from_iter(self.plan.layout.get_nodes());
                let holders = map_parallel(&nodes, |node| is_holder(node).then_some(node));
                fault = self.move_fault(index, holders.into_iter().flatten().collect());
            }
            sleep_until(fault.period_ms.start);
            fault.role = is_holder(fault.member).then_some(role);
        }
        fault.execute(cluster)
    }

    /// Moves the fault `index` to one of `holders` that the plan's rules permit, and returns it.
    fn move_fault(&self, index: usize, mut holders: Vec<usize>) -> Fault {
        let (mut faults, plan) = (self.lock_faults(), self.plan);
        let Fault {
            kind, period_ms, ..
        } = &plan.faults[index];
        holders.retain(|&node| {
            is_free(&faults, node, period_ms)
                && !(*kind == FaultKind::Wipe
                    && may_lack_contact(&plan.layout, plan.cut.as_ref(), node, period_ms))
        });
        if !holders.is_empty() {
            faults[index].member = holders[index % holders.len()];
        }
        faults[index].clone()
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::build_plan;
    use super::*;

    #[test]
    fn a_fault_moves_only_to_a_holder_without_another_fault_near_it() {
        let plan = build_plan("200", "promises --duration-s 120");
        let schedule = Schedule::new(&plan);
        let index = plan
            .faults
            .iter()
            .position(|fault| fault.role.is_some())
            .unwrap();
        let (fault, next_fault) = (&plan.faults[index], &plan.faults[index + 1]);
        let holder = (plan.layout.get_nodes())
            .find(|&node| plan.faults.iter().all(|fault| fault.member != node))
            .unwrap();
        let move_fault = |index, holder| schedule.move_fault(index, vec![holder]).member;
        assert_eq!(move_fault(index, next_fault.member), fault.member);
        assert_eq!(move_fault(index, holder), holder);
        assert_eq!(move_fault(index + 1, holder), next_fault.member);
        let disturbed = schedule.list_disturbed_members(fault.period_ms.start);
        assert!(disturbed.contains(&holder) && !disturbed.contains(&fault.member));
    }
}
