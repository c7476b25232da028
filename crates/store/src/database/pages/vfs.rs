//! Puts a [`PageFile`] around each database and log that SQLite opens, and leaves all else to its own VFS.
//!
//! SQLite's contract makes all of this sound: it calls a file's methods only between a successful `xOpen` and `xClose`,
//! from one thread at a time, with buffers of the lengths that it gives.
#![allow(unsafe_code)]

use super::{Failure, KEY_PARAMETER, LAST_FAILURE, Outcome, PEERS_PARAMETER, Page, PageFile, TRAILER_BYTES};
use rusqlite::Connection;
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use std::ffi::{CStr, OsStr, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{ptr, slice};

const NAME: &CStr = c"splitmesh";
/// It keeps the log's index in memory, so opening needs no free disk.
const PLAIN_VFS: &CStr = c"unix-excl";
/// In the log's index, as SQLite's file format has it: the size of a region, and where the count of copied frames lies.
const INDEX_REGION_BYTES: c_int = 32 << 10;
const COPIED_FRAMES_AT: usize = 96;

/// Registers it at the first call.
pub fn vfs_name() -> &'static CStr {
    static REGISTER: Once = Once::new();
    // SAFETY: the plain VFS is static, and the copy is never freed. Its methods other than `xOpen` do not use it.
    REGISTER.call_once(|| unsafe {
        let plain = *plain_vfs();
        let size = size_of::<Wrapper>() as c_int + plain.szOsFile;
        let vfs =
            sqlite3_vfs { szOsFile: size, pNext: ptr::null_mut(), zName: NAME.as_ptr(), xOpen: Some(open), ..plain };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    });
    NAME
}

fn plain_vfs() -> *mut sqlite3_vfs {
    // SAFETY: the name is a C string.
    unsafe { ffi::sqlite3_vfs_find(PLAIN_VFS.as_ptr()) }
}

/// For a database that is still empty.
pub fn reserve_room_for_checksums(db: &Connection) {
    let (mut bytes, operation) = (TRAILER_BYTES as c_int, ffi::SQLITE_FCNTL_RESERVE_BYTES);
    // SAFETY: the connection is open, and the operation reads and writes one `int`.
    unsafe { ffi::sqlite3_file_control(db.handle(), c"main".as_ptr(), operation, (&raw mut bytes).cast()) };
}

/// Unchecked, and through the connection's own handle, since closing another would end SQLite's locks.
pub fn read_first_page(db: &Connection, page: &mut Page) -> Outcome {
    let (mut wrapper, operation) = (ptr::null_mut::<sqlite3_file>(), ffi::SQLITE_FCNTL_FILE_POINTER);
    // SAFETY: the connection is open and idle, the operation writes one pointer, and the assertion shows whose file that is.
    let read = unsafe {
        ffi::sqlite3_file_control(db.handle(), c"main".as_ptr(), operation, (&raw mut wrapper).cast());
        assert!(!wrapper.is_null() && ptr::eq((*wrapper).pMethods, &METHODS), "every database is opened with this VFS");
        file(wrapper).plain.read(page, 0)
    };
    Failure::take();
    read
}

/// What SQLite holds. The plain VFS's own file follows it in memory.
#[repr(C)]
struct Wrapper {
    base: sqlite3_file,
    file: *mut PageFile,
}

/// An open file of the plain VFS.
pub struct Plain(*mut sqlite3_file);

macro_rules! call {
    ($plain:expr, $method:ident $(, $argument:expr)*) => {{
        let file = $plain.0;
        (*(*file).pMethods).$method.expect("the plain VFS has every method")(file $(, $argument)*)
    }};
}

impl Plain {
    pub fn read(&self, bytes: &mut [u8], offset: u64) -> Outcome {
        // SAFETY: here and below, the file is open, and each pointer is to as many bytes as the call uses.
        match unsafe { call!(self, xRead, bytes.as_mut_ptr().cast(), bytes.len() as c_int, offset as i64) } {
            ffi::SQLITE_IOERR_SHORT_READ => Err(ffi::SQLITE_IOERR_SHORT_READ),
            code => self.noting(code),
        }
    }

    pub fn write(&self, bytes: &[u8], offset: u64) -> Outcome {
        self.noting(unsafe { call!(self, xWrite, bytes.as_ptr().cast(), bytes.len() as c_int, offset as i64) })
    }

    pub fn sync(&self, flags: c_int) -> Outcome {
        self.noting(unsafe { call!(self, xSync, flags) })
    }

    pub fn truncate(&self, len: i64) -> Outcome {
        self.noting(unsafe { call!(self, xTruncate, len) })
    }

    pub fn has_moved(&self) -> bool {
        self.ask(ffi::SQLITE_FCNTL_HAS_MOVED) != 0
    }

    /// The next checkpoint then begins at the start of the log, and readers look there too.
    pub fn forget_what_was_copied(&self) {
        let mut index: *mut c_void = ptr::null_mut();
        // SAFETY: a checkpoint has mapped this region, which stays while the file is open. SQLite uses the count atomically.
        unsafe {
            call!(self, xShmMap, 0, INDEX_REGION_BYTES, 0, &raw mut index);
            assert!(!index.is_null(), "a checkpoint has the log's index");
            AtomicU32::from_ptr(index.byte_add(COPIED_FRAMES_AT).cast()).store(0, Ordering::SeqCst);
        }
    }

