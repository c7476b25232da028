//! Finds silent relays. Every doubt enters by [`FailureDetector::suspect`], and is settled by a ping.
//!
//! A late pong may only mean a full access link. It counts against its relay once later pings have been answered, by
//! more relays than there are jammers, since those can answer a ping that is still in the queue.
//!
//! Late is not dead. While relays of many operators answer late, the detector waits longer, and pings only as much as
//! the budget allows.

use super::budget::{Budget, Purpose};
use super::delay::Delay;
use super::table::{LinkTable, SlotLink, State};
use crate::Time;
use crate::links::{Links, jitter};
use crate::tuning::LinkTuning;
use rustc_hash::FxHashMap;
use splitmesh_flow::{End, OperatorId, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// Up to this many pings of one instant count as sent together, and so are compared with each other.
const BATCH: usize = 16;
/// The frames that a doubt costs.
const PING_AND_PONG: usize = 2;

/// Why links are in doubt.
pub(super) enum Suspicion {
    /// The office wants an answer from this one, for its own reasons.
    Question(Slot),
    /// Shares that went by these have not arrived.
    LostShares(Vec<Slot>),
    /// Shares are missing, and it is not known whose.
    MissingShares,
    /// A peer should have links to these, and has not. Its word alone counts for nothing.
    Hearsay(Vec<Slot>),
}

#[derive(Clone, Copy)]
pub(super) struct Loss {
    pub slot: Slot,
    /// When the ping that found it was sent. None if the relay closed the link unprompted.
    pub pinged_at: Option<Time>,
}

/// A link has one at a time.
#[derive(Clone, Copy)]
struct Ping {
    sent_at: Time,
    /// Its place in the order of the office's pings.
    rank: u64,
    /// It was sent to measure the access link.
    is_probe: bool,
    doubt: Doubt,
    /// The detector's, when it was sent.
    allowance: Time,
}

/// What it means that a pong has not come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Doubt {
    /// Nothing: it only measures, and may be behind a share that TCP is sending again.
    None,
    /// Since then, it may mean a dead relay or a full access link.
    Raised(Time),
    /// Later pings have been answered, by more relays than there are jammers, and the slowest was held up by `lag`.
    Overtaken { raised_at: Time, lag: Time },
}

/// A ping that was answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Answer {
    rank: u64,
    slot: Slot,
    /// How much longer than usual it took.
    lag: Time,
}

pub(super) struct FailureDetector {
    tuning: LinkTuning,
    /// [Beats](super::rest) stand in for its rounds of pings.
    pub rests: bool,
    pings: FxHashMap<Slot, Ping>,
    /// The newest rank, when it was first given, and to how many pings.
    batch: (u64, Time, usize),
    /// The pings that are in doubt, by rank.
    doubted: BTreeSet<(u64, Slot)>,
    /// The highest ranks that have been answered, one for each relay.
    answers: Vec<Answer>,
    delay: Delay,
    /// What every pong is allowed for that.
    allowance: Time,
    /// The office's. It is here since its prices follow that delay too.
    pub budget: Budget,
    heard_at: Time,
    /// When the office first heard a relay after it took itself to be cut off. The end of time while it is.
    cut_ended_at: Time,
    /// When the first probe that nothing has followed left.
    unanswered_since: Option<Time>,
    /// Each with when it was found, and those that nothing has been done about.
    recent_losses: BTreeMap<Slot, Time>,
    fresh_losses: Vec<Loss>,
    /// Those that have been found since the last search began.
    unsearched: BTreeMap<Slot, Time>,
    /// The operator whose links have just been closing unprompted, and until when that counts.
    closing: Option<(OperatorId, Time)>,
    /// When hearsay may next have each slot pinged.
    next_hearsay: FxHashMap<Slot, Time>,
    next_check: Time,
    next_round: Time,
    next_comparison: Time,
    next_sweep: Time,
    /// When every link was last pinged on account of losses, and when all those pings will have been judged.
    search: Option<(Time, Time)>,
    /// Which operator was pinged last.
    turn: usize,
    rng: fastrand::Rng,
}

