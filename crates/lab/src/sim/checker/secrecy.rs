//! Secrecy and safe plans: keys and ledgers as they are written, shares as they leave, and what the relays' taps saw.

use super::{Checker, Report};
use crate::check::{Promise, worst_coalition};
use crate::record::{RelayRef, SharingRef};
use crate::sim::events::{Nanos, SECOND};
use crate::tap::Observation;
use crate::workload::Workload;
use rustc_hash::{FxBuildHasher, FxHashMap};
use splitmesh_flow::{Ledger, OperatorId, Rules, SharingKind, Slot};
use splitmesh_protocol::store::{Content, Keying};
use splitmesh_protocol::wire::{Body, Frame, ShareFrame, Spend};
use splitmesh_protocol::{Incarnation, MessageId, Office};
use splitmesh_roster::{OfficeId, Roster};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

/// Once faults have stopped every ledger can finish, and by this time its sender must have found that out.
const RECOVERY: Nanos = 120 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SharingId {
    pub(super) message: MessageId,
    pub(super) keyed_by: Incarnation,
    rescue: u8,
}

impl SharingId {
    pub fn of(message: MessageId, keying: &Keying) -> Self {
        Self { message, keyed_by: keying.sharing, rescue: keying.rescue }
    }
}

impl std::fmt::Display for SharingId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.message.name_of_rescue(self.rescue.into()))
    }
}

