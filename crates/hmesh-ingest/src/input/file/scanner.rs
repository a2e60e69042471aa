//! Lists an input's candidates: the files that match its pattern, or are named as their rotations.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use glob::{MatchOptions, Pattern};

use super::content::FileVersion;
use super::rotation::{has_compression_suffix, list_log_paths};

/// A file can change without a new time for this long, on the coarsest common file system.
pub const TIME_RESOLUTION: Duration = Duration::from_secs(2);
/// Some network file systems do not update a directory's times.
const MAX_LISTING_AGE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Candidate {
    pub path: PathBuf,
    /// The name that the pattern matches: `path`, or that of its log.
    pub log_path: PathBuf,
    pub version: FileVersion,
}

impl Candidate {
    pub fn is_matched(&self) -> bool {
        self.path == self.log_path
    }
}

#[derive(Default)]
pub struct Scan {
    /// The matched files come first.
    pub candidates: Vec<Candidate>,
    pub failures: Vec<(PathBuf, io::Error)>,
    /// Whether the pattern matches a regular file of either kind.
    pub has_match: bool,
}

/// The logs whose rotations are sought in one directory.
#[derive(Default, PartialEq)]
struct LogNames {
    /// Whether they include every name that the pattern matches.
    has_pattern: bool,
    /// The targets of matched symbolic links, each with its link.
    links: BTreeMap<PathBuf, PathBuf>,
}

struct Listing {
    logs: LogNames,
    /// The directory's version and change time. `rsync -a` resets its modification time.
    version: (FileVersion, i64, i64),
    changed_at: Instant,
    listed_at: Instant,
    /// Each rotation with its log.
    rotations: Vec<(PathBuf, PathBuf)>,
}

pub struct Scanner {
    pattern: PathBuf,
    /// The last component of `pattern`.
    name_pattern: Pattern,
    /// The patterns of all the node's inputs.
    patterns: Arc<[Pattern]>,
    /// Whether this lists only the names with a compression suffix, or only the others.
    lists_archives: bool,
    listings: BTreeMap<PathBuf, Listing>,
}

impl Scanner {
    pub fn new(pattern: &Pattern, patterns: Arc<[Pattern]>, lists_archives: bool) -> Self {
        let path = PathBuf::from(pattern.as_str());
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        Self {
            name_pattern: Pattern::new(&name).unwrap_or_default(),
            patterns,
            pattern: path,
            lists_archives,
            listings: BTreeMap::new(),
        }
    }

    pub fn scan_files(&mut self) -> Scan {
        let mut scan = Scan::default();
        let mut directories = BTreeMap::<PathBuf, LogNames>::new();
        let parent = self.pattern.parent().unwrap_or(&self.pattern);
        // `a/**/*.log` covers `a`, but the expansion of `a/**` omits it.
        let root = parent.parent().filter(|_| parent.ends_with("**"));
        let parents = [parent].into_iter().chain(root);
        for directory in parents.flat_map(expand_pattern).flatten() {
            directories.entry(directory).or_default().has_pattern = true;
        }
        for entry in expand_pattern(&self.pattern) {
            match entry {
                Err(error) => scan.failures.push((error.path().into(), error.into())),
                Ok(path) => {
                    // A rotation renames the target of a link, or points the link at a new file.
                    if let Some(target) = find_link_target(&path) {
                        let directory = target.parent().unwrap_or(&target).to_owned();
                        let links = &mut directories.entry(directory).or_default().links;
                        links.insert(target, path.clone());
                    }
                    if has_compression_suffix(&path) == self.lists_archives {
                        scan.has_match |= scan.add_candidate(path.clone(), path);
                    } else {
                        scan.has_match = true;
                    }
                }
            }
        }
        let mut previous_listings = std::mem::take(&mut self.listings);
        for (directory, logs) in directories {
            let previous = previous_listings.remove(&directory);
            match self.update_listing(&directory, logs, previous) {
                Ok(listing) => {
                    for (path, log_path) in listing.rotations.iter().cloned() {
                        scan.add_candidate(path, log_path);
                    }
                    self.listings.insert(directory, listing);
                }
                Err(error) => scan.add_failure(directory, error),
            }
        }
        scan
    }

