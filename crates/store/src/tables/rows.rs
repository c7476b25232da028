//! What the tables hold, and the columns that find it.

use crate::cipher::Cipher;
use crate::content::bodies::{BodyFile, Extent, StoredContent};
use crate::database::{Database, FileId, blob, for_each};
use crate::{Error, Result, Times};
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};
use splitmesh_flow::{Exposure, Ledger};
use splitmesh_placement::{MemberId, Members};
use splitmesh_protocol::store::{
    Carriage, Contact, Content, Cursor, Deadline, DecidedClaims, GivenKey, Header, Incoming, KeyReturn, Lease,
    LeaseKey, Numbering, Outgoing, Progress, SealingKeys, Sleeps, Start, Stored, Upload, UploadId, Watermark,
};
use splitmesh_protocol::{Incarnation, MessageId, QueueId, Ranges, ShardMap, Time};
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_sharing::{PARCELS, Piece, Priority, Shape};
use std::borrow::{Borrow, BorrowMut};
use std::ops::Range;
use std::sync::Arc;

/// Whose store it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub network: NetworkId,
    pub office: OfficeId,
}

/// The one row that every commit rewrites. Its counts expose a row that has gone missing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Totals {
    pub header: Header,
    pub commits: u64,
    pub(crate) owner: Owner,
    /// Tells the database that it was written in from a copy. `None` until the store is first opened.
    pub(crate) file: Option<FileId>,
    pub running_time: Time,
    pub(crate) records: u64,
    pub(crate) documents: u64,
    /// Of the accepted messages, those that have left the table `sent`.
    pub(crate) packed: u64,
    /// Bytes in use in the file of bodies.
    pub space: u64,
    /// As [`Stored::is_copy`].
    #[serde(deserialize_with = "splitmesh_protocol::store::added::or_default")]
    pub(crate) may_be_copy: bool,
}

impl Totals {
    pub(crate) fn new(owner: Owner) -> Self {
        Self {
            header: Header::default(),
            commits: 0,
            owner,
            file: None,
            running_time: Time::ZERO,
            records: 0,
            documents: 0,
            packed: 0,
            space: 0,
            may_be_copy: false,
        }
    }

    /// Somebody has chosen that the office goes on from this store, however old it is.
    pub(crate) fn take_over(&mut self) {
        (self.header.epoch_state, self.may_be_copy) = (splitmesh_protocol::store::EpochState::Old, false);
    }
}

/// A row that is filed by columns that follow from it, so that a start can check them.
pub trait Filed: Serialize + serde::de::DeserializeOwned {
    const TABLE: &str;
    const INSERT: &str;
    const WHAT: &str;

    /// All but `row`, which comes last.
    fn columns(&self, cipher: &Cipher) -> Vec<Value>;
}

