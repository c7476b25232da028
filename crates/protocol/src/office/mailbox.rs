//! Connects an office to its [`Mailroom`](crate::mailbox::Mailroom). Only here does one conversation hand something to another.

use super::Office;
use crate::mailbox::{Address, Disposal, Keeping, parcel_for};
use crate::store::{Command, DAY, Handling, Incoming, Labels, ParcelWord};
use crate::{MAX_FRAME, Stream, Time};
use splitmesh_flow::SharingKind;
use splitmesh_roster::{OfficeId, Update};

/// No tombstone or receipt is longer.
const LONGEST_NOTE: usize = 2 * MAX_FRAME;

impl Office {
    /// Its next turn makes the receipts that it owes. Their senders may be on only while this office is off.
    pub fn begin_stop(&mut self) {
        self.is_stopping = true;
        self.tell_of_accepted();
        self.replace_lost_receipts();
        self.deadlines.stamps.hurry();
        self.links.begin_stop();
        self.agenda.wake_all(self.conversations.peers_where(|_, it| it.has_notes_to_leave(self.tasks.durable())));
    }

    /// Whether a stop now would keep a receipt or a tombstone from its mailbox until the next start, word of its last
    /// deliveries from the relays, or a stamp from its last mail.
    pub fn has_notes_to_leave(&self) -> bool {
        let has_notes = || self.conversations.all().any(|it| it.has_notes_to_leave(self.tasks.durable()));
        let awaits_stamp = self.deadlines.stamps.is_awaited() && !self.owned.is_empty();
        self.links.is_usable()
            && (self.links.has_untold_deliveries() || awaits_stamp || self.may_be_needed_for_receipt() || has_notes())
    }

    /// Another member may owe one, and needs a majority to store it, and perhaps this one to send it.
    fn may_be_needed_for_receipt(&self) -> bool {
        self.member.is_some()
            && self.own_mailbox().is_some()
            && self.mailroom.may_owe_receipt(self.now, &self.tuning.office)
    }

    pub(super) fn own_mailbox(&self) -> Option<OfficeId> {
        self.mailroom.mailbox(self.id(), self.roster())
    }

    pub(super) fn greet_mailbox(&mut self) {
        if let Some(mailbox) = self.own_mailbox().filter(|mailbox| self.owned.holds(*mailbox)) {
            self.note_share_from(mailbox);
            self.wake(mailbox, |it, _| it.greet());
        }
    }

    pub(super) fn ask_for_notes(&mut self) {
        if let Some(mailbox) = self.own_mailbox().filter(|mailbox| self.owned.holds(*mailbox))
            && self.mailroom.take_turn_to_ask(self.now, &self.tuning.office)
        {
            self.wake(mailbox, |it, _| it.greet());
        }
    }

    pub(super) fn on_no_notes(&mut self, peer: OfficeId, held_keys: Option<Vec<u64>>, echoed: u64) {
        if self.own_mailbox() == Some(peer) {
            self.agenda.wake_all(self.mailroom.on_notes_passed(self.now));
            if let Some(keys) = held_keys {
                self.on_held_keys(keys, echoed);
            }
        }
    }

    pub(super) fn note_share_from(&mut self, peer: OfficeId) {
        if self.own_mailbox() == Some(peer) {
            self.mailroom.note_fetching(self.now + self.tuning.office.fetching());
            if self.member.is_some() && self.mailroom.take_turn_to_tell(self.now, &self.tuning.office) {
                self.call(peer, |_, cx| cx.apply(Command::TellOfFetching));
            }
        }
    }

    pub(super) fn keep_profile_true(&mut self) {
        let may_sign = self.lineage.is_current && self.owned.keeper_since().is_some() && !self.links.is_standing_down();
        if may_sign
            && let Some(update) = self
                .mailroom
                .corrected_profile(self.lineage.office, &self.identity, self.links.roster())
                .or_else(|| self.dated_profile())
                .or_else(|| self.links.corrected_duty())
                .or_else(|| self.profile_for_short_shares())
        {
            // If it is refused, the status says that the mailbox is not published.
            let _ = self.links.submit_update(self.now, &update);
        }
    }

    /// A store that took over may lack ledgers of the time before, which an audit must know.
    fn dated_profile(&self) -> Option<Update> {
        if self.roster().store_since(self.id()).is_some() || !self.links.is_member() {
            return None;
        }
        let since = self.links.network_time(self.now)?.as_secs();
        self.roster().sign_store_since(&self.identity, since, self.claims.has_missed_a_start()).ok()
    }

    /// A first contact leaves before this office can answer, so only the roster can tell its sender what it reads.
    fn profile_for_short_shares(&self) -> Option<Update> {
        let roster = self.roster();
        let is_untold = roster.rules().sharing == SharingKind::Short && !roster.reads_short(self.id());
        // A new store is about to sign its date, which tells it too.
        (is_untold && roster.store_since(self.id()).is_some())
            .then(|| roster.sign_profile_again(&self.identity).ok())?
    }

