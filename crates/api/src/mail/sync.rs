//! Keeps the index in step with the store, a little at each request and the newest mail first.

use super::index::{Filing, Index};
use super::letter::{Dispatch, Document, KEEP_SENT_MS, Stored, now_ms};
use super::marks::{Dismissed, Read, Removed};
use super::received::{LONGEST_TEXT, Received};
use super::sent::{item_of, needs_attention};
use super::view::Kind;
use super::words::words;
use crate::access::account_of;
use crate::error::{Error, Result};
use crate::types::Code;
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Progress;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Priority};
use splitmesh_store::{Filter, InboxFilter, InboxRow, SentRow, wait_for};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const BATCH: usize = 256;
/// A batch ends once it has this much text, so that a turn stays short.
const BATCH_BYTES: u32 = 1 << 20;
/// How long one request may spend on catching up.
const TURN: Duration = Duration::from_millis(200);
/// The same, when all that is left is to look for sent mail that has settled.
const CHECKING_TURN: Duration = Duration::from_millis(40);
/// A read that fails may be slow, and is logged.
const REREAD_EVERY: Duration = Duration::from_secs(5);
/// Sent shows no more than this many of the programs' messages.
const MOST_SENT: u64 = 100_000;
/// Past this size, only the start of each further text is indexed.
const FULL_TEXT_LIMIT: u64 = 96 << 20;
const TEXT_START: usize = 200;

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::new(Code::Internal, format!("the search index failed: {error}"))
    }
}

/// How many of the rows go into one batch.
fn one_batch(rows: &[InboxRow]) -> usize {
    let mut bytes = 0;
    let fills = |row: &InboxRow| {
        bytes += Some(row.bytes()).filter(|len| *len <= LONGEST_TEXT).unwrap_or(0);
        bytes >= BATCH_BYTES
    };
    rows.iter().position(fills).map_or(rows.len(), |last| last + 1)
}

/// A walk through one of the store's lists.
#[derive(Default)]
struct Walk {
    /// The highest order filed.
    newest: u64,
    /// While older rows are being read: the order to go on below.
    below: Option<u64>,
}

impl Walk {
    fn down_from(newest: Option<u64>) -> Self {
        Self { newest: newest.unwrap_or(0), below: newest.map(|order| order + 1) }
    }
}

pub struct Catalog {
    pub index: Index,
    inbox: Walk,
    /// The inbox orders of mail that has been collected, and is still in the index.
    collected: Vec<u64>,
    /// How many messages had left the inbox when `collected` was worked out.
    departures: u64,
    sent: Walk,
    /// It leaves out the sent mail that this member has yet to fetch, and is built anew once that has come.
    lacks_history: bool,
    unread_letters: Vec<String>,
    /// Those whose record or dispatch could not be read when they were filed, each with the time of the last try.
    damaged_letters: BTreeMap<String, Instant>,
    /// By inbox order, those that could not be read when they were filed.
    damaged: BTreeMap<u64, MessageId>,
    /// The same for the pieces that an earlier version sent, which may yet be joined.
    old_pieces: BTreeMap<u64, MessageId>,
    /// The names that mail has been filed under.
    names: BTreeMap<OfficeId, String>,
    /// Rises with each commit of the store, so that nothing is checked twice while nothing changes.
    round: u64,
    pub last_used: Instant,
    /// It misses what is written under any other.
    pub tenure: Option<u64>,
}

