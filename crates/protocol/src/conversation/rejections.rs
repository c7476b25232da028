//! A rejection's words often quote the message, so they go back as mail does: in a parcel, which is shared.
//!
//! The recipient tells them until the sender answers, in the same way, that it has them. Until then acks and receipts
//! call the message uncollected. All of this state may be lost, since the cursors keep the words.

use super::context::{Context, Event};
use super::state::Conversation;
use crate::mailbox::{NotePace, WordsKey};
use crate::order::{Cursors, Untold};
use crate::pacer::time_to_send;
use crate::store::{Command, Era, GivenKey, Incoming};
use crate::wire::{Control, Heard, RejectionNote, Words};
use crate::{Ranges, Stream, Time, Warning};
use splitmesh_roster::{OfficeId, PublicKey, Roster};
use splitmesh_sharing::{KemKey, Priority};

/// A note's room, and the most that its parts take of that besides texts.
const NOTE_BYTES: usize = 60 << 10;
const ENTRY_BYTES: usize = 36;
const RANGE_BYTES: usize = 19;
/// What is left out is told again, and answered then.
const MOST_HEARD_RANGES: usize = 1 << 14;
const MOST_EARLY_WORDS: usize = 256;
/// An X-Wing public key.
const LONGEST_KEY: usize = 1216;
/// The shares of a short note are about 32 KB. Direct notes take a tenth of the uplink, since they pass all mail.
const UPLINK_BYTES_PER_NOTE: usize = 320_000;
/// Between notes of ordinary mail while a budget is spent. It doubles, so that a month has under twenty.
const FIRST_SPARING_PAUSE: Time = Time::from_secs(30);
const LONGEST_SPARING_PAUSE: Time = Time::from_secs(7 * 86_400);

#[derive(Default)]
pub(super) struct RejectionMail {
    /// Each way tells all, since either may lead nowhere.
    direct: Untold,
    by_mailbox: Untold,
    next_direct_at: Time,
    /// The notes that have passed a spent budget, and when the next may.
    sparing_notes: u32,
    next_sparing_at: Time,
    /// The peer has been there since words last left, so they go again at `retell_at` unless it has answered.
    has_peer_been: bool,
    retell_at: Time,
    retellings: u32,
    /// When words first left since the last retelling. Later ones put the next off, but not for ever.
    told_since: Option<Time>,
    /// The peer's words that have overtaken the ack of their mail, and until when each waits for it.
    early: Vec<(Words, Time)>,
    /// The peer's own words, which it has yet to hear have come.
    heard: Vec<Heard>,
    heard_at: Time,
    pace: NotePace,
    /// As it is stored.
    reply_key: Option<GivenKey>,
    /// The peer's last frame asked for this office's.
    owes_key: bool,
    last_command: u64,
}

/// As many of `positions` as fit, beside a text of this length.
fn fitting(positions: &Ranges, text_len: usize, room: &mut usize) -> Ranges {
    let (fitting, _) = positions.excerpt(0, &mut (room.saturating_sub(ENTRY_BYTES + text_len) / RANGE_BYTES));
    *room = room.saturating_sub(ENTRY_BYTES + text_len + fitting.range_count() * RANGE_BYTES);
    fitting
}

fn words_page(all: &mut Untold, may_go: impl Fn(Stream) -> bool, cursors: &Cursors, room: &mut usize) -> Vec<Words> {
    let mut page = Vec::new();
    while let Some((queue, mut untold)) = all.take_next_of(&may_go) {
        for (positions, text) in cursors.words_in(queue) {
            let due = positions.intersection(&untold);
            if due.is_empty() {
                continue;
            }
            let positions = fitting(&due, text.len(), room);
            let is_full = positions != due;
            untold.remove_all(&positions);
            page.extend((!positions.is_empty()).then(|| Words { queue, positions, text: text.clone() }));
            if is_full {
                *all.of(queue) = untold;
                return page;
            }
        }
    }
    page
}

