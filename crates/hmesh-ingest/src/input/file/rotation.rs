//! The names that log rotation gives to a file.

use std::path::{Path, PathBuf};

const COMPRESSION_SUFFIXES: [&str; 4] = [".gz", ".xz", ".bz2", ".zst"];
/// A date has at least a year and a month. A shorter number, as in `app-2.log`, names another log.
const MIN_DATE_DIGITS: usize = 6;

fn strip_compression_suffix(name: &str) -> Option<&str> {
    COMPRESSION_SUFFIXES
        .iter()
        .find_map(|suffix| name.strip_suffix(suffix))
}

pub fn has_compression_suffix(path: &Path) -> bool {
    strip_compression_suffix(&path.to_string_lossy()).is_some()
}

/// A number is no extension: `10.0.0.2.1` is a rotation of `10.0.0.2`, and not of `10.0.0.1`.
fn split_extension(name: &str) -> (&str, &str) {
    let is_extension = |index: &usize| !name[index + 1..].bytes().all(|byte| byte.is_ascii_digit());
    name.split_at(name.rfind('.').filter(is_extension).unwrap_or(name.len()))
}

/// Returns the logs of which `path` can be a rotation or an archive, the longest name first.
pub fn list_log_paths(path: &Path) -> Vec<PathBuf> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let uncompressed_name = strip_compression_suffix(&name);
    let name = uncompressed_name.unwrap_or(&name);
    let extension = split_extension(name).1;
    let log_names = (name.rmatch_indices(['.', '-', '_']))
        .flat_map(|(index, _)| [extension, ""].map(|suffix| format!("{}{suffix}", &name[..index])))
        .filter(|log_name| !log_name.is_empty() && is_rotated_name(name, log_name));
    let mut paths = Vec::from_iter(
        (uncompressed_name
            .map(str::to_owned)
            .into_iter()
            .chain(log_names))
        .map(|name| path.with_file_name(name)),
    );
    paths.dedup();
    paths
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

    fn is_rotation(name: &str, log_name: &str) -> bool {
        list_log_paths(Path::new(name)).contains(&log_name.into())
    }

    #[test]
    fn a_log_whose_name_ends_with_a_number_has_no_rotation_of_another_log() {
        for name in ["w.1.1", "w.1.1.1", "w.1.2.gz"] {
            assert!(is_rotation(name, "w.1"), "{name}");
        }
        for name in ["w.2", "w.2.1", "w.11", "w.11.1.gz"] {
            assert!(!is_rotation(name, "w.1"), "{name}");
        }
    }

    #[test]
    fn a_rotated_name_adds_a_number_or_a_date() {
        for name in [
            "a.log.1",
            "a.1.log",
            "a.log.gz",
            "a.log-20270108.zst",
            "a-2027-01-08T10-00-00.000.log",
            "a.log.old",
        ] {
            assert!(is_rotation(name, "a.log"), "{name}");
        }
        for name in [
            "a.log",
            "a2.log",
            "a-2.log",
            "a.error.log",
            "a.log.pos",
            "b.log.1",
        ] {
            assert!(!is_rotation(name, "a.log"), "{name}");
        }
    }
}
