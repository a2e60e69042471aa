//! Renewals: each connected host ends with the latest certificate of its key and issuer, and with no other.

use super::Run;
use super::connectivity::list_scopes;
use crate::Command;

pub fn find_violations(run: &Run) -> Vec<String> {
    let (history, topology) = (run.history, run.topology);
    let mut violations = Vec::new();
    for hosts in list_scopes(topology) {
        for (&host, (identity, has_first_key)) in history.final_identities.range(hosts.clone()) {
            let is_renewable = *has_first_key && !topology.delegated_nodes.contains(&host);
            let (mut min_ms, mut max_ms) = [topology.certificate_expiry_ms; 2].into();
            for record in history.commands.iter().filter(|_| is_renewable) {
                if let Command::Renew { site, expires_ms } = record.command
                    && site == topology.get_site(host)
                {
                    max_ms = expires_ms.max(max_ms);
                    if record.is_acknowledged
                        && hosts.contains(&record.server)
                        && !history.is_disk_lost(record.server, record.time_ms, i64::MAX)
                    {
                        min_ms = expires_ms.max(min_ms);
                    }
                }
            }
            if !(min_ms..=max_ms).contains(&identity.expires_ms) {
                violations.push(format!(
                    "the certificate of host {host} expires at {}, expected {min_ms} to {max_ms}",
                    identity.expires_ms
                ));
            }
        }
    }
    violations
}
