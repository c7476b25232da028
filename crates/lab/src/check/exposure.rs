//! Promises 3 and 5: what the relays saw, by their taps and never by a sender's ledger.

use super::delivery::Rows;
use super::history::History;
use super::{Exposure, Promise, Verdict};
use crate::record::{Record, Sharing, Sighting};
use crate::workload::Workload;
use rustc_hash::FxHashMap;
use splitmesh_protocol::MessageId;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// The promises' own numbers, stated apart from the policy that the nodes use so that a weaker one is caught.
const JAMMERS: usize = 6;
const COALITION_RELAYS: usize = 20 + JAMMERS;
/// The least that a safe plan needs outside its largest owner: the coalition's, the jammers' and one fragment of message.
const FEWEST_RELAYS: usize = COALITION_RELAYS + JAMMERS + 1;
/// Each rescue waits twice as long as the last, so this many take a month.
const MOST_RESCUES: usize = 24;

pub fn check(rows: &Rows, record: &Record, history: &History, verdict: &mut Verdict) {
    let Some(owners) = owners_of_relays(rows.workload, record, verdict) else { return };
    for (id, _) in record.observed.short().iter().filter(|_| !record.run.allows_short) {
        verdict.breach(Promise::NeverWeaker, format!("{id} went in short shares, which the root had not chosen"));
    }
    let mut sightings = Cow::from(record.observed.sightings());
    if !sightings.is_sorted() {
        sightings.to_mut().sort_unstable();
    }
    let mut messages: BTreeMap<&str, Vec<Seen>> = BTreeMap::new();
    for group in sightings.chunk_by(|a, b| a.sharing == b.sharing) {
        let sharing = &record.observed.sharings()[group[0].sharing.0 as usize];
        let view = View::of(group, &owners);
        let (worst, owner) = view.worst_coalition(COALITION_RELAYS);
        if worst > usize::from(sharing.z) {
            let (Sharing { id, z, .. }, owner) = (sharing, &rows.workload.operators[owner].name);
            let detail =
                format!("{owner} and {COALITION_RELAYS} other relays saw {worst} shares of {id}, and z is {z}");
            verdict.breach(Promise::Secrecy, detail);
        }
        verdict.exposures.push(Exposure { z: sharing.z, worst_coalition: worst.try_into().unwrap_or(u16::MAX) });
        verdict.attempts.extend(group.chunk_by(|a, b| a == b).map(<[_]>::len).max());
        messages.entry(&sharing.id).or_default().push(Seen { sharing, shares: view.shares });
    }
    let mut judge = Judge { rows, record, history, verdict, usable_relays: FxHashMap::default() };
    messages.iter().for_each(|(id, seen)| judge.check_message(id, seen));
    judge.check_rescues();
    let mut with_rescues: BTreeMap<&str, Vec<Seen>> = BTreeMap::new();
    for (id, seen) in messages {
        with_rescues.entry(record.observed.message_of(id)).or_default().extend(seen);
    }
    judge.check_coverage(&with_rescues);
}

/// The most shares of one sharing that a coalition holds. `owners` is by `RelayRef`.
pub fn worst_coalition(sightings: &mut [Sighting], owners: &[usize], coalition_relays: usize) -> usize {
    sightings.sort_unstable();
    View::of(sightings, owners).worst_coalition(coalition_relays).0
}

/// By `RelayRef`.
fn owners_of_relays(workload: &Workload, record: &Record, verdict: &mut Verdict) -> Option<Vec<usize>> {
    let by_name: FxHashMap<_, _> =
        workload.relays.iter().map(|r| (&r.name, workload.operators[r.operator].owner)).collect();
    let owners: Result<_, _> =
        record.observed.relays().iter().map(|name| by_name.get(name).copied().ok_or(name)).collect();
    owners.map_err(|name| verdict.breach(Promise::WholeRecord, format!("the workload has no relay {name:?}"))).ok()
}

/// Who saw which shares of one sharing.
struct View {
    /// Distinct shares that anybody saw.
    shares: usize,
    by_owner: BTreeMap<usize, Vec<u16>>,
    /// The shares of each relay that saw more than one, without repeats.
    several: BTreeSet<Vec<u16>>,
}

