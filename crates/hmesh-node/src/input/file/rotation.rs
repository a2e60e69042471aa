//! The names that log rotation gives to a file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use super::content::{COMPARISON_BYTES, Content};
use super::reader::get_modified_ns;

const COMPRESSION_SUFFIXES: [&str; 4] = [".gz", ".xz", ".bz2", ".zst"];
/// A date has at least a year and a month. A shorter number, as in `app-2.log`, names another log.
const MIN_DATE_DIGITS: usize = 6;
/// Bounds a search in a directory whose other files change all the time.
const MAX_SEARCH_COUNT: usize = 5;

#[cfg(test)]
thread_local! {
    /// The number of calls of [`DirectoryCache::list_rotations`].
    pub static SEARCH_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// File names by directory, so that one poll lists each directory once.
#[derive(Default)]
pub struct DirectoryCache(BTreeMap<PathBuf, Listing>);

/// The inode numbers of a directory's files, by name.
type Listing = BTreeMap<String, u64>;

fn read_listing(directory: &Path) -> Listing {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let files = entries.filter(|entry| {
        entry.file_type().is_ok_and(|kind| kind.is_file()) || entry.path().is_file()
    });
    files
        .filter_map(|entry| Some((entry.file_name().into_string().ok()?, entry.ino())))
        .collect()
}

impl DirectoryCache {
    /// Calls `search` until it returns true, or no listed directory has changed during it. A file
    /// that is renamed or compressed after the listing is not found under its listed name.
    pub fn repeat_search(&mut self, mut search: impl FnMut(&mut Self) -> bool) {
        for _ in 0..MAX_SEARCH_COUNT {
            if search(self) {
                return;
            }
            let mut is_changed = false;
            for (directory, listing) in &mut self.0 {
                let previous = std::mem::replace(listing, read_listing(directory));
                is_changed |= previous != *listing;
            }
            if !is_changed {
                return;
            }
        }
    }

    fn list_names(&mut self, path: &Path) -> &Listing {
        self.list_directory(path.parent().unwrap_or(path))
    }

    fn list_directory(&mut self, directory: &Path) -> &Listing {
        (self.0.entry(directory.to_owned())).or_insert_with(|| read_listing(directory))
    }

    /// Returns the files beside `path` whose names have no compression suffix.
    pub fn list_uncompressed(&mut self, path: &Path) -> Vec<PathBuf> {
        (self.list_names(path).keys())
            .filter(|name| strip_compression_suffix(name).is_none())
            .map(|name| path.with_file_name(name))
            .collect()
    }

    /// Returns the paths in `directory` that match `name_pattern` and have a rotation, but do not exist.
    pub fn list_missing_logs(
        &mut self,
        directory: &Path,
        name_pattern: &glob::Pattern,
    ) -> Vec<PathBuf> {
        let names = self.list_directory(directory);
        let is_searched =
            |name: &String| name_pattern.matches(name) && !directory.join(name).is_symlink();
        let log_names = (names.keys())
            .flat_map(|name| {
                let uncompressed_name = strip_compression_suffix(name);
                let mut log_names = list_log_names(uncompressed_name.unwrap_or(name));
                // A compressed file may itself have been a log, as `a-20270108.log` beside `a.log` may,
                // unless its name only appends to that of a followed log, or that log is missing too.
                let own_name = uncompressed_name.filter(|name| {
                    name_pattern.matches(name)
                        && !(log_names.iter()).any(|log_name| {
                            (name.starts_with(log_name) || !names.contains_key(log_name))
                                && is_searched(log_name)
                        })
                });
                log_names.extend(own_name.map(str::to_owned));
                log_names
            })
            .filter(|name| !names.contains_key(name) && name_pattern.matches(name));
        Vec::from_iter(
            BTreeSet::from_iter(log_names)
                .iter()
                .map(|name| directory.join(name)),
        )
    }

    /// Returns the files beside `path` that are named as its rotations.
    pub fn list_rotations(&mut self, path: &Path) -> Vec<PathBuf> {
        #[cfg(test)]
        SEARCH_COUNT.set(SEARCH_COUNT.get() + 1);
        let log_name = path.file_name().unwrap_or_default().to_string_lossy();
        let names = self.list_names(path);
        let (stem, extension) = split_extension(&log_name);
        // `worker.2.1` is named as a rotation of `worker.1` too, whose extension is a number.
        let is_of_other_log = |name: &str| {
            name.strip_suffix(extension).is_some_and(|other| {
                is_rotated_name(name, other)
                    && other != log_name
                    && !is_rotated_name(other, &log_name)
                    && names.contains_key(other)
            })
        };
        let is_own_name = |name: &str| is_rotated_name(name, &log_name) && !is_of_other_log(name);
        let is_rotation = |name: &&String| match strip_compression_suffix(name) {
            // While both names exist with one content, the compression is in progress.
            Some(input_name) => {
                is_own_name(input_name)
                    && (!names.contains_key(input_name)
                        || differs_from_input(&path.with_file_name(name)))
            }
            None => is_own_name(name),
        };
        let is_compressed_log = |name: &&String| strip_compression_suffix(name) == Some(&log_name);
        (names.range(stem.to_owned()..))
            .map(|(name, _)| name)
            .take_while(|name| name.starts_with(stem))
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

pub fn has_compression_suffix(path: &Path) -> bool {
    strip_compression_suffix(&path.to_string_lossy()).is_some()
}

fn split_extension(name: &str) -> (&str, &str) {
    name.split_at(name.rfind('.').unwrap_or(name.len()))
}

/// Returns whether `path` has a compression suffix, and is no older than a nonempty file without it.
pub fn is_being_compressed(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    strip_compression_suffix(&name).is_some_and(|name| {
        matches!(
            (fs::metadata(path), fs::metadata(path.with_file_name(name))),
            (Ok(output), Ok(input))
                if input.len() > 0 && get_modified_ns(&output) >= get_modified_ns(&input)
        )
    })
}

/// Returns whether the archive `path` is known to start with other content than the file that has
/// its name without the suffix. logrotate leaves such files behind when `compress` is enabled.
pub fn differs_from_input(path: &Path) -> bool {
    let compare_starts = || -> std::io::Result<bool> {
        let mut output = Content::open(path)?;
        let start = output.read_range(0..COMPARISON_BYTES)?;
        let mut input = Content::open(&path.with_extension(""))?;
        Ok(output.is_compressed() && input.read_range(0..start.len() as u64)? != start)
    };
    compare_starts().unwrap_or(false)
}

/// Returns whether `path` is `log_path`, or is named as its uncompressed rotation.
pub fn is_of_log(path: &Path, log_path: &Path) -> bool {
    let [name, log_name] = [path, log_path].map(|path| path.file_name().unwrap_or_default());
    (name == log_name || is_rotated_name(&name.to_string_lossy(), &log_name.to_string_lossy()))
        && path.parent() == log_path.parent()
}

/// Returns the logs of which `path` can be a rotation, compressed or not.
pub fn list_log_paths(path: &Path) -> Vec<PathBuf> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let uncompressed_name = strip_compression_suffix(&name);
    (list_log_names(uncompressed_name.unwrap_or(&name)).into_iter())
        .chain(uncompressed_name.map(str::to_owned))
        .map(|name| path.with_file_name(name))
        .collect()
}

/// Returns the names of which `name` can be an uncompressed rotation, the shortest stem first.
fn list_log_names(name: &str) -> Vec<String> {
    let extension = split_extension(name).1;
    (name.match_indices(['.', '-', '_']))
        .flat_map(|(index, _)| ["", extension].map(|suffix| format!("{}{suffix}", &name[..index])))
        .filter(|log_name| !log_name.is_empty() && is_rotated_name(name, log_name))
        .collect()
}

/// Returns whether `name` is `log_name` with a number or a date, after or before its extension.
fn is_rotated_name(name: &str, log_name: &str) -> bool {
    let (stem, extension) = split_extension(log_name);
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
    fn a_log_whose_name_ends_with_a_number_has_no_rotation_of_another_log() {
        let directory = tempfile::tempdir().unwrap();
        // No log is named `w.3`, so `w.3.1` has its number before the extension.
        let expected = ["w.1.1", "w.1.1.1", "w.1.2.gz", "w.3.1"];
        for name in ["w.1", "w.2", "w.2.1", "w.11", "w.11.1.gz"]
            .iter()
            .chain(&expected)
        {
            fs::write(directory.path().join(name), "").unwrap();
        }
        assert_eq!(
            DirectoryCache::default().list_rotations(&directory.path().join("w.1")),
            expected.map(|name| directory.path().join(name))
        );
    }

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
