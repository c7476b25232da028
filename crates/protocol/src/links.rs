//! What offices and relays both do with a link: find out who is on it, and queue for it.

mod anchors;
mod beats;
mod clock;
mod closing;
mod noted;
mod other_versions;
mod program_version;
mod rate_limit;
mod ration;
mod receipts;
mod refusals;
mod roll;
mod seat;
mod spacing;
mod sync;
mod updates;
mod witnesses;

pub(crate) use clock::CLOCK_SLACK;
use other_versions::OtherVersions;
pub(crate) use rate_limit::RateLimit;
pub(crate) use witnesses::witnesses_asked;

use crate::fair_queue::{FairQueue, Queue, Source};
use crate::tuning::{LinkTuning, RelayTuning, Tuning};
use crate::wire::{Caveats, Frame, FrameError, OutgoingFrame, ProgramVersion, Refusal, UnlistedAnchor, cost_on_link};
use crate::{LinkAction, LinkId, MAX_FRAME, Notice, OfficeName, Time, UnsealedAction, Warning};
use anchors::Anchors;
use beats::Beats;
use closing::ClosingDispute;
use ration::Ration;
use receipts::Receipts;
use refusals::Refusals;
use rustc_hash::FxHashMap;
use spacing::{Meter, Spacer};
use splitmesh_roster::electorate::Voters;
use splitmesh_roster::quorum::UNOPPOSED;
use splitmesh_roster::{Edition, Identity, Member, OfficeId, PublicKey, Roster, Update};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use sync::{Answer, Fetch};
use witnesses::{Shown, Testimony, Witnesses};

pub(crate) enum LinkEvent {
    Up(LinkId, Member),
    Down(LinkId, Option<Member>),
    /// With the link that it came by, unless it was submitted here.
    RosterChanged(Box<Update>, Option<LinkId>),
}

#[derive(Default)]
struct Link {
    key: Option<PublicKey>,
    member: Option<Member>,
    dialled: bool,
    opened_at: Time,
    handshake_time: Time,
    heard_at: Time,
    /// A stranger's ping and hello count once it is admitted.
    owed_pong: bool,
    early_hello: Option<Vec<u8>>,
    /// A stranger gets one answer on a link.
    is_answered: bool,
    /// When the oldest ping that is unanswered left.
    pinged_at: Option<Time>,
    /// By a pong or a [`Frame::Clock`].
    told_clock_ms: u64,
    is_told_version: bool,
    /// The other end's own word.
    version: Option<ProgramVersion>,
    fetch: Option<Fetch>,
}

#[derive(Default)]
pub(crate) struct LinkCounters {
    pub sent_frames: u64,
    pub received_frames: u64,
    pub upkeep_bytes: u64,
    pub malformed: u64,
    pub overflowed: u64,
    pub refused: u64,
}

/// What an office tells the relays that ask it as their anchor.
#[derive(Default)]
pub(crate) struct OwnWord {
    pub vouches_until: Time,
    /// What all its members hold.
    pub holds: Option<Edition>,
}

pub(crate) struct Links {
    identity: Identity,
    /// What the roster says of its key. The driver asks in every turn.
    own: Option<Member>,
    roster: Roster,
    tuning: Arc<Tuning>,
    /// How many links the node has sockets for.
    pub most_links: usize,
    /// A time, and what a relay's wall clock read then.
    pub wall_clock: Option<(Time, Duration)>,
    table: FxHashMap<LinkId, Link>,
    next_link: u64,
    /// When each link that is not yet admitted, or is blocked, will be closed.
    unadmitted: BTreeMap<LinkId, Time>,
    blocked: BTreeMap<LinkId, Time>,
    deadlines: BTreeSet<(Time, LinkId)>,
    queues: BTreeMap<LinkId, FairQueue>,
    queued_bytes: usize,
    spacer: Spacer,
    meter: Meter,
    /// What this office has asked of its relays.
    spacing_ms: u8,
    witnesses: Witnesses,
    anchors: Anchors,
    beats: Beats,
    receipts: Receipts,
    closing: ClosingDispute,
    pub own_word: OwnWord,
    /// The answers to syncs that have more pages.
    answers: BTreeMap<LinkId, Answer>,
    /// All the bytes of updates that were new when they came.
    news_bytes: u64,
    rations: BTreeMap<Ration, RateLimit>,
    next_warning: BTreeMap<&'static str, Time>,
    refusals: Refusals,
    pub other_versions: OtherVersions,
    pub actions: VecDeque<UnsealedAction>,
    pub notices: VecDeque<Notice>,
    pub events: VecDeque<LinkEvent>,
    pub counters: LinkCounters,
}