impl Catalog {
    pub fn new(office: &Handle, tenure: Option<u64>) -> Result<Self> {
        let reader = office.reader();
        let inbox = reader.list_inbox(InboxFilter { newest_first: true, ..Default::default() }, 1)?;
        let lacking = reader.lacks_history_up_to()?;
        let sent = if let Some(lacking) = lacking {
            Walk { newest: lacking.max(reader.totals()?.header.accepted.saturating_sub(MOST_SENT)), below: None }
        } else {
            let newest = reader.list_sent(Filter { newest_first: true, ..Default::default() }, 1)?;
            Walk::down_from(newest.first().map(|row| row.order))
        };
        let names = reader.document_names("")?;
        let letters: BTreeSet<_> = Stored::ids(&names).chain(Dispatch::ids(&names)).map(str::to_owned).collect();
        let names = office.roster().offices().map(|(id, entry)| (id, entry.name.clone())).collect();
        Ok(Self {
            index: Index::new()?,
            collected: Vec::new(),
            departures: 0,
            inbox: Walk::down_from(inbox.first().map(|row| row.message.order)),
            sent,
            lacks_history: lacking.is_some(),
            unread_letters: letters.into_iter().collect(),
            damaged_letters: BTreeMap::new(),
            damaged: BTreeMap::new(),
            old_pieces: BTreeMap::new(),
            names,
            round: 0,
            last_used: Instant::now(),
            tenure,
        })
    }

    /// Whether no office has been renamed since the last call.
    pub fn has_present_names(&mut self, office: &Handle) -> bool {
        office
            .roster()
            .offices()
            .all(|(id, entry)| *self.names.entry(id).or_insert_with(|| entry.name.clone()) == entry.name)
    }

    pub fn has_present_history(&self, office: &Handle) -> bool {
        !office.reader().lacks_history().is_ok_and(|lacks| lacks != self.lacks_history)
    }

    /// For an answer that would be wrong if sent mail were left out.
    pub fn require_sent_mail(&self) -> Result<()> {
        match self.lacks_history {
            true => {
                Err(Error::new(Code::Busy, "sent mail needs the older history, which this member is still copying"))
            }
            false => Ok(()),
        }
    }

    fn sent_row(&self, office: &Handle, id: MessageId) -> Result<Option<SentRow>> {
        match office.reader().sent(id) {
            Err(splitmesh_store::Error::Unavailable(_)) if self.lacks_history => Ok(None),
            row => Ok(row?),
        }
    }

    /// Returns whether the index now has all mail, and none that was collected before the call.
    pub fn catch_up(&mut self, office: &Handle, accepting: &BTreeSet<String>) -> Result<bool> {
        let start = Instant::now();
        if std::mem::replace(&mut self.round, office.reader().totals()?.commits + 1) != self.round {
            self.file_healed(office)?;
        }
        self.reread_damaged_letters(office);
        self.find_collected(office)?;
        loop {
            let is_behind = self.forget_collected()? | self.file_new_arrivals(office)?;
            let is_behind = is_behind | self.file_letters(office, accepting)? | self.file_older_arrivals(office)?;
            // A letter's messages must be known before any is taken for a program's.
            let may_read_sent = self.unread_letters.is_empty() && accepting.is_empty();
            let is_behind = is_behind | (may_read_sent && self.file_sent(office)?);
            let has_more = is_behind | self.check_unsettled(office)?;
            if !has_more || start.elapsed() > if is_behind { TURN } else { CHECKING_TURN } {
                return Ok(!is_behind);
            }
        }
    }

    /// It reads no row, so it gets through the whole inbox in one request.
    fn find_collected(&mut self, office: &Handle) -> Result<()> {
        let header = office.reader().totals()?.header;
        let departures = header.received.wrapping_sub(header.inbox_messages);
        if departures == self.departures {
            return Ok(());
        }
        let (mut present, mut from) = (Vec::new(), Some(Default::default()));
        while let Some(place) = from {
            from = office.reader().inbox_orders(place, &mut present)?;
        }
        present.sort_unstable();
        self.collected = self.index.received_orders()?;
        self.collected.retain(|order| present.binary_search(order).is_err());
        self.departures = departures;
        Ok(())
    }

    /// This and the steps below do one batch, and return whether there may be more.
    fn forget_collected(&mut self) -> Result<bool> {
        let (transaction, rest) = (self.index.transaction()?, self.collected.len().saturating_sub(BATCH));
        self.collected[rest..].iter().try_for_each(|order| self.index.forget_received(*order))?;
        transaction.commit()?;
        self.collected.truncate(rest);
        Ok(rest > 0)
    }

