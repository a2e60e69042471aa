//! A SQLite VFS that keeps a checksum in the last bytes of every database page.
//!
//! It covers indexes and counters as well as rows. SQLite's own `cksumvfs` extension does the same,
//! but is not part of the bundled library.
//!
//! A checksum of zero means "unchecked". Pages are zeroed there in memory and in the WAL, so a
//! checkpoint or a `VACUUM INTO` by the `sqlite3` shell yields a valid database. The next start
//! adds the checksums: see [`super::unchecked_pages`].
//!
//! It also records failed reads, which SQLite may report as corruption: see [`classify_errors`].

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::{Once, OnceLock};
use std::{io, ptr, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rustix::io::Errno;
use rustix::mm::{Advice, madvise};

use super::StoreError;

/// The bytes that SQLite must reserve at the end of each page.
pub const CHECKSUM_BYTES: usize = 8;
pub const PAGE_BYTES: usize = 4096;
pub const CONTENT_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;
/// The VFS that verifies checksums.
pub const CHECKED_VFS: &CStr = c"hmesh-checksums";
/// The VFS for a database that has no checksums, or wrong ones.
pub const UNCHECKED_VFS: &CStr = c"hmesh-unchecked";

/// For each kind of file, the default VFS's methods and their replacement.
type MethodTables = OnceLock<[sqlite3_io_methods; 2]>;
static METHODS: [MethodTables; 3] = [const { OnceLock::new() }; 3];
const CHECKED_DATABASE: usize = 0;
const UNCHECKED_DATABASE: usize = 1;
const WAL: usize = 2;

thread_local! {
    /// The OS error of the last failed read inside [`classify_errors`].
    static READ_ERROR: Cell<Option<io::Error>> = const { Cell::new(None) };
}

/// Registers both VFSs if necessary.
pub fn register_vfs() {
    static REGISTRATION: Once = Once::new();
    // SAFETY: the default VFS exists on Unix and is static. Its copies are leaked, so they are static too.
    REGISTRATION.call_once(|| unsafe {
        let opens = [
            open_file::<CHECKED_DATABASE>,
            open_file::<UNCHECKED_DATABASE>,
        ];
        for (name, open) in [CHECKED_VFS, UNCHECKED_VFS].into_iter().zip(opens) {
            let vfs = Box::leak(Box::new(*ffi::sqlite3_vfs_find(ptr::null())));
            vfs.zName = name.as_ptr();
            vfs.xOpen = Some(open);
            ffi::sqlite3_vfs_register(vfs, 0);
        }
    });
}

/// Runs `job`. If it fails after a failed read, returns the read's error: SQLite turns `EIO` into
/// `SQLITE_CORRUPT`, and so do `quick_check` and FTS5.
pub fn classify_errors<T, E: Into<StoreError>>(
    job: impl FnOnce() -> Result<T, E>,
) -> Result<T, StoreError> {
    READ_ERROR.take();
    job().map_err(|error| check_reads().map_or_else(StoreError::Io, |()| error.into()))
}

/// Fails if a read of the current job has failed, even if the job has ignored that.
pub fn check_reads() -> io::Result<()> {
    READ_ERROR.take().map_or(Ok(()), Err)
}

/// The seed makes a page at the wrong `offset` invalid.
pub fn compute_checksum(content: &[u8], offset: i64) -> [u8; CHECKSUM_BYTES] {
    xxhash_rust::xxh3::xxh3_64_with_seed(content, offset as u64).to_le_bytes()
}

unsafe extern "C" fn open_file<const KIND: usize>(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is a copy of the default VFS, which sets `pMethods` if it returns `SQLITE_OK`.
    unsafe {
        let open = (*ffi::sqlite3_vfs_find(ptr::null())).xOpen;
        let status = open.expect("xOpen is mandatory")(vfs, name, file, flags, output_flags);
        if status == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            (*file).pMethods = get_methods::<KIND>(*(*file).pMethods);
        } else if status == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_WAL != 0 {
            (*file).pMethods = get_methods::<WAL>(*(*file).pMethods);
        }
        status
    }
}

/// Returns the replacement of the `default` methods for a file of `KIND`.
fn get_methods<const KIND: usize>(default: sqlite3_io_methods) -> &'static sqlite3_io_methods {
    &METHODS[KIND].get_or_init(|| {
        let mut methods = default;
        methods.xRead = Some(read_bytes::<KIND>);
        if KIND == CHECKED_DATABASE {
            methods.xRead = Some(read_page);
            methods.xShmMap = Some(map_wal_index);
            methods.xWrite = Some(write_page);
            methods.xDeviceCharacteristics = Some(get_characteristics);
        }
        [default, methods]
    })[1]
}

