//! Who may take the last of the disk. New messages stop first, then keys and deliveries, and the
//! database last, so that an office full of its own messages can still get rid of them.

use rustix::fs::{AtFlags, StatxFlags};
use splitmesh_protocol::store::Header;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

const LARGEST_RESERVE: u64 = 64 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Disk {
    pub free: u64,
    /// Unused space inside the file of bodies.
    reusable: u64,
    reserve: u64,
}

impl Disk {
    pub(crate) fn measure(bodies: &File, in_use: u64) -> io::Result<Self> {
        let disk = rustix::fs::fstatvfs(bodies)?;
        // Once a file's times have been read, Linux stamps its next write afresh, and a sync may then write its inode too.
        let file = rustix::fs::statx(bodies, "", AtFlags::EMPTY_PATH, StatxFlags::SIZE | StatxFlags::BLOCKS)?;
        let without_holes = file.stx_size.min(file.stx_blocks * 512);
        let unplaced = Self { free: 0, reusable: without_holes.saturating_sub(in_use), reserve: 0 };
        Ok(unplaced.on_volume(disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize))
    }

    /// The same files on a volume of `size` bytes.
    pub fn on_volume(self, size: u64, free: u64) -> Self {
        Self { free, reserve: (size / 8).min(LARGEST_RESERVE), ..self }
    }

    pub fn can_accept(self, bytes: u64) -> bool {
        self.free >= self.reserve / 8 && self.free + self.reusable >= bytes + self.reserve
    }

    pub fn describe_lack(self) -> String {
        format!("only {} KiB of the disk are free", self.free >> 10)
    }

    /// Leaves the office a reserve's worth for its own messages.
    pub fn inbox_room(self) -> u64 {
        (self.free + self.reusable).saturating_sub(2 * self.reserve)
    }

    /// For an office of one machine. Where its own mail has taken the inbox's room, a small inbox gets some back, or two
    /// offices with mail for each other could each wait for the other's outbox to drain.
    pub fn room_to_receive(self, header: &Header) -> u64 {
        let free = self.free + self.reusable;
        let without_own_mail = (free + header.outbox_bytes).saturating_sub(2 * self.reserve);
        let beside_keys = free.saturating_sub(self.reserve - self.reserve / 7);
        let small_inbox = self.most_lent().saturating_sub(header.inbox_bytes);
        self.inbox_room().max(without_own_mail.min(beside_keys).min(small_inbox))
    }

    fn most_lent(self) -> u64 {
        self.reserve * 3 / 4
    }

    /// How much of the inbox lies past its usual line.
    pub(crate) fn lent_to_inbox(self, header: &Header) -> u64 {
        (2 * self.reserve).saturating_sub(self.free + self.reusable).min(header.inbox_bytes).min(self.most_lent())
    }

    /// For the keys and parcels of mail that is queued already.
    pub fn room_to_send(self) -> u64 {
        self.room_for_bodies() + self.reusable
    }

    /// Without the unused space in the file of bodies, it would take no more mail.
    pub(crate) fn is_short_outside_bodies(self) -> bool {
        self.free < 2 * self.reserve
    }

    /// Tombstones may take of the database's room, down to half of its ballast.
    pub(crate) fn can_cancel(self, bytes: u64) -> bool {
        self.free >= bytes + self.reserve / 64
    }

    /// Unused space at the end of the file of bodies that is kept for the next messages.
    pub(crate) fn spare_to_keep(self) -> u64 {
        self.reserve / 2
    }

    /// Another program has taken what is kept for the database, which cannot use space inside the file of bodies.
    pub(crate) fn starves_database(self) -> bool {
        self.free < self.reserve / 4
    }

    /// How much to hold back against that, if there is room for it. A member needs more, for some seconds of its log.
    pub(crate) fn ballast(self, is_member: bool) -> Option<u64> {
        (self.free > self.reserve).then_some(self.reserve / if is_member { 8 } else { 32 })
    }

    /// How much the file of bodies may grow.
    pub(crate) fn room_for_bodies(self) -> u64 {
        self.free.saturating_sub(self.reserve / 2)
    }
}

/// Lets another thread measure the disk, for the store as it was when this was made.
#[derive(Clone)]
pub struct Gauge {
    pub(crate) bodies: Arc<File>,
    pub(crate) in_use: u64,
    pub(crate) header: Header,
}

impl Gauge {
    pub fn room_to_receive(&self) -> io::Result<u64> {
        Ok(Disk::measure(&self.bodies, self.in_use)?.room_to_receive(&self.header))
    }
}

/// Starts writing a file's changes to the disk, and does not wait. Only a sync makes them durable, or reports a failure.
#[allow(unsafe_code)]
pub(crate) fn start_writing(file: &File) {
    // SAFETY: the call takes no pointer, and the descriptor is open for as long as `file` is borrowed.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_messages_stop_before_keys_do_and_resume_in_reused_space() {
        let disk = |free, reusable| Disk { free, reusable, reserve: 64 };
        assert!(disk(70, 0).can_accept(6) && !disk(70, 0).can_accept(7));
        assert_eq!(disk(60, 0).room_for_bodies(), 28);
        assert!(disk(32, 100).can_accept(10) && !disk(7, 100).can_accept(0));
    }

    #[test]
    fn own_mail_leaves_an_empty_inbox_room_for_a_message_and_other_data_does_not() {
        let room = |free, outbox_bytes, inbox_bytes| {
            let header = Header { outbox_bytes, inbox_bytes, ..Header::default() };
            Disk { free, reusable: 0, reserve: 64 }.room_to_receive(&header)
        };
        assert!((0..=96).all(|own| room(160 - own, own, 0) > 8));
        assert_eq!([room(100, 0, 0), room(100, 60, 48), room(50, 1000, 0), room(1000, 60, 0)], [0, 0, 0, 872]);
    }
}
