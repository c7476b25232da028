//! The disk that the inbox may still take. The store measures it, and the office deducts only what it has delivered
//! and the store has yet to write, so no error can add up.

use crate::store::{Header, inbox_disk_for};
use splitmesh_sharing::{MAX_BODY, Piece};
use std::collections::VecDeque;

pub(super) struct InboxRoom {
    measured: u64,
    /// Each delivery that is not yet durable: its command's number and its bytes.
    unwritten: VecDeque<(u64, u64)>,
    unwritten_bytes: u64,
    /// The room without the shares that are arriving: the most that has been seen, less all that has been delivered since.
    at_rest: u64,
    last_taken: u64,
}

impl InboxRoom {
    pub fn unmeasured() -> Self {
        Self { measured: u64::MAX, unwritten: VecDeque::new(), unwritten_bytes: 0, at_rest: 0, last_taken: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.measured.saturating_sub(self.unwritten_bytes)
    }

    /// The disk that arriving shares have taken from the room, and will give back.
    pub fn lent(&self) -> u64 {
        self.at_rest.saturating_sub(self.bytes())
    }

    /// Shares have `taken` so much of the disk, and those that are arriving can need `most_needed`. Any further loss has
    /// another cause.
    pub fn on_measured(&mut self, bytes: u64, taken: u64, most_needed: u64) {
        // They may have given it back since the store measured.
        let most_lent = std::mem::replace(&mut self.last_taken, taken).max(taken).min(most_needed);
        self.measured = bytes;
        self.at_rest = self.at_rest.clamp(self.bytes(), self.bytes().saturating_add(most_lent));
    }

    pub fn on_delivery(&mut self, command: u64, bytes: u64) {
        self.unwritten.push_back((command, bytes));
        self.unwritten_bytes += bytes;
        self.at_rest = self.at_rest.saturating_sub(bytes);
    }

    /// Says whether the room has grown.
    pub fn on_durable(&mut self, commands: u64) -> bool {
        let before = self.unwritten_bytes;
        while let Some((_, bytes)) = self.unwritten.pop_front_if(|(command, _)| *command <= commands) {
            self.unwritten_bytes -= bytes;
        }
        self.unwritten_bytes < before
    }
}

/// The store's side: decides which of its measurements the office must hear.
#[derive(Default)]
pub struct RoomReporter {
    reported: Option<u64>,
}

impl RoomReporter {
    /// Whether a sender may be waiting for room. Another program can free some, so the store must then keep measuring.
    pub fn is_short(&self, header: &Header) -> bool {
        // Pieces count at their expanded length, and no file has more last pieces than inner ones.
        let in_files = 2 * header.inbox_pieces * u64::from(Piece::LEN);
        let most_uncollected = header.inbox_bytes + header.inbox_messages * inbox_disk_for(0) + in_files;
        self.reported < Some(2 * (most_uncollected + MAX_BODY as u64) + u64::from(Piece::LARGEST_FILE) * 9 / 8)
    }

    /// Call after each commit. While room is plentiful, a change of under a sixteenth is not worth waking the office.
    pub fn report(&mut self, room: u64, header: &Header) -> Option<u64> {
        let tolerance = if self.is_short(header) { 0 } else { room / 16 };
        let is_news = self.reported.is_none_or(|reported| reported.abs_diff(room) > tolerance);
        is_news.then(|| *self.reported.insert(room))
    }
}
