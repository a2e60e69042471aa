//! The programs for the shapes of event that a thread has seen.
//!
//! An event's *shape* is the names that it has, of those that rules read, and its values of
//! [`SELECTOR_NAMES`]. A log has few shapes, and each decides most atoms: nothing is left of the
//! built-in pack for a line of systemd, and three rules for a permitted packet.

use super::HashMap;
use super::program::Program;

/// The fields that have few values, and that say what kind of event it is. Any list gives the same matches.
pub(super) const SELECTOR_NAMES: &[&str] = &[
    "event.action",
    "event.category",
    "event.code",
    "event.dataset",
    "event.outcome",
    "event.type",
    "dns.question.type",
    "dns.response_code",
    "hmesh.site",
    "hmesh.uplink",
    "http.response.status_code",
    "network.direction",
    "network.transport",
    "observer.type",
    "winlog.channel",
    "winlog.event_id",
    "Channel",
    "EventID",
];

/// A state that serves few events of a pack, or several packs in turn, compiles nothing.
const WARM_UP_EVENT_COUNT: usize = 16;
/// These limits bound the cache to about 4 MiB. An event that exceeds one runs the general program.
const MAX_SHAPE_COUNT: usize = 512;
const MAX_SHAPE_WORDS: usize = 128;
const MAX_STEP_COUNT: usize = 1 << 15;
/// A full cache is cleared after this many misses, so that it follows a changing stream. That is
/// rare enough for a stream of distinct shapes to spend little time on compiling.
const MAX_MISS_COUNT: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct ShapeCache {
    /// The [`super::Matcher::id`] that the programs belong to.
    matcher_id: u64,
    indexes: HashMap<Box<[u64]>, usize>,
    programs: Vec<Program>,
    step_count: usize,
    miss_count: usize,
}

impl ShapeCache {
    /// Returns the program of `shape`, and calls `compile` if it is new. Returns `None` if it is not cached.
    #[inline]
    pub fn find_program(
        &mut self,
        matcher_id: u64,
        shape: &[u64],
        compile: impl FnOnce() -> Program,
    ) -> Option<&Program> {
        if self.matcher_id != matcher_id || self.miss_count == MAX_MISS_COUNT {
            *self = Self {
                matcher_id,
                ..Self::default()
            };
        }
        if let Some(&index) = self.indexes.get(shape) {
            return Some(&self.programs[index]);
        }
        self.miss_count += 1;
        if self.miss_count <= WARM_UP_EVENT_COUNT
            || shape.len() > MAX_SHAPE_WORDS
            || self.programs.len() == MAX_SHAPE_COUNT
            || self.step_count >= MAX_STEP_COUNT
        {
            return None;
        }
        let program = compile();
        self.step_count += program.steps.len() + program.rules.len();
        self.indexes.insert(shape.into(), self.programs.len());
        self.programs.push(program);
        self.programs.last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinct_shapes_compile_a_bounded_number_of_programs() {
        let (mut cache, mut compile_count) = (ShapeCache::default(), 0);
        for index in 0..10 * MAX_SHAPE_COUNT {
            cache.find_program(1, &[index as u64], || {
                compile_count += 1;
                Program::default()
            });
        }
        assert_eq!(compile_count, MAX_SHAPE_COUNT);
        let shape = [WARM_UP_EVENT_COUNT as u64];
        assert!(cache.find_program(1, &shape, Program::default).is_some());
        assert!(cache.find_program(2, &shape, Program::default).is_none());
    }
}
