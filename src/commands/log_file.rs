//! Reads the log files that `parse`, `send` and `rules test` are given.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use hmesh_event::LineReader;
use indicatif::ProgressBar;

/// Further rejected lines are only counted.
const MAX_PRINTED_REJECTIONS: u64 = 10;

/// Opens `path`, or standard input for `-`, and decompresses it if its name ends in `.gz`.
/// `progress` advances by the bytes of the file.
pub fn open_lines(
    path: &Path,
    progress: &ProgressBar,
) -> io::Result<LineReader<impl BufRead + use<>>> {
    let mut reader: Box<dyn Read> = if path.as_os_str() == "-" {
        Box::new(io::stdin())
    } else {
        Box::new(progress.wrap_read(File::open(path)?))
    };
    if path.extension().is_some_and(|extension| extension == "gz") {
        reader = Box::new(flate2::read::MultiGzDecoder::new(reader));
    }
    Ok(LineReader::new(BufReader::with_capacity(256 << 10, reader)))
}

/// Counts rejected lines, and prints the first ones to standard error.
pub struct RejectionLog {
    pub count: u64,
    progress: ProgressBar,
}

impl RejectionLog {
    /// Creates a log whose output does not overwrite `progress`.
    pub fn new(progress: &ProgressBar) -> Self {
        Self {
            count: 0,
            progress: progress.clone(),
        }
    }

    pub fn report_line(&mut self, path: &Path, line_number: u64, reason: impl Display) {
        self.count += 1;
        if self.count <= MAX_PRINTED_REJECTIONS {
            self.progress
                .suspend(|| eprintln!("{}:{line_number}: {reason}", path.display()));
        }
    }
}