impl FailureDetector {
    pub fn new(tuning: LinkTuning, seed: u64) -> Self {
        Self {
            tuning,
            rests: false,
            pings: FxHashMap::default(),
            batch: Default::default(),
            doubted: BTreeSet::new(),
            answers: Vec::new(),
            allowance: Time::ZERO,
            budget: Budget::new(tuning.budget),
            delay: Delay::default(),
            heard_at: Time::ZERO,
            cut_ended_at: Time::ZERO,
            unanswered_since: None,
            recent_losses: BTreeMap::new(),
            fresh_losses: Vec::new(),
            unsearched: BTreeMap::new(),
            closing: None,
            next_hearsay: FxHashMap::default(),
            next_check: Time::ZERO,
            next_round: Time::ZERO,
            next_comparison: Time::ZERO,
            next_sweep: Time::ZERO,
            search: None,
            turn: 0,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn due(&self) -> Time {
        if self.fresh_losses.is_empty() { self.next_check } else { Time::ZERO }
    }

    /// When the ping that the slot has yet to answer was sent.
    pub fn pinged_at(&self, slot: Slot) -> Option<Time> {
        self.pings.get(&slot).map(|ping| ping.sent_at)
    }

    pub fn allowance(&self) -> Time {
        self.allowance
    }

    /// How long a link's pong may take, unless relays are late.
    pub fn patience(&self, entry: &SlotLink) -> Time {
        self.patience_for(entry.round_trip.unwrap_or_default())
    }

    fn patience_for(&self, round_trip: Time) -> Time {
        round_trip * 3 / 2 + self.tuning.ping_grace
    }

    /// Whether a pong that took `lag` longer than usual is about as prompt as others have lately been.
    pub fn is_prompt(&self, lag: Time) -> bool {
        let common = self.answers.iter().map(|answer| answer.lag).min().unwrap_or_default();
        lag <= common * 2 + self.allowance / 2 + self.tuning.ping_grace
    }

    pub fn suspect(&mut self, now: Time, suspicion: Suspicion, table: &LinkTable, links: &mut Links) {
        let heard_at = |slot: &Slot| table.get(*slot).map(|entry| entry.heard_at);
        let since = self.quiet_since(now);
        let slots = match suspicion {
            Suspicion::Question(slot) => {
                self.ping(now, slot, table, links);
                return;
            }
            Suspicion::LostShares(slots) => {
                let is_trusted = |slot: &Slot| table.get(*slot).is_some_and(SlotLink::is_trusted);
                let lost: BTreeSet<_> = slots.into_iter().filter(is_trusted).collect();
                let mut slots = self.afford(now, lost.iter().copied().collect(), since, table);
                if outside_largest_operator(lost.iter().copied()) > links.jammers() * 2 {
                    let others = table.ends().iter().map(|end| end.slot).filter(|slot| !lost.contains(slot));
                    slots.extend(self.afford(now, others.collect(), since, table));
                }
                slots
            }
            Suspicion::MissingShares if now < self.next_sweep => return,
            Suspicion::MissingShares => {
                self.next_sweep = now + self.tuning.stuck_pause;
                let latest = |ends: &[End]| ends.iter().map(|end| end.slot).max_by_key(heard_at);
                self.afford(now, table.ends_by_operator().filter_map(latest).collect(), since, table)
            }
            Suspicion::Hearsay(mut slots) => {
                let (quiet, pause) = (self.tuning.ping_grace * 2, self.tuning.retry.longest);
                slots.retain(|slot| {
                    let next = self.next_hearsay.entry(*slot).or_default();
                    let is_due = heard_at(slot).is_some_and(|at| now >= (*next).max(at + quiet))
                        && table.get(*slot).is_some_and(SlotLink::is_trusted)
                        && self.pings.get(slot).is_none_or(|ping| ping.doubt == Doubt::None)
                        && self.budget.take(now, Purpose::Warning, 1);
                    *next = if is_due { now + pause } else { *next };
                    is_due
                });
                slots
            }
        };
        self.ping_unheard(now, slots, since, table, links);
    }

    /// A link that has spoken since then needs no ping.
    fn quiet_since(&self, now: Time) -> Time {
        now.saturating_sub(self.tuning.ping_grace + self.allowance / 2)
    }

    /// Those that the budget has room for, the longest quiet first.
    fn afford(&mut self, now: Time, slots: Vec<Slot>, since: Time, table: &LinkTable) -> Vec<Slot> {
        let heard_at = |slot: Slot| Some((table.get(slot).filter(|entry| entry.is_trusted())?.heard_at, slot));
        let undoubted = slots.into_iter().filter(|slot| !self.is_in_doubt(*slot)).filter_map(heard_at);
        let quiet: BTreeSet<_> = undoubted.filter(|(at, _)| *at <= since).collect();
        quiet
            .into_iter()
            .map(|(_, slot)| slot)
            .take_while(|_| self.budget.take(now, Purpose::Rerouting, PING_AND_PONG))
            .collect()
    }

    /// Links that are really lost bound these pings, unless relays are so late that live ones are taken for lost.
    fn afford_if_strained(&mut self, now: Time, slots: Vec<Slot>, since: Time, table: &LinkTable) -> Vec<Slot> {
        if self.budget.is_strained() { self.afford(now, slots, since, table) } else { slots }
    }

    /// Sends a ping that only measures, and will leave the office at `leaves_at`. The link must have none out.
    pub fn probe(&mut self, now: Time, slot: Slot, leaves_at: Time, table: &LinkTable, links: &mut Links) {
        self.send_ping(now, slot, true, table, links);
        let since = *self.unanswered_since.get_or_insert(leaves_at);
        self.next_check = self.next_check.min(since + self.tuning.probe_wait());
    }

    /// Its relays were out and are prompt again, so their late pongs say nothing of how long to wait for the next.
    pub fn on_outage_ended(&mut self, operator: OperatorId) {
        self.delay.forget(operator);
    }

    pub fn on_new_link(&mut self, slot: Slot) {
        self.pings.remove(&slot);
    }

    /// A relay that has lost power resets a link only when it is used, so a ping may have found that. Among links that
    /// close unprompted, a ping that happened to be out has found nothing.
    pub fn on_closed(&mut self, now: Time, slot: Slot, was_live: bool) {
        let pinged_at = self.pings.remove(&slot).map(|ping| ping.sent_at);
        if was_live && pinged_at.is_none() {
            self.closing = Some((slot.operator, now + self.tuning.probe_wait()));
        }
        let pinged_at =
            pinged_at.filter(|_| self.closing.is_none_or(|(it, until)| it != slot.operator || now >= until));
        self.fresh_losses.extend(was_live.then_some(Loss { slot, pinged_at }));
    }

    pub fn on_heard(&mut self, now: Time) {
        (self.heard_at, self.unanswered_since, self.cut_ended_at) = (now, None, self.cut_ended_at.min(now));
    }

    /// For the answer to the slot's ping, which took `lag` longer than usual.
    pub fn on_pong(&mut self, now: Time, slot: Slot, lag: Time, table: &LinkTable, jammers: usize) {
        let Some(ping) = self.pings.remove(&slot) else { return };
        // Pongs that a cut has held up say nothing of the next ones. Not every cut is noticed, so long delays are believed
        // by steps, and one longer than any that is allowed for was an outage. A cut lets no pong overtake another.
        if ping.sent_at >= self.cut_ended_at && lag < self.tuning.memory + ping.allowance {
            let trailed = match ping.doubt {
                Doubt::Overtaken { lag: others_lag, .. } => lag.saturating_sub(others_lag),
                _ if table.get(slot).is_some_and(|it| !it.is_trusted() || it.since > ping.sent_at) => lag,
                _ => Time::ZERO,
            };
            let step = trailed.clamp(self.tuning.ping_grace, self.tuning.timeout.max(self.tuning.ping_grace));
            let late = lag.min(ping.allowance + step).min(self.tuning.memory);
            self.delay.note(slot, late, now + self.tuning.timeout * 2 + late * 2, jammers);
            self.review_delay(now, table, jammers);
        }
        self.doubted.remove(&(ping.rank, slot));
        // A probe that was put in doubt later has a rank from then, and says nothing of the pings in between.
        if !ping.is_probe || ping.doubt == Doubt::None {
            self.overtake_earlier_pings(Answer { rank: ping.rank, slot, lag }, jammers + 1);
        }
    }

    /// Marks silent links in the table, and returns the links that have been lost since the last call.
    pub fn advance(&mut self, now: Time, table: &mut LinkTable, links: &mut Links) -> Vec<Loss> {
        if now >= self.next_check {
            self.check(now, table, links);
        }
        let mut losses = std::mem::take(&mut self.fresh_losses);
        if !losses.is_empty() {
            self.look_for_more(now, &mut losses, table, links);
        }
        losses
    }

    /// Puts the slot in doubt until it answers. Returns false if it is already, or has no link.
    fn ping(&mut self, now: Time, slot: Slot, table: &LinkTable, links: &mut Links) -> bool {
        let Some(entry) = table.get(slot).filter(|entry| entry.shunned_until.is_none()) else { return false };
        if !self.pings.contains_key(&slot) {
            self.send_ping(now, slot, false, table, links);
        }
        let (rank, patience) = (self.next_rank(now), self.patience(entry));
        let ping = self.pings.get_mut(&slot).filter(|ping| entry.is_trusted() && ping.doubt == Doubt::None);
        let Some(ping) = ping else { return false };
        (ping.doubt, ping.rank) = (Doubt::Raised(now), rank);
        self.doubted.insert((rank, slot));
        self.next_check = self.next_check.min(now + patience);
        true
    }

    fn send_ping(&mut self, now: Time, slot: Slot, is_probe: bool, table: &LinkTable, links: &mut Links) {
        let Some(link) = table.get(slot).and_then(SlotLink::link) else { return };
        let rank = self.next_rank(now);
        self.pings.insert(slot, Ping { sent_at: now, rank, is_probe, doubt: Doubt::None, allowance: self.allowance });
        self.batch.2 += 1;
        links.ping(now, link);
    }

    fn next_rank(&mut self, now: Time) -> u64 {
        let (rank, at, count) = self.batch;
        if at != now || count >= BATCH {
            self.batch = (rank + 1, now, 0);
        }
        self.batch.0
    }

    /// Pings those of `slots` that have said nothing after `since`, and others to compare them with.
    fn ping_unheard(&mut self, now: Time, slots: Vec<Slot>, since: Time, table: &LinkTable, links: &mut Links) {
        let is_unheard =
            |slot: &Slot| table.get(*slot).is_some_and(|entry| entry.is_trusted() && entry.heard_at <= since);
        let pinged: Vec<_> =
            slots.into_iter().filter(is_unheard).filter(|it| self.ping(now, *it, table, links)).collect();
        // Those of one operator may well have died together.
        let operators: BTreeSet<_> = pinged.iter().map(|slot| slot.operator).collect();
        if operators.is_empty() || self.allowance >= self.tuning.ping_grace {
            return;
        }
        if outside_largest_operator(pinged.into_iter()) > links.jammers() {
            self.ping_last_heard(now, table, links);
        } else {
            self.ping_for_comparison(now, operators.len() - 1, now, table, links);
        }
    }

    /// So many suspects may all be dead, and overtake no ping. They are compared with the links likeliest to be live.
    fn ping_last_heard(&mut self, now: Time, table: &LinkTable, links: &mut Links) {
        let undoubted = table.ends().iter().map(|end| end.slot).filter(|slot| !self.pings.contains_key(slot));
        let heard: BTreeSet<_> = undoubted.filter_map(|slot| Some((table.get(slot)?.heard_at, slot))).collect();
        for (_, slot) in heard.into_iter().rev().take(2 * links.jammers() + 1) {
            self.budget.charge(now, PING_AND_PONG);
            self.ping(now, slot, table, links);
        }
    }

    /// Brings the pings that may overtake a doubted one to a quorum and one to spare, or else adds one, since
    /// those `under_way` may be dead too. The longer a doubt has lasted `since`, the likelier that all are only late.
    fn ping_for_comparison(&mut self, now: Time, under_way: usize, since: Time, table: &LinkTable, links: &mut Links) {
        if now >= self.next_comparison {
            self.next_comparison =
                now + (self.tuning.ping_grace * 2).max((now - since) / 2).max(self.budget.delay() * 2);
            // One always goes, or a doubt could never end.
            let is_poor = !self.budget.allows(now, Purpose::Rerouting) && self.budget.is_strained();
            for _ in 0..if is_poor { 1 } else { (links.jammers() + 2).saturating_sub(under_way).max(1) } {
                self.budget.charge(now, PING_AND_PONG);
                self.ping_next_operator(now, table, links);
            }
        }
    }

    /// Takes the link that has been quiet longest.
    fn ping_next_operator(&mut self, now: Time, table: &LinkTable, links: &mut Links) {
        let operators: Vec<_> = table.ends_by_operator().collect();
        let quietest = |turn: usize| {
            let undoubted = operators[turn % operators.len()].iter().filter_map(|end| {
                let entry = table.get(end.slot).filter(|entry| !entry.guesses)?;
                (!self.is_in_doubt(end.slot)).then_some((entry.heard_at, end.slot))
            });
            Some((turn, undoubted.min()?.1))
        };
        if let Some((turn, slot)) = (self.turn + 1..).take(operators.len()).find_map(quietest) {
            self.turn = turn;
            self.ping(now, slot, table, links);
        }
    }

    fn overtake_earlier_pings(&mut self, answer: Answer, quorum: usize) {
        self.answers.retain(|other| other.slot != answer.slot);
        self.answers.push(answer);
        self.answers.sort_unstable_by(|a, b| b.cmp(a));
        self.answers.truncate(quorum);
        let Some(&Answer { rank: passed, .. }) = self.answers.get(quorum - 1) else { return };
        let lag = self.answers.iter().map(|answer| answer.lag).max().unwrap_or_default();
        for (_, slot) in self.doubted.iter().take_while(|(rank, _)| *rank <= passed) {
            if let Some(ping) = self.pings.get_mut(slot)
                && let Doubt::Raised(raised_at) = ping.doubt
                && ping.rank <= passed
            {
                ping.doubt = Doubt::Overtaken { raised_at, lag };
            }
        }
    }

    fn review_delay(&mut self, now: Time, table: &LinkTable, jammers: usize) {
        let late = self.delay.estimate(now, jammers);
        self.budget.follow(now, table.len(), late);
        self.allowance = self.tuning.allowance(late);
    }

    fn check(&mut self, now: Time, table: &mut LinkTable, links: &mut Links) {
        let tuning = self.tuning;
        // An office that is late for this may be as late in reading its pongs.
        let own_lateness = now - std::mem::replace(&mut self.next_check, Time::MAX);
        if now >= self.next_round
            || self.unanswered_since.take_if(|since| now >= *since + tuning.probe_wait()).is_some()
        {
            self.next_round = now + jitter(&mut self.rng, tuning.ping_interval);
            if !self.rests {
                self.ping_next_operator(now, table, links);
            }
        }
        self.review_delay(now, table, links.jammers());
        let allowance = self.allowance.max(own_lateness * 2);
        let mut unmatched: Option<(u64, Time)> = None;
        for (rank, slot) in std::mem::take(&mut self.doubted) {
            if self.judge(now, rank, slot, allowance, table, links) {
                let since = self.pinged_at(slot).unwrap_or(now);
                unmatched = Some((rank, unmatched.map_or(since, |(_, first)| first)));
            }
        }
        if let Some((rank, since)) = unmatched {
            let later = self.doubted.iter().filter(|(other, _)| *other > rank).count();
            self.ping_for_comparison(now, later, since, table, links);
        }
        self.search_if_due(now, self.quiet_since(now), table, links);
        let silence_ends = self.unanswered_since.map_or(Time::MAX, |since| since + tuning.probe_wait());
        self.next_check = self.next_check.min(self.next_round).min(silence_ends);
    }

    /// Returns whether it is overdue, and wants later pings to be compared with.
    fn judge(
        &mut self,
        now: Time,
        rank: u64,
        slot: Slot,
        allowance: Time,
        table: &mut LinkTable,
        links: &mut Links,
    ) -> bool {
        let tuning = self.tuning;
        let Some(entry) = table.get(slot).filter(|entry| entry.is_trusted()) else { return false };
        let (raised_at, lag) = match self.pings.get(&slot).filter(|ping| ping.rank == rank).map(|ping| ping.doubt) {
            Some(Doubt::Raised(at)) => (at, None),
            Some(Doubt::Overtaken { raised_at, lag }) => (raised_at, Some(lag)),
            Some(Doubt::None) | None => return false,
        };
        let patience = self.patience(entry);
        let overdue_at = entry.heard_at.max(raised_at + lag.unwrap_or_default()) + patience;
        if now >= self.heard_at.max(raised_at) + tuning.timeout.max(patience * 2) + allowance {
            give_up_quiet_links(now, self.heard_at, table, links);
            self.cut_ended_at = Time::MAX;
            return false;
        }
        // Jammers alone can keep an office from hearing nothing.
        if now >= raised_at + tuning.memory + allowance {
            let since = now - tuning.memory;
            if table.iter().filter(|(_, other)| other.heard_at > since).nth(links.jammers()).is_none() {
                give_up_quiet_links(now, since, table, links);
            }
        }
        if now >= overdue_at + allowance && lag.is_some() {
            table.on_silence(now, slot);
            self.fresh_losses.push(Loss { slot, pinged_at: Some(raised_at) });
            return false;
        }
        self.doubted.insert((rank, slot));
        self.next_check = self.next_check.min(overdue_at.max(now + tuning.check_pause()));
        now >= overdue_at + allowance && lag.is_none()
    }

    /// Links seldom fail alone. Once more of an operator's are silent than jammers could fake, and none has spoken,
    /// so are the rest. Relays that close their own links need no looking for.
    fn look_for_more(&mut self, now: Time, losses: &mut Vec<Loss>, table: &mut LinkTable, links: &mut Links) {
        let found: BTreeMap<_, _> =
            losses.iter().filter_map(|loss| Some((loss.slot.operator, loss.pinged_at?))).collect();
        let Some(&since) = found.values().min() else { return };
        self.recent_losses.retain(|_, at| now < *at + self.tuning.memory);
        self.recent_losses.extend(losses.iter().filter(|loss| loss.pinged_at.is_some()).map(|loss| (loss.slot, now)));
        self.unsearched.extend(losses.iter().filter(|loss| loss.pinged_at.is_some()).map(|loss| (loss.slot, now)));
        let (quorum, mut suspects) = (links.jammers() + 1, Vec::new());
        for (&operator, &pinged_at) in &found {
            let siblings = table.slots_where(|slot, entry| slot.operator == operator && entry.is_live());
            let is_silent = |slot: &Slot| table.get(*slot).is_some_and(|entry| matches!(entry.state, State::Silent(_)));
            let silent = self.recent_losses.keys().filter(|slot| slot.operator == operator && is_silent(slot)).count();
            if silent == 0 || siblings.iter().any(|slot| table.get(*slot).is_some_and(|it| it.heard_at > pinged_at)) {
                suspects.extend(siblings);
            } else if silent >= quorum {
                siblings.iter().for_each(|slot| table.on_silence(now, *slot));
                losses.extend(siblings.into_iter().map(|slot| Loss { slot, pinged_at: Some(pinged_at) }));
                self.recent_losses.retain(|slot, _| slot.operator != operator);
                self.budget.refund(now, quorum * 2 * PING_AND_PONG);
            } else {
                let (doubted, others): (Vec<_>, Vec<_>) =
                    siblings.into_iter().partition(|slot| self.is_in_doubt(*slot));
                suspects.extend(self.rng.choose_multiple(others, quorum.saturating_sub(silent + doubted.len())));
            }
        }
        let suspects = self.afford_if_strained(now, suspects, since, table);
        self.ping_unheard(now, suspects, since, table, links);
        self.search_if_due(now, since, table, links);
    }

    /// Pings every link that is unheard `since`. An outage may still be spreading, so a search that finds one is followed by another. Each
    /// is paid for by links that are really lost. Scattered losses get a search only now and then.
    fn search_if_due(&mut self, now: Time, since: Time, table: &LinkTable, links: &mut Links) {
        let (jammers, memory) = (links.jammers(), self.tuning.memory);
        self.unsearched.retain(|_, at| now < *at + memory);
        let operators: BTreeSet<_> = self.recent_losses.keys().map(|slot| slot.operator).collect();
        let are_scattered = self.recent_losses.len() > jammers
            && operators.len() > 2
            && self.recent_losses.values().any(|at| *at == now)
            && self.search.is_none_or(|(began, _)| now >= began + memory);
        let has_outage = outside_largest_operator(self.unsearched.keys().copied()) > jammers * 2;
        // While those that were given up turn out to be late, a search would only add to their load.
        if !(are_scattered || has_outage) || self.budget.delay() >= self.tuning.probe_wait() {
            return;
        }
        if let Some((_, ends_at)) = self.search.filter(|(_, ends_at)| now < *ends_at) {
            self.next_check = self.next_check.min(ends_at);
            return;
        }
        let slots: Vec<_> = table.ends().iter().map(|end| end.slot).collect();
        let farthest = Time::from_millis(table.site_delays().values().max().map_or(0, |delay| u64::from(*delay) * 2));
        self.search =
            Some((now, now + self.patience_for(farthest).min(self.tuning.timeout) + self.tuning.check_pause()));
        self.unsearched.clear();
        if has_outage && !self.budget.is_strained() {
            self.budget.refund(now, slots.len() * PING_AND_PONG);
        }
        let slots = self.afford_if_strained(now, slots, since, table);
        self.ping_unheard(now, slots, since, table, links);
    }

    fn is_in_doubt(&self, slot: Slot) -> bool {
        self.pings.get(&slot).is_some_and(|ping| ping.doubt != Doubt::None)
    }
}

/// The losses that one operator does not account for. Twice the jammers is more than they and a few lost packets do.
fn outside_largest_operator(lost: impl Iterator<Item = Slot>) -> usize {
    let mut by_operator = BTreeMap::new();
    lost.for_each(|slot| *by_operator.entry(slot.operator).or_default() += 1);
    by_operator.values().sum::<usize>() - by_operator.values().max().unwrap_or(&0)
}

/// The office is cut off. They get no ping, which would only start TCP backing off.
fn give_up_quiet_links(now: Time, since: Time, table: &mut LinkTable, links: &mut Links) {
    table.slots_where(|_, entry| entry.heard_at <= since).into_iter().for_each(|slot| table.on_cut(now, slot, links));
}