/// A message that this office accepted, until it has settled and been packed into `history`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutboxRow {
    pub(crate) message: Outgoing,
    pub(crate) channel: Option<String>,
    pub(crate) content: StoredContent,
    /// The body, if other messages have the same. `content` then has only the envelope.
    pub(crate) shared_body: Option<Extent>,
    pub(crate) keying: Option<StoredKeying>,
    pub(crate) changed: Time,
    pub(crate) rejection: Option<String>,
    /// In running time. `None` for mail from before version 0.6, which has no times.
    pub(crate) accepted: Option<Time>,
    pub(crate) times: Times,
    #[serde(deserialize_with = "splitmesh_protocol::store::added::or_default")]
    pub(crate) digest: Option<u64>,
    /// Those that were made for its sealed copies, in order.
    #[serde(deserialize_with = "splitmesh_protocol::store::added::or_default")]
    pub(crate) parcels: Vec<MessageId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredKeying {
    pub sharing: Incarnation,
    pub shape: Shape,
    /// Of the message's first sharing.
    pub exposure: Exposure,
    /// `None` for a spare whose key has given its room to queued mail.
    pub key: Option<Extent>,
    /// Its train's row in `ledgers`.
    pub ledger: u64,
    /// If this is a rescue, the sharings before it. Their keys are erased.
    pub earlier: Vec<StoredSharing>,
    /// The later rescues, which have carried some of its shares.
    pub patches: Vec<StoredSharing>,
    /// Where in `key` the key of the last of those begins.
    pub patch_key_at: Option<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredSharing {
    pub sharing: Incarnation,
    pub shape: Shape,
    pub ledger: u64,
}

impl StoredKeying {
    /// The first, and then each rescue.
    pub fn sharings(&self) -> impl Iterator<Item = StoredSharing> {
        let Self { sharing, shape, ledger, .. } = *self;
        self.earlier
            .iter()
            .copied()
            .chain([StoredSharing { sharing, shape, ledger }])
            .chain(self.patches.iter().copied())
    }
}

impl OutboxRow {
    /// Its own, without a shared body.
    pub(crate) fn stored_bytes(&self) -> impl Iterator<Item = Range<u64>> {
        let all = std::iter::once(self.content.bytes())
            .chain(self.keying.as_ref().and_then(|keying| Some(keying.key?.bytes())));
        all.filter(|_| self.content != StoredContent::default())
    }

    /// Some of its content lies in this member's own file, where no other can read it.
    pub(crate) fn is_unadopted(&self) -> bool {
        self.message.has_content()
            && self.shared_body.into_iter().chain([self.content.body()]).any(|it| !it.is_placed())
    }

    /// So does all that the catalog lists, as far as the row shows.
    pub(crate) fn lacks_parity(&self) -> bool {
        let all = [Some(self.content.body()), self.shared_body, self.keying.as_ref().and_then(|keying| keying.key)];
        self.content != StoredContent::default() && all.iter().flatten().any(|extent| !extent.has_parity)
    }

    /// Once its bytes have been freed.
    pub(crate) fn drop_content(&mut self) {
        (self.content, self.shared_body) = Default::default();
    }

    pub(crate) fn read_content(&self, bodies: &BodyFile) -> Result<Content> {
        let id = self.message.id;
        let mut content = bodies.read_content(id, self.content)?;
        if let Some(body) = self.shared_body {
            content.body = bodies.read_shared(body, format_args!("the body of message {id}"))?;
        }
        Ok(content)
    }

    pub(crate) fn stage(&self) -> Stage {
        self.message.progress.into()
    }

    /// Null unless it awaits its deadline, which keeps it out of the index.
    pub(crate) fn deadline_column(&self) -> Option<i64> {
        self.message.progress.awaits_deadline().then(|| deadline_column(self.message.deadline))
    }
}

impl Filed for OutboxRow {
    const TABLE: &str = "sent";
    const INSERT: &str = "INSERT INTO sent VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)";
    const WHAT: &str = "a sent message";

    fn columns(&self, cipher: &Cipher) -> Vec<Value> {
        let Outgoing { id, order, position, progress, .. } = self.message;
        let [conversation, seq] = cipher.id_columns(id);
        let queue = (!progress.is_settled()).then(|| cipher.queue_column(self.message.queue()));
        let found_by = [order as i64, conversation, seq, cipher.recipient_column(id.to), self.stage() as i64];
        let while_queued = [queue, Some(position as i64), self.deadline_column()];
        found_by.map(Value::from).into_iter().chain(while_queued.map(Value::from)).collect()
    }
}

/// What is known of an accepted message for as long as it is kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SentRow {
    pub id: MessageId,
    pub order: u64,
    pub progress: Progress,
    pub exposure: Option<Exposure>,
    /// Unix seconds, for people to read. Nothing is decided by it.
    pub accepted_at: u64,
    pub channel: Option<String>,
    pub priority: Priority,
    pub(crate) bytes: u32,
    pub(crate) changed: Time,
    /// Until it has settled.
    #[serde(skip)]
    pub(crate) content: Option<StoredContent>,
    /// It is pending, and its recipient's mailbox holds a sealed copy.
    #[serde(skip)]
    pub is_held: bool,
    /// The history keeps these five beside its rows, which are older.
    #[serde(skip)]
    pub author: splitmesh_protocol::store::Author,
    #[serde(skip)]
    pub(crate) piece: Option<Piece>,
    /// The words of a recipient that has rejected it.
    #[serde(skip)]
    pub rejection: Option<String>,
    #[serde(skip)]
    pub times: Times,
    #[serde(skip)]
    pub(crate) parcels: Vec<MessageId>,
    /// For a file that has yet to be delivered or to fail: how much of it its recipient has.
    #[serde(skip)]
    pub bytes_arrived: Option<u32>,
}

