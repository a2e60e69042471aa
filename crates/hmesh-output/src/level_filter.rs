//! Which alerts an output sends.

use anyhow::Context;
use hmesh_alerts::{LEVELS, get_level_rank};
use hmesh_proto::Alert;

use super::OutputConfig;

const DEFAULT_MIN_LEVEL: &str = "medium";

pub struct LevelFilter {
    min_rank: usize,
    /// The name and title of each rule that the minimum applies to, or `None` for all rules.
    filtered_rules: Option<Vec<(String, String)>>,
}

impl LevelFilter {
    /// An output with neither `min_level` nor `format` may have been configured for release 0.1,
    /// which sent every alert. So there the default applies to the built-in pack alone.
    pub fn new(config: &OutputConfig) -> anyhow::Result<Self> {
        let level = config.min_level.as_deref().unwrap_or(DEFAULT_MIN_LEVEL);
        let min_rank = get_level_rank(level).with_context(|| {
            format!("min_level = {level:?} is not one of {}", LEVELS.join(", "))
        })?;
        let mut filtered_rules = None;
        if config.min_level.is_none() && config.format.is_none() {
            let built_in = hmesh_runtime::load_rules(None)?;
            let rules = built_in.rules().iter();
            filtered_rules = Some(
                rules
                    .map(|rule| (rule.name().into(), rule.title().into()))
                    .collect(),
            );
        }
        Ok(Self {
            min_rank,
            filtered_rules,
        })
    }

    pub fn is_sent(&self, alert: &Alert) -> bool {
        let is_its_rule =
            |(name, title): &(String, String)| *name == alert.rule && *title == alert.title;
        get_level_rank(&alert.level).is_none_or(|rank| rank >= self.min_rank)
            || self
                .filtered_rules
                .as_ref()
                .is_some_and(|rules| !rules.iter().any(is_its_rule))
    }
}