    /// Deals with all that have come from `carrier` and are next in their streams.
    pub(super) fn take_parcels(&mut self, carrier: OfficeId) {
        while self.may_open_parcels()
            && let Some(arrival) = self.call(carrier, |it, cx| it.next_parcel(cx))
        {
            let (parcel, body) = (arrival.parcel, arrival.content.body.clone());
            let came_at = arrival.came_at;
            let disposal = match self.mailroom.dispose(self.id(), self.roster(), carrier, &body, &self.tuning.office) {
                Disposal::Open { from } if from != carrier && Address::is_of_mail(&body) => {
                    let Some(disposal) = self.judge_held_mail(from, carrier, came_at) else { return };
                    disposal
                }
                disposal => disposal,
            };
            if let Disposal::Hold { to, .. } = disposal {
                self.mailroom.deposits.on_arrived(carrier, to);
            }
            match disposal {
                Disposal::Open { from } if self.member.is_none() => self.open_parcel(from, parcel, &body),
                Disposal::Open { from } => self.wake(carrier, |it, cx| it.pass_parcel(cx, from, arrival)),
                Disposal::Hold { to, quota_bytes, labels } => self.wake(carrier, |it, cx| {
                    // Mail waits for its tombstone, which would stop the notes for good.
                    let is_note = parcel.stream == Stream::of_notes()
                        && body.len() <= LONGEST_NOTE
                        && !matches!(labels, Labels::Mail(_) | Labels::SealedMail { .. });
                    let keeping = Keeping::of(&body);
                    let onward = if is_note {
                        parcel.stream
                    } else {
                        Stream::of_parcels_from(carrier, parcel.stream.priority()).on_side_line(keeping.side_line)
                    };
                    let mut draft = Box::new(parcel_for(cx, to, onward, body));
                    draft.deadline = draft.deadline.max(DAY * keeping.days.into());
                    it.take_parcel(cx, parcel, Handling::Forward(draft, quota_bytes, labels));
                }),
                Disposal::FromStranger => {
                    if !self.links.confirm_lists_since(came_at) {
                        return;
                    }
                    self.wake(carrier, |it, cx| it.take_parcel(cx, parcel, Handling::Refuse));
                }
                Disposal::Refuse => self.wake(carrier, |it, cx| it.take_parcel(cx, parcel, Handling::Refuse)),
            }
        }
    }

    /// `None` until the office has caught up with what could have stopped it: a cancel, of which only its present mailbox
    /// hears, or a revocation in an absence too short to notice. A sender hands over again what is refused.
    fn judge_held_mail(&mut self, from: OfficeId, carrier: OfficeId, came_at: Time) -> Option<Disposal> {
        let can_ask = |mailbox| self.owned.holds(mailbox) && self.roster().may_serve(mailbox, self.id());
        match self.own_mailbox() {
            Some(mailbox) if mailbox == carrier => {}
            Some(mailbox) if can_ask(mailbox) => {
                if !self.mailroom.has_had_notes_since(came_at, carrier) {
                    self.ask_for_notes();
                    return None;
                }
            }
            _ => return Some(Disposal::Refuse),
        }
        self.links.confirm_rules_since(came_at).then_some(Disposal::Open { from })
    }

    /// A receipt may tell of mail that was skipped as late, which must have expired here first. Mail that was opened in
    /// a stop would need another receipt. Only network time shows which mail is late, and only confirmed rules whose key
    /// is in force.
    fn may_open_parcels(&self) -> bool {
        self.lineage.is_current
            && !self.deadlines.is_catching_up()
            && !self.is_stopping
            && self.links.rules_are_confirmed(self.now)
            && self.links.network_time(self.now).is_some()
    }

    /// A member that gives no word is shown the parcel again.
    pub(super) fn open_parcel(&mut self, from: OfficeId, parcel: Incoming, bytes: &[u8]) {
        self.mailroom.note_news(self.now);
        if self.owned.holds(from) && self.may_open_parcels() {
            let keys = self.mailroom.keyring().clone();
            let word = self.wake(from, |it, cx| it.open_parcel(cx, &keys, parcel, bytes));
            self.tell_carrier(from, parcel.id.from, word);
        }
    }

    /// A member hears it through the log, behind what the parcel caused, and only if that took effect. So it does if it
    /// holds both conversations, since one may move without the other.
    pub(super) fn tell_carrier(&mut self, from: OfficeId, carrier: OfficeId, word: ParcelWord) {
        if self.member.is_none() {
            self.wake(carrier, |it, cx| it.on_parcel_word(cx, from, word));
        } else {
            self.call(from, |_, cx| cx.apply(Command::TellCarrier { from, carrier, word }));
        }
    }
}
