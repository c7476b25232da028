//! Control frames in and out. One frame carries both directions' business.

use super::context::{Context, Event, LinkHint};
use super::peer_links::{Basis, PeerLinks};
use super::receive::Intake;
use super::routes::Routes;
use super::send::Path;
use super::session::Heard;
use super::state::{Announcement, Conversation, Needs, Owed, Unproven, Withheld};
use crate::ids::short_hash;
use crate::mailbox::Deposits;
use crate::store::Losses;
use crate::wire::{Control, Greeting, Known, SealedControl, Serial, cost_on_link};
use crate::{OfficeTuning, Time};
use splitmesh_flow::{Lane, SharingKind};

/// Frames that wait for their challenge. A jammer can replay any number.
const UNPROVEN_KEPT: usize = 4;
/// Leaves room for what a relay puts before it.
const LONGEST_BODY: usize = crate::MAX_FRAME - 64;

impl Conversation {
    pub fn on_mail_refused(&mut self, cx: &mut Context) {
        self.sender.on_mail_refused(cx.now, cx.tuning);
    }

    /// `back` is the lane that it came by, reversed.
    pub fn on_control(&mut self, cx: &mut Context, sealed: SealedControl, back: Lane) -> Intake {
        let Some(keys) = &self.keys else { return Intake::Useless };
        if sealed.fingerprint().is_some_and(|it| Some(it) == self.session.fingerprint) {
            return Intake::Spare;
        }
        let (mut frame, signature) = match sealed.open_signed(keys.receiving()) {
            None => return Intake::BadTag,
            Some(Err(_)) => return Intake::Useless,
            Some(Ok(frame)) => frame,
        };
        // A replay from before the peer was upgraded.
        if frame.protocol != Some(Control::PROTOCOL) {
            return Intake::Spare;
        }
        // Replays are passed over first, since a jammer can make any number.
        if self.session.has_heard(frame.serial) {
            return Intake::Spare;
        }
        if !cx.peers_key().zip(signature).is_some_and(|(peer, signature)| peer.signed_control(&signature)) {
            return Intake::BadTag;
        }
        let (key, greeting) = (short_hash(&keys.theirs.0), frame.greeting.unwrap_or_default());
        let owed = Owed { lane: back, lanes: frame.ask.max(cx.tuning.few_lanes) };
        self.session.fingerprint = sealed.fingerprint();
        if self.answers_too_early(&frame) {
            frame.echo = None;
        }
        let heard = self.session.hear(cx.incarnation(), &frame);
        // Asks that queued are each challenged. The answer to the first challenge is on its way, and is itself repeated.
        if heard == Heard::Fresh && !self.session.is_open() && self.asking.tries() > 0 && frame.offer.is_none() {
            frame.ask = 0;
        }
        match heard {
            Heard::Repeat => return Intake::Spare,
            Heard::Unproven if self.takes_early_offer(cx, &frame) => {
                self.on_early_offer(cx, frame, key);
                return Intake::TakenWithNews;
            }
            Heard::Unproven => {
                let knew =
                    frame.greeting.map_or([None, frame.echo.map(|echo| echo.incarnation)], |greeting| greeting.knew);
                let mut known = self.unproven.iter().map(|it| it.serial).chain(self.session.adopted());
                if known.any(|serial| serial.incarnation != frame.serial.incarnation) {
                    self.receiver.on_unproven_start(cx);
                }
                self.unproven.truncate(UNPROVEN_KEPT - 1);
                self.unproven.insert(0, Unproven { serial: frame.serial, owed, knew });
                return Intake::TakenWithNews;
            }
            Heard::Adopted => {
                (self.their_links, self.they_knew) = (PeerLinks::default(), greeting.knew);
                self.receiver.on_new_incarnation(cx, Some(frame.serial));
                self.sender.on_new_recipient(cx, (frame.serial.incarnation, self.session.count()), &greeting);
                frame.greeting.iter().for_each(|greeting| self.sender.on_store_named(greeting.store));
                self.disowned = None;
            }
            Heard::Fresh if greeting.store.is_some() && self.session.adopted() == Some(frame.serial) => {
                self.sender.on_store_named(greeting.store);
            }
            Heard::Fresh => {}
        }
        // Within a session too, since a twin may have served meanwhile.
        if let Some(last) = greeting.last_received.filter(|last| cx.lineage.start(last.incarnation).is_none())
            && self.disowned.replace(last.incarnation) != Some(last.incarnation)
            && self.disowned != self.sender.losses().own
        {
            cx.emit(Event::StoreIsBehind(last));
        }
        if greeting.disowns.is_some() && greeting.disowns == self.receiver.last_received().map(|last| last.incarnation)
        {
            self.note_replaced_store(cx);
        }
        self.on_fresh(cx, frame, owed, key);
        Intake::TakenWithNews
    }

