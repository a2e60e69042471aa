//! Selects the members that an object of an oversized JSON event keeps, whatever their order.

use std::collections::BTreeSet;

use hmesh_event::MAX_LINE_BYTES;

/// The budget of an object halves with each level of nesting, down to this size.
const MIN_BUDGET_BYTES: usize = 64 << 10;
/// What a member costs beyond its text: its comma, and its memory in the set.
const MEMBER_OVERHEAD_BYTES: usize = 64;
/// The fields of Beats and the ECS field sets that parsers and rules read.
const STANDARD_NAMES: &str = "@metadata @timestamp agent cef client destination dns event file host \
    http input journald log message network observer process server source syslog url user \
    user_agent winlog";

/// Members are retained in ascending order of these fields.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    is_custom: bool,
    cost_bytes: usize,
    text: Vec<u8>,
}

/// The longest prefix of an object's sorted members that fits a budget.
pub struct MemberSet {
    members: BTreeSet<Member>,
    /// The least member that did not fit. No greater one is retained, even if it is smaller.
    first_evicted: Option<Member>,
    total_bytes: usize,
    budget_bytes: usize,
}

impl MemberSet {
    /// Starts an object inside `depth` arrays and objects.
    pub fn new(depth: usize) -> Self {
        Self {
            members: BTreeSet::new(),
            first_evicted: None,
            total_bytes: 0,
            budget_bytes: (MAX_LINE_BYTES.unbounded_shr(depth as u32)).max(MIN_BUDGET_BYTES),
        }
    }

    /// Adds `text`, which is a quoted name, a colon and a value, and evicts what exceeds the budget.
    pub fn insert_member(&mut self, text: &[u8]) {
        let Some(name) = text.split(|byte| matches!(byte, b'"' | b'.')).nth(1) else {
            return;
        };
        let cost_bytes = text.len() + MEMBER_OVERHEAD_BYTES;
        let member = Member {
            is_custom: !(STANDARD_NAMES.split(' ')).any(|standard| standard.as_bytes() == name),
            cost_bytes,
            text: text.to_vec(),
        };
        let may_fit = (self.first_evicted.as_ref()).is_none_or(|evicted| member < *evicted);
        if may_fit && self.members.insert(member) {
            self.total_bytes += cost_bytes;
        }
        while self.total_bytes > self.budget_bytes
            && let Some(evicted) = self.members.pop_last()
        {
            self.total_bytes -= evicted.cost_bytes;
            self.first_evicted = Some(evicted);
        }
    }

    /// Appends the retained members to `output`, separated by commas.
    pub fn write_members(&self, output: &mut Vec<u8>) {
        let texts = Vec::from_iter(self.members.iter().map(|member| &member.text[..]));
        output.extend(texts.join(&b','));
    }
}
