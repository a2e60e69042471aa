//! Automatic blocks and shared annotations.

use hmesh_sim::run_scenario;
use hmesh_sim::scenarios::{Feature, generate_random};
use rayon::prelude::*;

#[test]
fn automatic_blocks_and_annotations_converge_under_random_faults() {
    let features = [
        Feature::Blocks,
        Feature::Leaves,
        Feature::CompositeRules,
        Feature::DialOut,
        Feature::Publication,
        Feature::Revocation,
        Feature::SiteDisks,
        Feature::LateRestarts,
    ];
    let count_responses = |seed| {
        let report = run_scenario(&generate_random(seed, &features).add_responses());
        assert_eq!(report.violations, [], "seed {seed}");
        report.response_counts
    };
    let counts: Vec<_> = (0..8).into_par_iter().map(count_responses).collect();
    let [block_count, annotation_count] =
        [0, 1].map(|index| counts.iter().map(|pair| pair[index]).sum::<usize>());
    assert!(block_count > 20 && annotation_count > 20, "{counts:?}");
}
