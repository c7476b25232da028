//! One sender's mail when it comes sealed, and the receipts that go back for it. All of this state may be lost, since the sender inquires.

use super::{Item, NotePace, Receipt, SealedHeader};
use crate::conversation::Context;
use crate::order::{Cursors, Due, Need, Pager, Place, QueueKey, Release};
use crate::store::{CheckedDates, Content, Era};
use crate::wire::{Control, QueueAck};
use crate::{Incarnation, MessageId, Stream, Time, Warning};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

/// A parcel that has been opened.
pub(crate) struct SealedMail {
    pub header: SealedHeader,
    pub content: Content,
    pub mailbox: OfficeId,
    /// [`Era::key_hash`] of the key that sealed it.
    pub sender_key: u64,
    /// The mailbox may have handed it to a run that this store has lost.
    pub in_doubt: bool,
    /// Its stream at the mailbox, if it can stay there and hold up no other sender's mail.
    pub line: Option<Stream>,
    /// The last of its sender's incarnations that that one's store did not know.
    pub disowned: Option<Incarnation>,
}

#[derive(Default)]
pub(crate) struct Opener {
    /// Those that wait for their predecessors. Their cursors have them too, so these only hasten the skip.
    tombstones: Vec<SealedHeader>,
    next_receipt: Option<NextReceipt>,
    pace: NotePace,
    pager: Pager,
    /// The command that stores the last.
    pub last_command: u64,
    /// What that told of, until the command is durable. It takes no effect if the conversation has moved.
    last: Option<OwedReceipt>,
    /// What mail waits for at a mailbox, by mailbox and line. `None` if it may need no room after all.
    pub held_up: BTreeMap<(OfficeId, Stream), Option<Waiting>>,
}

/// A message that has no room.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Waiting {
    pub need: Need,
    place: Place,
    /// When it would be skipped as late, in running time.
    pub late_at: Time,
}

impl Waiting {
    /// Its parcel would no longer have to wait.
    fn is_over(&self, cx: &Context, cursors: &Cursors) -> bool {
        let (stream, incarnation, position) = self.place;
        cx.now >= self.late_at
            || cursors.next((stream, incarnation)) > position
            || cursors.has_room_again(cx, stream.priority(), self.need)
    }
}

struct NextReceipt {
    /// The one that the mail came by, or else this office's own.
    mailbox: OfficeId,
    first_news_at: Time,
    last_news_at: Time,
    /// For each queue, the first position to tell of.
    asked: BTreeMap<QueueKey, u64>,
    refused: BTreeMap<Stream, u32>,
    knew: Option<Incarnation>,
}

/// What a receipt is to tell of, for the member that a conversation moves to. The answers come from that one's cursors,
/// since the last owner's may be ahead of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwedReceipt {
    mailbox: OfficeId,
    asked: Vec<(QueueKey, u64)>,
    refused: Vec<(Stream, u32)>,
    knew: Option<Incarnation>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Outcome {
    /// With the message's number.
    Delivered(Place, u64),
    Waits(Waiting),
    Refused,
    Noted,
}

impl Opener {
    pub fn is_idle(&self, now: Time) -> bool {
        self.next_receipt.is_none() && self.tombstones.is_empty() && self.held_up.is_empty() && self.pace.is_paid(now)
    }

    /// What waits can no longer be opened, so it needs no room.
    pub fn on_new_key(&mut self) {
        *self = Self { held_up: self.held_up.keys().map(|way| (*way, None)).collect(), ..Self::default() };
    }

    /// A mailbox at which something need wait no longer, or must not.
    pub fn mailbox_to_resume(&self, cx: &Context, cursors: &Cursors) -> Option<OfficeId> {
        let goes_on = |line, it: &Waiting| !it.is_over(cx, cursors) && Self::may_wait(cx, cursors, line, it.need);
        let mut ended = self.held_up.iter().filter(|((_, line), it)| !it.is_some_and(|it| goes_on(*line, &it)));
        ended.next().map(|((mailbox, _), _)| *mailbox)
    }

    /// Not if the copy that heals a damaged message may lie behind it, or the rest of a file that would make room.
    /// A side line has only one channel.
    fn may_wait(cx: &Context, cursors: &Cursors, line: Stream, need: Need) -> bool {
        !cursors.has_damage() && (line.is_side_line() || !cursors.may_block_a_file(cx, line.priority(), need))
    }

