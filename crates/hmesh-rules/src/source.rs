//! Rule files as text.

use std::path::Path;

use include_dir::{Dir, DirEntry, include_dir};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::RuleError;
use crate::sigma::lists::get_list_name;

/// The text of one rule file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuleSource {
    /// The path relative to the rule directory, used in error messages.
    pub path: String,
    /// One or more YAML documents.
    pub text: String,
}

/// Returns a hash of `sources`. Observations carry its low 32 bits as their pack id, so it is frozen.
pub fn compute_pack_version(sources: &[RuleSource]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_allocvec(sources).expect("strings are encodable"))
}

/// Reads every `.yml` and `.yaml` file below `directory`, and its `lists/*.txt`, in path order.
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
        let relative_path = path
            .strip_prefix(directory)
            .ok()
            .filter(|_| entry.depth() > 0);
        let relative_path = relative_path.unwrap_or(path).display().to_string();
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        let is_source =
            extension == "yml" || extension == "yaml" || get_list_name(&relative_path).is_some();
        if entry.file_type().is_file() && is_source {
            let text = std::fs::read_to_string(path)
                .map_err(|error| build_error(path, error.to_string()))?;
            if text.contains('\0') {
                return Err(build_error(
                    path,
                    "contains NUL bytes, as UTF-16 does; save it as UTF-8".into(),
                ));
            }
            sources.push(RuleSource {
                path: relative_path,
                text,
            });
        }
    }
    if sources
        .iter()
        .all(|source| get_list_name(&source.path).is_some())
    {
        return Err(build_error(
            directory,
            "contains no .yml or .yaml file".into(),
        ));
    }
    Ok(sources)
}

/// Returns the files of the pack that a node without a rule directory uses.
pub fn get_default_sources() -> Vec<RuleSource> {
    get_builtin_sources("builtin").expect("the default pack is compiled in")
}

/// Returns [`get_default_sources`] without the one file that release 0.2 refuses, `hops.yml`.
pub fn get_release_0_2_sources() -> Vec<RuleSource> {
    let mut sources = get_default_sources();
    sources.retain(|source| source.path != "hops.yml");
    sources
}

/// Returns the files of the compiled-in pack `name`: `builtin`, `builtin-0.1` for release 0.1's, or
/// `builtin-parsers` for the parsers that every pack has.
pub fn get_builtin_sources(name: &str) -> Option<Vec<RuleSource>> {
    static PACKS: Dir = include_dir!("$CARGO_MANIFEST_DIR/packs");
    let root = PACKS.dirs().find(|pack| pack.path() == Path::new(name))?;
    let mut entries = Vec::from_iter(root.entries());
    let mut sources = Vec::new();
    while let Some(entry) = entries.pop() {
        match entry {
            DirEntry::Dir(directory) => entries.extend(directory.entries()),
            DirEntry::File(file) => sources.push(RuleSource {
                path: file.path().strip_prefix(name).ok()?.display().to_string(),
                text: file.contents_utf8()?.into(),
            }),
        }
    }
    sources.sort_by(|left, right| left.path.cmp(&right.path));
    Some(sources)
}