    fn on_fresh(&mut self, cx: &mut Context, frame: Control, owed: Owed, key: u64) {
        self.asking.on_heard(cx.now, frame.echo.map_or(0, |echo| echo.count), cx.tuning);
        if let Some(delay_ms) = frame.delay_ms {
            self.asking.on_delay_told(cx.now, Time::from_millis(delay_ms.into()), cx.tuning);
        }
        (self.heard_at, self.is_acquainted, self.report_sent) = (Some(cx.now), true, frame.report_held);
        cx.emit(Event::Answered);
        self.sender.on_heard();
        self.note_sign_of_peer();
        self.hear_of_reply_keys(cx, &frame);
        self.their_most_queues = frame.most_queues;
        self.their_links.crowded_window = frame.crowded_window;
        self.renamed_after.take_if(|count| frame.echo.is_some_and(|echo| echo.count > *count));
        if self.session.adopted() == Some(frame.serial) {
            self.their_links.reads_short = Some(frame.reads_short == Some(true));
            self.sender.set_their_budget_spent(frame.is_budget_spent == Some(true));
            if let Some(holds_mail) = frame.holds_mail {
                let held_keys = if holds_mail { frame.held_keys.clone() } else { Some(Vec::new()) };
                cx.emit(Event::HoldsNoNotes { held_keys, echoed: frame.echo.map_or(0, |echo| echo.count) });
            }
            if frame.awaits_parcel == Some(false) {
                cx.emit(Event::AwaitsNoParcel);
            }
            if frame.deposits_for.is_some() || cx.room.awaits_parcel_from {
                cx.emit(Event::DepositsFor(
                    frame
                        .deposits_for
                        .iter()
                        .flatten()
                        .take(Deposits::MOST_OF_ONE_SENDER)
                        .copied()
                        .map(splitmesh_roster::OfficeId)
                        .collect(),
                ));
            }
            if frame.owes_nothing.is_some() {
                self.receiver.drop_logged();
            }
        }
        if frame.ask > 0 {
            self.owed = Some(owed);
            self.wide_until = if frame.ask > cx.tuning.few_lanes { cx.now + cx.tuning.path_memory } else { Time::ZERO };
        }
        if frame.report.is_some_and(|report| self.their_links.take_report(report)) {
            cx.emit(Event::Links(LinkHint::Compare(self.their_links.report.clone())));
            self.sender.on_report(cx, &self.their_links);
        }
        self.update_their_links(cx);
        if let Some(offer) = frame.offer {
            self.receiver.set_round_trip(Routes::new(cx, &self.their_links.report).least_delay() * 2);
            self.receiver.on_offer(cx, offer, frame.serial, key, self.sender.losses().theirs);
        }
        frame.token.into_iter().for_each(|token| self.sender.on_first_token(token));
        if let Some(ack) = frame.ack {
            if ack.is_receiving {
                self.asking.on_queue_seen(cx.now, cx.tuning);
            }
            let path = Path {
                links: &self.their_links,
                lag: self.asking.lag(cx.now),
                count: self.session.count(),
                is_stranger: false,
            };
            self.sender.on_ack(cx, &path, ack, frame.serial.count);
        }
    }