    fn file_new_arrivals(&mut self, office: &Handle) -> Result<bool> {
        let filter = InboxFilter { after: Some(self.inbox.newest), ..Default::default() };
        let mut rows = office.reader().list_inbox(filter, BATCH)?;
        let has_more = rows.len() == BATCH || one_batch(&rows) < rows.len();
        rows.truncate(one_batch(&rows));
        let newest = rows.last().map_or(self.inbox.newest, |row| row.message.order);
        self.file_received(office, rows)?;
        self.inbox.newest = newest;
        Ok(has_more)
    }

    fn file_older_arrivals(&mut self, office: &Handle) -> Result<bool> {
        let Some(below) = self.inbox.below else { return Ok(false) };
        let filter = InboxFilter { after: Some(below), newest_first: true, ..Default::default() };
        let mut rows = office.reader().list_inbox(filter, BATCH)?;
        let mut next = rows.get(BATCH - 1).map(|row| row.message.order);
        if one_batch(&rows) < rows.len() {
            rows.truncate(one_batch(&rows));
            next = rows.last().map(|row| row.message.order);
        }
        self.file_received(office, rows)?;
        self.inbox.below = next;
        Ok(next.is_some())
    }

    /// One whose labels could not be read was filed as an item of its own, and so was each piece of an old file.
    fn file_healed(&mut self, office: &Handle) -> Result<()> {
        for (order, id) in self.damaged.clone().into_iter().chain(self.old_pieces.clone()) {
            let (row, was_damaged) = (office.reader().in_inbox(id)?, self.damaged.contains_key(&order));
            if row.as_ref().is_none_or(|row| if was_damaged { !row.message.damaged } else { row.is_file() }) {
                self.index.forget_received(order)?;
                self.damaged.remove(&order);
                self.old_pieces.remove(&order);
                self.file_received(office, row.into_iter().collect())?;
            }
        }
        Ok(())
    }

    fn file_received(&mut self, office: &Handle, rows: Vec<InboxRow>) -> Result<()> {
        let (transaction, mut damaged, mut old_pieces) = (self.index.transaction()?, Vec::new(), Vec::new());
        Received::visit_texts(office, &mut Received::read_all(office, rows)?, |message, text| {
            let (id, order) = (message.item_id(), message.row.message.order);
            let envelope = &message.envelope;
            damaged.extend(message.is_damaged.then_some((order, message.row.message.id)));
            let is_old =
                envelope.content_type.as_deref().is_some_and(crate::types::is_old_piece) && !message.row.is_file();
            old_pieces.extend(is_old.then_some((order, message.row.message.id)));
            let item = self.index.file(Filing {
                id: &id,
                kind: Kind::Received,
                owner: None,
                author: Default::default(),
                channel: message.row.channel.as_deref(),
                place: order as i64,
                urgent: envelope.priority == Priority::Urgent,
                files: text.is_none() || envelope.filename.is_some(),
                level: order,
            })?;
            self.index.add_received(item, order, message.row.message.id)?;
            let text = text.map(|text| self.part_to_index(&text).map(str::to_owned)).transpose()?;
            let sender = Some(office.office_name(message.row.message.id.from));
            let texts = [&sender, &envelope.author, &envelope.subject, &envelope.filename, &message.row.channel, &text];
            let values = envelope.meta.iter().map(|(_, value)| value);
            let words = words(texts.into_iter().flatten().map(String::as_str).chain(values));
            self.index.set_words(item, message.part_index(), &words)?;
            self.file_marks(office, &id, Kind::Received)
        })?;
        self.damaged.extend(damaged);
        self.old_pieces.extend(old_pieces);
        Ok(transaction.commit()?)
    }

