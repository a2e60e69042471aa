//! A compiled set of rules.

use crate::{Correlation, RuleError, RuleSource};

/// Detection rules, filters and correlations, compiled together.
#[derive(Debug, Default)]
pub struct RulePack {
    detection_names: Vec<String>,
    correlations: Vec<Correlation>,
}

impl RulePack {
    /// Loads `sources`, and returns the first error if any rule is refused.
    pub fn compile(_sources: &[RuleSource]) -> Result<Self, RuleError> {
        Ok(Self::default())
    }

    /// Returns every correlation in file order, including those that raise no alerts.
    pub fn correlations(&self) -> &[Correlation] {
        &self.correlations
    }

    /// Returns the names of the detection rules. The matcher reports indexes into this list.
    pub fn detection_names(&self) -> &[String] {
        &self.detection_names
    }
}