fn words_key<'a>(
    roster: &'a Roster,
    (peer, theirs): (OfficeId, PublicKey),
    given: Option<&'a GivenKey>,
) -> Option<WordsKey<'a>> {
    roster.named_mailbox(peer).map(|it| WordsKey::Public(&it.key)).or_else(|| {
        let (of_key, key) = match given? {
            GivenKey::Secret(key) => (key.of_key, WordsKey::Reply(key)),
            GivenKey::Public { of_key, key } => (*of_key, WordsKey::Public(key)),
        };
        (of_key == Era::key_hash(theirs)).then_some(key)
    })
}

impl RejectionMail {
    fn has_untold(&self) -> bool {
        !(self.direct.is_empty() && self.by_mailbox.is_empty() && self.heard.is_empty())
    }

    /// Only its memory knows that a note is due.
    pub fn has_note_to_leave(&self, durable: u64) -> bool {
        self.has_untold() || self.last_command > durable
    }

    fn retell_if_due(&mut self, cx: &Context, cursors: &Cursors) {
        if self.has_peer_been && cx.now >= self.retell_at {
            cursors.unheard().for_each(|(key, positions)| self.direct.of(key).insert_all(positions));
            (self.by_mailbox, self.has_peer_been, self.told_since) = (self.direct.clone(), false, None);
            self.retellings += u32::from(!self.direct.is_empty());
            self.retell_at = cx.now + cx.tuning.retelling_pauses[0];
        }
    }

    fn note_heard(&mut self, now: Time, heard: Vec<Heard>) {
        self.early.retain_mut(|(words, _)| {
            let queue = words.queue;
            heard.iter().filter(|it| it.queue == queue).for_each(|it| words.positions.remove_all(&it.positions));
            !words.positions.is_empty()
        });
        self.early.truncate(MOST_EARLY_WORDS);
        if self.heard.is_empty() {
            self.heard_at = now;
        }
        if self.heard.iter().map(|heard| heard.positions.range_count()).sum::<usize>() < MOST_HEARD_RANGES {
            self.heard.extend(heard);
        }
    }

    fn heard_page(&mut self, room: &mut usize) -> Vec<Heard> {
        let mut page = Vec::new();
        while let Some(heard) = self.heard.last_mut() {
            let positions = fitting(&heard.positions, 0, room);
            heard.positions.remove_all(&positions);
            page.push(Heard { positions, ..*heard });
            if self.heard.pop_if(|heard| heard.positions.is_empty()).is_none() {
                break;
            }
        }
        page
    }
}

impl Conversation {
    /// The store has refused a note, so words that it may have had were not told.
    pub(super) fn on_no_room_for_note(&mut self, cx: &Context) {
        if let Some(mail) = &mut self.rejection_mail {
            mail.retell_at = mail.retell_at.min(cx.now + cx.tuning.stalled_after);
            (mail.has_peer_been, mail.retellings) = (true, mail.retellings.saturating_sub(1));
        }
    }

    pub(super) fn on_rejected(&mut self, message: &Incoming, words: &str) {
        self.receiver.cursors.on_rejected(message, words);
        let (mail, key) = (self.rejection_mail.get_or_insert_default(), (message.stream, message.id.incarnation));
        for untold in [&mut mail.direct, &mut mail.by_mailbox] {
            untold.of(key).insert(message.position..message.position + 1);
        }
    }

    /// By either route.
    pub(super) fn note_sign_of_peer(&mut self) {
        self.rejection_mail.iter_mut().for_each(|mail| mail.has_peer_been = true);
    }

    pub fn restore_reply_key(&mut self, key: GivenKey) {
        self.rejection_mail.get_or_insert_default().reply_key = Some(key);
    }

    pub(super) fn note_reply_key(&mut self, cx: &mut Context, key: GivenKey) {
        if self.rejection_mail.get_or_insert_default().reply_key.replace(key.clone()).as_ref() != Some(&key) {
            cx.apply(Command::SetReplyKey(cx.peer, key));
        }
    }

