//! Correlation rules.

/// A correlation rule.
#[derive(Clone, Debug)]
pub struct Rule {
    /// How the score is computed.
    pub kind: Kind,
    /// The listed rules, at most 32.
    pub inputs: Vec<Input>,
    /// The length of the sliding interval, and of a window.
    pub timespan_ms: i64,
    /// The test on the evidence.
    pub condition: Condition,
}

/// A listed rule.
#[derive(Clone, Debug)]
pub enum Input {
    /// The detection rule with this bit index in `Delivery::matched_rules`.
    Detection(u32),
    /// An item `evidence-of`. The caller adds a delivery with this bit for each event that it matches.
    AlertEvidence(u32),
    /// An inner correlation.
    Nested {
        /// The correlation.
        rule: Rule,
        /// The index in `Delivery::values` of a further field that it groups by.
        group_field: Option<usize>,
    },
}

impl Input {
    pub(crate) fn get_detection_mask(&self) -> u32 {
        match self {
            Input::Detection(index) | Input::AlertEvidence(index) => 1 << index,
            Input::Nested { rule, .. } => rule.get_detection_mask(),
        }
    }
}

/// The correlation type.
#[derive(Clone, Debug)]
pub enum Kind {
    /// The sum of exponentially decaying weights.
    RiskScore {
        /// The weight of each listed rule, and the cap on its decayed sum.
        terms: Vec<(f64, Option<f64>)>,
        /// The time in which a weight halves.
        half_life_ms: i64,
    },
    /// The number of events.
    EventCount,
    /// The number of distinct values at this index of `Delivery::values`.
    ValueCount(usize),
    /// The sum of those values.
    ValueSum(usize),
    /// The number of listed rules matched.
    Temporal,
    /// The length of the longest prefix of the listed rules that distinct events match in order.
    /// With [`Condition::AnyOf`], the number of listed rules matched.
    TemporalOrdered,
}

/// The test that the evidence must pass.
#[derive(Clone, Debug)]
pub enum Condition {
    /// The score is greater than the threshold.
    Gt(f64),
    /// The score is greater than or equal to the threshold.
    Gte(f64),
    /// All listed rules are matched.
    All,
    /// All listed rules of one of these ascending lists of indexes are matched.
    AnyOf(Vec<Vec<usize>>),
}

impl Rule {
    /// Returns the index of the window that contains `time_ms`.
    pub fn get_window(&self, time_ms: i64) -> i64 {
        time_ms.div_euclid(self.timespan_ms)
    }

    /// Returns the bits of all detection rules that it lists, directly or not.
    pub fn get_detection_mask(&self) -> u32 {
        (self.inputs.iter()).fold(0, |mask, input| mask | input.get_detection_mask())
    }

    /// Whether `matched_rules` has the bit of an item `evidence-of`, which has two sources by itself.
    pub(crate) fn has_alert_evidence(&self, matched_rules: u32) -> bool {
        self.inputs.iter().any(|input| match input {
            Input::Detection(_) => false,
            Input::AlertEvidence(bit) => matched_rules >> bit & 1 == 1,
            Input::Nested { rule, .. } => rule.has_alert_evidence(matched_rules),
        })
    }

    fn iter_inner_rules(&self) -> impl Iterator<Item = &Rule> {
        self.inputs.iter().filter_map(|input| match input {
            Input::Detection(_) | Input::AlertEvidence(_) => None,
            Input::Nested { rule, .. } => Some(rule),
        })
    }

    /// Returns how long before an episode's time an event can matter to it.
    pub(crate) fn get_horizon_ms(&self) -> i64 {
        self.timespan_ms
            + self
                .iter_inner_rules()
                .map(Rule::get_horizon_ms)
                .fold(0, i64::max)
    }

    fn get_longest_timespan_ms(&self) -> i64 {
        self.iter_inner_rules()
            .map(Rule::get_longest_timespan_ms)
            .fold(self.timespan_ms, i64::max)
    }

    /// Returns how far a flooded node's events may move without undoing a required episode.
    pub(crate) fn get_flood_tolerance_ms(&self) -> i64 {
        if matches!(self.kind, Kind::TemporalOrdered) || self.iter_inner_rules().next().is_some() {
            self.get_longest_timespan_ms() / 100
        } else {
            0
        }
    }
}