impl SentRow {
    pub fn is_parcel(&self) -> bool {
        self.channel.as_deref() == Some(PARCELS)
    }

    pub fn has_content(&self) -> bool {
        self.content.is_some()
    }

    /// No client knows of it, since only a file's last piece stands for the file.
    pub fn is_inner_piece(&self) -> bool {
        self.piece.is_some_and(|piece| !piece.is_last())
    }

    /// For an inner piece: the id that clients know.
    pub fn file_id(&self) -> Option<MessageId> {
        let to_come = self.piece.map(|piece| piece.count() - 1 - piece.index).filter(|count| *count > 0)?;
        Some(MessageId { seq: self.id.seq + u64::from(to_come), ..self.id })
    }

    pub fn is_file(&self) -> bool {
        self.piece.is_some_and(|piece| piece.is_last())
    }

    pub fn bytes(&self) -> u32 {
        self.piece.filter(|piece| piece.is_last()).map_or(self.bytes, |piece| piece.file_len)
    }

    /// The message to ask the office about: for a file, its first piece that has yet to arrive.
    pub fn moving(&self) -> MessageId {
        let behind =
            self.piece.zip(self.bytes_arrived).map_or(0, |(last, bytes)| u32::from(last.index) - bytes / Piece::LEN);
        MessageId { seq: self.id.seq - u64::from(behind), ..self.id }
    }

    /// In running time.
    pub fn settled_at(&self) -> Option<Time> {
        self.progress.is_settled().then_some(self.changed)
    }
}

pub(super) fn is_held(message: &Outgoing) -> bool {
    (message.progress, message.carriage) == (Progress::Pending, Carriage::Held)
}

impl From<OutboxRow> for SentRow {
    fn from(
        OutboxRow { message, channel, content, keying, changed, rejection, times, parcels, .. }: OutboxRow,
    ) -> Self {
        Self {
            id: message.id,
            order: message.order,
            progress: message.progress,
            exposure: keying.map(|keying| keying.exposure),
            accepted_at: message.sent_at_ms / 1000,
            channel,
            priority: message.stream.priority(),
            bytes: message.expanded_len.unwrap_or(message.body_len),
            changed,
            content: message.has_content().then_some(content),
            is_held: is_held(&message),
            author: message.charge.account.author(),
            piece: message.piece,
            rejection,
            times,
            parcels,
            bytes_arrived: None,
        }
    }
}

/// [`Progress`] without its details, as a column to search by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Pending,
    Overdue,
    Delivered,
    Collected,
    Failed,
    Rejected,
}

impl From<Progress> for Stage {
    fn from(progress: Progress) -> Self {
        match progress {
            Progress::Pending => Self::Pending,
            Progress::Overdue(_) | Progress::Withheld(_) => Self::Overdue,
            Progress::Delivered | Progress::DeliveredButLost | Progress::DeliveredAndForgotten => Self::Delivered,
            Progress::Collected => Self::Collected,
            Progress::Rejected => Self::Rejected,
            Progress::Failed { .. } => Self::Failed,
        }
    }
}

/// Spares reading a train's ledger again for each of its messages.
#[derive(Default)]
pub struct LastLedger(Option<(u64, Arc<Ledger>)>);

impl LastLedger {
    pub fn get(&mut self, db: &Database, number: u64) -> Result<Arc<Ledger>> {
        let last = self.0.take().filter(|(last, _)| *last == number);
        let ledger = last.map_or_else(|| db.ledger(number).map(Arc::new), |(_, ledger)| Ok(ledger))?;
        Ok(self.0.insert((number, ledger)).1.clone())
    }

    /// The first, and then each rescue's.
    pub fn all_of(&mut self, db: &Database, row: &OutboxRow) -> Result<Vec<LedgerRow>> {
        let read = |StoredSharing { sharing, shape, ledger }| {
            Ok(LedgerRow { id: row.message.id, sharing, shape, ledger: (*self.get(db, ledger)?).clone() })
        };
        row.keying.iter().flat_map(StoredKeying::sharings).map(read).collect()
    }
}

/// One message's sharing, as an audit shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerRow {
    pub id: MessageId,
    pub sharing: Incarnation,
    pub shape: Shape,
    pub ledger: Ledger,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InboxRow {
    pub message: Incoming,
    pub channel: Option<String>,
    pub sent_at_ms: Option<u64>,
    /// As it was judged on delivery. The envelope of a copy that heals it does not say.
    pub is_date_in_doubt: bool,
    pub(crate) content: StoredContent,
    #[serde(deserialize_with = "splitmesh_protocol::store::added::or_default")]
    pub(crate) digest: Option<u64>,
}