impl View {
    fn of(sorted: &[Sighting], owners: &[usize]) -> Self {
        let mut by_owner: BTreeMap<usize, Vec<u16>> = BTreeMap::new();
        let mut several = BTreeSet::new();
        for at_relay in sorted.chunk_by(|a, b| a.relay == b.relay) {
            let indexes = at_relay.iter().map(|seen| seen.index);
            by_owner.entry(owners[usize::from(at_relay[0].relay.0)]).or_default().extend(indexes.clone());
            if at_relay[0].index != at_relay[at_relay.len() - 1].index {
                several.insert(distinct(indexes.collect()));
            }
        }
        by_owner.values_mut().for_each(|indexes| *indexes = distinct(std::mem::take(indexes)));
        let shares = distinct(sorted.iter().map(|seen| seen.index).collect()).len();
        Self { shares, by_owner, several }
    }

    /// The most shares that one owner and so many other relays hold, and that owner. It is exact unless relays that saw
    /// several shares have some in common: those count twice, so it can be too high and never too low.
    fn worst_coalition(&self, relays: usize) -> (usize, usize) {
        let with_owner = |own: &Vec<u16>| {
            let news = |indexes: &Vec<u16>| indexes.iter().filter(|index| own.binary_search(index).is_err()).count();
            let mut beyond_one: Vec<_> = self.several.iter().map(|indexes| news(indexes).saturating_sub(1)).collect();
            beyond_one.sort_unstable();
            let others = relays + beyond_one.iter().rev().take(relays).sum::<usize>();
            (own.len() + others).min(self.shares)
        };
        self.by_owner.iter().map(|(&owner, own)| (with_owner(own), owner)).max().unwrap_or_default()
    }
}

fn distinct(mut indexes: Vec<u16>) -> Vec<u16> {
    indexes.sort_unstable();
    indexes.dedup();
    indexes
}

struct Seen<'a> {
    sharing: &'a Sharing,
    shares: usize,
}

struct Judge<'a> {
    rows: &'a Rows<'a>,
    record: &'a Record,
    history: &'a History,
    verdict: &'a mut Verdict,
    /// By the operators that a sender cannot reach.
    usable_relays: FxHashMap<&'a [usize], usize>,
}

