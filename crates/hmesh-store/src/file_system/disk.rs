//! The real file system: page-cache I/O on the caller's thread, fsyncs and direct I/O on two disk
//! threads.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::ops::Bound;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use parking_lot::Mutex;

use super::direct::DirectFile;
use super::{FileSystem, SyncCallback, SyncKind};

const LOCK_FILE_NAME: &str = "lock";
/// The smallest sector of any block device.
const SECTOR_BYTES: u64 = 512;
/// Descriptors of files with unsynced writes stay open beyond this limit, because the kernel may
/// discard the write-back error of a closed file.
const MAX_CACHED_DESCRIPTORS: usize = 64;
/// What a sync's callback appends to a WAL file is written after this idle time, without a sync.
const IDLE_WRITE_DELAY: Duration = Duration::from_secs(3);

/// A directory on disk, locked against other processes until this value is dropped.
pub struct DiskFileSystem {
    /// Writes WAL files with direct I/O, which sustains more syncs on a disk that hundreds of
    /// processes share (journal/design/shared-disk.md). Off, because a crash can then lose the last sync's
    /// marker, without which a zeroed sector in that batch looks like a torn write.
    pub uses_direct_io: bool,
    directory: PathBuf,
    state: Mutex<DiskState>,
    urgent_jobs: mpsc::Sender<DiskJob>,
    background_jobs: mpsc::Sender<DiskJob>,
    _lock: File,
}

struct DiskState {
    descriptors: BTreeMap<String, Descriptor>,
    wal_files: BTreeMap<String, Arc<DirectFile>>,
    /// The length of each file, once it has been measured. An aged directory has thousands of files,
    /// and is measured every second.
    lengths: Option<BTreeMap<String, u64>>,
    access_count: u64,
    /// Incremented by each creation, rename and removal.
    directory_version: u64,
}

struct Descriptor {
    file: Arc<File>,
    last_access: u64,
    is_dirty: bool,
}

enum OpenFile {
    Cached(Arc<File>),
    Direct(Arc<DirectFile>),
}

enum DiskJob {
    Sync {
        files: io::Result<Vec<OpenFile>>,
        /// The version that must be durable; 0 for none.
        directory_version: u64,
        on_complete: SyncCallback,
    },
    /// Closing the last descriptor of a removed file frees its blocks, which is slow.
    Close(OpenFile),
}

impl DiskFileSystem {
    /// Creates `directory` if necessary, locks it and starts the disk threads.
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::open_and_lock(directory).map_err(|error| {
            let message = format!("data directory {}: {error}", directory.display());
            io::Error::new(error.kind(), message)
        })
    }

    fn open_and_lock(directory: &Path) -> io::Result<Self> {
        let is_new = |path: &&Path| *path == directory || !path.exists();
        let created_directories: Vec<&Path> = directory.ancestors().take_while(is_new).collect();
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)?;
        let lock = OpenOptions::new()
            .create(true)
            .append(true)
            .open(directory.join(LOCK_FILE_NAME))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "in use by another process")
            }
            TryLockError::Error(error) => error,
        })?;
        // The entries of new directories must be durable too. One without read permission cannot
        // be opened; such a directory was provisioned by an installer, not created just now.
        for created in &created_directories {
            if let Ok(parent) = File::open(created.join("..")) {
                parent.sync_all()?;
            }
        }
        let state = DiskState {
            descriptors: BTreeMap::new(),
            wal_files: BTreeMap::new(),
            lengths: None,
            access_count: 0,
            directory_version: 1,
        };
        Ok(Self {
            uses_direct_io: false,
            directory: directory.to_owned(),
            state: Mutex::new(state),
            urgent_jobs: spawn_disk_thread("disk", directory)?,
            background_jobs: spawn_disk_thread("disk-background", directory)?,
            _lock: lock,
        })
    }

    fn create_descriptor(&self, name: &str) -> io::Result<File> {
        let file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(self.directory.join(name))?;
        let mut state = self.state.lock();
        state.descriptors.remove(name);
        state.directory_version += 1;
        if let Some(lengths) = &mut state.lengths {
            lengths.insert(name.to_owned(), 0);
        }
        Ok(file)
    }

    /// Like [`get_file`](Self::get_file), but also returns WAL files.
    fn get_writable_file(&self, name: &str, is_dirty: Option<bool>) -> io::Result<OpenFile> {
        if let Some(file) = self.state.lock().wal_files.get(name) {
            return Ok(OpenFile::Direct(file.clone()));
        }
        self.get_file(name, is_dirty).map(OpenFile::Cached)
    }

    /// Returns a descriptor for `name`, and sets its dirty flag to `is_dirty` if given.
    fn get_file(&self, name: &str, is_dirty: Option<bool>) -> io::Result<Arc<File>> {
        let state = &mut *self.state.lock();
        state.access_count += 1;
        if let Some(descriptor) = state.descriptors.get_mut(name) {
            descriptor.last_access = state.access_count;
            descriptor.is_dirty = is_dirty.unwrap_or(descriptor.is_dirty);
            return Ok(descriptor.file.clone());
        }
        if state.descriptors.len() >= MAX_CACHED_DESCRIPTORS {
            let clean = state
                .descriptors
                .values()
                .filter(|descriptor| !descriptor.is_dirty);
            let oldest_access = clean.map(|descriptor| descriptor.last_access).min();
            state
                .descriptors
                .retain(|_, descriptor| Some(descriptor.last_access) != oldest_access);
        }
        let file = Arc::new(
            OpenOptions::new()
                .read(true)
                .append(true)
                .open(self.directory.join(name))?,
        );
        let descriptor = Descriptor {
            file: file.clone(),
            last_access: state.access_count,
            is_dirty: is_dirty.unwrap_or(false),
        };
        state.descriptors.insert(name.to_owned(), descriptor);
        Ok(file)
    }
}

