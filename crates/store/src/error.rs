use crate::database::pages::{BAD_HERE_ALONE, Failure};
use rusqlite::ErrorCode;
use splitmesh_protocol::store::Inconsistent;
use std::io;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It proves nothing of the bytes on the disk: try again.
    #[error("{0}")]
    Io(#[from] io::Error),
    /// The same, but the commit may have taken effect.
    #[error("{0}")]
    InDoubt(io::Error),
    /// This disk's bytes are certainly wrong. Another member's may be right.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// A sound page holds what is left of earlier damage, as does every copy of this store.
    #[error("the store is damaged: {0}")]
    Lost(String),
    /// Our own bug, which every member meets alike.
    #[error("the store is inconsistent: {0}")]
    Inconsistent(String),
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
}

impl Error {
    pub(crate) fn damaged(what: impl Into<String>) -> Self {
        Self::Damaged(what.into())
    }

    pub(crate) fn lost(what: impl Into<String>) -> Self {
        Self::Lost(what.into())
    }

    pub(crate) fn checksum(of: &str) -> Self {
        Self::Damaged(format!("{of} fails its checksum"))
    }

    /// For a member's read of its database on the way to content. Its own bad page proves nothing of that content.
    pub(crate) fn at_this_member_alone(self) -> Self {
        if let Self::Damaged(_) = self { Self::Unavailable("a sound page of the database".into()) } else { self }
    }

    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Lost(_))
    }

    /// Trying again would meet it again.
    pub fn is_lasting(&self) -> bool {
        self.is_damage() || matches!(self, Self::Inconsistent(_))
    }

    /// What a read past the checksums can make of a bad page. A garbled length asks for any amount of memory.
    pub(crate) fn may_be_of_bad_page(&self) -> bool {
        self.is_lasting()
            || matches!(self, Self::Io(it) if is_bad_sector(it) || it.kind() == io::ErrorKind::OutOfMemory)
    }

    pub fn is_bad_sector(&self) -> bool {
        matches!(self, Self::Io(error) if is_bad_sector(error))
    }

    pub fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::Io(error) | Self::InDoubt(error) if is_lack_of_room(error))
    }
}

pub(crate) fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge)
}

pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EIO)
}

impl From<Inconsistent> for Error {
    fn from(Inconsistent(what): Inconsistent) -> Self {
        Self::Inconsistent(what)
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::*;
        // Whatever SQLite made of a call that failed, that proves nothing of the bytes.
        if let Some(failure) = Failure::take() {
            return Self::Io(failure.cause());
        }
        if error.sqlite_error().is_some_and(|it| it.extended_code.get() == BAD_HERE_ALONE) {
            return Self::checksum("a page").at_this_member_alone();
        }
        match error.sqlite_error_code() {
            Some(DiskFull) => Self::Io(io::ErrorKind::StorageFull.into()),
            Some(OutOfMemory) => Self::Io(io::ErrorKind::OutOfMemory.into()),
            Some(SystemIoFailure | CannotOpen | PermissionDenied | ReadOnly)
            | Some(DatabaseBusy | DatabaseLocked | FileLockingProtocolFailed) => Self::Io(io::Error::other(error)),
            Some(DatabaseCorrupt | NotADatabase) => Self::damaged("the database has a bad page"),
            _ => Self::Inconsistent(error.to_string()),
        }
    }
}

pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is_damage() => Ok(None),
        read => read.map(Some),
    }
}