    /// Sends the control frames that are due, and returns when the next is.
    pub(super) fn send_control(&mut self, cx: &mut Context, needs: &mut Needs) -> Time {
        let (now, tuning) = (cx.now, cx.tuning);
        let uplink = cx.links.uplink().kbit_s().unwrap_or(tuning.nominal_kbit_s);
        self.control_pacer.set_rate(Some(uplink / tuning.uplink_parts_for_control));
        self.challenge_pacer.set_rate(Some(uplink / tuning.uplink_parts_for_challenges()));
        // A peer that holds mail for this office's budget polls only rarely.
        if !cx.room.is_budget_spent && std::mem::take(&mut self.has_told_of_budget) {
            self.announcement = Announcement::Greeting;
        }
        // The next start greets only the peers that its store knows.
        if self.has_told_of_budget {
            self.sender.remember_peer(cx);
        }
        // It is stored after the claim that it led to, so no crash keeps the note alone.
        let losses = self.sender.losses();
        if self.disowned.is_some() && self.disowned != losses.own {
            self.sender.note_losses(cx, Losses { own: self.disowned, ..losses });
        }
        // A peer that kept the old name would take this office for two stores, and mark mail that goes on by mailbox.
        if cx.lineage.is_current && self.named_store.is_some_and(|named| named != cx.lineage.store) {
            (self.named_store, self.renamed_after) = (Some(cx.lineage.store), Some(self.session.count()));
            self.announcement = Announcement::Greeting;
        }
        if let Some(withheld) = self.withheld.take_if(|withheld| withheld.command <= cx.durable) {
            let Withheld { lanes, bodies, .. } = *withheld;
            bodies.into_iter().for_each(|body| cx.emit(Event::Control(lanes.clone(), body)));
        }
        while !self.unproven.is_empty() && now >= self.challenge_pacer.ready_at(tuning.heartbeat) {
            let unproven = self.unproven.remove(0);
            self.challenge(cx, unproven);
        }
        let challenge_at =
            if self.unproven.is_empty() { Time::MAX } else { self.challenge_pacer.ready_at(tuning.heartbeat) };
        if self.withheld.is_some() {
            return challenge_at.min(self.answer_without_room(cx));
        }
        if now >= self.ask_at(cx)
            && self.asking.give_up_if_spent(tuning, self.is_stranger(now, tuning) && !cx.room.may_probe, &mut self.rng)
        {
            self.sender.suspend(self.session.count());
            self.sender.on_recipient_silent(cx);
            if self.sender.is_empty() {
                // Only a greeting, and nobody is there.
                self.asking.reset();
            }
        }
        let is_probe = self.is_stranger(now, tuning) || self.asking.is_unreachable();
        let may_ask = !is_probe || cx.room.may_probe;
        if now >= self.control_at(cx, may_ask) {
            let asks = may_ask && now >= self.ask_at(cx);
            self.send_frame(cx, asks, is_probe);
        }
        if self.withheld.is_none() {
            self.offer_early(cx);
        }
        if !may_ask && now >= self.ask_at(cx) {
            // The newest mail is the likeliest to have a reader, so first tries go last in, first out.
            let since = self.sender.waiting_since().unwrap_or_default();
            needs.probe = Some((self.asking.tries(), self.asking.retry_at().unwrap_or(Time::MAX - since)));
        }
        challenge_at.min(if self.withheld.is_some() { Time::MAX } else { self.control_at(cx, needs.probe.is_none()) })
    }

    /// A delivery that has no room holds up every true answer, so the sender hears only why. Returns when to look again.
    fn answer_without_room(&mut self, cx: &mut Context) -> Time {
        if self.owed.is_none() || cx.room.inbox > 0 || self.receiver.last_command() <= cx.durable {
            return Time::MAX;
        }
        let ready_at = self.control_pacer.ready_at(cx.tuning.heartbeat);
        if cx.now < ready_at {
            return ready_at;
        }
        self.send_frame(cx, false, false);
        Time::MAX
    }