impl Links {
    pub fn new(identity: &Identity, roster: Roster, tuning: Arc<Tuning>) -> Self {
        let (own_key, mut anchors) = (identity.public(), Anchors::default());
        anchors.follow(&roster);
        Self {
            anchors,
            beats: Beats::default(),
            own_word: OwnWord::default(),
            witnesses: Witnesses::new(roster.member(&own_key), &roster, &tuning.relay),
            own: roster.member(&own_key),
            identity: identity.clone(),
            receipts: Receipts::default(),
            closing: ClosingDispute::of(&roster),
            roster,
            most_links: usize::MAX,
            wall_clock: None,
            table: FxHashMap::default(),
            next_link: 0,
            unadmitted: BTreeMap::new(),
            blocked: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            queues: BTreeMap::new(),
            queued_bytes: 0,
            spacer: Spacer::new(&tuning.relay.spacing),
            meter: Meter::default(),
            spacing_ms: 0,
            answers: BTreeMap::new(),
            news_bytes: 0,
            rations: BTreeMap::new(),
            next_warning: BTreeMap::new(),
            refusals: Refusals::default(),
            other_versions: OtherVersions::default(),
            actions: VecDeque::new(),
            notices: VecDeque::new(),
            events: VecDeque::new(),
            counters: LinkCounters::default(),
            tuning,
        }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn link_tuning(&self) -> &LinkTuning {
        &self.tuning.links
    }

    pub fn tuning(&self) -> &RelayTuning {
        &self.tuning.relay
    }

    pub fn jammers(&self) -> usize {
        self.roster.rules().policy.jammers.into()
    }

    pub fn witnesses(&self) -> &Witnesses {
        &self.witnesses
    }

    /// For a relay, in each round. It asks all its witnesses again if it has lost one, or any have lost votes.
    pub fn review_witnesses(&mut self, now: Time, has_lost_one: bool) {
        self.witnesses.review(now, &self.roster, has_lost_one);
    }

    /// For a relay: the indices of the others of its operator that it is in touch with.
    pub fn set_side(&mut self, in_touch: BTreeSet<u16>) {
        self.witnesses.set_side(&self.roster, in_touch);
    }

    pub fn restore_voters(&mut self, voters: Voters) {
        self.witnesses.restore_voters(&self.roster, voters);
    }

    pub fn poll_voters(&mut self) -> Option<Voters> {
        self.witnesses.poll_voters()
    }

    /// By its witnesses or, at a relay, by the anchor.
    pub fn rules_are_confirmed(&self, now: Time) -> bool {
        self.witnesses.confirm_rules(now) || self.anchors.vouch(now)
    }

    pub fn is_up(&self, link: LinkId) -> bool {
        self.table.get(&link).is_some_and(|state| state.member.is_some())
    }

    pub fn has_handshakes_under_way(&self) -> bool {
        !self.unadmitted.is_empty()
    }

    /// How long its handshake took, which for an accepted link is about one round trip, and when it last spoke.
    pub fn timing(&self, link: LinkId) -> (Time, Time) {
        self.table.get(&link).map(|state| (state.handshake_time, state.heard_at)).unwrap_or_default()
    }

    pub fn take_early_hello(&mut self, link: LinkId) -> Option<Vec<u8>> {
        self.table.get_mut(&link)?.early_hello.take()
    }

    pub fn is_member(&self) -> bool {
        self.own.is_some()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// For warnings that a peer can provoke at will: each kind is given at most every few seconds.
    pub fn warn_sparingly(&mut self, now: Time, warning: Warning) {
        let next = self.next_warning.entry(warning.kind()).or_default();
        if now >= *next {
            *next = now + self.tuning.relay.warning_pause;
            self.warn(warning);
        }
    }

    pub fn warn(&mut self, warning: Warning) {
        self.notices.push_back(Notice::Warning(warning));
    }

    pub fn dial(&mut self, now: Time, addresses: Vec<String>) -> LinkId {
        let link = self.open(now, true);
        self.actions.push_back(LinkAction::Dial { link, addresses }.into());
        link
    }

    pub fn accept(&mut self, now: Time) -> LinkId {
        self.open(now, false)
    }

    /// Turning newcomers away would let idle connections lock members out, so the oldest stranger goes instead.
    fn make_room(&mut self) {
        let (tuning, strangers) = (&self.tuning.relay.table, self.unadmitted.len());
        let is_short = self.table.len() >= self.most_links && strangers >= tuning.most_strangers / 256;
        let is_accepted = |link: &&LinkId| self.table.get(link).is_some_and(|state| !state.dialled);
        if (is_short || strangers >= tuning.most_strangers)
            && let Some(&oldest) = self.unadmitted.keys().find(is_accepted)
        {
            self.close(oldest);
        }
    }

    fn open(&mut self, now: Time, dialled: bool) -> LinkId {
        self.make_room();
        self.next_link += 1;
        let link = LinkId(self.next_link);
        self.table.insert(link, Link { dialled, opened_at: now, ..Link::default() });
        set_deadline(&mut self.unadmitted, &mut self.deadlines, link, Some(now + self.tuning.relay.timeout));
        link
    }

    pub fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        let Some(state) = self.table.get_mut(&link) else { return };
        (state.key, state.handshake_time) = (Some(key), now - state.opened_at);
        self.judge(now, link);
        if self.unadmitted.contains_key(&link) {
            // It may hold the very update that enrols it.
            set_deadline(
                &mut self.unadmitted,
                &mut self.deadlines,
                link,
                Some(now + self.tuning.relay.stranger_time()),
            );
            self.ask(link, self.roster.versions(), false);
        }
    }

    /// Anyone can speak another protocol, so only a member is reported.
    pub fn on_other_version(&mut self, now: Time, key: PublicKey) {
        let who = match self.roster.member(&key) {
            Some(Member::Office(office)) => Some(OfficeName::of(&self.roster, office).to_string()),
            Some(Member::Relay(slot)) => self.roster.relay(slot).map(|relay| format!("the relay {}", relay.name)),
            None => None,
        };
        if let Some(who) = who {
            self.other_versions.meet(key, &self.roster);
            self.warn_sparingly(now, Warning::OtherVersion(who));
        }
    }

    /// Admits, keeps or closes a link by what the roster now says of its key.
    fn judge(&mut self, now: Time, link: LinkId) {
        let Some(state) = self.table.get_mut(&link) else { return };
        let Some(key) = state.key else { return };
        match (state.member, self.roster.member(&key)) {
            (None, Some(member)) => {
                state.member = Some(member);
                self.other_versions.on_linked(key);
                self.witnesses.hear(now, member);
                if state.owed_pong {
                    self.send_pong(now, link);
                }
                set_deadline(&mut self.unadmitted, &mut self.deadlines, link, None);
                if self.spacing_ms > 0 {
                    self.agree_spacing(link);
                }
                self.events.push_back(LinkEvent::Up(link, member));
            }
            (was, is) if was != is || self.roster.was_revoked(&key) && is.is_none() => {
                self.refuse(link, Refusal::Revoked);
            }
            _ => {}
        }
    }

    fn refuse(&mut self, link: LinkId, refusal: Refusal) {
        // Closing would release what is held back for it.
        self.spacer.forget(link);
        if self.table.get(&link).is_some_and(|state| state.key.is_some() && !state.dialled) {
            self.counters.refused += 1;
            self.send_upkeep(link, &Frame::Refused(refusal));
        }
        self.close(link);
    }

    pub fn close(&mut self, link: LinkId) {
        if self.table.contains_key(&link) {
            self.spacer.set(link, Time::ZERO, &mut self.actions);
            self.actions.push_back(LinkAction::Close { link }.into());
            self.on_closed(link);
        }
    }

    pub fn on_closed(&mut self, link: LinkId) {
        let Some(state) = self.table.remove(&link) else { return };
        set_deadline(&mut self.unadmitted, &mut self.deadlines, link, None);
        set_deadline(&mut self.blocked, &mut self.deadlines, link, None);
        self.queued_bytes -= self.queues.remove(&link).map_or(0, |queue| queue.bytes());
        self.spacer.forget(link);
        self.answers.remove(&link);
        self.beats.cancel(link);
        self.events.push_back(LinkEvent::Down(link, state.member));
    }

    pub fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        if self.table.contains_key(&link) {
            set_deadline(
                &mut self.blocked,
                &mut self.deadlines,
                link,
                blocked.then_some(now + self.tuning.relay.longest_blocked()),
            );
        }
    }

