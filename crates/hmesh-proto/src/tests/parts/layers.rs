//! The modules of this crate use only those below them.

use std::path::Path;

/// From the lowest to the highest. A module that is not listed has the rank of its parent.
const MODULE_ORDER: &str = "timing timer address config placement log wire site::membership link \
    fleet::directory context routing detect::replicas site::origin site::replication site::tree \
    site::backpressure site::lag site::completeness site::flood_backup control control::annotations control::responses fleet::route_check \
    fleet::uplink fleet::summaries fleet::ring fleet fleet::site_status fleet::preview detect::proof_server detect::alert_evidence \
    detect::abandoned_searches detect::attestation \
    detect::decider detect::reporter site::retention query::lookup query::diagnosis query::health \
    query::announcements query::host_search mesh";

/// Returns the rank of the longest listed module that contains `path`.
fn find_rank(path: &str) -> Option<usize> {
    let is_inside = |module: &str| {
        (path.strip_prefix(module))
            .is_some_and(|rest| rest.is_empty() || rest.starts_with([':', ';']))
    };
    let modules = MODULE_ORDER.split(' ').enumerate();
    let containing = modules.filter(|(_, module)| is_inside(module));
    containing
        .max_by_key(|(_, module)| module.len())
        .map(|(rank, _)| rank)
}

fn assert_imports_below(path: &Path) {
    let module = path.strip_prefix("src").unwrap().with_extension("");
    let module = module.to_str().unwrap().replace('/', "::");
    if ["lib", "fuzzing", "harness", "tests"].contains(&&*module) {
        return;
    }
    if let Ok(children) = path.read_dir() {
        return children.for_each(|child| assert_imports_below(&child.unwrap().path()));
    }
    for suffix in std::fs::read_to_string(path)
        .unwrap()
        .split("crate::")
        .skip(1)
    {
        let rank = find_rank(&module).unwrap_or_else(|| panic!("add {module} to MODULE_ORDER"));
        let import = suffix.lines().next().unwrap();
        assert!(
            find_rank(import) <= Some(rank),
            "{path:?} uses the higher module {import}"
        );
    }
}

#[test]
fn no_import_points_upward() {
    assert_imports_below(Path::new("src"));
}
