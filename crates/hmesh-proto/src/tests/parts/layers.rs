//! The modules of this crate use only those below them.

use std::path::Path;

/// From the lowest to the highest.
const MODULE_ORDER: &str = "encoding storage timing timer address config placement alert trust log \
    verdict api wire membership link directory context routing replicas origin replication tree \
    backpressure flood_backup control annotations route_check uplink ring fleet site_status outline proof_server \
    decider reporter retention lookup diagnosis health host_search mesh";

fn find_rank(module: &str) -> Option<usize> {
    MODULE_ORDER.split(' ').position(|name| name == module)
}

fn assert_imports_below(path: &Path, rank: usize) {
    if let Ok(children) = path.read_dir() {
        return children.for_each(|child| assert_imports_below(&child.unwrap().path(), rank));
    }
    for suffix in std::fs::read_to_string(path)
        .unwrap()
        .split("crate::")
        .skip(1)
    {
        let module = suffix.split([':', ';']).next().unwrap();
        assert!(
            find_rank(module) <= Some(rank),
            "{path:?} uses the higher module {module}"
        );
    }
}

#[test]
fn no_import_points_upward() {
    for entry in Path::new("src").read_dir().unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        if !["lib", "fuzzing", "harness", "tests"].contains(&module) {
            let rank = find_rank(module).unwrap_or_else(|| panic!("add {module} to MODULE_ORDER"));
            assert_imports_below(&path, rank);
        }
    }
}
