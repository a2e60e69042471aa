//! The simulated scenarios, in one executable so that they run in parallel.

mod budgets;
mod failover;
mod false_alerts;
mod floods;
mod heal;
mod outage;
mod overload;
mod promises;
mod reachability;
mod regressions;
mod responses;
mod satellite;
mod sides;
mod slow_roles;
mod storm_work;