    fn is_writable(&self, link: LinkId) -> bool {
        !self.blocked.contains_key(&link) && !self.unadmitted.contains_key(&link)
    }

    /// Sends now, or queues until the link is admitted and has room.
    pub fn send(&mut self, link: LinkId, source: Source, frame: impl Into<OutgoingFrame>) {
        let frame = frame.into();
        if frame.byte_len() > MAX_FRAME || !self.table.contains_key(&link) {
            self.counters.overflowed += 1;
        } else if self.is_writable(link) && !self.queues.contains_key(&link) {
            self.emit(link, frame);
        } else {
            let queue = self.queues.entry(link).or_default();
            self.queued_bytes -= queue.bytes();
            // It may wait for long, and must not keep its transfer's other shares meanwhile.
            queue.push((source.0, (source.1, ())), frame.seal());
            self.queued_bytes += queue.bytes();
            self.shed_down_to(link, self.tuning.relay.table.link_queue_bytes);
            while self.queued_bytes > self.tuning.relay.table.all_queues_bytes
                && let Some((&longest, queue)) = self.queues.iter().max_by_key(|(_, queue)| queue.bytes())
            {
                self.shed_down_to(longest, queue.bytes() / 8 * 7);
            }
        }
    }

    /// Drops the bodies that wait for any link. Upkeep stays.
    pub fn drop_queued(&mut self) {
        let is_body = |frame: &Frame| matches!(frame, Frame::Forward { .. });
        self.table.keys().copied().collect::<Vec<_>>().into_iter().for_each(|link| self.drop_queued_on(link, is_body));
    }