unsafe extern "C" fn read_bytes<const KIND: usize>(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let read = METHODS[KIND].wait()[0].xRead.expect("xRead is mandatory");
    // SAFETY: the arguments are SQLite's own.
    let status = unsafe { read(file, buffer, length, offset) };
    if status == ffi::SQLITE_OK || status == ffi::SQLITE_IOERR_SHORT_READ {
        return status;
    }
    READ_ERROR.set(Some(io::Error::last_os_error()));
    ffi::SQLITE_IOERR_READ
}

/// Allocates the disk blocks of a mapped region. SQLite allocates one byte in 4 KiB, so with smaller
/// blocks a full disk would raise SIGBUS at a later access.
unsafe extern "C" fn map_wal_index(
    file: *mut sqlite3_file,
    region_index: c_int,
    region_bytes: c_int,
    may_extend: c_int,
    region: *mut *mut c_void,
) -> c_int {
    let map = METHODS[CHECKED_DATABASE].wait()[0].xShmMap;
    // SAFETY: the arguments are SQLite's own, and `map` sets `region` to a mapping or to null.
    unsafe {
        let map = map.expect("the Unix VFS supports WAL");
        let status = map(file, region_index, region_bytes, may_extend, region);
        if status == ffi::SQLITE_OK
            && !(*region).is_null()
            && !populate(*region, region_bytes as usize)
        {
            *region = ptr::null_mut();
            return ffi::SQLITE_FULL;
        }
        status
    }
}

/// Returns false if a write to the mapping of `length` bytes at `address` would raise SIGBUS.
unsafe fn populate(address: *mut c_void, length: usize) -> bool {
    // SAFETY: this advice changes no content. Linux before 5.14 refuses it with `EINVAL`.
    unsafe { madvise(address, length, Advice::LinuxPopulateWrite) != Err(Errno::FAULT) }
}

/// Keeps SQLite from reading parts of overflow pages.
unsafe extern "C" fn get_characteristics(file: *mut sqlite3_file) -> c_int {
    let get = METHODS[CHECKED_DATABASE].wait()[0].xDeviceCharacteristics;
    // SAFETY: the argument is SQLite's own.
    unsafe { get.expect("the method is mandatory")(file) & !ffi::SQLITE_IOCAP_SUBPAGE_READ }
}

unsafe extern "C" fn read_page(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: the arguments are SQLite's own.
    let status = unsafe { read_bytes::<CHECKED_DATABASE>(file, buffer, length, offset) };
    // A shorter read is of the header, which SQLite reads again as part of the first page.
    if status != ffi::SQLITE_OK || length as usize != PAGE_BYTES {
        return status;
    }
    // SAFETY: `read_bytes` has initialized `length` bytes.
    let page = unsafe { slice::from_raw_parts_mut(buffer.cast::<u8>(), PAGE_BYTES) };
    let (content, checksum) = page.split_at_mut(CONTENT_BYTES);
    if checksum != [0; CHECKSUM_BYTES] && checksum != compute_checksum(content, offset) {
        return ffi::SQLITE_CORRUPT;
    }
    checksum.fill(0);
    ffi::SQLITE_OK
}

unsafe extern "C" fn write_page(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes `length` readable bytes.
    let bytes = unsafe { slice::from_raw_parts(buffer.cast::<u8>(), length as usize) };
    let Ok(mut page) = <[u8; PAGE_BYTES]>::try_from(bytes) else {
        return ffi::SQLITE_CORRUPT;
    };
    let (content, checksum) = page.split_at_mut(CONTENT_BYTES);
    checksum.copy_from_slice(&compute_checksum(content, offset));
    let write = METHODS[CHECKED_DATABASE].wait()[0]
        .xWrite
        .expect("xWrite is mandatory");
    // SAFETY: `page` has `length` bytes, and the other arguments are SQLite's own.
    unsafe { write(file, page.as_ptr().cast(), length, offset) }
}

#[cfg(test)]
mod tests {
    use rustix::mm::{MapFlags, ProtFlags, mmap};

    use super::*;

    #[test]
    fn a_mapping_without_disk_blocks_is_refused() {
        const REGION_BYTES: usize = 1 << 16;
        let file = tempfile::tempfile().unwrap();
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, and never accessed.
        unsafe {
            let region = mmap(
                ptr::null_mut(),
                REGION_BYTES,
                protection,
                MapFlags::SHARED,
                &file,
                0,
            )
            .unwrap();
            assert!(!populate(region, REGION_BYTES));
            file.set_len(REGION_BYTES as u64).unwrap();
            assert!(populate(region, REGION_BYTES));
        }
    }
}
