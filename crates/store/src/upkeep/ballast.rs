//! Keeps room for the database on a disk that another program fills. Collecting mail frees disk only once it has been
//! committed, and so needs some first.

use crate::{Result, Store, database};
use rustix::fs::{FallocateFlags, fallocate};

pub const FILE: &str = "ballast";

impl Store {
    /// Holds some disk back while there is room, and gives that up with all unused space once there is none.
    /// Fails as a [checkpoint](Self::checkpoint) does.
    pub fn keep_room_for_database(&mut self) -> Result<()> {
        let had_ballast = self.has_ballast;
        if let Err(error) = self.adjust_ballast() {
            tracing::debug!(%error, "cannot keep room for the database");
        }
        // Before the other program takes that too. Later commits then overwrite the log, and need no more.
        if self.has_ballast == Some(false) && had_ballast != Some(false) { self.checkpoint() } else { Ok(()) }
    }

    fn adjust_ballast(&mut self) -> Result<()> {
        let (disk, path) = (self.disk()?, || self.dir.join(FILE));
        if let Some(bytes) = disk.ballast(self.is_replica()).filter(|_| self.has_ballast != Some(true)) {
            self.has_ballast = Some(true);
            fallocate(database::open_private(&path())?, FallocateFlags::KEEP_SIZE, 0, bytes)
                .map_err(std::io::Error::from)?;
        } else if disk.starves_database() && self.has_ballast != Some(false) {
            self.has_ballast = Some(false);
            // It may never have had room for one.
            let _ = std::fs::remove_file(path());
        }
        Ok(self.bodies().map_or(Ok(()), |bodies| bodies.give_back_if_needed())?)
    }
}