impl InboxRow {
    /// Its bytes lie in several rows, which [`Reader::pieces`](crate::Reader::pieces) lists.
    pub fn is_file(&self) -> bool {
        self.message.piece.is_some_and(|piece| piece.of.is_last())
    }

    pub fn bytes(&self) -> u32 {
        self.message.piece.filter(|_| self.is_file()).map_or(self.message.own_len(), |piece| piece.of.file_len)
    }

    /// Its channel's and its sender's. An inner piece has none, which keeps it out of every list.
    pub(crate) fn listing_columns(&self, cipher: &Cipher) -> [Option<i64>; 2] {
        let columns = [cipher.channel_column(&self.channel), cipher.sender_column(self.message.id.from)];
        columns.map(|column| (!self.message.is_inner_piece()).then_some(column))
    }

    /// By its sender's word, though no mail was sent after it arrived.
    pub fn latest_sent_at_ms(&self) -> Option<u64> {
        self.sent_at_ms.map(|said| said.min(self.message.received_at_ms.unwrap_or(said)))
    }

    /// Its sender's date is over a minute after its arrival, so one of the two offices had the wrong time.
    pub fn is_dated_ahead(&self) -> bool {
        self.sent_at_ms.map(|said| said.saturating_sub(60_000)) > self.latest_sent_at_ms()
    }
}

impl Filed for InboxRow {
    const TABLE: &str = "inbox";
    const INSERT: &str = "INSERT INTO inbox VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
    const WHAT: &str = "an inbox entry";

    fn columns(&self, cipher: &Cipher) -> Vec<Value> {
        let Incoming { id, order, position, .. } = self.message;
        let [conversation, seq] = cipher.id_columns(id);
        let queue = cipher.queue_column(self.message.queue());
        let found_by = [order as i64, conversation, seq, queue, position as i64].map(Value::from);
        found_by.into_iter().chain(self.listing_columns(cipher).map(Value::from)).collect()
    }
}

macro_rules! lend_message {
    ($row:ty, $message:ty) => {
        impl Borrow<$message> for $row {
            fn borrow(&self) -> &$message {
                &self.message
            }
        }

        impl BorrowMut<$message> for $row {
            fn borrow_mut(&mut self) -> &mut $message {
                &mut self.message
            }
        }
    };
}

lend_message!(OutboxRow, Outgoing);
lend_message!(InboxRow, Incoming);

#[derive(Serialize, Deserialize)]
pub enum Record {
    Cursor(QueueId, Cursor),
    Contact(OfficeId, Contact),
    Start(Start),
    Numbering(OfficeId, Numbering),
    Replication(Replication),
    Lease(LeaseKey, Lease),
    Watermark(OfficeId, Watermark),
    /// With the member whose store this is.
    Members(MemberId, Members),
    KeyReturn(KeyReturn),
    DecidedClaims(u16, DecidedClaims),
    Upload(UploadId, Upload),
    /// The spans of old history that this member has yet to fetch.
    Lacking(Ranges),
    ReplyKey(OfficeId, GivenKey),
    Failures(Vec<super::failures::Failures>),
    /// A repair has given up idempotency keys.
    HasLostKeys,
    SealingKeys(SealingKeys),
    ReplaysUntil(Time),
    LastArrival(OfficeId, Time),
    Sleeps(Sleeps),
}

/// Where a member's store stands in its office's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replication {
    /// The log's own record of it.
    pub checkpoint: Vec<u8>,
    /// How many entries have been applied.
    pub position: u64,
    /// The number of the last view.
    pub view: u32,
    pub shard_map: ShardMap,
    /// How many requests and commands could not be carried out, and repairs gave up mail.
    pub refusals: u64,
}

#[derive(PartialEq, Serialize)]
pub enum RecordKey {
    Cursor(QueueId),
    Contact(OfficeId),
    Start(u64),
    Numbering(OfficeId),
    Replication,
    Lease(LeaseKey),
    Watermark(OfficeId),
    Members,
    KeyReturn,
    DecidedClaims(u16),
    Upload(UploadId),
    Lacking,
    ReplyKey(OfficeId),
    Failures,
    HasLostKeys,
    SealingKeys,
    ReplaysUntil,
    LastArrival(OfficeId),
    Sleeps,
}

