//! A repair or an upgrade gives what it can read of a damaged database good checksums. Where another member may have a
//! sound one, a mark keeps that copy from serving. So it does for one that an upgrade leaves behind another member's.

use splitmesh_durable::Access;
use splitmesh_group::Seat;
use splitmesh_store::{DiskKey, Error, Store};
use std::io;
use std::path::Path;

const MARK: &str = "salvaged";

/// Call before either.
pub fn mark_if_damaged(data: &Path, key: &DiskKey, seat: &Seat) -> io::Result<()> {
    if is_damaged(data, key, seat) { mark(data) } else { Ok(()) }
}

pub(super) fn is_damaged(data: &Path, key: &DiskKey, seat: &Seat) -> bool {
    let error = seat.knows_of_others().then(|| Store::check_stopped(data, key)).and_then(Result::err);
    let error = error.filter(|error| error.is_lasting() || matches!(error, Error::Io(_)));
    error.inspect(|error| tracing::error!(%error, "this member's database is damaged")).is_some()
}

pub(super) fn mark(data: &Path) -> io::Result<()> {
    splitmesh_durable::replace(&data.join(MARK), Access::Private, b"")
}

pub fn is_salvaged(data: &Path) -> io::Result<bool> {
    data.join(MARK).try_exists()
}

/// If a crash brings the mark back, the member only copies once more.
pub(super) fn unmark(data: &Path) -> io::Result<()> {
    if is_salvaged(data)? { std::fs::remove_file(data.join(MARK)) } else { Ok(()) }
}
