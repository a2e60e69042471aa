//! Rule files as text.

use std::path::Path;

use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::RuleError;

/// The text of one rule file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuleSource {
    /// The path relative to the rule directory, used in error messages.
    pub path: String,
    /// One or more YAML documents.
    pub text: String,
}

/// Reads every `.yml` and `.yaml` file below `directory`, in path order.
///
/// Hidden entries are skipped: editor lock files, `.git`, and the `..data` directory of a
/// Kubernetes volume, which would define every rule twice. A path to one file is accepted too.
pub fn read_rule_directory(directory: &Path) -> Result<Vec<RuleSource>, RuleError> {
    let build_error = |path: &Path, reason: String| RuleError {
        path: path.display().to_string(),
        line: None,
        rule: None,
        reason,
    };
    let entries = WalkDir::new(directory)
        .follow_links(true)
        .sort_by_file_name()
        .into_iter()
        .filter_entry(|entry| {
            entry.depth() == 0 || !entry.file_name().as_encoded_bytes().starts_with(b".")
        });
    let mut sources = Vec::new();
    for entry in entries {
        let entry = entry.map_err(|error| build_error(directory, error.to_string()))?;
        let path = entry.path();
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        if !entry.file_type().is_file() || (extension != "yml" && extension != "yaml") {
            continue;
        }
        let text =
            std::fs::read_to_string(path).map_err(|error| build_error(path, error.to_string()))?;
        let relative_path = path
            .strip_prefix(directory)
            .ok()
            .filter(|_| entry.depth() > 0);
        let path = relative_path.unwrap_or(path).display().to_string();
        sources.push(RuleSource { path, text });
    }
    if sources.is_empty() {
        return Err(build_error(
            directory,
            "contains no .yml or .yaml file".into(),
        ));
    }
    Ok(sources)
}

/// Returns the files of the built-in rule pack.
pub fn get_default_sources() -> Vec<RuleSource> {
    [
        (
            "authentication.yml",
            include_str!("../default-pack/authentication.yml"),
        ),
        (
            "correlations.yml",
            include_str!("../default-pack/correlations.yml"),
        ),
        ("filters.yml", include_str!("../default-pack/filters.yml")),
        ("network.yml", include_str!("../default-pack/network.yml")),
        ("web.yml", include_str!("../default-pack/web.yml")),
    ]
    .map(|(path, text)| RuleSource {
        path: path.into(),
        text: text.into(),
    })
    .into()
}