pub struct Sharing {
    ledger: Arc<Ledger>,
    kind: SharingKind,
    /// The worst coalition, as its sender told its client.
    claimed: u16,
    /// The rules that its sender knew, or had to, when it last sent a share. Nothing can take back what went before.
    rules: usize,
    in_record: Option<SharingRef>,
    /// A hash of its part of each frame.
    frames: FxHashMap<Part, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Part {
    index: u16,
    stripe: u16,
    /// The bytes that are left out, since they went ahead as stock.
    stocked: usize,
}

/// A key and a ledger that are being written.
pub struct Keyed {
    /// How many the message has had.
    pub earlier: usize,
    pub keying: Keying,
    /// `None` if it is damaged.
    pub content: Option<Content>,
    pub claimed: u16,
}

/// `office` hands `frame` to its link to the relay in `first`.
pub fn report_of_frame(office: &Office, first: Slot, frame: &[u8], is_twin: bool) -> Option<Report> {
    let Ok(Frame::Forward { to, via, body }) = Frame::parse(frame) else { return None };
    let from = office.id();
    Some(match Body::parse(body).ok()? {
        Body::Shares(_) | Body::Stock(_) if is_twin => Box::new(move |checker| {
            checker.breach(Promise::ExactlyOnce, format_args!("a twin of office {} sent shares", from.0));
        }),
        Body::Shares(shares) => report_of_shares(from, to, office.roster().clone(), shares)?,
        Body::Stock(stock) => {
            let (lane, bytes): (Vec<Slot>, _) = ([first].into_iter().chain(via).collect(), stock.data.to_vec());
            let (header, roster) = (stock.header, office.roster().clone());
            Box::new(move |checker| {
                if checker.rules_in_force(from, to, &roster) != *roster.rules() {
                    checker.breach(Promise::Secrecy, format_args!("office {} sent stock under old rules", from.0));
                }
                checker.stock_sent([from, to], header, (&lane, roster.rules()), bytes);
            })
        }
        _ => return None,
    })
}

/// Each message of a train is judged by itself, since a later attempt may put it in another train.
fn report_of_shares(from: OfficeId, to: OfficeId, roster: Roster, shares: ShareFrame) -> Option<Report> {
    let manifest = shares.manifest().ok()?;
    let (mut rest, mut left_out) =
        (shares.data, manifest.train.columns(shares.stripe.into()).len() - shares.data.len());
    let part = |(&seq, shape): (&u64, &splitmesh_sharing::Shape)| {
        let (own, stocked) = (shape.share_len as usize, left_out.min(shape.share_len as usize));
        let bytes;
        ((bytes, rest), left_out) = (rest.split_at(rest.len().min(own - stocked)), left_out - stocked);
        let message = MessageId { from, to, incarnation: manifest.incarnation, seq };
        let id = SharingId { message, keyed_by: manifest.sharing, rescue: manifest.rescue };
        (id, Part { index: shares.index, stripe: shares.stripe, stocked }, FxBuildHasher.hash_one(bytes))
    };
    let parts: Vec<_> = manifest.seqs.iter().zip(manifest.train.shapes()).map(part).collect();
    let spend = shares.spend;
    let bytes = shares.data.len() as u64;
    Some(Box::new(move |checker| {
        checker.share_bytes += bytes;
        if let Some(spend) = spend {
            let mut start = spend.start;
            for ((id, ..), shape) in parts.iter().zip(manifest.train.shapes()) {
                let end = spend.range().end.min(start + u64::from(shape.share_len));
                checker.stock_spent(*id, Spend { start, columns: (end - start) as u16, ..spend });
                start = end;
            }
        }
        let rules = checker.rules_in_force(from, to, &roster);
        parts.into_iter().for_each(|(id, part, hash)| checker.sent(id, part, hash, &rules));
    }))
}

impl Checker {
    pub fn keyed(&mut self, message: MessageId, Keyed { earlier, keying, content, claimed }: Keyed, rules: &Rules) {
        let id = SharingId::of(message, &keying);
        let (key, ledger) = (keying.key.as_bytes(), keying.ledger.clone());
        let mut ends = key.first_chunk().into_iter().chain(key.last_chunk().filter(|_| key.len() >= 32));
        if !ends.all(|sample| self.key_samples.insert(u128::from_le_bytes(*sample))) {
            self.breach(Promise::Secrecy, format_args!("{id} has a key that has served before"));
        }
        if usize::from(keying.rescue) != earlier {
            self.breach(Promise::Secrecy, format_args!("{id} was keyed, and had a key already"));
        }
        let jammers = usize::from(rules.policy.jammers);
        if surviving_shares(&ledger, jammers) < keying.shape.needed() {
            self.breach(Promise::NeverWeaker, format_args!("{jammers} jammers can stop the first wave of {id}"));
        }
        let (met, recipient_start) = (self.last_start_met(message), self.recipient(message).starts);
        // Each start of the recipient excuses one rescue.
        let start = if met == 0 || keying.rescue > 0 { recipient_start } else { met };
        let planned_for = self.planned_for_start.insert(message, start);
        if keying.rescue > 0 {
            self.count("rescue");
            // A start of the recipient has other links than the one for which the last plan was made.
            let has_other_links = planned_for.is_none_or(|start| start < recipient_start);
            if !has_other_links && self.faults_ended_at.is_some_and(|ended| self.now >= ended + RECOVERY) {
                self.breach(Promise::Secrecy, format_args!("{id} is a rescue with only the jammers at work"));
            }
        } else if self.messages.get_mut(&message).is_some_and(|facts| facts.keyed_at.replace(self.now).is_some()) {
            self.count("shared afresh after a restore");
        }
        let wave_bytes = u64::from(ledger.first_wave()) * u64::from(keying.shape.share_len);
        self.messages.entry(message).and_modify(|facts| {
            facts.wave_bytes = if keying.rescue > 0 { facts.wave_bytes.max(wave_bytes) } else { wave_bytes }
        });
        if keying.rescue == 0 {
            self.note_left(message);
        }
        let rules = self.number_of(rules);
        let kind = keying.shape.kind();
        if kind == SharingKind::Short {
            self.count("short sharing");
        }
        let sharing = Sharing { ledger, kind, claimed, rules, in_record: None, frames: FxHashMap::default() };
        self.sharings.insert(id, sharing);
        content.into_iter().for_each(|content| self.note_first_shares(message, &keying, &content));
    }

    fn number_of(&mut self, rules: &Rules) -> usize {
        self.rules.iter().position(|known| known == rules).unwrap_or_else(|| {
            self.rules.push(rules.clone());
            self.rules.len() - 1
        })
    }