    pub fn on_mail(&mut self, cx: &mut Context, cursors: &mut Cursors, mut mail: SealedMail) -> Outcome {
        if let Some(outlasts) = mail.header.outlasts
            && cx.links.network_time(cx.now)
                > Some(Time::from_secs(outlasts.others_at_s).saturating_add(cx.tuning.deadline_grace))
        {
            mail.header.predecessor = outlasts.last_delivered;
        }
        let header = &mail.header;
        cursors.note_oldest_owed(cx, header.oldest_owed, None);
        let can_reopen = |(incarnation, position)| cursors.can_reopen((header.stream, incarnation), position);
        let outcome = match header.item {
            _ if header.withdraws_in.is_some_and(|epoch| cx.lineage.was_found_old_since(epoch)) => Outcome::Refused,
            Item::Message { seq, in_doubt } => {
                let is_unvouched =
                    header.needs_vouching.and(header.knew).is_some_and(|it| !cx.lineage.accounts_for(it));
                let may_be_lost_to_both = header.may_have_gone_back.is_some() && cx.lineage.has_gap_since(header.knew);
                let sent_at = mail.content.envelope.sent_at_ms.map(Time::from_millis);
                let may_be_replayed = mail.in_doubt
                    || cx.lineage.replays.may_include(header.sealed_at_s.map(Time::from_secs).or(sent_at));
                release(cx, cursors, &mail, seq, in_doubt || may_be_replayed || is_unvouched || may_be_lost_to_both)
            }
            Item::Inquiry if header.reopens.and(header.predecessor).is_some_and(can_reopen) => Outcome::Refused,
            Item::Inquiry if cursors.has_predecessor(header) && !cursors.has_damage_in(header.stream) => Outcome::Noted,
            Item::Inquiry => Outcome::Refused,
            Item::Tombstone(end) => {
                if !cursors.has_predecessor(header) {
                    cursors.write_off_ahead(cx, header, end);
                }
                let name = |of: &SealedHeader| (of.stream, of.incarnation, of.item);
                self.tombstones.retain(|kept| name(kept) != name(header));
                self.tombstones.truncate(cx.tuning.tombstones - 1);
                self.tombstones.push(header.clone());
                // It may withdraw what waits.
                self.held_up.values_mut().for_each(|need| *need = None);
                Outcome::Noted
            }
        };
        let outcome = match outcome {
            Outcome::Waits(waiting)
                if let Some(line) = mail.line.filter(|it| Self::may_wait(cx, cursors, *it, waiting.need)) =>
            {
                self.held_up.insert((mail.mailbox, line), Some(waiting));
                return outcome;
            }
            Outcome::Waits(..) => Outcome::Refused,
            outcome => outcome,
        };
        self.apply_tombstones(cx, cursors, mail.mailbox);
        for ((incarnation, _), end) in header.asks.iter().zip(header.rows_ends.iter().flatten()) {
            cursors.note_senders_end((header.stream, *incarnation), *end);
        }
        let receipt = self.next_receipt(cx, mail.mailbox);
        receipt.answer(cx, cursors, header);
        if outcome == Outcome::Refused && receipt.refused.len() < Control::MAX_QUEUES {
            receipt.refused.insert(header.stream, header.round);
        }
        receipt.knew = header.knew;
        outcome
    }

    /// A tombstone can overtake the mail before it, and then waits for that.
    fn apply_tombstones(&mut self, cx: &mut Context, cursors: &mut Cursors, mailbox: OfficeId) {
        while let Some(at) = self.tombstones.iter().position(|header| cursors.has_predecessor(header)) {
            let header = self.tombstones.remove(at);
            if let Item::Tombstone(end) = header.item
                && cursors.skip_for(cx, &header, end).is_some()
            {
                self.next_receipt(cx, mailbox).answer(cx, cursors, &header);
            }
        }
    }

    /// The sender may never be online to hear of it directly.
    pub fn tell_unasked(&mut self, cx: &Context, cursors: &Cursors, from: Place, mailbox: OfficeId) {
        self.next_receipt(cx, mailbox).ask(cx, cursors, (from.0, from.1), from.2);
    }