    /// Words for the peer could go by a mailbox, but for a key.
    pub(super) fn lacks_reply_key(&self, cx: &Context) -> bool {
        let given = self.rejection_mail.as_ref().and_then(|mail| mail.reply_key.as_ref());
        Self::way_for_notes(cx).is_some_and(|next| next != cx.peer)
            && self
                .keys
                .as_ref()
                .is_some_and(|keys| words_key(cx.links.roster(), (cx.peer, keys.theirs), given).is_none())
    }

    pub(super) fn hear_of_reply_keys(&mut self, cx: &mut Context, frame: &Control) {
        if frame.lacks_reply_key.is_some() || self.rejection_mail.is_some() {
            self.rejection_mail.get_or_insert_default().owes_key = frame.lacks_reply_key.is_some();
        }
        if let Some((key, keys)) =
            frame.reply_key.as_ref().filter(|key| key.len() <= LONGEST_KEY).zip(self.keys.as_ref())
        {
            self.note_reply_key(cx, GivenKey::Public { of_key: Era::key_hash(keys.theirs), key: key.to_vec() });
        }
    }

    pub(super) fn take_owed_reply_key(&mut self, cx: &Context) -> Option<Vec<u8>> {
        let is_owed = std::mem::take(&mut self.rejection_mail.as_mut()?.owes_key);
        is_owed.then(|| KemKey::derive(&cx.links.identity().seed()).public())
    }

    pub(super) fn on_rejection_note(&mut self, cx: &mut Context, note: RejectionNote) {
        let mail = self.rejection_mail.get_or_insert_default();
        for heard in &note.heard {
            if self.receiver.cursors.on_heard(cx, heard) {
                mail.retellings = 0;
            }
            mail.direct.remove(heard.queue, &heard.positions);
            mail.by_mailbox.remove(heard.queue, &heard.positions);
        }
        let heard = self.sender.on_words(cx, &note.words);
        mail.early.extend(note.words.into_iter().map(|words| (words, cx.now + cx.tuning.retelling_pauses[0])));
        mail.note_heard(cx.now, heard);
    }

    fn retry_early_words(&mut self, cx: &mut Context) {
        let Some(mail) = self.rejection_mail.as_mut().filter(|mail| !mail.early.is_empty()) else { return };
        mail.early.retain(|(_, until)| cx.now < *until);
        let heard =
            mail.early.iter().flat_map(|(words, _)| self.sender.on_words(cx, std::slice::from_ref(words))).collect();
        mail.note_heard(cx.now, heard);
    }

    pub(super) fn forget_early_words(&mut self) {
        self.rejection_mail.iter_mut().for_each(|mail| mail.early.clear());
    }