    pub fn drop_queued_on(&mut self, link: LinkId, is_unwanted: impl Fn(&Frame) -> bool) {
        let keep = |frame: &[u8]| !Frame::parse(frame).is_ok_and(|frame| is_unwanted(&frame));
        self.spacer.retain(link, keep);
        if let Some(queue) = self.queues.get_mut(&link) {
            self.queued_bytes -= queue.bytes();
            queue.retain(&keep);
            self.queued_bytes += queue.bytes();
        }
    }

    fn shed_down_to(&mut self, link: LinkId, limit: usize) {
        let Some(queue) = self.queues.get_mut(&link) else { return };
        self.queued_bytes -= queue.bytes();
        while queue.bytes() > limit && queue.shed().is_some() {
            self.counters.overflowed += 1;
        }
        self.queued_bytes += queue.bytes();
    }

    fn emit(&mut self, link: LinkId, frame: impl Into<OutgoingFrame>) {
        self.counters.sent_frames += 1;
        self.spacer.send(link, frame.into(), &mut self.actions);
    }

    /// For an office: while it is busy, both ends of each link space their writes, by no more than `affordable`.
    pub fn space_while_busy(&mut self, now: Time, affordable: impl FnOnce() -> Time) {
        let frames = self.counters.sent_frames + self.counters.received_frames;
        let tuning = &self.tuning.relay.spacing;
        let Some(spacing) = self.meter.review(tuning, now, frames, self.table.len(), affordable) else { return };
        // Each change costs a frame on every link, so there are only eight steps.
        let step_ms = tuning.longest.as_millis() as u8 / 8;
        let millis = spacing.min(tuning.longest).as_millis() as u8 / step_ms * step_ms;
        // Links come and go, so one step down is no reason to change.
        if millis > self.spacing_ms || millis <= self.spacing_ms / 2 && millis != self.spacing_ms {
            self.spacing_ms = millis;
            let admitted = self.table.iter().filter(|(_, state)| state.member.is_some());
            let admitted: BTreeSet<LinkId> = admitted.map(|(link, _)| *link).collect();
            admitted.into_iter().for_each(|link| self.agree_spacing(link));
        }
    }

