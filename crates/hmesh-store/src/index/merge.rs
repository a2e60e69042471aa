//! A merge of some runs of one day, in slices. It also drops duplicates and expired postings.

use std::io;

use super::Files;
use super::cursor::PostingCursor;
use super::policy::sum_lengths;
use super::run::{IndexRun, RunWriter};

pub(super) enum MergeError {
    Read(io::Error),
    Write(io::Error),
}

pub(super) struct Merge {
    cursors: Vec<PostingCursor>,
    /// The indexes of the unfinished cursors, sorted by their current postings.
    order: Vec<usize>,
    writer: RunWriter,
    expiry_ms: i64,
    /// The length of the inputs.
    pub input_bytes: u64,
}

impl Merge {
    pub fn start(
        files: &mut Files,
        inputs: &[&IndexRun],
        expiry_ms: i64,
    ) -> Result<Self, MergeError> {
        let cursors: Vec<_> = (inputs.iter())
            .map(|run| PostingCursor::open(&*files.file_system, run))
            .collect::<io::Result<_>>()
            .map_err(MergeError::Read)?;
        let mut order: Vec<_> = (0..cursors.len()).collect();
        order.sort_by_key(|&index| cursors[index].get_posting());
        let oldest_ms = (inputs.iter().map(|run| run.extent.oldest_ms)).fold(i64::MAX, i64::min);
        Ok(Self {
            cursors,
            order,
            writer: RunWriter::create(files, inputs[0].day, oldest_ms)
                .map_err(MergeError::Write)?,
            expiry_ms,
            input_bytes: sum_lengths(inputs),
        })
    }

    /// Copies up to `posting_count` postings, and returns whether the inputs are exhausted.
    pub fn copy_postings(
        &mut self,
        files: &mut Files,
        posting_count: usize,
    ) -> Result<bool, MergeError> {
        for _ in 0..posting_count {
            let Some(&first) = self.order.first().filter(|_| !self.writer.is_buffer_full()) else {
                break;
            };
            let (cursor, second) = (&self.cursors[first], self.order.get(1).copied());
            if cursor.sort_key.0.time_ms >= self.expiry_ms
                && second.is_none_or(|second| cursor.compare(&self.cursors[second]).is_ne())
            {
                self.writer.push_posting(&cursor.get_posting());
            }
            if !(self.cursors[first].advance(&*files.file_system)).map_err(MergeError::Read)? {
                self.order.remove(0);
                continue;
            }
            // Runs follow each other in time, so a cursor mostly stays first until its entity ends.
            let is_before =
                |other: &usize| self.cursors[*other].compare(&self.cursors[first]).is_lt();
            if second.as_ref().is_some_and(is_before) {
                let rank = 1 + self.order[2..].partition_point(is_before);
                self.order[..=rank].rotate_left(1);
            }
        }
        self.writer.write_buffer(files).map_err(MergeError::Write)?;
        Ok(self.order.is_empty())
    }

    /// Completes the output, and substitutes it for the inputs in `runs`.
    pub fn replace_inputs(
        self,
        files: &mut Files,
        runs: &mut Vec<IndexRun>,
    ) -> Result<(), MergeError> {
        let output = self.writer.finish(files).map_err(MergeError::Write)?;
        runs.retain(|run| (self.cursors.iter()).all(|cursor| cursor.run.name != run.name));
        runs.extend(Some(output).filter(|output| output.block_count > 0));
        Ok(())
    }

    pub fn has_input(&self, run: &IndexRun) -> bool {
        (self.cursors.iter()).any(|cursor| cursor.run.name == run.name)
    }

    pub fn get_output_name(&self) -> &str {
        &self.writer.run.name
    }
}