    fn sent(&mut self, id: SharingId, part: Part, hash: u64, rules: &Rules) {
        if self.sharings.get(&id).is_some_and(|sharing| sharing.kind > rules.sharing) {
            self.breach(Promise::NeverWeaker, format_args!("a short share of {id} left under a policy of full shares"));
        }
        let rules = self.number_of(rules);
        let Some(sharing) = self.sharings.get_mut(&id) else {
            return self.breach(Promise::Secrecy, format_args!("a share of {id} left before its ledger was durable"));
        };
        sharing.rules = sharing.rules.max(rules);
        match sharing.frames.insert(part, hash) {
            Some(earlier) if earlier != hash => {
                self.breach(Promise::Secrecy, format_args!("share {} of {id} changed its bytes", part.index));
            }
            Some(_) => self.count("share sent again"),
            None => {}
        }
    }

    pub fn sighted(&mut self, relay: RelayRef, slot: Slot, seen: &Observation) {
        let Observation { id: message, sharing: keyed_by, rescue, index, .. } = *seen;
        let id = SharingId { message, keyed_by, rescue };
        self.record_sighting(id, relay, index);
        let Some(sharing) = self.sharings.get(&id) else {
            if !self.sender(message).stolen {
                self.breach(Promise::Secrecy, format_args!("slot {slot} saw a share of {id}, which has no ledger"));
            }
            return;
        };
        let ledger = &sharing.ledger;
        let on_lane = ledger.lanes().get(usize::from(index)).is_some_and(|lane| lane.slots().any(|own| own == slot));
        if on_lane {
            return;
        }
        if ledger.share_at(slot) == Some(index) {
            self.count("share sent to a copy");
        } else {
            self.breach(Promise::Secrecy, format_args!("slot {slot} saw share {index} of {id}, off its ledger"));
        }
    }

    pub(super) fn record_sighting(&mut self, id: SharingId, relay: RelayRef, index: u16) {
        let Some(Sharing { ledger, kind, in_record, .. }) = self.sharings.get_mut(&id) else { return };
        let in_record = *in_record.get_or_insert_with(|| {
            self.observed.sharing_of(id.message, id.keyed_by, id.rescue, (*kind, [ledger.n(), ledger.z(), ledger.k()]))
        });
        self.observed.see(in_record, relay, index);
    }

    /// Holds all that the taps have seen against each sharing's `z`, and against what its sender claimed.
    pub fn check_coalitions(&mut self, workload: &Workload) {
        let mut sightings = self.observed.sightings().to_vec();
        sightings.sort_unstable();
        let sharings = self.sharings.iter().filter_map(|(id, sharing)| Some((sharing.in_record?, (*id, sharing))));
        let sharings: BTreeMap<SharingRef, (SharingId, &Sharing)> = sharings.collect();
        let owners: Vec<Vec<usize>> = self.rules.iter().map(|rules| owners_of_relays(workload, rules)).collect();
        let mut excesses = Vec::new();
        for seen in sightings.chunk_by_mut(|a, b| a.sharing == b.sharing) {
            let (id, sharing) = sharings[&seen[0].sharing];
            let coalition = self.rules[sharing.rules].policy.coalition_relays();
            let worst = worst_coalition(seen, &owners[sharing.rules], coalition);
            let z = sharing.ledger.z();
            let cap = if self.rules_tightened { z } else { z.min(sharing.claimed) };
            if worst > usize::from(cap) {
                excesses.push(format!("a coalition saw {worst} shares of {id}, whose cap is {cap}"));
            }
        }
        excesses.into_iter().for_each(|excess| self.breach(Promise::Secrecy, excess));
    }
}

/// How much of the first wave is left when `jammers` sit on its busiest slots.
fn surviving_shares(ledger: &Ledger, jammers: usize) -> usize {
    let wave = &ledger.lanes()[..usize::from(ledger.first_wave())];
    let mut slots: Vec<Slot> = wave.iter().flat_map(|lane| lane.slots()).collect();
    slots.sort_unstable();
    let mut loads: Vec<usize> = slots.chunk_by(|a, b| a == b).map(<[Slot]>::len).collect();
    loads.sort_unstable();
    wave.len().saturating_sub(loads.iter().rev().take(jammers).sum())
}

fn owners_of_relays(workload: &Workload, rules: &Rules) -> Vec<usize> {
    workload
        .relays
        .iter()
        .map(|relay| usize::from(rules.operators[&OperatorId(relay.operator as u16)].owner.0))
        .collect()
}
