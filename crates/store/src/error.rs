use rusqlite::{ErrorCode, ffi};
use splitmesh_protocol::store::Inconsistent;
use std::io;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// SQLite reports a read that failed with EIO as a malformed file, so this proves no damage.
    #[error("the database cannot be read, or is malformed: {0}")]
    Unreadable(String),
    #[error("the store has format {found}, and this splitmesh reads format {known}: install a newer splitmesh")]
    Newer { found: u32, known: u32 },
    #[error("the store is another office's: restore this office's own backup, or start with no data folder")]
    Foreign,
    #[error("the store was encrypted for another key: it is another office's, or this office's key has been replaced")]
    WrongKey,
    /// The members that hold the bytes are away.
    #[error("{0} is held by members that do not answer: try again")]
    Unavailable(String),
    #[error("{0}")]
    Backup(String),
    /// The commit may have taken effect all the same.
    #[error("{0}")]
    InDoubt(String),
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("{0}")]
    Database(rusqlite::Error),
}

impl Error {
    pub(crate) fn damaged(what: impl Into<String>) -> Self {
        Self::Damaged(what.into())
    }

    pub(crate) fn checksum(of: &str) -> Self {
        Self::Damaged(format!("{of} fails its checksum"))
    }

    pub fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::Io(error) if is_lack_of_room(error))
    }
}

pub(crate) fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge)
}

impl From<Inconsistent> for Error {
    fn from(Inconsistent(what): Inconsistent) -> Self {
        Self::Damaged(what)
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::{CannotOpen, DatabaseBusy, DiskFull, OutOfMemory, PermissionDenied, ReadOnly, SystemIoFailure};
        // SQLite names only ENOSPC, so a quota or a limit on size shows in `errno` alone.
        let errno = io::Error::last_os_error();
        let is_write = error.sqlite_error().is_some_and(|error| error.extended_code.get() == ffi::SQLITE_IOERR_WRITE);
        match error.sqlite_error_code() {
            Some(DiskFull) => Self::Io(io::ErrorKind::StorageFull.into()),
            Some(_) if is_write && is_lack_of_room(&errno) => Self::Io(errno),
            Some(CannotOpen | DatabaseBusy | OutOfMemory | PermissionDenied | ReadOnly | SystemIoFailure) => {
                Self::Database(error)
            }
            Some(ErrorCode::DatabaseCorrupt) => Self::Unreadable(error.to_string()),
            // The statements are fixed, so a missing table or a value of the wrong type is damage too.
            _ => Self::Damaged(error.to_string()),
        }
    }
}

pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
