//! Finds silent relays. Every doubt enters by [`FailureDetector::suspect`], and is settled by a ping.
//!
//! A late pong may only mean a full access link. It counts against its relay once later pings have been answered, by
//! more relays than there are jammers, since those can answer a ping that is still in the queue.

use super::lateness::Lateness;
use super::table::{LinkTable, SlotLink, State};
use crate::Time;
use crate::links::{Links, jitter};
use crate::tuning::LivenessTuning;
use rustc_hash::FxHashMap;
use splitmesh_flow::{End, OperatorId, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// Up to this many pings of one instant count as sent together, and so are compared with each other.
const BATCH: usize = 16;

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

pub(super) struct FailureDetector {
    tuning: LivenessTuning,
    pings: FxHashMap<Slot, Ping>,
    /// The newest rank, when it was first given, and to how many pings.
    batch: (u64, Time, usize),
    /// The pings that are in doubt, by rank.
    doubted: BTreeSet<(u64, Slot)>,
    /// The highest ranks that have been answered, one for each relay, with how long each was held up.
    answers: Vec<(u64, Slot, Time)>,
    /// By how much pongs have trailed those of later pings.
    lateness: Lateness,
    heard_at: Time,
    /// When the first probe that nothing has followed left.
    unanswered_since: Option<Time>,
    /// Each with when it was found, and those that nothing has been done about.
    recent_losses: BTreeMap<Slot, Time>,
    fresh_losses: Vec<Loss>,
    /// The operator whose links have just been closing unprompted, and until when that counts.
    closing: Option<(OperatorId, Time)>,
    /// When hearsay may next have each slot pinged.
    next_hearsay: FxHashMap<Slot, Time>,
    next_check: Time,
    next_round: Time,
    next_comparison: Time,
    next_sweep: Time,
    /// Which operator was pinged last.
    turn: usize,
    rng: fastrand::Rng,
}

impl FailureDetector {
    pub fn new(tuning: LivenessTuning, seed: u64) -> Self {
        Self {
            tuning,
            pings: FxHashMap::default(),
            batch: Default::default(),
            doubted: BTreeSet::new(),
            answers: Vec::new(),
            lateness: Lateness::default(),
            heard_at: Time::ZERO,
            unanswered_since: None,
            recent_losses: BTreeMap::new(),
            fresh_losses: Vec::new(),
            closing: None,
            next_hearsay: FxHashMap::default(),
            next_check: Time::ZERO,
            next_round: Time::ZERO,
            next_comparison: Time::ZERO,
            next_sweep: Time::ZERO,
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

    /// How long a link's pong may take.
    pub fn patience(&self, entry: &SlotLink) -> Time {
        entry.round_trip.unwrap_or_default() * 3 / 2 + self.tuning.ping_grace
    }

    pub fn suspect(&mut self, now: Time, suspicion: Suspicion, table: &LinkTable, links: &mut Links) {
        let heard_at = |slot: &Slot| table.get(*slot).map(|entry| entry.heard_at);
        let slots = match suspicion {
            Suspicion::Question(slot) => {
                self.ping(now, slot, table, links);
                return;
            }
            Suspicion::LostShares(slots) => slots,
            Suspicion::MissingShares if now < self.next_sweep => return,
            Suspicion::MissingShares => {
                self.next_sweep = now + self.tuning.sweep_pause;
                let latest = |ends: &[End]| ends.iter().map(|end| end.slot).max_by_key(heard_at);
                table.ends_by_operator().filter_map(latest).collect()
            }
            Suspicion::Hearsay(mut slots) => {
                let (quiet, pause) = (self.tuning.ping_grace * 2, self.tuning.hearsay_pause);
                slots.retain(|slot| {
                    let next = self.next_hearsay.entry(*slot).or_default();
                    let is_due = heard_at(slot).is_some_and(|at| now >= (*next).max(at + quiet));
                    *next = if is_due { now + pause } else { *next };
                    is_due
                });
                slots
            }
        };
        self.ping_unheard(now, slots, now.saturating_sub(self.tuning.ping_grace), table, links);
    }

    /// Sends a ping that only measures, and will leave the office at `leaves_at`. The link must have none out.
    pub fn probe(&mut self, now: Time, slot: Slot, leaves_at: Time, table: &LinkTable, links: &mut Links) {
        self.send_ping(now, slot, true, table, links);
        let since = *self.unanswered_since.get_or_insert(leaves_at);
        self.next_check = self.next_check.min(since + self.tuning.probe_wait);
    }

    pub fn on_new_link(&mut self, slot: Slot) {
        self.pings.remove(&slot);
    }

    /// A relay that has lost power resets a link only when it is used, so a ping may have found that. Among links that
    /// close unprompted, a ping that happened to be out has found nothing.
    pub fn on_closed(&mut self, now: Time, slot: Slot, was_live: bool) {
        let pinged_at = self.pings.remove(&slot).map(|ping| ping.sent_at);
        if was_live && pinged_at.is_none() {
            self.closing = Some((slot.operator, now + self.tuning.probe_wait));
        }
        let pinged_at =
            pinged_at.filter(|_| self.closing.is_none_or(|(it, until)| it != slot.operator || now >= until));
        self.fresh_losses.extend(was_live.then_some(Loss { slot, pinged_at }));
    }

    pub fn on_heard(&mut self, now: Time) {
        (self.heard_at, self.unanswered_since) = (now, None);
    }

    /// For the answer to the slot's ping, which took `lag` longer than usual.
    pub fn on_pong(&mut self, now: Time, slot: Slot, lag: Time, jammers: usize) {
        let Some(ping) = self.pings.remove(&slot) else { return };
        if let Doubt::Overtaken { lag: others_lag, .. } = ping.doubt {
            // Those that a cut has held up say nothing of the next ones.
            let late = lag.saturating_sub(others_lag).min(self.tuning.most_lateness);
            self.lateness.note(now, slot, late, self.tuning.memory);
        }
        self.doubted.remove(&(ping.rank, slot));
        // A probe that was put in doubt later has a rank from then, and says nothing of the pings in between.
        if !ping.is_probe || ping.doubt == Doubt::None {
            self.overtake_earlier_pings((ping.rank, slot, lag), jammers + 1);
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
        let ping = self.pings.get_mut(&slot).filter(|ping| entry.is_live() && ping.doubt == Doubt::None);
        let Some(ping) = ping else { return false };
        (ping.doubt, ping.rank) = (Doubt::Raised(now), rank);
        self.doubted.insert((rank, slot));
        self.next_check = self.next_check.min(now + patience);
        true
    }

    fn send_ping(&mut self, now: Time, slot: Slot, is_probe: bool, table: &LinkTable, links: &mut Links) {
        let Some(link) = table.get(slot).and_then(SlotLink::link) else { return };
        let rank = self.next_rank(now);
        self.pings.insert(slot, Ping { sent_at: now, rank, is_probe, doubt: Doubt::None });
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
        let is_unheard = |slot: &Slot| table.get(*slot).is_some_and(|entry| entry.is_live() && entry.heard_at <= since);
        let pinged = slots.into_iter().filter(is_unheard).filter(|slot| self.ping(now, *slot, table, links));
        // Those of one operator may well have died together.
        let operators: BTreeSet<_> = pinged.map(|slot| slot.operator).collect();
        if !operators.is_empty() {
            self.ping_for_comparison(now, operators.len() - 1, table, links);
        }
    }

    /// Brings the pings that may overtake a doubted one to a quorum and one to spare, or else adds one, since
    /// those `under_way` may be dead too.
    fn ping_for_comparison(&mut self, now: Time, under_way: usize, table: &LinkTable, links: &mut Links) {
        if now >= self.next_comparison {
            self.next_comparison = now + self.tuning.ping_grace * 2;
            for _ in 0..(links.jammers() + 2).saturating_sub(under_way).max(1) {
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

    fn overtake_earlier_pings(&mut self, answer: (u64, Slot, Time), quorum: usize) {
        self.answers.retain(|(_, slot, _)| *slot != answer.1);
        self.answers.push(answer);
        self.answers.sort_unstable_by(|a, b| b.cmp(a));
        self.answers.truncate(quorum);
        let Some(&(passed, ..)) = self.answers.get(quorum - 1) else { return };
        let lag = self.answers.iter().map(|(.., lag)| *lag).max().unwrap_or_default();
        for (_, slot) in self.doubted.iter().take_while(|(rank, _)| *rank <= passed) {
            if let Some(ping) = self.pings.get_mut(slot)
                && let Doubt::Raised(raised_at) = ping.doubt
                && ping.rank <= passed
            {
                ping.doubt = Doubt::Overtaken { raised_at, lag };
            }
        }
    }

    fn check(&mut self, now: Time, table: &mut LinkTable, links: &mut Links) {
        let tuning = self.tuning;
        // An office that is late for this may be as late in reading its pongs.
        let own_lateness = now - std::mem::replace(&mut self.next_check, Time::MAX);
        if now >= self.next_round || self.unanswered_since.take_if(|since| now >= *since + tuning.probe_wait).is_some()
        {
            self.next_round = now + jitter(&mut self.rng, tuning.ping_interval);
            self.ping_next_operator(now, table, links);
        }
        let allowance = self.lateness.shared(now, links.jammers(), tuning.memory).max(own_lateness) * 2;
        let mut unmatched = None;
        for doubted in std::mem::take(&mut self.doubted) {
            if self.judge(now, doubted, allowance, table, links.jammers()) {
                unmatched = Some(doubted.0);
            }
        }
        if let Some(rank) = unmatched {
            let later = self.doubted.iter().filter(|(other, _)| *other > rank).count();
            self.ping_for_comparison(now, later, table, links);
        }
        let silence_ends = self.unanswered_since.map_or(Time::MAX, |since| since + tuning.probe_wait);
        self.next_check = self.next_check.min(self.next_round).min(silence_ends);
    }

    /// Returns whether it is overdue, and wants later pings to be compared with.
    fn judge(
        &mut self,
        now: Time,
        doubted: (u64, Slot),
        allowance: Time,
        table: &mut LinkTable,
        jammers: usize,
    ) -> bool {
        let ((rank, slot), tuning) = (doubted, self.tuning);
        let Some(entry) = table.get(slot).filter(|entry| entry.is_live()) else { return false };
        let (raised_at, lag) = match self.pings.get(&slot).filter(|ping| ping.rank == rank).map(|ping| ping.doubt) {
            Some(Doubt::Raised(at)) => (at, None),
            Some(Doubt::Overtaken { raised_at, lag }) => (raised_at, Some(lag)),
            Some(Doubt::None) | None => return false,
        };
        let patience = self.patience(entry);
        let overdue_at = entry.heard_at.max(raised_at + lag.unwrap_or_default()) + patience;
        if now >= self.heard_at.max(raised_at) + tuning.cut_off.max(patience * 2) + allowance {
            give_up_quiet_links(now, self.heard_at, table);
            return false;
        }
        // Jammers alone can keep an office from hearing nothing.
        if now >= raised_at + tuning.memory + allowance {
            let since = now - tuning.memory;
            if table.iter().filter(|(_, other)| other.heard_at > since).nth(jammers).is_none() {
                give_up_quiet_links(now, since, table);
            }
        }
        if now >= overdue_at + allowance && lag.is_some() {
            table.on_silence(now, slot);
            self.fresh_losses.push(Loss { slot, pinged_at: Some(raised_at) });
            return false;
        }
        self.doubted.insert(doubted);
        self.next_check = self.next_check.min(overdue_at.max(now + tuning.ping_grace / 2));
        now >= overdue_at && lag.is_none()
    }

    /// Links seldom fail alone. Once more of an operator's are silent than jammers could fake, and none has spoken,
    /// so are the rest. That many of several operators get every link pinged. Relays that close their own links need no
    /// looking for.
    fn look_for_more(&mut self, now: Time, losses: &mut Vec<Loss>, table: &mut LinkTable, links: &mut Links) {
        let found: BTreeMap<_, _> =
            losses.iter().filter_map(|loss| Some((loss.slot.operator, loss.pinged_at?))).collect();
        let Some(&since) = found.values().min() else { return };
        self.recent_losses.retain(|_, at| now < *at + self.tuning.memory);
        self.recent_losses.extend(losses.iter().filter(|loss| loss.pinged_at.is_some()).map(|loss| (loss.slot, now)));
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
            } else {
                let (doubted, others): (Vec<_>, Vec<_>) =
                    siblings.into_iter().partition(|slot| self.is_in_doubt(*slot));
                suspects.extend(self.rng.choose_multiple(others, quorum.saturating_sub(silent + doubted.len())));
            }
        }
        let operators: BTreeSet<_> = self.recent_losses.keys().map(|slot| slot.operator).collect();
        if self.recent_losses.len() >= quorum && operators.len() > 1 {
            suspects = table.ends().iter().map(|end| end.slot).collect();
        }
        self.ping_unheard(now, suspects, since, table, links);
    }

    fn is_in_doubt(&self, slot: Slot) -> bool {
        self.pings.get(&slot).is_some_and(|ping| ping.doubt != Doubt::None)
    }
}

/// The office is cut off. They get no ping, which would only start TCP backing off.
fn give_up_quiet_links(now: Time, since: Time, table: &mut LinkTable) {
    table.slots_where(|_, entry| entry.heard_at <= since).into_iter().for_each(|slot| table.on_silence(now, slot));
}
