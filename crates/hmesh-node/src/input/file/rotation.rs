//! The names that log rotation gives to a file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const COMPRESSION_SUFFIXES: [&str; 4] = [".gz", ".xz", ".bz2", ".zst"];
/// A date has at least a year and a month. A shorter number, as in `app-2.log`, names another log.
const MIN_DATE_DIGITS: usize = 6;

/// File names by directory, so that one poll lists each directory once.
#[derive(Default)]
pub struct DirectoryCache(BTreeMap<PathBuf, BTreeSet<String>>);

impl DirectoryCache {
    fn list_names(&mut self, path: &Path) -> &BTreeSet<String> {
        self.list_directory(path.parent().unwrap_or(path))
    }

    fn list_directory(&mut self, directory: &Path) -> &BTreeSet<String> {
        self.0.entry(directory.to_owned()).or_insert_with(|| {
            let entries = fs::read_dir(directory).into_iter().flatten().flatten();
            let files = entries.filter(|entry| entry.path().is_file());
            files
                .flat_map(|entry| entry.file_name().into_string())
                .collect()
        })
    }

    /// Returns the files beside `path` whose names have no compression suffix.
    pub fn list_uncompressed(&mut self, path: &Path) -> Vec<PathBuf> {
        (self.list_names(path).iter())
            .filter(|name| strip_compression_suffix(name).is_none())
            .map(|name| path.with_file_name(name))
            .collect()
    }

    /// Returns the paths that match `pattern` and have a rotation, but do not exist.
    pub fn list_missing_logs(&mut self, pattern: &Path) -> BTreeSet<PathBuf> {
        let mut paths = BTreeSet::new();
        let (Some(parent), Some(name)) = (pattern.parent(), pattern.file_name()) else {
            return paths;
        };
        let (Ok(directories), Ok(name_pattern)) = (
            glob::glob(&parent.to_string_lossy()),
            glob::Pattern::new(&name.to_string_lossy()),
        ) else {
            return paths;
        };
        for directory in directories.flatten() {
            let names = self.list_directory(&directory);
            for name in names {
                let mut log_names = list_log_names(strip_compression_suffix(name).unwrap_or(name));
                log_names.retain(|log_name| name_pattern.matches(log_name));
                if !log_names.iter().any(|log_name| names.contains(log_name)) {
                    paths.extend(log_names.first().map(|log_name| directory.join(log_name)));
                }
            }
        }
        paths
    }

    /// Returns the files beside `path` that are named as its rotations.
    pub fn list_rotations(&mut self, path: &Path) -> Vec<PathBuf> {
        let log_name = path.file_name().unwrap_or_default().to_string_lossy();
        let names = self.list_names(path);
        let is_rotation = |name: &&String| match strip_compression_suffix(name) {
            // While both names exist, the compression is in progress.
            Some(name) => is_rotated_name(name, &log_name) && !names.contains(name),
            None => is_rotated_name(name, &log_name),
        };
        let is_compressed_log = |name: &&String| strip_compression_suffix(name) == Some(&log_name);
        (names.iter())
            .filter(|name| is_rotation(name) || is_compressed_log(name))
            .map(|name| path.with_file_name(name))
            .collect()
    }
}

fn strip_compression_suffix(name: &str) -> Option<&str> {
    COMPRESSION_SUFFIXES
        .iter()
        .find_map(|suffix| name.strip_suffix(suffix))
}

/// Returns whether `path` is beside `log_path`, and is named as its uncompressed rotation.
pub fn is_rotated_path(path: &Path, log_path: &Path) -> bool {
    let [name, log_name] = [path, log_path].map(|path| path.file_name().unwrap_or_default());
    is_rotated_name(&name.to_string_lossy(), &log_name.to_string_lossy())
        && path.parent() == log_path.parent()
}

/// Returns the names of which `name` can be an uncompressed rotation, the shortest stem first.
pub fn list_log_names(name: &str) -> Vec<String> {
    let extension = name.rfind('.').map_or("", |index| &name[index..]);
    (name.match_indices(['.', '-', '_']))
        .flat_map(|(index, _)| ["", extension].map(|suffix| format!("{}{suffix}", &name[..index])))
        .filter(|log_name| !log_name.is_empty() && is_rotated_name(name, log_name))
        .collect()
}

/// Returns whether `name` is `log_name` with a number or a date, after or before its extension.
fn is_rotated_name(name: &str, log_name: &str) -> bool {
    let (stem, extension) = log_name.split_at(log_name.rfind('.').unwrap_or(log_name.len()));
    let Some(rest) = name.strip_prefix(stem) else {
        return false;
    };
    let is_rotation_mark = |mark: &str| {
        let digit_count = mark.bytes().filter(u8::is_ascii_digit).count();
        let min_digit_count = if mark.starts_with('.') {
            1
        } else {
            MIN_DATE_DIGITS
        };
        mark == ".old"
            || (mark.starts_with(['.', '-', '_'])
                && digit_count >= min_digit_count
                && mark
                    .bytes()
                    .all(|byte| byte.is_ascii_digit() || b".-_:TZ".contains(&byte)))
    };
    [rest.strip_prefix(extension), rest.strip_suffix(extension)]
        .into_iter()
        .flatten()
        .any(is_rotation_mark)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rotated_name_adds_a_number_or_a_date() {
        for name in [
            "a.log.1",
            "a.1.log",
            "a.log-20270108",
            "a-2027-01-08T10-00-00.000.log",
            "a.log.old",
        ] {
            assert!(is_rotated_name(name, "a.log"), "{name}");
        }
        for name in [
            "a.log",
            "a2.log",
            "a-2.log",
            "a.error.log",
            "a.log.pos",
            "b.log.1",
        ] {
            assert!(!is_rotated_name(name, "a.log"), "{name}");
        }
    }
}