    /// What this office has asked of its relays.
    pub fn spacing(&self) -> Time {
        Time::from_millis(self.spacing_ms.into())
    }

    fn agree_spacing(&mut self, link: LinkId) {
        self.send_upkeep(link, &Frame::Space { millis: self.spacing_ms });
        self.spacer.set(link, Time::from_millis(self.spacing_ms.into()), &mut self.actions);
    }

    pub fn send_upkeep(&mut self, link: LinkId, frame: &Frame) {
        let frame = frame.encode();
        self.counters.upkeep_bytes += cost_on_link(frame.len()) as u64;
        // Behind what is queued, so that a later hello never passes an earlier one.
        if self.blocked.contains_key(&link) || self.is_writable(link) && self.queues.contains_key(&link) {
            self.send(link, (link, OfficeId(u32::MAX)), frame);
        } else if frame.len() <= MAX_FRAME && self.table.get(&link).is_some_and(|state| state.key.is_some()) {
            self.emit(link, frame);
        }
    }

    pub fn ping(&mut self, now: Time, link: LinkId) {
        if let Some(state) = self.table.get_mut(&link) {
            state.pinged_at.get_or_insert(now);
            self.send_upkeep(link, &Frame::Ping);
        }
    }

    fn send_pong(&mut self, now: Time, link: LinkId) {
        self.tell_version_to_observer(link);
        let pong = self.pong(now);
        self.beats.note_pong(now, link, &pong);
        if let Some((clock_ms, state)) = self.clock_ms(now).zip(self.table.get_mut(&link)) {
            state.told_clock_ms = clock_ms;
        }
        self.send_upkeep(link, &pong);
    }