impl Judge<'_> {
    fn check_message(&mut self, id: &str, seen: &[Seen]) {
        let row = self.rows.by_id.get(self.record.observed.message_of(id)).copied();
        self.check_shared_once(id, row, seen);
        let was_read = row.is_some_and(|row| self.verdict.read_ms[row].is_some());
        seen.iter().for_each(|seen| self.check_width(seen, was_read));
        if let Some(row) = row {
            self.check_fleet(row);
        }
    }

    fn check_shared_once(&mut self, id: &str, row: Option<usize>, seen: &[Seen]) {
        let keys = seen.iter().map(|seen| &seen.sharing.sharing).collect::<BTreeSet<_>>().len();
        if keys < seen.len() {
            self.verdict.breach(Promise::Secrecy, format!("{id} was seen with several shapes under one key"));
        }
        let message = row.map(|row| self.rows.message(row));
        let restores = match message {
            Some(message) => self.history.times_restored_with(message.from, message.at_ms),
            None => self
                .ends_of_parcel(self.record.observed.message_of(id))
                .map_or(0, |(from, _)| self.history.times_restored_with(from, 0.0)),
        };
        if keys - 1 > restores {
            self.verdict.breach(Promise::Secrecy, format!("{id} was shared under {keys} keys"));
        } else {
            self.verdict.excused.shared_again += keys - 1;
        }
    }

    fn check_rescues(&mut self) {
        let (rescues, mut counts) = (self.record.observed.rescues(), BTreeMap::<_, usize>::new());
        for (id, of) in rescues {
            *counts.entry(of).or_default() += 1;
            if rescues.contains_key(of) {
                self.verdict.breach(Promise::WholeRecord, format!("{id} is a rescue of {of}, which is itself one"));
            }
        }
        // The policy's jammers cannot stop a first wave.
        let most = if self.history.only_jammers.is_some_and(|jammers| jammers <= JAMMERS) { 0 } else { MOST_RESCUES };
        for (id, count) in counts.into_iter().filter(|(_, count)| *count > most) {
            self.verdict.breach(Promise::Secrecy, format!("{id} had {count} rescues, and its faults explain {most}"));
        }
    }

    /// The sender and recipient of an id that no client was given, if one of them is a mailbox.
    fn ends_of_parcel(&self, id: &str) -> Option<(usize, usize)> {
        let (id, offices) = (id.parse::<MessageId>().ok()?, &self.rows.workload.offices);
        let (from, to) = (id.from.0 as usize, id.to.0 as usize);
        offices.iter().any(|office| [Some(from), Some(to)].contains(&office.mailbox)).then_some((from, to))
    }

    /// A receipt or a fault can end a wave early, so `n` is the better evidence where the record has it.
    fn check_width(&mut self, seen: &Seen, was_read: bool) {
        let Sharing { id, z, k, n, .. } = seen.sharing;
        let whole_wave = was_read && !self.history.loses_frames && !self.record.run.taps_incomplete;
        let width = n.map(usize::from).or(whole_wave.then_some(seen.shares));
        let needed = usize::from(*z) + usize::from(*k) + JAMMERS;
        if let Some(width) = width.filter(|&width| width < needed) {
            let detail = format!("{id} has {width} shares, and needs {needed} to get past {JAMMERS} jammers");
            self.verdict.breach(Promise::NeverWeaker, detail);
        }
        if usize::from(*z) <= COALITION_RELAYS || *k == 0 {
            self.verdict.breach(Promise::NeverWeaker, format!("{id} has z = {z} and k = {k}, which no safe plan has"));
        }
    }

    /// A sender may not yet know that a relay is down, so every slot that it could ever have reached counts.
    fn check_fleet(&mut self, row: usize) {
        let workload = self.rows.workload;
        let blocked = &workload.offices[self.rows.message(row).from].blocked_operators;
        let usable =
            *self.usable_relays.entry(blocked).or_insert_with(|| slots_outside_largest_owner(workload, blocked));
        if usable < FEWEST_RELAYS {
            let detail = format!("{} was sent with {usable} relays outside the largest operator", self.rows.label(row));
            self.verdict.breach(Promise::NeverWeaker, detail);
        }
    }

    /// A message that was read has crossed relays, so taps that show too little of it prove nothing.
    fn check_coverage(&mut self, messages: &BTreeMap<&str, Vec<Seen>>) {
        let run = &self.record.run;
        let must_be_seen = run.observe == 1 || (run.observe == 0 && messages.is_empty());
        let decodes = |seen: &Seen| seen.shares >= usize::from(seen.sharing.z) + usize::from(seen.sharing.k);
        let mut parcels = BTreeMap::<_, usize>::new();
        for (id, _) in
            messages.iter().filter(|(id, seen)| !self.rows.by_id.contains_key(*id) && seen.iter().any(decodes))
        {
            self.ends_of_parcel(id).into_iter().for_each(|ends| *parcels.entry(ends).or_default() += 1);
        }
        let mut take_parcel = |ends| parcels.get_mut(&ends).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
        for read in self.record.received.iter().filter(|_| !run.taps_incomplete) {
            let is_seen = messages.get(read.id.as_str()).map_or(!must_be_seen, |seen| seen.iter().any(decodes));
            // Otherwise it needs a parcel of its own on each leg.
            let message = self.rows.by_id.get(read.id.as_str()).map(|row| self.rows.message(*row));
            let route = message.and_then(|it| Some((it.from, self.rows.workload.offices[it.to].mailbox?, it.to)));
            let went_sealed =
                |(from, mailbox, to)| run.observe != 1 || take_parcel((from, mailbox)) && take_parcel((mailbox, to));
            if !is_seen && !route.is_some_and(went_sealed) {
                let detail = format!("{} was read, and the taps show too few shares to rebuild it", read.id);
                self.verdict.breach(Promise::WholeRecord, detail);
            }
        }
    }
}

fn slots_outside_largest_owner(workload: &Workload, blocked: &[usize]) -> usize {
    let mut slots: BTreeMap<usize, BTreeSet<(usize, u16)>> = BTreeMap::new();
    for relay in workload.relays.iter().filter(|relay| !blocked.contains(&relay.operator)) {
        slots.entry(workload.operators[relay.operator].owner).or_default().insert((relay.operator, relay.slot));
    }
    let sizes = slots.values().map(BTreeSet::len);
    sizes.clone().sum::<usize>() - sizes.max().unwrap_or(0)
}
