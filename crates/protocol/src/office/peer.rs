//! All that passes between this office and one other: the talks that carry both directions' business.

use super::contact::{Contact, Standing};
use super::driver::{Activity, Reason};
use super::inbound::{HEARTBEAT, Inbound};
use super::keys::Keys;
use super::outbound::Outbound;
use super::pipe::Pipe;
use super::routes::Routes;
use super::shared::Shared;
use super::view::{Basis, REPORT_LIFE, View};
use crate::links::{backoff, jitter};
use crate::wire::{Account, Body, Frame, Stamp, Talk, cost_on_link};
use crate::{MessageId, Time};
use splitmesh_flow::Lane;
use splitmesh_roster::OfficeId;

/// Two operators, so that one jammer or one outage costs no time.
const FEW_LANES: u8 = 2;
/// On average. New picks get past a jammer that swallows receipts.
const LANE_REUSES: u8 = 16;
/// Unanswered asks before the peer counts as unreachable. All but the first go on more lanes than there are jammers.
const TRIES: u32 = 4;
const LONGEST_LAG: Time = Time::from_secs(60);
const SLOWEST_KBIT_S: u32 = 32;
const MOST_SLOWDOWN: u32 = 8;
const ANSWER_GRACE: Time = Time::from_millis(150);
/// Covers a satellite link, until the peer has said how far away it is.
const UNKNOWN_DISTANCE: Time = Time::from_millis(700);
/// A peer that knows this office greets it on its return, so it can be probed more rarely than one that does not.
const LONGEST_PROBE_OF_ACQUAINTANCE: Time = Time::from_secs(600);
const LONGEST_PROBE_OF_STRANGER: Time = Time::from_secs(20);
/// Talks go ahead of shares and a peer can provoke them at will, so those to one peer get only a part of the uplink.
/// Challenges have a part of their own, since a jammer can provoke them too.
const UPLINK_PER_TALKS: u32 = 4;
const UPLINK_PER_CHALLENGES: u32 = 16;
const TALK_BURST: Time = Time::from_secs(2);
const UNPACED_KBIT_S: u32 = 32_000;

/// An ask that has not been answered.
struct Asking {
    first_count: u64,
    since: Time,
    tries: u32,
    retry_at: Time,
}

/// An answer that is owed: on the lane that the ask came by, and this many in all.
#[derive(Clone, Copy)]
struct Owed {
    lane: Lane,
    lanes: u8,
}

pub(super) struct Peer {
    id: OfficeId,
    /// None while the peer is revoked.
    pub keys: Option<Keys>,
    pub outbound: Outbound,
    pub inbound: Inbound,
    contact: Contact,
    view: View,
    heard_at: Option<Time>,
    /// They have talked, in this run or an earlier one.
    pub acquainted: bool,
    /// The version of this office's link report that the peer is thought to hold.
    report_sent: u32,
    asking: Option<Asking>,
    /// The ask that is being timed, and how long the last one took: queued shares can make that minutes.
    timed_ask: Option<(u64, Time)>,
    lag: Time,
    wants_to_greet: bool,
    wants_to_report: bool,
    owed: Option<Owed>,
    unproven: Vec<(Stamp, Owed)>,
    /// The last routine talk's lanes, and what was known when they were picked. Picking walks the whole fleet.
    usual_lanes: Option<([u64; 3], Vec<Lane>)>,
    /// A talk whose offer or account is not durable until the given write is.
    withheld: Option<(u64, Vec<Lane>, Vec<u8>)>,
    talks: Pipe,
    challenges: Pipe,
    /// Its entries in the office's timers and uplink queue.
    pub wake_at: Option<Time>,
    pub queued_as: Option<Time>,
}