    /// Puts the note that is due into the outbox, and returns when to look again.
    pub(super) fn send_rejection_note(&mut self, cx: &mut Context) -> Time {
        self.retry_early_words(cx);
        let (Some(mut mail), Some(keys)) = (self.rejection_mail.take_if(|_| self.keys.is_some()), &self.keys) else {
            return Time::MAX;
        };
        mail.retell_if_due(cx, &self.receiver.cursors);
        let (roster, is_stopping) = (cx.links.roster(), cx.room.is_stopping);
        let mailbox = Self::way_for_notes(cx).filter(|next| *next != cx.peer && (is_stopping || self.may_be_away(cx)));
        let given = mail.reply_key.clone().filter(|_| mailbox.is_some());
        let sealed = words_key(roster, (cx.peer, keys.theirs), given.as_ref());
        let paced_at = mail.pace.affordable_at(cx.tuning);
        // Words count only for mail that its sender knows to have arrived, so they follow the receipt. Directly, what
        // is rejected while one note is under way joins the next.
        let (untold, key, words_at) = match mailbox {
            Some(_) if self.receiver.has_receipt_to_make() => (&mut mail.by_mailbox, sealed, Time::MAX),
            Some(_) => (&mut mail.by_mailbox, sealed, paced_at),
            None if self.sender.has_notes() => (&mut mail.direct, None, Time::MAX),
            None => (&mut mail.direct, None, mail.next_direct_at),
        };
        // The peer's next parcel brings a key.
        if mailbox.is_some() && key.is_none() {
            *untold = Untold::default();
        }
        // Notes pass a spent budget, so the words of mail that would wait for it gather in ever fewer.
        if self.sender.budgets_allow(cx, Priority::Normal) {
            (mail.sparing_notes, mail.next_sparing_at) = (0, Time::ZERO);
        }
        let may_go = |stream: Stream| stream.priority() == Priority::Urgent || cx.now >= mail.next_sparing_at;
        let words_at = match () {
            _ if untold.is_empty() => Time::MAX,
            _ if untold.has_any(may_go) => words_at,
            _ => words_at.max(mail.next_sparing_at),
        };
        let answer_at = (mail.heard_at + cx.tuning.sealed_receipt_delays[0]).max(paced_at);
        let mut wake_at = words_at.min(if mail.heard.is_empty() { Time::MAX } else { answer_at });
        if cx.now >= wake_at || is_stopping {
            let mut room = NOTE_BYTES;
            let words = (cx.now >= words_at || is_stopping)
                .then(|| words_page(untold, may_go, &self.receiver.cursors, &mut room));
            let is_last = !untold.has_any(may_go) || words.is_none();
            let note = RejectionNote { words: words.unwrap_or_default(), heard: mail.heard_page(&mut room) };
            if is_last && note.words.iter().any(|it| !self.sender.budgets_allow(cx, it.queue.0.priority())) {
                let pause = crate::links::backoff(FIRST_SPARING_PAUSE, mail.sparing_notes, LONGEST_SPARING_PAUSE);
                (mail.sparing_notes, mail.next_sparing_at) = (mail.sparing_notes + 1, cx.now + pause);
            }
            if !note.words.is_empty() {
                let [first, longest] = cx.tuning.retelling_pauses;
                let pause = crate::links::backoff(first, mail.retellings, longest);
                let since = *mail.told_since.get_or_insert(cx.now);
                mail.retell_at = cx.now.min(since + pause) + pause;
                mail.has_peer_been = false;
            }
            if note != RejectionNote::default() {
                match keys.for_parcels().seal_rejections(&cx.author(), key, &note) {
                    Ok(parcel) => mail.last_command = Self::leave_note(cx, mailbox.unwrap_or(cx.peer), parcel),
                    Err(error) => {
                        cx.emit(Event::WarnSparingly(Warning::SealingFailed(cx.peer_name(), error.to_string())))
                    }
                }
                if is_last && (mailbox.is_some() || note.words.is_empty()) {
                    mail.pace.pay(cx.now, cx.tuning);
                } else if is_last {
                    let kbit_s = cx.links.uplink().kbit_s().unwrap_or(cx.tuning.nominal_kbit_s);
                    mail.next_direct_at = cx.now + time_to_send(UPLINK_BYTES_PER_NOTE, kbit_s);
                }
                wake_at = cx.now;
            } else if is_stopping {
                (mail.direct, mail.by_mailbox, wake_at) = (Untold::default(), Untold::default(), Time::MAX);
            }
        }
        wake_at = wake_at.min(if mail.has_peer_been { mail.retell_at } else { Time::MAX });
        let is_over = mail.reply_key.is_none()
            && !mail.owes_key
            && mail.early.is_empty()
            && !mail.has_note_to_leave(cx.durable)
            && mail.pace.is_paid(cx.now)
            && cx.now >= mail.next_direct_at
            && mail.sparing_notes == 0
            && self.receiver.cursors.unheard().next().is_none();
        self.rejection_mail = (!is_over).then_some(mail);
        wake_at
    }
}
