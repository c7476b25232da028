//! A disk that fails on request, beneath the real store.
//!
//! This binary defines the C library's file calls, so SQLite and the standard library both come through here, and the
//! product needs no hook. It also keeps what a power cut would leave. As on Linux, a failed sync may drop the writes
//! that it covered: they can still be read, and no later sync makes them durable. Names are durable at once.

#![allow(unsafe_code)]

use libc::{c_char, c_int, c_long, c_void, off_t};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ffi::{CStr, OsStr};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

static DISKS: Mutex<BTreeMap<PathBuf, Arc<Mutex<State>>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Read,
    Write,
    Sync,
    /// Or the removal of a name.
    Rename,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub kind: Kind,
    pub file: String,
}

impl Call {
    pub fn is(&self, kind: Kind, file: &str) -> bool {
        self.kind == kind && self.file == file
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Succeed,
    Fail,
    /// The call does its work, and reports EIO all the same.
    FailWithEffect,
}

enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

#[derive(Default)]
struct File {
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

struct State {
    script: Box<dyn FnMut(&Call) -> Verdict + Send>,
    files: BTreeMap<String, File>,
    failures: usize,
}

pub struct Disk {
    dir: PathBuf,
    state: Arc<Mutex<State>>,
}

impl Disk {
    /// Goes beneath the files of `dir`, which nothing may be writing. What they hold now counts as durable.
    pub fn beneath(dir: &Path) -> Self {
        let read = |file: fs::DirEntry| {
            let durable = fs::read(file.path()).unwrap();
            (file.file_name().into_string().unwrap(), File { durable, unsynced: Vec::new() })
        };
        let files = fs::read_dir(dir).into_iter().flatten().map(|file| read(file.unwrap())).collect();
        let state = Arc::new(Mutex::new(State { script: Box::new(|_| Verdict::Succeed), files, failures: 0 }));
        DISKS.lock().insert(dir.to_owned(), state.clone());
        Self { dir: dir.to_owned(), state }
    }

    pub fn follow(&self, script: impl FnMut(&Call) -> Verdict + Send + 'static) {
        self.state.lock().script = Box::new(script);
    }

    pub fn mend(&self) {
        self.follow(|_| Verdict::Succeed);
    }

    pub fn failures(&self) -> usize {
        self.state.lock().failures
    }

    /// Leaves in the files only what was synced. The office must have stopped.
    pub fn lose_power(&self) {
        let mut state = self.state.lock();
        for (name, file) in state.files.iter_mut().filter(|(name, _)| self.dir.join(name).is_file()) {
            file.unsynced.clear();
            fs::write(self.dir.join(name), &file.durable).unwrap();
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        DISKS.lock().remove(&self.dir);
    }
}

impl File {
    fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            match change {
                Change::Truncate(len) => self.durable.resize(len, 0),
                Change::Write(at, bytes) => {
                    self.durable.resize(self.durable.len().max(at + bytes.len()), 0);
                    self.durable[at..][..bytes.len()].copy_from_slice(&bytes);
                }
            }
        }
    }
}

/// The disk that `path` is on, and its name there.
fn find(path: &Path) -> Option<(Arc<Mutex<State>>, String)> {
    let disks = DISKS.lock();
    let (dir, state) = path.ancestors().find_map(|dir| disks.get_key_value(dir))?;
    Some((state.clone(), path.strip_prefix(dir).ok()?.to_string_lossy().into_owned()))
}

fn path_at<'a>(text: *const c_char) -> &'a Path {
    // SAFETY: callers pass a C string that outlives their call.
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(text) }.to_bytes()))
}

/// Makes the `real` call unless the script says otherwise. `note` is told of a call that took effect.
fn intercept(path: &Path, kind: Kind, real: impl FnOnce() -> c_long, note: impl FnOnce(&mut State, &str)) -> c_long {
    let Some((state, file)) = find(path) else { return real() };
    let (mut state, call) = (state.lock(), Call { kind, file });
    let verdict = (state.script)(&call);
    if verdict != Verdict::Fail {
        // A real sync would only cost time.
        let returned = if kind == Kind::Sync { 0 } else { real() };
        if returned >= 0 {
            note(&mut state, &call.file);
        }
        if verdict == Verdict::Succeed {
            return returned;
        }
    } else if kind == Kind::Sync {
        state.file(&call.file).unsynced.clear();
    }
    state.failures += 1;
    drop(state);
    // SAFETY: the pointer is to this thread's own errno.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

impl State {
    fn file(&mut self, name: &str) -> &mut File {
        self.files.entry(name.to_owned()).or_default()
    }
}

fn path_of(fd: c_int) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{fd}")).unwrap_or_default()
}

// SAFETY, for all below: each passes its arguments on to the system call that the C library would have made.

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(fd: c_int, into: *mut c_void, len: usize, at: off_t) -> isize {
    let real = || unsafe { libc::syscall(libc::SYS_pread64, fd, into, len, at) };
    intercept(&path_of(fd), Kind::Read, real, |_, _| {}) as isize
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(fd: c_int, from: *const c_void, len: usize, at: off_t) -> isize {
    let real = || unsafe { libc::syscall(libc::SYS_pwrite64, fd, from, len, at) };
    intercept(&path_of(fd), Kind::Write, real, |state, file| {
        let bytes = unsafe { std::slice::from_raw_parts(from.cast::<u8>(), len) };
        state.file(file).unsynced.push(Change::Write(at as usize, bytes.to_vec()));
    }) as isize
}

#[unsafe(no_mangle)]
extern "C" fn ftruncate64(fd: c_int, len: off_t) -> c_int {
    let real = || unsafe { libc::syscall(libc::SYS_ftruncate, fd, len) };
    let note = |state: &mut State, file: &str| state.file(file).unsynced.push(Change::Truncate(len as usize));
    intercept(&path_of(fd), Kind::Write, real, note) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    let real = || unsafe { libc::syscall(libc::SYS_fsync, fd) };
    intercept(&path_of(fd), Kind::Sync, real, |state, file| state.file(file).sync()) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    let real = || unsafe { libc::syscall(libc::SYS_renameat2, libc::AT_FDCWD, from, libc::AT_FDCWD, to, 0) };
    let new_name = find(path_at(to)).map(|(_, name)| name).unwrap_or_default();
    intercept(path_at(from), Kind::Rename, real, |state, file| {
        *state.file(&new_name) = std::mem::take(state.file(file))
    }) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    let real = || unsafe { libc::syscall(libc::SYS_unlinkat, libc::AT_FDCWD, path, 0) };
    intercept(path_at(path), Kind::Rename, real, |state, file| drop(state.files.remove(file))) as c_int
}