    fn part_to_index<'a>(&self, text: &'a str) -> Result<&'a str> {
        let end_of_start = text.char_indices().nth(TEXT_START).map(|(end, _)| end);
        Ok(match end_of_start {
            Some(end) if self.index.exceeds(FULL_TEXT_LIMIT)? => &text[..end],
            _ => text,
        })
    }

    pub fn file_marks(&self, office: &Handle, id: &str, kind: Kind) -> Result<()> {
        let seen = match kind {
            Kind::Received => Read::load_if_sound(office, id)?.map(|mark| mark.0),
            _ => Dismissed::load_if_sound(office, id)?.map(|mark| mark.0),
        };
        let removed =
            Removed::load_if_sound(office, id)?.map(|mark| mark.newest_order.map_or(i64::MAX, |order| order as i64));
        Ok(self.index.set_marks(id, seen.unwrap_or(0), removed.unwrap_or(-1))?)
    }

    /// The letter is read again before the next answer.
    pub fn letter_changed(&mut self, id: &str) {
        if self.unread_letters.last().is_none_or(|last| last != id) {
            self.unread_letters.push(id.to_owned());
        }
    }

    /// Damage can pass, with no commit to say so.
    fn reread_damaged_letters(&mut self, office: &Handle) {
        let start = Instant::now();
        let mut due = Vec::from_iter(self.damaged_letters.iter().map(|(id, tried_at)| (*tried_at, id.clone())));
        due.sort_unstable();
        let is_due =
            |(tried_at, _): &(Instant, _)| tried_at.elapsed() >= REREAD_EVERY && start.elapsed() < CHECKING_TURN;
        for (_, id) in due.into_iter().take_while(is_due) {
            if Dispatch::load(office, &id).is_ok() && Stored::load(office, &id).is_ok() {
                self.damaged_letters.remove(&id);
                self.letter_changed(&id);
            } else {
                self.damaged_letters.insert(id, Instant::now());
            }
        }
    }

    fn file_letters(&mut self, office: &Handle, accepting: &BTreeSet<String>) -> Result<bool> {
        let (transaction, start, mut rest) = (self.index.transaction()?, Instant::now(), self.unread_letters.len());
        for id in self.unread_letters.iter().rev().take(BATCH).take_while(|_| start.elapsed() < TURN) {
            rest -= 1;
            match self.file_letter(office, id, accepting.contains(id)) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) if error.error == Code::Corrupt => tracing::warn!(%error, "left out a damaged letter"),
                Err(error) => return Err(error),
            }
            self.damaged_letters.insert(id.clone(), Instant::now());
        }
        transaction.commit()?;
        self.unread_letters.truncate(rest);
        Ok(rest > 0)
    }

    /// Returns whether its dispatch, if it has one, could be read.
    fn file_letter(&self, office: &Handle, id: &str, is_accepting: bool) -> Result<bool> {
        self.index.forget(id)?;
        let dispatch = Dispatch::load_or_unknown(office, id)?;
        let item =
            Stored::load_renamed(office, id)?.map(|stored| self.file_copy(office, id, &stored, dispatch.as_ref()));
        let (item, Some(dispatch)) = (item.transpose()?, dispatch) else { return Ok(true) };
        for message in dispatch.messages.iter().flatten() {
            self.index.forget(&item_of(*message))?;
            self.index.add_sent(item, *message)?;
        }
        let fell_short = item.filter(|_| !is_accepting && !dispatch.is_complete() || dispatch.messages.contains(&None));
        fell_short.map_or(Ok(()), |item| self.index.add_failure(item, true))?;
        Ok(!dispatch.is_unknown())
    }

    fn file_copy(&self, office: &Handle, id: &str, stored: &Stored, dispatch: Option<&Dispatch>) -> Result<i64> {
        let Stored { letter, owner, saved_at_ms, .. } = stored;
        let (kind, place) = match dispatch.map(|dispatch| dispatch.messages.iter().flatten().next()) {
            None => (Kind::Draft, *saved_at_ms as i64),
            Some(None) => (Kind::Sent, i64::MAX - 1),
            Some(Some(first)) => (Kind::Sent, self.sent_row(office, *first)?.map_or(0, |row| row.order as i64)),
        };
        let (owner, channel, files) = (owner.as_deref(), letter.channel.as_deref(), !letter.files.is_empty());
        let author = owner.map(|owner| account_of(owner).author()).unwrap_or_default();
        let item = self.index.file(Filing {
            id,
            kind,
            owner,
            author,
            channel,
            place,
            urgent: letter.urgent,
            files,
            level: 0,
        })?;
        let names = letter.files.iter().flat_map(|file| &file.name).chain(&letter.to).chain(&letter.channel);
        let texts = names.chain([&letter.subject]).map(String::as_str).chain([self.part_to_index(&letter.text)?]);
        self.index.set_words(item, 0, &words(texts))?;
        self.file_marks(office, id, kind)?;
        Ok(item)
    }

    fn file_sent(&mut self, office: &Handle) -> Result<bool> {
        let new = office.reader().list_sent(Filter { after: Some(self.sent.newest), ..Default::default() }, BATCH)?;
        let newest = new.last().map_or(self.sent.newest, |row| row.order);
        let older = |below| Filter { after: Some(below), newest_first: true, ..Default::default() };
        let mut old = self.sent.below.map_or(Ok(Vec::new()), |below| office.reader().list_sent(older(below), BATCH))?;
        let (too_many, too_old) = (newest.saturating_sub(MOST_SENT), now_ms().saturating_sub(KEEP_SENT_MS) / 1000);
        old.retain(|row| row.order > too_many && row.accepted_at > too_old);

        let transaction = self.index.transaction()?;
        let mut unknown = Vec::new();
        for row in new.iter().chain(&old) {
            unknown.extend((!self.index.knows_sent(row.id)?).then(|| row.clone()));
        }
        for (row, envelope) in unknown.iter().zip(wait_for(office.sent_envelopes(&unknown))) {
            self.file_program_message(office, row, envelope.unwrap_or_default())?;
        }
        self.index.trim_sent(too_many as i64)?;
        transaction.commit()?;
        self.sent = Walk { newest, below: old.get(BATCH - 1).map(|row| row.order) };
        Ok(new.len() == BATCH || self.sent.below.is_some())
    }

    fn file_program_message(&self, office: &Handle, row: &SentRow, envelope: Envelope) -> Result<()> {
        let id = item_of(row.id);
        let item = self.index.file(Filing {
            id: &id,
            kind: Kind::SentByProgram,
            owner: None,
            author: row.author,
            channel: row.channel.as_deref(),
            place: row.order as i64,
            urgent: row.priority == Priority::Urgent,
            files: envelope.filename.is_some(),
            level: 0,
        })?;
        let texts = [&Some(office.office_name(row.id.to)), &row.channel, &envelope.subject, &envelope.filename];
        self.index.set_words(item, 0, &words(texts.into_iter().flatten().map(String::as_str)))?;
        self.index.add_sent(Some(item), row.id)?;
        self.file_marks(office, &id, Kind::SentByProgram)?;
        self.note_progress(row, item)
    }

    fn check_unsettled(&mut self, office: &Handle) -> Result<bool> {
        let (transaction, due) = (self.index.transaction()?, self.index.unchecked(self.round, BATCH)?);
        for &(id, item) in &due {
            let Some(row) = self.sent_row(office, id)? else {
                self.index.set_settled(id, false)?;
                continue;
            };
            // What a program's message said is erased when it settles, so it is filed anew without those words.
            if row.progress.is_settled() && self.index.number(&item_of(id))?.is_some() {
                self.index.forget(&item_of(id))?;
                self.file_program_message(office, &row, Envelope::default())?;
            } else {
                self.note_progress(&row, item)?;
            }
        }
        transaction.commit()?;
        Ok(due.len() == BATCH)
    }

    fn note_progress(&self, row: &SentRow, item: i64) -> Result<()> {
        match row.progress {
            Progress::Failed { .. } | Progress::DeliveredButLost | Progress::Rejected => {
                self.index.add_failure(item, needs_attention(row.progress))?;
            }
            Progress::Collected => {}
            _ => return Ok(self.index.set_checked(row.id, self.round)?),
        }
        Ok(self.index.set_settled(row.id, row.progress == Progress::Collected)?)
    }
}