    fn next_receipt(&mut self, cx: &Context, mailbox: OfficeId) -> &mut NextReceipt {
        let receipt = self.next_receipt.get_or_insert(NextReceipt {
            mailbox,
            first_news_at: cx.now,
            last_news_at: cx.now,
            asked: BTreeMap::new(),
            refused: BTreeMap::new(),
            knew: None,
        });
        receipt.last_news_at = cx.now;
        receipt
    }

    /// For a conversation that has moved.
    pub fn owed(&self, durable: u64) -> Vec<OwedReceipt> {
        let last = self.last.clone().filter(|_| self.last_command > durable);
        last.into_iter().chain(self.next_receipt.as_ref().map(NextReceipt::owed)).collect()
    }

    pub fn take_over(&mut self, cx: &Context, cursors: &Cursors, owed: OwedReceipt) {
        let receipt = self.next_receipt(cx, owed.mailbox);
        owed.asked.into_iter().for_each(|(key, from)| receipt.ask(cx, cursors, key, from));
        receipt.refused.extend(owed.refused.into_iter().take(Control::MAX_QUEUES - receipt.refused.len()));
        receipt.knew = receipt.knew.or(owed.knew);
    }

    pub fn has_receipt_to_make(&self) -> bool {
        self.next_receipt.is_some()
    }

    /// Only its memory has that news.
    pub fn owes_receipt(&self, durable: u64) -> bool {
        self.next_receipt.is_some() || self.last_command > durable
    }

    /// A receipt that is due, and the mailbox that the mail came by. Otherwise when to look again. It goes also to a sender
    /// that has just been heard, since nothing shows whether that one stayed to hear the ack.
    pub fn receipt(&mut self, cx: &Context, cursors: &Cursors) -> Result<(Receipt, OfficeId), Time> {
        let [least, most] = cx.tuning.sealed_receipt_delays;
        let NextReceipt { first_news_at, last_news_at, mailbox, .. } = *self.next_receipt.as_ref().ok_or(Time::MAX)?;
        let quiet_at = if cx.room.is_fetching { cx.now } else { last_news_at } + least;
        let due = quiet_at.min(first_news_at + most).max(self.pace.affordable_at(cx.tuning));
        if cx.now < due && !cx.room.is_stopping {
            return Err(due);
        }
        let store = cx.lineage.store.filter(|_| cx.lineage.is_current).ok_or(Time::MAX)?;
        let mut next = self.next_receipt.take().ok_or(Time::MAX)?;
        self.pace.pay(cx.now, cx.tuning);
        self.last = Some(next.owed());
        let queues = next.tell(cx, cursors, &mut self.pager);
        let refused = std::mem::take(&mut next.refused).into_iter().collect();
        let vouches = next.knew.map(|knew| (knew, cx.lineage.accounts_for(knew)));
        self.next_receipt = Some(next).filter(|rest| !rest.asked.is_empty());
        Ok((Receipt { store, queues, refused, vouches }, mailbox))
    }
}

impl NextReceipt {
    fn owed(&self) -> OwedReceipt {
        let (asked, refused) = (self.asked.clone().into_iter().collect(), self.refused.clone().into_iter().collect());
        OwedReceipt { mailbox: self.mailbox, asked, refused, knew: self.knew }
    }

    fn answer(&mut self, cx: &Context, cursors: &Cursors, header: &SealedHeader) {
        header.asks.iter().for_each(|(incarnation, from)| self.ask(cx, cursors, (header.stream, *incarnation), *from));
    }

    /// Queues of which nothing has come yet must not crowd out those that have news.
    fn ask(&mut self, cx: &Context, cursors: &Cursors, key: QueueKey, from: u64) {
        let most = cx.tuning.most_cursors * if cursors.has_cursor(key) { 2 } else { 1 };
        if self.asked.len() < most || self.asked.contains_key(&key) {
            self.asked.entry(key).and_modify(|first| *first = from.min(*first)).or_insert(from);
        }
    }

