//! Errors and warnings that point at a line of a rule file.

use std::fmt;

/// Why a rule was refused, or what is suspicious about a rule that loaded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub struct RuleError {
    /// The path of the rule file.
    pub path: String,
    /// The line number, from 1; `None` if the file could not be read.
    pub line: Option<usize>,
    /// The name of the rule, if the file could be parsed far enough to know it.
    pub rule: Option<String>,
    /// The cause.
    pub reason: String,
}

impl fmt::Display for RuleError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.path)?;
        if let Some(line) = self.line {
            write!(formatter, ":{line}")?;
        }
        if let Some(rule) = &self.rule {
            write!(formatter, ": rule `{rule}`")?;
        }
        write!(formatter, ": {}", self.reason)
    }
}

/// An error inside one file, before its path and rule name are attached.
#[derive(Debug)]
pub(crate) struct LineError {
    pub line: usize,
    pub reason: String,
}

impl LineError {
    pub fn into_rule_error(self, path: &str, rule: Option<&str>) -> RuleError {
        RuleError {
            path: path.to_owned(),
            line: Some(self.line),
            rule: rule.map(str::to_owned),
            reason: self.reason,
        }
    }
}
