//! A conversation's state, and the inputs that are not control frames.

use super::asking::Asking;
use super::context::{Context, Event};
use super::early_offer::EarlyOffer;
use super::keys::Keys;
use super::peer_links::{Basis, PeerLinks};
use super::receive::{ArrivingUse, DownlinkUse, Intake, Receiver};
use super::rejections::RejectionMail;
use super::send::{MemoryUse, Path, Sender, ShareOut};
use super::session::Session;
use crate::job::{Extent, Output};
use crate::link_manager::LinkManager;
use crate::mailbox::{Absence, SealingTurn};
use crate::pacer::Pacer;
use crate::store::{
    Change, Contact, Content, Cursor, Era, Load, Loaded, Losses, Outgoing, Reason, StoredInbox, StoredQueue, Watermark,
};
use crate::wire::{Known, Serial, ShareFrame, StockFrame, TransferId};
use crate::{Activity, Incarnation, MessageId, OfficeTuning, QueueId, StoreId, Time, Tuning, Warning};
use splitmesh_flow::{Lane, OperatorId, Slot};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Priority, TagKey};

/// What a conversation waits for, after a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Needs {
    pub wake_at: Option<Time>,
    /// For each priority with a share that may go, its place in the uplink's queue.
    pub turns: [Option<Time>; 3],
    /// It would call a peer that may be absent: how often it has, and its place among those that have as often.
    pub probe: Option<(u32, Time)>,
    /// It has stock to send, if the uplink is idle.
    pub idle_uplink: bool,
    pub disk: bool,
    pub inbox_room: bool,
    pub files: super::receive::FileRoom,
    pub links: bool,
    pub sealing: SealingTurn,
    /// A parcel waits to be taken.
    pub has_parcel: bool,
    /// This mailbox is to hear that the peer's mail need wait there no longer.
    pub resumes: Option<OfficeId>,
}

/// An answer that is owed: on the lane that the ask came by, and this many in all.
#[derive(Clone, Copy)]
pub(super) struct Owed {
    pub lane: Lane,
    pub lanes: u8,
}

/// A frame that may be a replay, and the incarnations of this office that it knew.
pub(super) struct Unproven {
    pub serial: Serial,
    pub owed: Owed,
    pub knew: Known,
}

/// A control frame that tells of something which is not durable until the given command is.
pub(super) struct Withheld {
    pub command: u64,
    pub lanes: Vec<Lane>,
    pub bodies: Vec<Vec<u8>>,
}

/// Why a control frame is wanted, besides the two sides' own business.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Announcement {
    #[default]
    None,
    /// This office's links have changed.
    Report,
    /// The peer may have mail for this office, or need to hear what it last sent.
    Greeting,
}

pub(crate) struct Conversation {
    /// None while the peer is revoked, or missing from a roster that is older than the store, as after a restore.
    pub(super) keys: Option<Keys>,
    is_revoked: bool,
    pub(super) session: Session,
    pub(super) asking: Asking,
    pub(super) early_offer: Option<Box<EarlyOffer>>,
    pub(super) absence: Option<Box<Absence>>,
    pub(super) sender: Sender,
    pub(super) receiver: Receiver,
    pub(super) rejection_mail: Option<Box<RejectionMail>>,
    pub(super) their_links: PeerLinks,
    /// See [`Control::most_queues`](crate::wire::Control::most_queues).
    pub(super) their_most_queues: Option<u16>,
    pub(super) heard_at: Option<Time>,
    /// They have spoken, in this incarnation or an earlier one.
    pub(super) is_acquainted: bool,
    /// The peer's epoch when it was last looked at.
    their_epoch: Option<u32>,
    /// The incarnations of this office that the peer's living one knew.
    pub(super) they_knew: Known,
    /// The version of this office's link report that the peer is thought to hold.
    pub(super) report_sent: u32,
    /// An incarnation of this office that the peer had mail from, and that this store does not know.
    pub(super) disowned: Option<Incarnation>,
    /// The store that this office's greetings have named to the peer, which is none while it awaits its epoch.
    pub(super) named_store: Option<Option<StoreId>>,
    /// It has become another since. Frames after this count say so, until one is echoed.
    pub(super) renamed_after: Option<u64>,
    pub(super) announcement: Announcement,
    /// The last frame told the peer that this office's budget is spent.
    pub(super) has_told_of_budget: bool,
    pub(super) owed: Option<Owed>,
    /// The peer has lately asked for answers on many lanes, so receipts take as many until then.
    pub(super) wide_until: Time,
    pub(super) unproven: Vec<Unproven>,
    pub(super) withheld: Option<Box<Withheld>>,
    /// Control frames go ahead of shares, so each kind is held to a part of the uplink.
    pub(super) control_pacer: Pacer,
    pub(super) challenge_pacer: Pacer,

