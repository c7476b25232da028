//! The rows beneath the commands. Tables only store and find: they decide nothing.

use super::{
    Backlog, Contact, Content, Cursor, Deadline, DecidedClaims, Draft, GivenKey, Header, Incoming, KeyReturn, Keying,
    Lease, LeaseKey, OutboxUsage, Outgoing, PatchKeying, SealingKeys, Staged, Start, Upload, UploadId, Watermark,
};
use crate::{MessageId, QueueId};
use splitmesh_flow::Exposure;
use splitmesh_roster::OfficeId;
use std::borrow::BorrowMut;
use std::ops::{Range, RangeInclusive};

/// A command contradicts the tables, so one of them is damaged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Inconsistent(pub String);

/// After an error, all changes since the last commit must be undone, those to the header, backlogs and usage too.
///
/// Content may have been written ahead of its command, which then has only [its outline](super::outline). So a draft or a
/// keying comes with its place among the command's. A command has at most one content of any other kind.
pub trait Tables {
    type Error: From<Inconsistent>;
    /// An [`Outgoing`], and whatever the tables need to find its content and write it back.
    type OutboxRow: BorrowMut<Outgoing>;
    type InboxRow: BorrowMut<Incoming>;

    fn header(&mut self) -> &mut Header;
    fn backlog(&mut self, to: OfficeId) -> &mut Backlog;
    fn usage(&mut self) -> &mut OutboxUsage;
    /// Why new messages of so many bytes cannot be stored, if they cannot.
    fn lacks_room(&mut self, bytes: u64) -> Result<Option<String>, Self::Error>;
    fn lacks_room_for_urgent(&mut self, bytes: u64) -> Result<Option<String>, Self::Error> {
        self.lacks_room(bytes)
    }
    /// The command is from an earlier version's log, whose later entries name the streams that it chose.
    fn replays_earlier_version(&self) -> bool {
        false
    }
    /// The disk to set aside for the keys of so many bytes.
    fn room_for_keys(&self, bytes: u64) -> u64 {
        super::room_to_key(bytes)
    }
    /// The bytes that keys and parcels may still take, which is more than new messages may.
    fn room_to_send(&mut self) -> Result<u64, Self::Error>;
    /// Lets this commit write so many bytes past that, if the disk has them and `later` more.
    fn take_room_to_cancel(&mut self, _bytes: u64, _later: u64) -> Result<bool, Self::Error> {
        Ok(false)
    }
    /// The message that was accepted under an idempotency key, and its fingerprint.
    fn first_use(&mut self, key: [u8; 16]) -> Result<Option<(MessageId, [u8; 16])>, Self::Error>;

    fn upload(&mut self, id: UploadId) -> Result<Option<Upload>, Self::Error>;
    /// `None` deletes.
    fn put_upload(&mut self, id: UploadId, upload: Option<&Upload>) -> Result<(), Self::Error>;
    /// Keeps only the body. What was there is erased, unless it has become a message's body.
    fn put_staged(&mut self, id: UploadId, which: Staged, content: Option<&Content>) -> Result<(), Self::Error>;