    /// As much as one receipt holds. The rest stays asked.
    fn tell(&mut self, cx: &Context, cursors: &Cursors, pager: &mut Pager) -> Vec<QueueAck> {
        // A refusal counts only once in a round, so its streams are told of in the same receipt. The sender can use what
        // it is told of a queue only after the earlier ones of its stream.
        let mut asked: Vec<_> = std::mem::take(&mut self.asked).into_iter().collect();
        let Pager((first, _)) = *pager;
        asked.sort_by_key(|&(key, _)| (!self.refused.contains_key(&key.0), key.0 < first, key.0, cursors.turn_of(key)));
        let most = cx.tuning.queues_per_sealed_receipt;
        let (mut queues, mut room) = (Vec::new(), most * Control::MAX_RANGES / Control::MAX_QUEUES);
        for stream in asked.chunk_by(|(a, _), (b, _)| a.0 == b.0) {
            let fits = queues.is_empty() || queues.len() + stream.len() <= most;
            for &(key, from) in stream {
                let mut rest = Some(from);
                if fits && queues.len() < most && room > 0 {
                    let told;
                    (told, rest) = cursors.tell(key, from, &mut room);
                    queues.push(told);
                }
                if rest.is_some() && self.asked.is_empty() {
                    *pager = Pager(key);
                }
                self.asked.extend(rest.map(|from| (key, from)));
            }
        }
        queues
    }
}

fn release(cx: &mut Context, cursors: &mut Cursors, mail: &SealedMail, seq: u64, in_doubt: bool) -> Outcome {
    let SealedMail { header, content, sender_key, .. } = mail;
    let position = content.envelope.position.unwrap_or(seq);
    if position.max(seq) == u64::MAX {
        return Outcome::Refused;
    }
    let place = (header.stream, header.incarnation, position);
    let id = MessageId { from: cx.peer, to: cx.lineage.office, incarnation: header.incarnation, seq };
    let deadline =
        header.deadline.map(|deadline| Time::from_secs(deadline.at_s).saturating_add(cx.tuning.deadline_grace));
    let is_late = deadline.zip(cx.links.network_time(cx.now)).is_some_and(|(deadline, now)| now > deadline);
    match cursors.judge(cx, header, seq, &content.envelope, *sender_key) {
        Release::Due if is_late || header.reopens.is_none() && cursors.is_written_off(place) => {
            return cursors.skip_for(cx, header, position + 1).map_or(Outcome::Refused, |()| Outcome::Noted);
        }
        Release::Due => {}
        Release::Refused => return Outcome::Refused,
        Release::Forgotten => {
            return cursors.skip_for(cx, header, position + 1).map_or(Outcome::Refused, |()| Outcome::Noted);
        }
        Release::Passed => {
            if cursors.is_damaged(place) {
                cursors.heal(cx, place, id, content.clone());
            }
            return Outcome::Noted;
        }
    }
    let need = cursors.need_of(cx, place, seq, &content.envelope, content.body.len());
    if let Some(need) = need.filter(|need| !cursors.has_room(cx, header.stream.priority(), *need)) {
        cx.warn_about_peer(Warning::InboxFull);
        let left = deadline.zip(cx.links.network_time(cx.now)).map(|(deadline, now)| deadline.saturating_sub(now));
        let late_at = left.map_or(Time::MAX, |left| (cx.now + cx.tuning.heartbeat).saturating_add(left));
        return Outcome::Waits(Waiting { need, place, late_at });
    }
    if cursors.awaits_erased(place, need.and_then(|need| need.piece))
        || cursors.skip_for(cx, header, position).is_none()
    {
        return Outcome::Refused;
    }
    cx.room.inbox = cx.room.inbox.saturating_sub(need.map_or(0, |need| need.disk));
    let checked_dates = header.is_date_unchecked.is_none().then_some(CheckedDates::ALL);
    cursors.deliver(
        cx,
        Due { place, in_doubt, is_direct: false, first_offset: header.first_offset, checked_dates },
        id,
        content.clone(),
        Era { key: *sender_key, epoch: header.epoch },
    );
    if need.is_none() {
        return Outcome::Noted;
    }
    if header.reopens.is_none() {
        cursors.skip_written_off(cx, header);
    }
    cursors.on_released(cx, header, *sender_key, mail.disowned);
    Outcome::Delivered(place, seq)
}