impl Peer {
    pub fn with_keys(id: OfficeId, keys: Option<Keys>, uplink_kbit_s: Option<u32>) -> Self {
        let part = |parts| Pipe::new(Some(uplink_kbit_s.unwrap_or(UNPACED_KBIT_S) / parts));
        Self {
            id,
            keys,
            outbound: Outbound::new(id),
            inbound: Inbound::new(id),
            contact: Contact::default(),
            view: View::default(),
            heard_at: None,
            acquainted: false,
            report_sent: 0,
            asking: None,
            timed_ask: None,
            lag: Time::ZERO,
            wants_to_greet: false,
            wants_to_report: false,
            owed: None,
            unproven: Vec::new(),
            usual_lanes: None,
            withheld: None,
            talks: part(UPLINK_PER_TALKS),
            challenges: part(UPLINK_PER_CHALLENGES),
            wake_at: None,
            queued_as: None,
        }
    }

    /// The peer has been revoked or has a successor. Nothing more goes to its old key, or counts from it.
    pub fn forget_keys(&mut self, shared: &mut Shared) {
        self.contact.forget();
        self.outbound.lose_touch(shared);
        self.inbound.forget_offer(shared);
        self.inbound.evict(shared, 0);
        (self.keys, self.view, self.heard_at, self.acquainted) = (None, View::default(), None, false);
        (self.asking, self.owed, self.withheld, self.unproven) = (None, None, None, Vec::new());
    }

    /// This office is back. Those that know it may have mail for it, and what it was asking is worth asking again.
    pub fn greet(&mut self) {
        self.wants_to_greet = self.acquainted || self.asking.is_some();
        if let Some(asking) = &mut self.asking {
            (asking.retry_at, asking.tries) = (Time::ZERO, 0);
        }
    }

    pub fn report_loss(&mut self, now: Time) {
        self.wants_to_report = self.heard_at.is_some_and(|at| now < at + REPORT_LIFE);
    }

    pub fn awaits_disk(&self, shared: &Shared) -> bool {
        self.withheld.is_some() || self.outbound.awaits_disk || self.inbound.awaits_disk(shared)
    }

    fn is_unreachable(&self) -> bool {
        self.asking.as_ref().is_some_and(|asking| asking.tries > TRIES)
    }

    pub fn activity(&self, now: Time, id: MessageId) -> Activity {
        match self.outbound.activity(now, id, &self.view) {
            Activity::Waiting(_) if self.keys.is_none() => Activity::Waiting(Reason::RecipientRevoked),
            Activity::Waiting(_) if self.asking.as_ref().is_some_and(|asking| asking.tries > 1) => {
                Activity::Waiting(Reason::RecipientUnreachable)
            }
            activity => activity,
        }
    }

    /// Takes a talk whose tag is good. `lane` leads back the way that it came.
    pub fn on_talk(&mut self, now: Time, shared: &mut Shared, talk: Talk, lane: Lane) {
        let owed = Owed { lane, lanes: talk.ask.max(FEW_LANES) };
        match self.contact.hear(shared.run, &talk) {
            Standing::Repeat => return,
            Standing::Unproven => {
                self.unproven.truncate(3);
                return self.unproven.insert(0, (talk.stamp, owed));
            }
            Standing::Adopted => {
                self.view = View::default();
                self.inbound.forget_offer(shared);
                self.outbound.meet(now, shared, talk.stamp.run);
            }
            Standing::Fresh => {}
        }
        if self.is_unreachable()
            || self.asking.as_ref().is_some_and(|asking| talk.echo.is_some_and(|echo| echo.count >= asking.first_count))
        {
            self.asking = None;
        }
        self.time_answer(now, shared, talk.echo.map_or(0, |echo| echo.count), lane);
        (self.heard_at, self.acquainted, self.report_sent) = (Some(now), true, talk.report_held);
        if talk.ask > 0 {
            self.owed = Some(owed);
        }
        if let Some(report) = talk.report {
            let is_news = report.version > self.view.report.version;
            self.view.take_report(report);
            if is_news {
                shared.links.compare(now, self.id, &self.view.report);
                self.outbound.top_up(shared, &self.view);
            }
            self.outbound.downlink.kbit_s = self.view.report.downlink_kbit_s.map(|rate| rate.max(8));
        }
        self.update_view(now, shared);
        if let Some(offer) = talk.offer {
            self.inbound.on_offer(now, shared, offer, talk.stamp);
        }
        if let Some(account) = talk.account {
            // Shares are still arriving, so the ask is behind them in a queue, and asking again would only add to it.
            if let Some(asking) =
                self.asking.as_mut().filter(|_| account.idle_ms < Account::STALL_MS && account.runs.is_empty())
            {
                (asking.retry_at, asking.tries) = (asking.retry_at.max(now + HEARTBEAT * 2), 1);
                if now >= asking.since + HEARTBEAT * 2 && account.arriving_kbit_s > 0 {
                    // Lost links look like a queue too, so two declared rates are believed to within a factor.
                    let declared = shared.links.uplink().kbit_s().min(self.outbound.downlink.kbit_s).unwrap_or(0);
                    let slowest = SLOWEST_KBIT_S.max(declared / MOST_SLOWDOWN);
                    self.outbound.downlink.measured_kbit_s = Some((account.arriving_kbit_s / 8 * 7).max(slowest));
                }
            }
            self.outbound.on_account(now, shared, &self.view, account, talk.stamp.count);
        }
    }