    fn update_listing(
        &self,
        directory: &Path,
        logs: LogNames,
        previous: Option<Listing>,
    ) -> io::Result<Listing> {
        let (now, metadata) = (Instant::now(), fs::metadata(directory)?);
        let version = ((&metadata).into(), metadata.ctime(), metadata.ctime_nsec());
        let changed_at = match previous {
            Some(listing) if listing.version == version && listing.logs == logs => {
                if listing.listed_at >= listing.changed_at + TIME_RESOLUTION
                    && now < listing.listed_at + MAX_LISTING_AGE
                {
                    return Ok(listing);
                }
                listing.changed_at
            }
            _ => now,
        };
        let mut rotations = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if has_compression_suffix(&path) == self.lists_archives
                && let Some(log_path) = self.find_log(&path, &logs)
                && log_path != path
            {
                rotations.push((path, log_path));
            }
        }
        rotations.sort_unstable();
        Ok(Listing {
            logs,
            version,
            changed_at,
            listed_at: now,
            rotations,
        })
    }

    /// Returns the log to which `path` belongs, unless another input has a more specific name for it.
    fn find_log(&self, path: &Path, logs: &LogNames) -> Option<PathBuf> {
        let paths = Vec::from_iter([path.to_owned()].into_iter().chain(list_log_paths(path)));
        let (index, log_path) = paths.iter().enumerate().find_map(|(index, log_path)| {
            let name = log_path.file_name()?.to_string_lossy();
            match logs.has_pattern && self.name_pattern.matches(&name) {
                true => Some((index, log_path)),
                false => Some((index, logs.links.get(log_path)?)),
            }
        })?;
        let is_of_other_input = (paths[..index].iter()).any(|path| self.is_of_other_input(path));
        (!is_of_other_input).then(|| log_path.clone())
    }

    /// Returns whether `path`, which has no symbolic links, is one of the input's compressed candidates.
    pub fn is_archive_of_input(&self, path: &Path) -> bool {
        let is_listed_in = |(directory, listing): (&PathBuf, &Listing)| {
            let listed_path = directory.join(path.file_name().unwrap_or_default());
            self.find_log(&listed_path, &listing.logs).is_some()
                && listed_path
                    .canonicalize()
                    .is_ok_and(|target| target == path)
        };
        has_compression_suffix(path) && self.listings.iter().any(is_listed_in)
    }

    /// Returns whether the pattern of another input matches `path`.
    pub fn is_of_other_input(&self, path: &Path) -> bool {
        let options = MatchOptions {
            require_literal_separator: true,
            ..MatchOptions::new()
        };
        (self.patterns.iter()).any(|pattern| {
            pattern.as_str() != self.pattern.as_os_str() && pattern.matches_path_with(path, options)
        })
    }
}

impl Scan {
    /// Adds `path` and returns true, if it is a regular file.
    fn add_candidate(&mut self, path: PathBuf, log_path: PathBuf) -> bool {
        let metadata = fs::metadata(&path).map_err(|error| self.add_failure(path.clone(), error));
        let Some(metadata) = metadata.ok().filter(Metadata::is_file) else {
            return false;
        };
        self.candidates.push(Candidate {
            path,
            log_path,
            version: FileVersion::from(&metadata),
        });
        true
    }

    /// A file that has just been renamed is no failure, since the next scan lists its new name.
    pub fn add_failure(&mut self, path: PathBuf, error: io::Error) {
        use io::ErrorKind::{NotADirectory, NotFound};
        if !matches!(error.kind(), NotFound | NotADirectory) {
            self.failures.push((path, error));
        }
    }
}

/// Returns the file that the symbolic link `path` names, even if a rotation has just renamed it.
fn find_link_target(path: &Path) -> Option<PathBuf> {
    let target = path.with_file_name(fs::read_link(path).ok()?);
    let resolve_parent = || {
        Some(
            target
                .parent()?
                .canonicalize()
                .ok()?
                .join(target.file_name()?),
        )
    };
    path.canonicalize().ok().or_else(resolve_parent)
}

fn expand_pattern(pattern: &Path) -> Vec<glob::GlobResult> {
    let text = pattern.to_string_lossy();
    // `glob` inspects each directory of the path twice, even if it has no wildcard.
    if text.contains(['*', '?', '[']) {
        Vec::from_iter(glob::glob(&text).into_iter().flatten())
    } else {
        vec![Ok(pattern.to_owned())]
    }
}