    fn ask_at(&self, cx: &Context) -> Time {
        self.asking.retry_at().unwrap_or_else(|| {
            let greet_at = if self.announcement == Announcement::Greeting { Time::ZERO } else { Time::MAX };
            let offer_at = self.sender.ask_at(cx, self.their_links.basis != Basis::Report, self.asking.lag(cx.now));
            greet_at.min(offer_at).min(self.receiver.ask_at.unwrap_or(Time::MAX))
        })
    }

    /// Mail on a new channel would else wait for the answer to the ask that is out, and only then be offered.
    fn adds_to_offer(&self, cx: &Context) -> bool {
        self.sender.has_unlisted_train()
            && self.asking.tries() == 1
            && self.session.adopted().is_some()
            && !self.is_stranger(cx.now, cx.tuning)
            && self.may_offer(cx)
    }

    fn may_offer(&self, cx: &Context) -> bool {
        !self.sender.is_empty() && cx.room.may_send && !self.sender.awaits_word()
    }

    fn control_at(&self, cx: &Context, may_ask: bool) -> Time {
        let is_due = self.owed.is_some() || self.announcement == Announcement::Report || self.adds_to_offer(cx);
        let ack_at = self.receiver.ack_at.filter(|_| self.session.adopted().is_some()).unwrap_or(Time::MAX);
        let wanted = if is_due { Time::ZERO } else { ack_at.min(if may_ask { self.ask_at(cx) } else { Time::MAX }) };
        wanted.max(self.control_pacer.ready_at(cx.tuning.heartbeat))
    }

    fn greeting(&mut self, cx: &Context, they_knew: Known) -> Greeting {
        self.named_store.get_or_insert(cx.lineage.store);
        Greeting {
            knew: [self.sender.last_offered_to(), self.session.adopted().map(|serial| serial.incarnation)],
            vouches_for: they_knew.map(|knew| knew.filter(|incarnation| cx.lineage.vouches_for(*incarnation))),
            last_received: self.receiver.last_received(),
            disowns: self.disowned,
            store: cx.lineage.store,
            has_no_gap: (!cx.lineage.has_gap_since(they_knew[0])).then_some(true),
        }
    }

    pub(super) fn next_frame(&mut self, cx: &Context, echo: Option<Serial>) -> Control {
        self.has_told_of_budget = cx.room.is_budget_spent;
        let bare = Control::bare(self.session.next_serial(cx.incarnation()), echo);
        let most_queues = cx.tuning.queues_per_frame_at(cx.links.uplink().kbit_s());
        Control {
            is_budget_spent: cx.room.is_budget_spent.then_some(true),
            delay_ms: delay_ms(cx, Time::ZERO),
            most_queues: (most_queues < Control::MAX_QUEUES).then_some(most_queues as u16),
            crowded_window: cx.room.receiving.crowded_window,
            lacks_reply_key: self.lacks_reply_key(cx).then_some(true),
            reads_short: (cx.links.roster().rules().sharing == SharingKind::Short).then_some(true),
            ..bare
        }
    }

    /// Answers a frame that may be a replay. The answer is fresh to its sender, and calls for one that is fresh here.
    fn challenge(&mut self, cx: &mut Context, Unproven { serial, owed, knew }: Unproven) {
        let frame = Control {
            ask: owed.lanes,
            token: Some(self.receiver.token(&mut self.rng)),
            report: Some(cx.links.report().clone()),
            greeting: Some(self.greeting(cx, knew)),
            ..self.next_frame(cx, Some(serial))
        };
        let lanes = self.pick_lanes(cx, Some(owed), owed.lanes, false);
        let Some(body) = self.keys.as_ref().map(|keys| frame.seal(keys.sending(), &cx.author())) else { return };
        cx.emit(Event::Challenged);
        self.challenge_pacer.charge(cx.now, cost_on_link(body.len()) * lanes.len());
        cx.emit(Event::Control(lanes, body));
    }