impl Record {
    pub fn key(&self) -> RecordKey {
        match self {
            Self::Cursor(queue, _) => RecordKey::Cursor(*queue),
            Self::Contact(peer, _) => RecordKey::Contact(*peer),
            Self::Start(start) => RecordKey::Start(start.number),
            Self::Numbering(to, _) => RecordKey::Numbering(*to),
            Self::Replication(_) => RecordKey::Replication,
            Self::Members(..) => RecordKey::Members,
            Self::Upload(id, _) => RecordKey::Upload(*id),
            Self::ReplyKey(peer, _) => RecordKey::ReplyKey(*peer),
            Self::Sleeps(_) => RecordKey::Sleeps,
            Self::ReplaysUntil(_) => RecordKey::ReplaysUntil,
            Self::LastArrival(to, _) => RecordKey::LastArrival(*to),
            Self::Lacking(_) => RecordKey::Lacking,
            Self::Failures(_) => RecordKey::Failures,
            Self::HasLostKeys => RecordKey::HasLostKeys,
            Self::SealingKeys(_) => RecordKey::SealingKeys,
            Self::KeyReturn(_) => RecordKey::KeyReturn,
            Self::Watermark(peer, _) => RecordKey::Watermark(*peer),
            Self::Lease(key, _) => RecordKey::Lease(key.clone()),
            Self::DecidedClaims(row, _) => RecordKey::DecidedClaims(*row),
        }
    }

    pub fn add_to(self, stored: &mut Stored) {
        match self {
            Self::Cursor(queue, cursor) => stored.cursors.push((queue, cursor)),
            Self::Contact(peer, contact) => stored.contacts.push((peer, contact)),
            Self::Watermark(peer, watermark) => drop(stored.watermarks.insert(peer, watermark)),
            Self::ReplyKey(peer, key) => drop(stored.reply_keys.insert(peer, key)),
            Self::Upload(id, upload) => stored.usage.set_upload(id, Some(&upload)),
            Self::SealingKeys(keys) => stored.sealing_keys = keys,
            Self::KeyReturn(key_return) => stored.key_return = Some(key_return),
            Self::Sleeps(sleeps) => stored.has_uncounted_sleep = sleeps.are_uncounted(),
            Self::ReplaysUntil(until) => stored.replays_until = Some(until),
            Self::LastArrival(to, date) => drop(stored.last_arrivals.insert(to, date)),
            Self::Start(start) => stored.starts.push(start),
            Self::Failures(_) | Self::HasLostKeys => {}
            Self::Numbering(to, numbering) => stored.backlogs.entry(to).or_default().numbering = numbering,
            Self::Replication(_) | Self::Members(..) | Self::Lease(..) | Self::DecidedClaims(..) | Self::Lacking(_) => {
            }
        }
    }
}

impl Filed for Record {
    const TABLE: &str = "records";
    const INSERT: &str = "INSERT INTO records VALUES (?, ?)";
    const WHAT: &str = "a record of a conversation";

    fn columns(&self, cipher: &Cipher) -> Vec<Value> {
        vec![cipher.record_column(&self.key()).into()]
    }
}

impl Cipher {
    /// Sorts by conversation and then by number, so that a run of messages touches few index pages.
    pub fn id_columns(&self, id: MessageId) -> [i64; 2] {
        [self.blind("conversation", &(id.from, id.to, id.incarnation)), id.seq as i64]
    }

    pub fn recipient_column(&self, to: OfficeId) -> i64 {
        self.blind("recipient", &to)
    }

    pub fn sender_column(&self, from: OfficeId) -> i64 {
        self.blind("sender", &from)
    }

    pub fn channel_column(&self, channel: &Option<String>) -> i64 {
        self.blind("channel", channel)
    }

    pub fn queue_column(&self, queue: QueueId) -> i64 {
        self.blind("queue", &queue)
    }

    pub fn record_column(&self, key: &RecordKey) -> i64 {
        self.blind("record", key)
    }
}

/// Sorts as deadlines do.
pub fn deadline_column(deadline: Deadline) -> i64 {
    let nanos = |time: Time| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
    match deadline {
        Deadline::Running(time) => i64::MIN + nanos(time),
        Deadline::Network(time) => nanos(time),
    }
}