fn submit_job(jobs: &mpsc::Sender<DiskJob>, job: DiskJob) {
    jobs.send(job)
        .expect("a disk thread runs until its sender is dropped");
}

fn spawn_disk_thread(name: &str, directory: &Path) -> io::Result<mpsc::Sender<DiskJob>> {
    let directory = File::open(directory)?;
    let (sender, jobs) = mpsc::channel();
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || run_jobs(&directory, jobs))?;
    Ok(sender)
}

fn receive_job(jobs: &mpsc::Receiver<DiskJob>, wal_file: &Weak<DirectFile>) -> Option<DiskJob> {
    if wal_file.strong_count() == 0 {
        return jobs.recv().ok();
    }
    jobs.recv_timeout(IDLE_WRITE_DELAY).ok().or_else(|| {
        if let Some(file) = wal_file.upgrade() {
            // The next sync repeats a failed write, and reports the error.
            let _ = file.write_tail();
        }
        jobs.recv().ok()
    })
}

fn run_jobs(directory: &File, jobs: mpsc::Receiver<DiskJob>) {
    let mut synced_directory_version = 0;
    let mut last_wal_file = Weak::new();
    while let Some(job) = receive_job(&jobs, &last_wal_file) {
        match job {
            DiskJob::Close(file) => drop(file),
            DiskJob::Sync {
                files,
                directory_version,
                on_complete,
            } => on_complete(files.and_then(|files| {
                files.iter().try_for_each(|file| match file {
                    OpenFile::Cached(file) => file.sync_data(),
                    OpenFile::Direct(file) => {
                        last_wal_file = Arc::downgrade(file);
                        file.sync_data()
                    }
                })?;
                if directory_version > synced_directory_version {
                    directory.sync_all()?;
                    synced_directory_version = directory_version;
                }
                Ok(())
            })),
        }
    }
}

impl FileSystem for DiskFileSystem {
    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            names.extend(entry?.file_name().into_string());
        }
        names.retain(|name| name.starts_with(prefix) && name != LOCK_FILE_NAME);
        names.sort();
        Ok(names)
    }

    fn create_file(&self, name: &str) -> io::Result<()> {
        self.create_descriptor(name).map(drop)
    }

    fn create_wal_file(&self, name: &str) -> io::Result<()> {
        if !self.uses_direct_io {
            return self.create_file(name);
        }
        let file = Arc::new(DirectFile::new(self.create_descriptor(name)?)?);
        self.state.lock().wal_files.insert(name.to_owned(), file);
        Ok(())
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let result = match self.get_writable_file(name, Some(true))? {
            OpenFile::Cached(mut file) => file.write_all(bytes),
            OpenFile::Direct(file) => {
                file.append(bytes);
                Ok(())
            }
        };
        let lengths = &mut self.state.lock().lengths;
        match lengths.as_mut().and_then(|lengths| lengths.get_mut(name)) {
            Some(length) if result.is_ok() => *length += bytes.len() as u64,
            _ => *lengths = None,
        }
        result
    }

    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.get_file(name, None)?.read_exact_at(buffer, offset)
    }

    fn get_length(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.directory.join(name))?.len())
    }

    fn measure_files(&self, prefix: &str) -> io::Result<u64> {
        let cached = &mut self.state.lock().lengths;
        let lengths = match cached {
            Some(lengths) => lengths,
            None => {
                let measure_file = |name: String| Ok((name.clone(), self.get_length(&name)?));
                let measured = self.list_files("")?.into_iter().map(measure_file);
                cached.insert(measured.collect::<io::Result<_>>()?)
            }
        };
        let files = lengths.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let files = files.take_while(|(name, _)| name.starts_with(prefix));
        Ok(files.map(|(_, length)| length).sum())
    }

    fn get_sector_bytes(&self) -> u64 {
        SECTOR_BYTES
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.directory.join(from), self.directory.join(to))?;
        let mut state = self.state.lock();
        state.directory_version += 1;
        if let Some(lengths) = &mut state.lengths {
            let length = lengths.remove(from).unwrap_or(0);
            lengths.insert(to.to_owned(), length);
        }
        let renamed = state.descriptors.remove(from);
        state.descriptors.remove(to);
        state
            .descriptors
            .extend(renamed.map(|descriptor| (to.to_owned(), descriptor)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let file = self.get_writable_file(name, None)?;
        fs::remove_file(self.directory.join(name))?;
        let mut state = self.state.lock();
        state.directory_version += 1;
        state.descriptors.remove(name);
        state.wal_files.remove(name);
        if let Some(lengths) = &mut state.lengths {
            lengths.remove(name);
        }
        submit_job(&self.background_jobs, DiskJob::Close(file));
        Ok(())
    }

    fn sync(&self, kind: SyncKind, names: &[String], on_complete: SyncCallback) {
        let files = names
            .iter()
            .map(|name| self.get_writable_file(name, Some(false)))
            .collect();
        let current_version = self.state.lock().directory_version;
        let (jobs, directory_version) = match kind {
            SyncKind::Urgent => (&self.urgent_jobs, current_version),
            SyncKind::UrgentContent => (&self.urgent_jobs, 0),
            SyncKind::Background => (&self.background_jobs, current_version),
        };
        submit_job(
            jobs,
            DiskJob::Sync {
                files,
                directory_version,
                on_complete,
            },
        );
    }
}
