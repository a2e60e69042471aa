//! The manifest, and the commit that replaces it without waiting for a sync.
//!
//! The file is an 8-byte checksum, then in postcard the format version, the next run number, the
//! runs, the dictionaries and the checkpoint.

use std::collections::BTreeSet;
use std::io;

use hmesh_log::encoding::{decode, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::{DiskIndex, build_corruption_error};

/// The version of the manifest and of its runs.
const FORMAT_VERSION: u8 = 4;
const MANIFEST_SUFFIX: &str = "manifest";
const TEMPORARY_SUFFIX: &str = "manifest.new";

/// A commit that waits for its syncs: first of the files, then of the rename.
pub(super) struct Commit {
    runs: BTreeSet<String>,
    is_renamed: bool,
}

impl DiskIndex {
    pub(super) fn load_manifest(&mut self) -> io::Result<()> {
        let (file_system, state) = (&*self.files.file_system, &mut self.state);
        let bytes = match file_system.read_file(&self.files.get_name(MANIFEST_SUFFIX)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let verified = bytes
            .split_first_chunk()
            .filter(|(checksum, payload)| **checksum == xxh3_64(payload).to_le_bytes());
        if verified.is_some_and(|(_, payload)| payload.first() != Some(&FORMAT_VERSION)) {
            let prefix = &self.files.prefix;
            tracing::info!("the evidence index {prefix}* is from another release, and is rebuilt");
            return Ok(());
        }
        let content =
            verified.and_then(|(_, payload)| decode(payload.strip_prefix(&[FORMAT_VERSION])?));
        (
            self.files.next_run_number,
            state.runs,
            state.codec,
            state.checkpoint,
        ) = content.ok_or_else(build_corruption_error)?;
        state.codec.expire(i64::MIN);
        state.durable_runs = state.runs.iter().map(|run| run.name.clone()).collect();
        state
            .runs
            .iter_mut()
            .try_for_each(|run| run.load_trailer(file_system))
    }

    pub(super) fn start_commit(&mut self, checkpoint: Vec<u8>) -> io::Result<()> {
        self.flush_memtable()?;
        let (files, state, checkpoint) = (&mut self.files, &mut self.state, Some(checkpoint));
        let runs: BTreeSet<_> = state.runs.iter().map(|run| run.name.clone()).collect();
        if runs == state.durable_runs && checkpoint == state.checkpoint {
            return Ok(());
        }
        let payload = encode(&(
            FORMAT_VERSION,
            files.next_run_number,
            &state.runs,
            &state.codec,
            &checkpoint,
        ));
        let name = files.get_name(TEMPORARY_SUFFIX);
        files.file_system.create_file(&name)?;
        files.file_system.append(
            &name,
            &[&xxh3_64(&payload).to_le_bytes(), &payload[..]].concat(),
        )?;
        files.start_sync(
            &runs
                .difference(&state.durable_runs)
                .cloned()
                .chain([name])
                .collect::<Vec<_>>(),
        );
        state.checkpoint = checkpoint;
        state.commit = Some(Commit {
            runs,
            is_renamed: false,
        });
        Ok(())
    }

    /// Takes the results of finished syncs, and advances the commit when none is left.
    pub(super) fn poll_syncs(&mut self) {
        if !self.state.is_damaged
            && let Err(error) = self.try_poll_syncs()
        {
            self.mark_damaged(&error);
        }
    }

    fn try_poll_syncs(&mut self) -> io::Result<()> {
        let files = &mut self.files;
        for sync in files
            .syncs
            .extract_if(.., |sync| sync.get_result().is_some())
        {
            if let Some(Err(error)) = sync.get_result() {
                return Err(io::Error::new(
                    error.kind(),
                    format!("sync failed: {error}"),
                ));
            }
        }
        match self.state.commit.take_if(|_| files.syncs.is_empty()) {
            Some(Commit {
                runs,
                is_renamed: false,
            }) => {
                files.file_system.rename_file(
                    &files.get_name(TEMPORARY_SUFFIX),
                    &files.get_name(MANIFEST_SUFFIX),
                )?;
                files.start_sync(&[]);
                self.state.commit = Some(Commit {
                    runs,
                    is_renamed: true,
                });
            }
            Some(Commit {
                runs,
                is_renamed: true,
            }) => {
                self.state.durable_runs = runs;
                self.remove_unused_files();
            }
            None => {}
        }
        Ok(())
    }

    /// Returns whether a restart may need the file `name`.
    pub(super) fn is_committed_file(&self, name: &String) -> bool {
        let is_in_commit =
            |commit: &Commit| commit.runs.contains(name) || name.ends_with(TEMPORARY_SUFFIX);
        self.state.durable_runs.contains(name)
            || self.state.commit.as_ref().is_some_and(is_in_commit)
            || (self.state.checkpoint.is_some() && name.ends_with(MANIFEST_SUFFIX))
    }
}