/// For a bound, which may lie past all that a column holds.
pub fn as_column(bound: u64) -> i64 {
    i64::try_from(bound).unwrap_or(i64::MAX)
}

impl Database {
    pub fn totals(&self) -> Result<Totals> {
        let totals = self.all("SELECT row FROM totals", [], "the row of totals")?.pop();
        totals.ok_or_else(|| Error::damaged("the row of totals is missing"))
    }

    /// Finds a settled message too, until it is packed.
    pub fn sent(&self, id: MessageId) -> Result<Option<OutboxRow>> {
        let (sql, params) = ("SELECT row FROM sent WHERE conversation = ? AND seq = ?", self.cipher.id_columns(id));
        self.find(sql, params, OutboxRow::WHAT, |row: &OutboxRow| row.message.id == id)
    }

    pub fn sent_by_order(&self, order: u64) -> Result<Option<OutboxRow>> {
        let (sql, params) = ("SELECT row FROM sent WHERE ord = ?", [order]);
        self.find(sql, params, OutboxRow::WHAT, |row: &OutboxRow| row.message.order == order)
    }

    /// The first `limit` that are unsettled, by position.
    pub fn queued(&self, queue: QueueId, positions: Range<u64>, limit: usize) -> Result<Vec<OutboxRow>> {
        let sql = "SELECT row FROM sent WHERE queue = ? AND position >= ? AND position < ? ORDER BY position LIMIT ?";
        let values = (self.cipher.queue_column(queue), as_column(positions.start), as_column(positions.end), limit);
        self.find_all(sql, values, OutboxRow::WHAT, |OutboxRow { message, .. }| {
            message.queue() == queue && positions.contains(&message.position) && !message.progress.is_settled()
        })
    }

    pub fn in_inbox(&self, id: MessageId) -> Result<Option<InboxRow>> {
        let (sql, params) = ("SELECT row FROM inbox WHERE conversation = ? AND seq = ?", self.cipher.id_columns(id));
        self.find(sql, params, InboxRow::WHAT, |row: &InboxRow| row.message.id == id)
    }

    pub fn record(&self, key: RecordKey) -> Result<Option<Record>> {
        let (sql, params) = ("SELECT row FROM records WHERE key = ?", [self.cipher.record_column(&key)]);
        self.find(sql, params, Record::WHAT, |record: &Record| record.key() == key)
    }

    pub fn replication(&self) -> Result<Option<Replication>> {
        let Some(Record::Replication(replication)) = self.record(RecordKey::Replication)? else { return Ok(None) };
        Ok(Some(replication))
    }

    /// With the member whose store this is.
    pub fn members(&self) -> Result<Option<(MemberId, Members)>> {
        let Some(Record::Members(member, members)) = self.record(RecordKey::Members)? else { return Ok(None) };
        Ok(Some((member, members)))
    }

    /// Every row of one table.
    pub fn visit<T: Filed>(&self, mut visit: impl FnMut(T)) -> Result<()> {
        let sql = format!("SELECT row FROM {}", T::TABLE);
        for_each(self, &sql, [], |columns| self.cipher.unseal(blob(columns, 0)?, T::WHAT).map(&mut visit))
    }

    pub fn ledger(&self, number: u64) -> Result<Ledger> {
        let (sql, params) = ("SELECT row FROM ledgers WHERE number = ?", [number]);
        let found = self.find(sql, params, "a ledger", |(stored, _): &(u64, Ledger)| *stored == number)?;
        found.map(|(_, ledger)| ledger).ok_or_else(|| Error::lost("a ledger is missing"))
    }

    /// It is numbered by the order of the first of its `users`, with a rescue's number above that.
    pub fn insert_ledger(&self, number: u64, users: usize, ledger: &Ledger) -> Result<()> {
        let row = self.cipher.seal(&(number, ledger));
        self.change("INSERT INTO ledgers VALUES (?, ?, ?)", (number, users, row)).map(drop)
    }

    pub fn insert<T: Filed>(&self, row: &T) -> Result<()> {
        let mut values = row.columns(&self.cipher);
        values.push(self.cipher.seal(row).into());
        self.change(T::INSERT, rusqlite::params_from_iter(values)).map(drop)
    }
}