    /// Stores the draft's content and idempotency key too. With `staged`, that is its body, and is not copied.
    fn insert_outgoing(
        &mut self,
        message: &Outgoing,
        draft: (usize, &Draft),
        staged: Option<(UploadId, Staged)>,
    ) -> Result<(), Self::Error>;
    /// It is stored with the row's next update.
    fn note_rejection(&mut self, row: &mut Self::OutboxRow, words: &str);
    /// This and the next two find only unsettled messages.
    fn outgoing(&mut self, id: MessageId) -> Result<Option<Self::OutboxRow>, Self::Error>;
    /// The first `limit`, by position.
    fn queued(
        &mut self,
        queue: QueueId,
        positions: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Self::OutboxRow>, Self::Error>;
    /// The first `limit` of those that await their deadlines, by deadline and then by order.
    fn due(&mut self, deadlines: RangeInclusive<Deadline>, limit: usize) -> Result<Vec<Self::OutboxRow>, Self::Error>;
    /// The same for those up to this order whose deadlines are in running time.
    fn unstamped(&mut self, up_to: u64, limit: usize) -> Result<Vec<Self::OutboxRow>, Self::Error>;
    /// Takes this off the dates of the messages with these orders, settled or not.
    fn backdate(&mut self, orders: RangeInclusive<u64>, by: crate::Time) -> Result<(), Self::Error>;
    /// A row that is now settled becomes history. One that no longer `has_content` has its content and key erased.
    fn update_outgoing(&mut self, row: Self::OutboxRow) -> Result<(), Self::Error>;
    /// Updates the row too. Its ledgers stay, and it is loaded with an empty key.
    fn erase_key(&mut self, row: Self::OutboxRow) -> Result<(), Self::Error>;
    /// Updates the rows too. They have one ledger between them. A rescue erases the last key, and keeps all earlier ledgers.
    fn insert_keyings(
        &mut self,
        keyed: Vec<(Self::OutboxRow, (usize, &Keying))>,
        exposure: &Exposure,
    ) -> Result<(), Self::Error>;
    /// Updates the row too.
    fn insert_patch(&mut self, row: Self::OutboxRow, patch: &PatchKeying) -> Result<(), Self::Error>;

    fn insert_incoming(&mut self, message: &Incoming, content: &Content) -> Result<(), Self::Error>;
    fn incoming(&mut self, id: MessageId) -> Result<Option<Self::InboxRow>, Self::Error>;
    /// With `content`, that takes the place of the row's own, which is erased.
    fn update_incoming(&mut self, row: Self::InboxRow, content: Option<&Content>) -> Result<(), Self::Error>;
    /// Erases its content too.
    fn remove_incoming(&mut self, row: Self::InboxRow) -> Result<(), Self::Error>;

    /// The [digest](splitmesh_sharing::Envelope::digest) that it was inserted with, which outlasts its content.
    fn sent_digest(&self, row: &Self::OutboxRow) -> Option<u64>;
    fn received_digest(&self, row: &Self::InboxRow) -> Option<u64>;

    fn cursor(&mut self, queue: QueueId) -> Result<Option<Cursor>, Self::Error>;
    /// `None` deletes.
    fn put_cursor(&mut self, queue: QueueId, cursor: Option<Cursor>) -> Result<(), Self::Error>;
    fn lease(&mut self, key: &LeaseKey) -> Result<Option<Lease>, Self::Error>;
    /// `None` deletes.
    fn put_lease(&mut self, key: &LeaseKey, lease: Option<&Lease>) -> Result<(), Self::Error>;
    fn decided_claims(&mut self, row: u16) -> Result<DecidedClaims, Self::Error>;
    fn put_decided_claims(&mut self, row: u16, claims: DecidedClaims) -> Result<(), Self::Error>;
    fn put_watermark(&mut self, peer: OfficeId, watermark: &Watermark) -> Result<(), Self::Error>;
    fn put_key_return(&mut self, key_return: KeyReturn) -> Result<(), Self::Error>;
    fn sealing_keys(&mut self) -> Result<SealingKeys, Self::Error>;
    /// Those that it replaces are erased.
    fn put_sealing_keys(&mut self, keys: &SealingKeys) -> Result<(), Self::Error>;
    fn put_reply_key(&mut self, peer: OfficeId, key: GivenKey) -> Result<(), Self::Error>;
    fn sleeps(&mut self) -> Result<Option<super::Sleeps>, Self::Error>;
    /// `None` deletes.
    fn put_sleeps(&mut self, sleeps: Option<super::Sleeps>) -> Result<(), Self::Error>;
    fn put_replays_until(&mut self, until: crate::Time) -> Result<(), Self::Error>;
    /// The date at which mail last arrived there, roughly.
    fn last_arrival(&mut self, to: OfficeId) -> Result<Option<crate::Time>, Self::Error>;
    fn put_last_arrival(&mut self, to: OfficeId, date: crate::Time) -> Result<(), Self::Error>;
    fn put_contact(&mut self, peer: OfficeId, contact: &Contact) -> Result<(), Self::Error>;
    /// An incarnation that has ended, by its number.
    fn start(&mut self, number: u64) -> Result<Option<Start>, Self::Error>;
    /// `None` deletes.
    fn put_start(&mut self, number: u64, start: Option<Start>) -> Result<(), Self::Error>;
}