    fn time_answer(&mut self, now: Time, shared: &mut Shared, echoed: u64, lane: Lane) {
        if let Some((_, asked_at)) =
            self.timed_ask.take_if(|(count, _)| echoed >= *count).filter(|(count, _)| echoed == *count)
        {
            let round_trip = Routes { reach: &shared.links, theirs: &self.view.report }.delay(lane) * 2;
            shared.lateness.note_answer(now, self.id, (now - asked_at).saturating_sub(round_trip));
            // One late answer may only mean a pause or a cut, so it takes several to be believed.
            self.lag = (now - asked_at).min(self.lag * 2 + HEARTBEAT).min(LONGEST_LAG);
            if self.lag < HEARTBEAT {
                self.outbound.downlink.speed_up();
            }
        }
    }

    fn has_outlived_report(&self, now: Time) -> bool {
        self.heard_at.is_none_or(|at| now >= at + REPORT_LIFE) && !self.outbound.has_flights()
    }

    /// Frees what can be made again. An office may have a conversation with every other, and most are quiet.
    pub fn slim(&mut self, now: Time) {
        if self.has_outlived_report(now) && !self.outbound.has_work() {
            (self.view, self.usual_lanes) = (View::default(), None);
        }
        self.keys.iter_mut().for_each(Keys::slim);
        self.unproven.shrink_to_fit();
        self.inbound.slim();
        self.outbound.slim();
    }

    fn update_view(&mut self, now: Time, shared: &Shared) {
        if self.view.report.version > 0 && self.has_outlived_report(now) {
            self.view = View::default();
        }
        self.view.derive(shared, self.id);
        let has_card = shared.links.roster().office(self.id).is_some_and(|office| office.card.blocked.is_some());
        self.view.basis = match self.view.report.version {
            _ if self.is_unreachable() => Basis::Guess,
            0 if has_card && self.asking.as_ref().is_none_or(|asking| asking.tries <= 1) => Basis::Card,
            0 => Basis::Guess,
            _ => Basis::Report,
        };
    }

    /// Does all that is due, and returns when to be called again.
    pub fn step(&mut self, now: Time, shared: &mut Shared) -> Time {
        let inbound_due = self.inbound.step(now, shared);
        if self.keys.is_none() || !shared.links.is_usable() {
            self.outbound.ground(shared);
            return inbound_due;
        }
        if let Some((_, lanes, body)) = self.withheld.take_if(|(write, ..)| *write <= shared.writes_durable) {
            self.transmit(now, shared, &lanes, &body);
        }
        self.update_view(now, shared);
        let outbound_due = self.outbound.step(now, shared, &self.view);
        while now >= self.challenges.ready_at(TALK_BURST) && !self.unproven.is_empty() {
            let (stamp, owed) = self.unproven.remove(0);
            self.challenge(now, shared, stamp, owed);
        }
        if self.withheld.is_none() && now >= self.talk_at() {
            self.talk(now, shared);
        }
        let talk_due = if self.withheld.is_some() { Time::MAX } else { self.talk_at() };
        let challenge_due = if self.unproven.is_empty() { Time::MAX } else { self.challenges.ready_at(TALK_BURST) };
        inbound_due.min(outbound_due).min(talk_due).min(challenge_due)
    }