    fn ask(&self, operation: c_int) -> c_int {
        let mut answer: c_int = 0;
        unsafe { call!(self, xFileControl, operation, (&raw mut answer).cast()) };
        answer
    }

    fn noting(&self, code: c_int) -> Outcome {
        if code == ffi::SQLITE_OK {
            return Ok(());
        }
        let errno = if code == ffi::SQLITE_FULL { libc::ENOSPC } else { self.ask(ffi::SQLITE_FCNTL_LAST_ERRNO) };
        LAST_FAILURE.set(Some(Failure { errno, is_of_sync: code == ffi::SQLITE_IOERR_FSYNC }));
        Err(code)
    }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    wrapper: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: `wrapper` has room for both files. A database and a log have names, with their URI's parameters.
    unsafe {
        let (vfs, is_log) = (plain_vfs(), flags & ffi::SQLITE_OPEN_WAL != 0);
        let open_plain = |file| (*vfs).xOpen.expect("a VFS can open files")(vfs, name, file, flags, out_flags);
        if !is_log && flags & ffi::SQLITE_OPEN_MAIN_DB == 0 {
            return open_plain(wrapper);
        }
        let plain = wrapper.byte_add(size_of::<Wrapper>());
        (*wrapper).pMethods = ptr::null();
        let code = open_plain(plain);
        if code == ffi::SQLITE_OK {
            let dir = Path::new(OsStr::from_bytes(CStr::from_ptr(name).to_bytes())).with_file_name("");
            let key = ffi::sqlite3_uri_int64(name, KEY_PARAMETER.as_ptr(), -1).try_into().ok();
            let has_peers = ffi::sqlite3_uri_boolean(name, PEERS_PARAMETER.as_ptr(), 0) != 0;
            let file = Box::into_raw(Box::new(PageFile::new(Plain(plain), dir, key, is_log, has_peers)));
            wrapper.cast::<Wrapper>().write(Wrapper { base: sqlite3_file { pMethods: &METHODS }, file });
        }
        code
    }
}

unsafe fn file<'a>(wrapper: *mut sqlite3_file) -> &'a mut PageFile {
    unsafe { &mut *(*wrapper.cast::<Wrapper>()).file }
}

/// A method for SQLite, whose body has the [`PageFile`].
macro_rules! method {
    (|$file:ident $(, $argument:ident: $type:ty)*| -> $result:ty $body:block) => {{
        unsafe extern "C" fn method(wrapper: *mut sqlite3_file $(, $argument: $type)*) -> $result {
            unsafe {
                let $file = file(wrapper);
                $body
            }
        }
        Some(method)
    }};
}

macro_rules! pass_on {
    ($method:ident($($argument:ident: $type:ty),*)) => {
        method!(|file $(, $argument: $type)*| -> c_int { call!(file.plain, $method $(, $argument)*) })
    };
}

fn code(outcome: Outcome) -> c_int {
    outcome.err().unwrap_or(ffi::SQLITE_OK)
}

/// Version 2 has no memory map, which would go round the checksums.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xClose: method!(|file| -> c_int { call!(Box::from_raw(file).plain, xClose) }),
    xRead: method!(|file, bytes: *mut c_void, len: c_int, offset: i64| -> c_int {
        bytes.write_bytes(0, len as usize);
        code(file.read(slice::from_raw_parts_mut(bytes.cast(), len as usize), offset as u64))
    }),
    xWrite: method!(|file, bytes: *const c_void, len: c_int, offset: i64| -> c_int {
        code(file.write(slice::from_raw_parts(bytes.cast(), len as usize), offset as u64))
    }),
    xSync: method!(|file, flags: c_int| -> c_int { code(file.sync(flags)) }),
    xTruncate: method!(|file, len: i64| -> c_int { code(file.truncate(len)) }),
    xFileControl: method!(|file, operation: c_int, argument: *mut c_void| -> c_int {
        match operation {
            ffi::SQLITE_FCNTL_CKPT_START => file.begin_checkpoint(),
            ffi::SQLITE_FCNTL_CKPT_DONE => file.end_copying(),
            _ => {}
        }
        call!(file.plain, xFileControl, operation, argument)
    }),
    xShmLock: method!(|file, first: c_int, count: c_int, flags: c_int| -> c_int {
        file.before_lock_changes();
        call!(file.plain, xShmLock, first, count, flags)
    }),
    // SQLite would otherwise read long rows in parts of pages, which cannot be checked.
    xDeviceCharacteristics: method!(|file| -> c_int {
        call!(file.plain, xDeviceCharacteristics) & !ffi::SQLITE_IOCAP_SUBPAGE_READ
    }),
    xFileSize: pass_on!(xFileSize(len: *mut i64)),
    xLock: pass_on!(xLock(level: c_int)),
    xUnlock: pass_on!(xUnlock(level: c_int)),
    xCheckReservedLock: pass_on!(xCheckReservedLock(answer: *mut c_int)),
    xSectorSize: pass_on!(xSectorSize()),
    xShmMap: pass_on!(xShmMap(region: c_int, len: c_int, may_extend: c_int, found: *mut *mut c_void)),
    xShmBarrier: method!(|file| -> () { call!(file.plain, xShmBarrier) }),
    xShmUnmap: pass_on!(xShmUnmap(deletes: c_int)),
    xFetch: None,
    xUnfetch: None,
};