    pub(super) rng: fastrand::Rng,
}

impl Conversation {
    pub fn new(now: Time, keys: Option<Keys>, their_epoch: Option<u32>, term: u32, tuning: &Tuning, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            keys,
            is_revoked: false,
            session: Session::new(term),
            asking: Asking::default(),
            early_offer: None,
            absence: None,
            sender: Sender::new(now, tuning.links.pace_ahead, term, rng.u64(..)),
            receiver: Receiver::default(),
            rejection_mail: None,
            their_links: PeerLinks::default(),
            their_most_queues: None,
            heard_at: None,
            is_acquainted: false,
            their_epoch,
            they_knew: Known::default(),
            report_sent: 0,
            disowned: None,
            named_store: None,
            renamed_after: None,
            announcement: Announcement::None,
            has_told_of_budget: false,
            owed: None,
            wide_until: Time::ZERO,
            unproven: Vec::new(),
            withheld: None,
            control_pacer: Pacer::new(None, tuning.office.heartbeat),
            challenge_pacer: Pacer::new(None, tuning.office.heartbeat),

            rng,
        }
    }

    pub fn restore_contact(&mut self, contact: Contact) {
        self.is_acquainted = true;
        self.sender.restore_contact(contact);
    }

    /// Call after [`Self::restore_contact`].
    pub fn restore_queue(&mut self, id: QueueId, rows: StoredQueue) {
        self.sender.restore(id, rows);
    }

    /// Call in order of rank.
    pub fn restore_cursor(&mut self, id: QueueId, cursor: Cursor, inbox: StoredInbox) {
        self.is_acquainted = true;
        if cursor.has_unheard_words() {
            self.rejection_mail.get_or_insert_default();
        }
        self.receiver.restore(id, cursor, inbox);
    }

    /// Call after the cursors.
    pub fn restore_watermark(&mut self, watermark: Watermark) {
        self.receiver.restore_watermark(watermark);
    }

    /// Whether the roster has anything new to say of the peer, or mail waits on it.
    pub fn is_affected_by(&self, roster: &splitmesh_roster::Roster, peer: OfficeId) -> bool {
        self.keys.as_ref().map(|keys| keys.theirs) != Keys::in_force(roster, peer)
            || self.their_epoch != roster.epoch(peer).map(|epoch| epoch.number)
            || self.sender.has_work()
    }

    /// `agree` gives the keys for the peer's entry in the new roster.
    pub fn on_roster_changed(&mut self, cx: &mut Context, agree: impl FnOnce() -> Option<Keys>) {
        let roster = cx.links.roster();
        let has_new_key = self.keys.as_ref().map(|keys| keys.theirs) != Keys::in_force(roster, cx.peer);
        self.sender.recheck_parcels(cx);
        // Nothing more goes to an old key, or counts from it.
        if has_new_key {
            self.sender.suspend(self.session.count());
            self.sender.abandon_deposit();
            self.receiver.on_new_key();
            self.forget_early_words();
            self.session.forget();
            self.asking.reset();
            (self.keys, self.their_links, self.heard_at, self.is_acquainted) =
                (agree(), PeerLinks::default(), None, false);
            (self.owed, self.withheld, self.unproven, self.early_offer) = Default::default();
        }
        let epoch = roster.epoch(cx.peer).map(|epoch| epoch.number);
        let has_new_store = std::mem::replace(&mut self.their_epoch, epoch) < epoch;
        let living = self.session.adopted().map(|serial| serial.incarnation);
        if let Some(last) =
            self.receiver.last_received().filter(|last| has_new_store && Some(last.incarnation) != living)
        {
            // This office may only have been late to hear of the epoch. If in doubt, the answer to the greeting tells.
            let key = Keys::in_force(roster, cx.peer).map(Era::key_hash);
            if Some(last.era.epoch) < epoch || Some(last.era.key) != key {
                self.note_replaced_store(cx);
            }
            self.announcement = Announcement::Greeting;
        }
    }

    /// The peer has lost the store that its last message came from. Says so once.
    pub(super) fn note_replaced_store(&mut self, cx: &mut Context) {
        let Some(last) = self.receiver.last_mail() else { return };
        let losses = self.sender.losses();
        if losses.theirs != Some(last.incarnation) {
            self.sender.note_losses(cx, Losses { theirs: Some(last.incarnation), ..losses });
            let last = MessageId { from: cx.peer, to: cx.lineage.office, incarnation: last.incarnation, seq: last.seq };
            cx.emit(Event::Warn(Warning::SenderReplaced { from: cx.peer_name(), last }));
        }
    }

    /// Shares that are under way were cleared under other rules, so their ledgers are checked again.
    pub fn on_rules_changed(&mut self) {
        self.sender.suspend(self.session.count());
    }

    /// This office is back. Those that know it may have mail for it, and what it was asking is worth asking again.
    pub fn on_back_online(&mut self) {
        if self.is_acquainted || self.asking.tries() > 0 {
            self.announcement = Announcement::Greeting;
        }
        self.asking.reset();
    }

    /// Whether it awaits an answer, and when its peer was last heard. `None` if lost links are nothing to it.
    pub fn need_of_report(&self, now: Time, tuning: &OfficeTuning) -> Option<(bool, Time)> {
        let is_asked = self.asking.tries() > 0;
        (is_asked || !self.is_stranger(now, tuning)).then(|| (is_asked, self.heard_at.unwrap_or_default()))
    }

    /// Returns whether a frame goes for that alone.
    pub fn on_links_lost(&mut self, cx: &Context) -> bool {
        let is_untold = !self.is_stranger(cx.now, cx.tuning) && self.report_sent != cx.links.report().version;
        if is_untold {
            self.announcement = self.announcement.max(Announcement::Report);
        }
        self.asking.on_other_lanes(cx.now);
        is_untold
    }

    /// For an operator that this office lacks: whether the peer has it, if it has had the time to tell.
    pub fn still_reaches(&self, operator: OperatorId, links: &LinkManager) -> Option<bool> {
        let theirs = Some(&self.their_links).filter(|theirs| theirs.report.version > 0)?;
        let is_listed = theirs.report.slots.iter().any(|(listed, _)| *listed == operator);
        (!is_listed || self.heard_at >= links.peers_miss_operator_by(operator)).then_some(is_listed)
    }

    pub fn has_transfers(&self) -> bool {
        self.sender.has_transfers()
    }

    pub fn on_lanes_closed(&mut self, cx: &Context) {
        self.sender.on_report(cx, &self.their_links);
    }

    pub fn on_accepted(&mut self, cx: &Context, row: &Outgoing, content: Option<Content>) {
        self.sender.on_accepted(cx, row, content);
    }

    /// For the changes that concern one message that is already there.
    pub fn on_change(&mut self, cx: &mut Context, change: &Change) {
        match change {
            Change::Withdrawn(row) => self.sender.on_withdrawn(row),
            Change::Released(queue, positions) => self.sender.on_released(*queue, positions),
            Change::Collected(row) => self.on_collected(cx, row),
            Change::Deposited { queue, position, is_held } => self.sender.on_deposited(cx, *queue, *position, *is_held),
            Change::Buried { queue, position, is_held } => self.sender.on_buried(cx, *queue, *position, *is_held),
            Change::NoRoomToKey(queue, position) => self.sender.on_no_room_to_key(cx, *queue, *position),
            Change::NoRoomToDeposit(_, original) => {
                self.sender.on_no_room_to_deposit(cx, *original);
                if original.is_none() {
                    self.on_no_room_for_note(cx);
                }
            }
            Change::ReceiptOwed(_, owed) => {
                self.note_sign_of_peer();
                self.receiver.take_over_receipt(cx, owed.clone());
            }
            Change::Impersonated(_) => cx.warn_about_peer(crate::Warning::Impersonated),
            Change::Rejected(row, words) => self.on_rejected(row, words),
            Change::Damaged(row) => self.on_damaged(cx, row),
            Change::Accepted(_) | Change::Refused(_) | Change::Parcel { .. } => {}
            Change::Deadlines(_)
            | Change::Stamped(..)
            | Change::Fetching
            | Change::ParcelsInDoubt(_)
            | Change::SealingKeys(_)
            | Change::FileLacks(..) => {}
            Change::Leased(..)
            | Change::ForCarrier { .. }
            | Change::Received(..)
            | Change::Keyed { .. }
            | Change::RevocationCounted(..)
            | Change::Copied { .. } => {}
        }
    }

    pub fn on_loaded(&mut self, cx: &mut Context, request: &Load, loaded: Option<Loaded>) {
        self.sender.route_load(cx, self.keys.as_ref(), request, loaded);
    }

    pub fn on_done(&mut self, cx: &mut Context, ticket: u64, output: Output) {
        match output {
            Output::Split(split) => self.sender.on_split(cx, ticket, split),
            Output::Drawn(drawn) => self.sender.on_drawn(ticket, drawn.ok()),
            Output::Sealed(sealed) => self.sender.on_sealed(cx, ticket, sealed),
            other => self.receiver.on_done(cx, ticket, other),
        }
    }

    pub fn receiving_key(&self) -> Option<&TagKey> {
        self.keys.as_ref().map(Keys::receiving)
    }

    pub fn on_share(&mut self, cx: &mut Context, frame: &ShareFrame, back: Lane) -> Intake {
        self.keys.as_ref().map_or(Intake::Useless, |keys| self.receiver.on_share(cx, frame, back, keys.receiving()))
    }

    /// Frames from the share log. Returns whether their transfer is now held.
    pub fn restore_shares<'a>(
        &mut self,
        cx: &mut Context,
        name: TransferId,
        frames: impl Iterator<Item = ShareFrame<'a>>,
    ) -> bool {
        self.keys.as_ref().is_some_and(|keys| self.receiver.restore_shares(cx, name, frames, keys.receiving()))
    }

    pub fn on_stock(&mut self, cx: &mut Context, frame: &StockFrame, back: Lane) -> Intake {
        self.keys.as_ref().map_or(Intake::Useless, |keys| self.receiver.on_stock(cx, frame, back, keys.receiving()))
    }

    pub fn send_stock(&mut self, cx: &Context) -> Option<(Slot, Vec<u8>)> {
        self.sender.send_stock(cx, self.keys.as_ref()?.sending())
    }

    /// The stock that it holds: its own, and its peer's.
    pub fn stock_bytes(&self) -> [usize; 2] {
        [self.sender.stock_bytes(), self.receiver.stock_bytes()]
    }

    /// Whether an honest sender may have sent this many more bytes that this office cannot read.
    pub fn excuses(&mut self, cx: &Context, len: usize) -> bool {
        self.receiver.excuses(cx, len)
    }

    pub fn grant(&mut self, cx: &mut Context, priority: Priority, kbit_s: u32) {
        self.receiver.grant(cx, priority, kbit_s);
    }

    pub fn shed(&mut self, cx: &Context) {
        self.sender.shed(cx);
    }

    pub fn evict_idle(&mut self, cx: &mut Context) {
        self.receiver.evict_idle(cx);
    }

    pub fn evict_all(&mut self, cx: &mut Context) {
        self.receiver.evict_all(cx);
    }

    pub fn begin_spill(&mut self) -> (Vec<Extent>, usize) {
        self.receiver.begin_spill()
    }

    pub fn usage(&mut self, cx: &Context) -> (MemoryUse, ArrivingUse, DownlinkUse) {
        (self.sender.usage(), self.receiver.memory_use(cx), self.receiver.downlink_use(cx))
    }

    pub fn send_shares(&mut self, cx: &mut Context, priority: Priority, most: usize) -> Vec<ShareOut> {
        let is_stranger = self.is_stranger(cx.now, cx.tuning);
        let path =
            Path { links: &self.their_links, lag: self.asking.lag(cx.now), count: self.session.count(), is_stranger };
        self.keys.as_ref().map_or(Vec::new(), |keys| self.sender.send(cx, &path, (priority, most), keys.sending()))
    }

    pub fn undelivered(&self) -> u64 {
        self.sender.undelivered()
    }

    pub fn has_their_budget_for(&self, priority: Priority) -> bool {
        self.sender.has_their_budget_for(priority)
    }

    pub fn wait(&self, now: Time, date: Time) -> Option<Time> {
        self.sender.wait(now, date)
    }

    pub fn activity(&self, now: Time, (id, priority): (MessageId, Priority), tuning: &OfficeTuning) -> Activity {
        Activity::Waiting(match () {
            _ if self.sender.is_sending(id, now, tuning) => return Activity::Sending,
            _ if self.is_revoked => Reason::RecipientRevoked,
            _ if self.keys.is_none() => Reason::RecipientUnreachable,
            _ if self.asking.is_unreachable() && self.sender.is_refused_by_mailbox(priority) => Reason::MailboxFull,
            _ if self.asking.tries() > 0 && self.sender.has_no_room_to_deposit(priority) => Reason::DiskFull,
            _ if self.asking.tries() > 1 => Reason::RecipientUnreachable,
            _ => self.sender.reason_to_wait(now, priority, &self.their_links, tuning),
        })
    }

    /// It has not been heard from lately, so it may be absent and its report is too old to key on.
    pub(super) fn is_stranger(&self, now: Time, tuning: &OfficeTuning) -> bool {
        self.heard_at.is_none_or(|at| now >= at + tuning.longest_quiet)
    }

    pub(super) fn update_their_links(&mut self, cx: &Context) {
        if self.their_links.report.version > 0 && self.is_stranger(cx.now, cx.tuning) && !self.sender.has_transfers() {
            self.their_links = PeerLinks::default();
        }
        if !self.sender.has_transfers() && self.heard_at.is_some_and(|at| cx.now >= at + cx.tuning.window_life()) {
            self.their_links.crowded_window = None;
        }
        self.their_links.derive(cx.links, cx.peer);
        let has_card = cx.links.roster().office(cx.peer).is_some_and(|office| office.card.blocked.is_some());
        self.their_links.basis = match self.their_links.report.version {
            _ if self.asking.is_unreachable() => Basis::Guess,
            0 if has_card && self.asking.tries() <= 1 => Basis::Card,
            0 => Basis::Guess,
            _ => Basis::Report,
        };
    }

    pub fn erase_spare_keys(&mut self, cx: &mut Context) {
        self.sender.erase_spare_keys(cx);
    }

    /// Does all that is due.
    pub fn step(&mut self, cx: &mut Context) -> Needs {
        self.sender.note_first_store(cx);
        let mut wake_at = self.receiver.step(cx);
        let mut needs =
            Needs { inbox_room: self.receiver.is_full(), has_parcel: self.receiver.has_parcel, ..Needs::default() };
        needs.files = self.receiver.share_room(cx);
        if self.keys.is_some() && cx.links.is_usable() {
            self.update_their_links(cx);
            let is_stranger = self.is_stranger(cx.now, cx.tuning);
            let path = Path {
                links: &self.their_links,
                lag: self.asking.lag(cx.now),
                count: self.session.count(),
                is_stranger,
            };
            wake_at = wake_at.min(self.sender.step(cx, &path));
            wake_at = wake_at.min(self.send_control(cx, &mut needs));
            // Shares that left on the peer's card stop while it does not answer.
            if self.their_links.basis != Basis::Guess {
                let (turns, paced_until) = self.sender.turns(cx);
                (needs.turns, wake_at) = (turns, wake_at.min(paced_until));
                let stock_at = self.sender.stock_at(cx);
                needs.idle_uplink = stock_at <= cx.now;
                wake_at = if needs.idle_uplink { wake_at } else { wake_at.min(stock_at) };
            }
        } else {
            self.sender.suspend(self.session.count());
        }
        self.is_revoked = cx.links.roster().office(cx.peer).is_some_and(|office| office.revoked);
        if self.is_revoked {
            wake_at = wake_at.min(self.sender.on_recipient_revoked(cx));
        }
        wake_at = wake_at.min(self.send_parcels(cx, &mut needs));
        wake_at = wake_at.min(self.send_rejection_note(cx)).min(self.receiver.silent_at(cx));
        wake_at = if self.receiver.may_find_a_cursor() { cx.now } else { wake_at };
        needs.resumes = self.receiver.take_mailbox_with_room(cx);
        needs.disk = self.withheld.is_some() || self.sender.awaits_disk(cx) || self.receiver.awaits_disk(cx);
        if cfg!(debug_assertions) {
            self.assert_invariants(cx, wake_at < Time::MAX || needs.disk || needs.probe.is_some());
        }
        Needs { wake_at: (wake_at < Time::MAX).then_some(wake_at), links: self.sender.awaits_links(), ..needs }
    }

    /// For test builds, where no peer's bytes can stop a real office with them.
    fn assert_invariants(&self, cx: &Context, will_be_stepped: bool) {
        self.receiver.assert_invariants();
        self.sender.assert_invariants(cx.tuning);
        let can_move = self.keys.is_some() && cx.links.is_usable() && cx.room.may_send;
        assert!(will_be_stepped || !(can_move && self.sender.has_work()), "mail waits for no event and no timer");
    }

    /// Frees what can be made again. An office may have a conversation with every other, and most are quiet.
    pub fn trim(&mut self, now: Time, tuning: &OfficeTuning) {
        if self.is_stranger(now, tuning) && !self.sender.has_transfers() {
            self.their_links = PeerLinks::default();
            self.receiver.forget_if_quiet_since(now.saturating_sub(tuning.longest_quiet));
        }
        self.keys.iter_mut().for_each(Keys::trim);
        self.unproven.shrink_to_fit();
        self.receiver.trim();
        self.sender.trim();
    }
}