    pub fn send_shares(&mut self, now: Time, shared: &mut Shared, most: usize) -> usize {
        let Some(keys) = &self.keys else { return 0 };
        self.outbound.send(now, shared, &self.view, (keys.sending(), self.contact.count()), most)
    }

    fn ask_at(&self) -> Time {
        match &self.asking {
            Some(asking) => asking.retry_at,
            None if self.wants_to_greet => Time::ZERO,
            None => {
                let needs_report = self.view.basis != Basis::Report;
                self.outbound.poll_at(needs_report).min(self.inbound.ask_for_offer_at.unwrap_or(Time::MAX))
            }
        }
    }

    fn talk_at(&self) -> Time {
        let ready_at = self.talks.ready_at(TALK_BURST);
        if self.owed.is_some() || self.wants_to_report {
            return ready_at;
        }
        self.ask_at().min(self.inbound.receipt_at.unwrap_or(Time::MAX)).max(ready_at)
    }

    /// Answers a talk that may be a replay. The answer is fresh to its sender, and calls for one that is fresh here.
    fn challenge(&mut self, now: Time, shared: &mut Shared, stamp: Stamp, owed: Owed) {
        let talk = Talk {
            stamp: self.contact.next_stamp(shared.run),
            echo: Some(stamp),
            ask: owed.lanes,
            report_held: 0,
            report: Some(shared.links.report().clone()),
            offer: None,
            account: None,
        };
        let lanes = self.lanes(shared, Some(owed), owed.lanes, false);
        self.timed_ask.get_or_insert((talk.stamp.count, now));
        if let Some(body) = self.seal(talk) {
            self.challenges.charge(now, cost_on_link(body.len()) * lanes.len());
            self.transmit(now, shared, &lanes, &body);
        }
    }

    fn talk(&mut self, now: Time, shared: &mut Shared) {
        let owed = self.owed.take();
        let tries = (now >= self.ask_at()).then(|| self.asking.as_ref().map_or(0, |asking| asking.tries));
        if tries.is_some_and(|tries| tries >= TRIES) && self.outbound.is_empty() && owed.is_none() {
            // Only a greeting, and nobody is there.
            self.asking = None;
            return;
        }
        let many = Talk::MAX_LANES;
        let ask = tries.map_or(0, |tries| match tries {
            0 => FEW_LANES,
            _ if tries < TRIES || tries % 8 == 0 => many,
            _ => 1,
        });
        let width = owed.map_or(if ask == 0 { FEW_LANES } else { ask }, |owed| owed.lanes.max(ask));
        let lanes = self.lanes(shared, owed, width, tries.is_some_and(|tries| tries > 0));

        // A probe of an absent peer carries nothing, and a peer's first answer is a challenge that reads nothing.
        let echo = self.contact.adopted();
        let is_read = echo.is_some() && tries.is_none_or(|tries| tries < TRIES);
        let own_report = shared.links.report();
        let report = (is_read && self.report_sent != own_report.version).then(|| own_report.clone());
        self.report_sent = report.as_ref().map_or(self.report_sent, |report| report.version);
        let offer = (is_read && ask > 0 && !self.outbound.is_empty()).then(|| self.outbound.offer(shared));
        let has_receipt = self.inbound.receipt_at.is_some();
        let account =
            if owed.is_some() || has_receipt { self.inbound.account(now, shared, owed.is_some()) } else { None };
        let is_stalled = |account: &Account| account.partials.iter().flatten().any(|partial| partial.is_stalled());
        if account.as_ref().is_some_and(is_stalled) {
            shared.links.sweep(now);
        }
        let durable_at = account.as_ref().map_or(0, |_| self.inbound.last_write());
        let durable_at = durable_at.max(offer.as_ref().map_or(0, |_| self.outbound.last_write()));
        let stamp = self.contact.next_stamp(shared.run);
        self.wants_to_report = false;
        if let Some(tries) = tries {
            self.note_ask(now, shared, stamp.count, tries, &lanes);
        }
        let talk = Talk { stamp, echo, ask, report_held: self.view.report.version, report, offer, account };
        let is_idle = ask == 0 && owed.is_none() && talk.report.is_none() && talk.account.is_none();
        let Some(body) = self.seal(talk).filter(|_| !is_idle) else { return };
        self.talks.charge(now, cost_on_link(body.len()) * lanes.len());
        if durable_at > shared.writes_durable {
            self.withheld = Some((durable_at, lanes, body));
        } else {
            self.transmit(now, shared, &lanes, &body);
        }
    }