    fn pong(&self, now: Time) -> Frame<'static> {
        let clock_ms = self.clock_ms(now);
        let (roster_digest, edition) = (self.roster.digest(), self.roster.edition());
        let (is_confirmed, leads, caveats) = match self.witnesses.seat() {
            Some(seat) => {
                let caveats = Caveats {
                    is_unsettled: !seat.is_settled(),
                    is_new: seat.is_new(),
                    is_stranded: !seat.is_settled() && !self.witnesses.confirm_rules(now),
                    anchor_may_lack_rules: self.anchor_may_lack_rules(),
                    is_anchor_away: !self.anchors.is_empty() && !self.has_anchor_at_hand(),
                    refuses_closing: self.closing.is_refused_here,
                };
                (self.rules_are_confirmed(now), [seat.lead, seat.lead_showing], caveats)
            }
            None => {
                let caveats =
                    Caveats { anchor_may_lack_rules: self.own_word.holds != Some(edition), ..Caveats::default() };
                (now < self.own_word.vouches_until, [UNOPPOSED; 2], caveats)
            }
        };
        let [lead, lead_showing] = leads.map(|lead| (lead != UNOPPOSED).then_some(lead));
        let (is_unconfirmed, caveats) =
            ((!is_confirmed).then_some(true), (caveats != Caveats::default()).then_some(caveats));
        let told = Vec::from_iter(self.witnesses.anchors.to_tell().map(UnlistedAnchor));
        let unlisted_anchors = (!told.is_empty()).then_some(told);
        Frame::Pong { roster_digest, clock_ms, edition, is_unconfirmed, lead, lead_showing, caveats, unlisted_anchors }
    }

    fn on_pong(&mut self, now: Time, link: LinkId, member: Member, shown: Shown, testimony: Testimony) {
        // Its pong may have waited out a cut, so it tells only how things stood when the ping left.
        let pinged_at = self.table.get_mut(&link).and_then(|state| state.pinged_at.take());
        let claims_newer_rules = !self.roster.covers(testimony.edition);
        if let Member::Relay(slot) = member {
            self.refusals.on_pong(slot, pinged_at.filter(|_| testimony.is_confirmed), self.jammers());
        }
        match member {
            Member::Relay(slot) if self.roster.is_rivalled_by(testimony.edition) => {
                // What it calls settled or shown was so among other voters.
                self.witnesses.note(now, &self.roster, slot, Shown::default(), pinged_at.map(|at| (testimony, at)));
                let cause = format!("the relay in slot {slot} goes by other first voters, so its word does not count");
                self.warn_sparingly(now, Warning::RosterRefused(cause));
            }
            Member::Relay(slot) => {
                if shown.caveats.is_anchor_away && self.witnesses.word_on_anchor(slot).is_some_and(|(_, heard)| heard) {
                    self.anchors.doubt(now);
                }
                self.witnesses.note(now, &self.roster, slot, shown, pinged_at.map(|at| (testimony, at)));
                self.note_if_published();
                self.review_closing(now, shown.caveats.refuses_closing);
                self.ask_for_receipt(link, slot, shown);
            }
            Member::Office(office) => {
                let vouched_at = pinged_at.filter(|_| testimony.is_confirmed && !claims_newer_rules);
                let holds = Some(testimony.edition)
                    .filter(|edition| !shown.caveats.anchor_may_lack_rules && *edition == self.roster.edition());
                self.anchors.note(office, link, vouched_at.map(|at| at + self.tuning.relay.anchor_life()), holds);
            }
        }
        // Every relay asks the anchor at once, and they have each other to learn the rest from.
        if shown.digest != self.roster.digest() && (claims_newer_rules || matches!(member, Member::Relay(_))) {
            self.sync(now, link, member, Some(shown.digest), claims_newer_rules);
        }
    }

    /// Deals with upkeep, and returns a member's frame if the owner has anything to do with it.
    pub fn on_frame<'a>(&mut self, now: Time, link: LinkId, bytes: &'a [u8]) -> Option<(Member, Frame<'a>)> {
        self.on_parsed(now, link, bytes.len(), Frame::parse(bytes))
    }

    pub fn on_parsed<'a>(
        &mut self,
        now: Time,
        link: LinkId,
        len: usize,
        frame: Result<Frame<'a>, FrameError>,
    ) -> Option<(Member, Frame<'a>)> {
        let state = self.table.get_mut(&link)?;
        state.heard_at = now;
        state.member.into_iter().for_each(|member| self.witnesses.hear(now, member));
        self.counters.received_frames += 1;
        self.counters.malformed += u64::from(matches!(frame, Err(FrameError::Malformed)));
        let frame = frame.ok()?;
        match (state.member, frame) {
            (_, Frame::Update(update)) => {
                let is_news = self.on_update(now, link, &update);
                self.note_fetched(now, link, len as u64, is_news);
            }
            (_, Frame::MoreUpdates) => self.on_page_end(link),
            (None, Frame::Ping) => state.owed_pong = true,
            (None, hello @ Frame::Hello { .. }) => state.early_hello = Some(hello.encode()),
            (None, Frame::RollCall(versions)) => self.answer_roll_call(now, link, &versions),
            (None, Frame::Sync { to_stranger: true, .. }) => self.introduce_self(link),
            (None, _) => {}
            (Some(_), Frame::Ping) => self.send_pong(now, link),
            (Some(Member::Office(_)), Frame::Space { millis }) => {
                self.spacer.set(link, Time::from_millis(millis.into()), &mut self.actions);
            }
            (Some(Member::Office(_)), Frame::OrderBeats(None)) => self.beats.cancel(link),
            (Some(Member::Office(_)), Frame::OrderBeats(Some(timetable))) => {
                let [first, period] = [timetable.first_ms, timetable.period_ms].map(|ms| Time::from_millis(ms.into()));
                self.beats.order(link, now + first, period.max(self.tuning.relay.timeout));
            }
            (Some(member), Frame::Sync { versions, mutual, to_stranger }) => {
                self.answer_sync(now, link, member, sync::Ask { versions, mutual, to_stranger });
            }
            (Some(Member::Office(_)), Frame::AskReceipt) => self.give_receipt(link),
            (Some(Member::Relay(slot)), Frame::Receipt(receipt)) => self.on_receipt(now, slot, *receipt),
            (Some(Member::Relay(_)), Frame::ProgramVersion(version)) => state.version = Some(version),
            (Some(member), Frame::NextPage) => self.send_next_page(now, link, member),
            (Some(member), frame) => {
                if let (Member::Relay(slot), Frame::Pong { unlisted_anchors, .. }) = (member, &frame) {
                    self.witnesses.anchors.hear(&self.roster, slot, unlisted_anchors.iter().flatten().map(|it| it.0));
                }
                if let Frame::Pong { roster_digest, edition, is_unconfirmed, lead, lead_showing, caveats, .. } = frame {
                    let testimony = Testimony { edition, is_confirmed: is_unconfirmed != Some(true) };
                    let [lead, lead_showing] = [lead, lead_showing].map(|lead| lead.unwrap_or(UNOPPOSED));
                    let shown =
                        Shown { digest: roster_digest, lead, lead_showing, caveats: caveats.unwrap_or_default() };
                    self.on_pong(now, link, member, shown, testimony);
                }
                if let (Member::Relay(slot), Frame::Refused(refusal)) = (member, &frame) {
                    self.refusals.note(now, slot, *refusal);
                    if self.is_refused() {
                        self.warn_sparingly(now, Warning::Refused(*refusal));
                    }
                }
                return Some((member, frame));
            }
        }
        None
    }

    pub fn is_refused(&self) -> bool {
        self.refusals.count() > self.jammers() || !self.is_member()
    }

    /// What more relays say than there are jammers.
    pub fn agreed_refusal(&self) -> Option<Refusal> {
        self.refusals.agreed(self.jammers())
    }

    /// Closes what has timed out and feeds queued frames to the driver. Returns when to be called again.
    pub fn advance(&mut self, now: Time) -> Time {
        while let Some(&(_, link)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            if self.unadmitted.contains_key(&link) { self.refuse(link, Refusal::Unknown) } else { self.close(link) }
        }
        self.send_beats(now);
        let writable: Vec<LinkId> = self.queues.keys().copied().filter(|link| self.is_writable(*link)).collect();
        let mut more_queued = false;
        for link in writable {
            self.tell_time_if_stale(now, link);
            more_queued |= self.feed(link);
        }
        self.spacer.release_due(now, &mut self.actions);
        if more_queued { now } else { self.next_timer() }
    }

    /// When `advance` next has anything to do or to tell.
    pub fn due(&self) -> Time {
        if self.queues.is_empty() && self.notices.is_empty() { self.next_timer() } else { Time::ZERO }
    }

    fn next_timer(&self) -> Time {
        let deadline = self.deadlines.first().map_or(Time::MAX, |(deadline, _)| *deadline);
        deadline.min(self.spacer.due()).min(self.beats.due())
    }

    /// Hands over only a helping, so that the driver can push back while the order is still ours to choose.
    fn feed(&mut self, link: LinkId) -> bool {
        let Some(mut queue) = self.queues.remove(&link) else { return false };
        let before = queue.bytes();
        while before - queue.bytes() < MAX_FRAME
            && let Some(frame) = queue.pop()
        {
            self.emit(link, frame);
        }
        self.queued_bytes -= before - queue.bytes();
        queue.bytes() > 0 && self.queues.insert(link, queue).is_none()
    }
}

fn set_deadline(kind: &mut BTreeMap<LinkId, Time>, all: &mut BTreeSet<(Time, LinkId)>, link: LinkId, at: Option<Time>) {
    if let Some(old) = kind.remove(&link) {
        all.remove(&(old, link));
    }
    if let Some(at) = at {
        kind.insert(link, at);
        all.insert((at, link));
    }
}

/// Doubles from `first` with each try, up to `limit`.
pub(crate) fn backoff(first: Time, tries: u32, limit: Time) -> Time {
    first.saturating_mul(1 << tries.min(20)).min(limit)
}

/// Between three quarters of `time` and all of it, so that nodes do not act in step.
pub(crate) fn jitter(rng: &mut fastrand::Rng, time: Time) -> Time {
    time - time / 1024 * rng.u32(..256)
}