    fn send_frame(&mut self, cx: &mut Context, asks: bool, is_probe: bool) {
        let (now, tuning, owed, echo) = (cx.now, cx.tuning, self.owed.take(), self.session.adopted());
        // Late relays explain the last silence, with no need for jammers. An ask that is repeated still goes wide.
        if cx.links.is_strained() {
            self.asking.forget_need_of_lanes();
            self.wide_until = Time::ZERO;
        }
        let ask = if asks { self.asking.lanes(now, tuning) } else { 0 };
        let is_wide = std::mem::take(&mut self.receiver.repeats_grant) || now < self.wide_until;
        let unasked = if is_wide { Control::MAX_LANES } else { tuning.few_lanes };
        let width = owed.map_or(if asks { ask } else { unasked }, |owed| owed.lanes.max(ask));
        let lanes = self.pick_lanes(cx, owed, width, asks && self.asking.tries() > 0);

        // Before the offer, which turns the audit's page.
        if asks && self.asking.tries() == 0 {
            self.sender.note_poll(now);
        }
        let mut frame = Control { ask, report_held: self.their_links.report.version, ..self.next_frame(cx, echo) };
        // A challenge opens this end's session, though its sender may have lost every greeting. It holds no report.
        let greets = !self.session.is_open() || self.report_sent == 0 || self.renamed_after.is_some();
        let mut command = 0;
        // A probe of an absent peer carries nothing, and a peer's first answer is a challenge that reads nothing.
        if let Some(echo) = echo.filter(|_| !self.asking.is_unreachable()) {
            frame.report = Some(cx.links.report()).filter(|report| report.version != self.report_sent).cloned();
            self.report_sent = cx.links.report().version;
            if asks && self.may_offer(cx) || self.withheld.is_none() && self.adds_to_offer(cx) {
                let theirs = self.their_most_queues.map_or(usize::MAX, usize::from).max(OfficeTuning::LEAST_QUEUES);
                let most_queues = tuning.queues_per_frame_at(cx.links.uplink().kbit_s()).min(theirs);
                frame.offer = Some(self.sender.offer(cx, echo.incarnation, frame.serial.count, most_queues));
                if frame.sealed_len() < LONGEST_BODY / 2 {
                    frame.reply_key = self.take_owed_reply_key(cx).map(Into::into);
                }
                if !asks {
                    self.sender.note_unasked_offer();
                }
                command = self.sender.last_command();
            }
            frame.owes_nothing = (owed.is_some() && self.sender.has_left_transfers_behind()).then_some(true);
            frame.holds_mail = owed.and_then(|_| self.sender.holds_mail(cx));
            if frame.holds_mail == Some(true) && frame.sealed_len() < LONGEST_BODY / 2 {
                frame.held_keys = self.sender.held_keys();
            }
            frame.awaits_parcel = (owed.is_some() && cx.is_peers_mailbox()).then_some(cx.room.awaits_parcel_for);
            frame.deposits_for = self.sender.deposits_for().filter(|_| frame.sealed_len() < LONGEST_BODY / 2);
            let is_answer = owed.is_some() || asks && self.receiver.ask_at.is_some();
            if self.withheld.is_some() {
                frame.ack = Some(self.receiver.refusal(now, &mut self.rng));
            } else if is_answer || self.receiver.ack_at.is_some() {
                frame.ack = Some(self.receiver.ack(cx, is_answer, &mut self.rng));
                command = command.max(self.receiver.last_command());
            }
        } else {
            self.receiver.ack_at = None;
        }
        // Any frame may be the first that the peer's next incarnation hears, which must vouch for the one with the last offer.
        let echoed = echo.map(|echo| echo.incarnation);
        // Unless it is named, that one tells of every gap that it has ever had, which would mark all sealed mail.
        let must_name = |offered_to| Some(offered_to) != echoed || self.sender.has_sealed();
        if greets || self.sender.last_offered_to().is_some_and(must_name) {
            let (greeting, is_whole) = (self.greeting(cx, self.they_knew), greets && echo.is_some());
            frame.greeting =
                Some(if is_whole { greeting } else { Greeting { knew: greeting.knew, ..Greeting::default() } });
        }
        let count = frame.serial.count;
        let Some(bodies) = self.seal(cx, frame, lanes.len()) else { return };
        let cost = bodies.iter().map(|body| cost_on_link(body.len()) * lanes.len()).sum();
        self.control_pacer.charge(now, cost);
        if asks || self.announcement == Announcement::Report {
            self.announcement = Announcement::None;
        }
        if asks && self.asking.tries() > 0 && !is_probe || owed.is_some() && lanes.len() > tuning.few_lanes.into() {
            cx.emit(Event::Trouble(lanes.len()));
        }
        if asks {
            self.note_ask(cx, count, &lanes);
        }
        if asks && self.asking.is_reviewing_silence() {
            self.sender.on_recipient_silent(cx);
        }
        if asks && is_probe {
            cx.emit(Event::Probed(cost));
        }
        if command > cx.durable {
            self.withheld = Some(Box::new(Withheld { command, lanes, bodies }));
        } else {
            bodies.into_iter().for_each(|body| cx.emit(Event::Control(lanes.clone(), body)));
        }
    }