    fn note_ask(&mut self, now: Time, shared: &mut Shared, count: u64, tries: u32, lanes: &[Lane]) {
        let (first_count, since) =
            self.asking.as_ref().map_or((count, now), |asking| (asking.first_count, asking.since));
        let routes = Routes { reach: &shared.links, theirs: &self.view.report };
        let slowest = lanes.iter().map(|lane| routes.delay(*lane)).max().unwrap_or_default();
        let unknown = if self.view.report.version == 0 { UNKNOWN_DISTANCE } else { Time::ZERO };
        let queues = shared.links.uplink().free_at().saturating_sub(now) + shared.lateness.at(now) * 3 / 2;
        let answer_time = slowest * 5 / 2 + unknown + ANSWER_GRACE + queues;
        let pause = if tries < TRIES {
            backoff(answer_time, tries.saturating_sub(1), Time::from_secs(5)).max(self.lag * 5 / 4)
        } else {
            let longest = if self.acquainted { LONGEST_PROBE_OF_ACQUAINTANCE } else { LONGEST_PROBE_OF_STRANGER };
            jitter(&mut shared.rng, ((now - since) / 20).clamp(Time::from_secs(2), longest)).max(answer_time)
        };
        self.asking = Some(Asking { first_count, since, tries: tries + 1, retry_at: now + pause });
        self.timed_ask.get_or_insert((count, now));
        (self.wants_to_greet, self.inbound.ask_for_offer_at) = (false, None);
        if tries == 0 {
            self.outbound.note_poll(now);
        } else if tries == TRIES {
            self.outbound.lose_touch(shared);
        }
    }

    fn lanes(&mut self, shared: &mut Shared, owed: Option<Owed>, count: u8, searching: bool) -> Vec<Lane> {
        let is_routine = !searching && count == FEW_LANES;
        let versions = self.view.versions(shared);
        let usual = self.usual_lanes.take().filter(|(picked_with, _)| is_routine && *picked_with == versions);
        let usual = usual.map(|(_, lanes)| lanes).unwrap_or_default();
        let mut lanes: Vec<Lane> = owed.map(|owed| owed.lane).into_iter().collect();
        lanes.retain(|lane| shared.links.is_live(lane.first));
        let routes = Routes { reach: &shared.links, theirs: &self.view.report };
        let is_apart = |lane: &&Lane| lanes.iter().all(|taken| taken.last().operator != lane.last().operator);
        let reused: Vec<Lane> = usual.iter().filter(is_apart).take(usize::from(count) - lanes.len()).copied().collect();
        lanes.extend(reused);
        routes.fill_talk_lanes(&mut lanes, usize::from(count), searching || count > FEW_LANES, &mut shared.rng);
        if is_routine && shared.rng.u8(..LANE_REUSES) > 0 {
            self.usual_lanes = Some((versions, if usual.is_empty() { lanes.clone() } else { usual }));
        }
        lanes
    }

    fn seal(&self, talk: Talk) -> Option<Vec<u8>> {
        Some(Body::Talk(Box::new(talk)).seal(self.keys.as_ref()?.sending()))
    }

    fn transmit(&self, now: Time, shared: &mut Shared, lanes: &[Lane], body: &[u8]) {
        for lane in lanes {
            let frame = Frame::Forward { to: self.id, via: lane.second, body }.encode();
            shared.counters.sent_bytes.control += shared.send(now, lane.first, self.id, frame) as u64;
        }
    }
}