    /// A frame that holds up the next says so, or its hearer would take the silence for absence. An ack that has no
    /// room beside the offer gets a frame of its own.
    pub(super) fn seal(&mut self, cx: &Context, mut frame: Control, lanes: usize) -> Option<Vec<Vec<u8>>> {
        let (key, author) = (self.keys.as_ref()?.sending(), cx.author());
        let (len, mut pacer) = (frame.sealed_len(), self.control_pacer.clone());
        pacer.charge(cx.now, cost_on_link(len) * lanes);
        frame.delay_ms = delay_ms(cx, pacer.ready_at(cx.tuning.heartbeat).saturating_sub(cx.now));
        let second = frame.ack.take_if(|_| len > LONGEST_BODY).map(|ack| {
            let serial = self.session.next_serial(cx.incarnation());
            Control { serial, ask: 0, offer: None, ack: Some(ack), ..frame.clone() }
        });
        Some([frame].into_iter().chain(second).map(|frame| frame.seal(key, &author)).collect())
    }

    fn note_ask(&mut self, cx: &Context, count: u64, lanes: &[Lane]) {
        let (routes, tuning) = (Routes::new(cx, &self.their_links.report), cx.tuning);
        let slowest = lanes.iter().map(|lane| routes.delay(*lane)).max().unwrap_or_default();
        let unknown = if self.their_links.report.version == 0 { tuning.unknown_distance } else { Time::ZERO };
        let queued = cx.links.uplink().free_at().saturating_sub(cx.now) + cx.room.receiving.delay;
        let round_trip = slowest * 2 + unknown + queued;
        let longest = if self.is_acquainted { tuning.longest_quiet } else { tuning.longest_probe_of_stranger() };
        self.asking.on_asked(cx.now, count, (round_trip, cx.links.patience(cx.now), longest), tuning, &mut self.rng);
        self.receiver.ask_at = None;
    }

    pub(super) fn pick_lanes(&mut self, cx: &Context, owed: Option<Owed>, count: u8, is_searching: bool) -> Vec<Lane> {
        let is_routine = !is_searching && count == cx.tuning.few_lanes;
        let mut lanes: Vec<Lane> =
            owed.map(|owed| owed.lane).filter(|lane| cx.links.is_live(lane.first)).into_iter().collect();
        Routes::new(cx, &self.their_links.report).fill_control_lanes(
            &mut lanes,
            count.into(),
            !is_routine,
            &mut self.rng,
        );
        lanes
    }
}

fn delay_ms(cx: &Context, for_next_frame: Time) -> Option<u16> {
    let delay = cx.room.receiving.delay.max(for_next_frame);
    (delay > cx.tuning.queue_target * 2).then(|| u16::try_from(delay.as_millis()).unwrap_or(u16::MAX))
}
