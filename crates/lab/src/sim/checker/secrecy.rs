//! Secrecy and safe plans: keys and ledgers as they are written, shares as they leave, and what the relays' taps saw.

use super::{Checker, Report};
use crate::check::{Promise, worst_coalition};
use crate::record::{self, RelayRef, SharingRef};
use crate::tap::Observation;
use crate::workload::Workload;
use rustc_hash::{FxBuildHasher, FxHashMap};
use splitmesh_flow::{Ledger, OperatorId, Rules, Slot};
use splitmesh_protocol::store::Keying;
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_protocol::{Incarnation, MessageId, Office};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

pub struct Sharing {
    ledger: Arc<Ledger>,
    /// The worst coalition, as its sender told its client.
    claimed: u16,
    /// The rules that its sender knew when it last sent a share. Nothing can take back what went before.
    rules: usize,
    in_record: Option<SharingRef>,
    /// A hash of its part of each frame, by index and stripe.
    frames: FxHashMap<(u16, u16), u64>,
}

/// A key and a ledger that are being written.
pub struct Keyed {
    /// The message has no other.
    is_first: bool,
    sharing: Incarnation,
    needed: usize,
    share_len: u32,
    ledger: Arc<Ledger>,
    claimed: u16,
    key_samples: Vec<u128>,
}

impl Keyed {
    pub fn new(keying: &Keying, is_first: bool, claimed: u16) -> Self {
        let (Keying { sharing, shape, ledger, .. }, key) = (keying.clone(), keying.key.as_bytes());
        let ends = key.first_chunk().into_iter().chain(key.last_chunk().filter(|_| key.len() >= 32));
        let key_samples = ends.copied().map(u128::from_le_bytes).collect();
        Self { is_first, sharing, needed: shape.needed(), share_len: shape.share_len, ledger, claimed, key_samples }
    }
}

/// `office` hands `frame` to one of its links.
pub fn report_of_frame(office: &Office, frame: &[u8], is_twin: bool) -> Option<Report> {
    let Ok(Frame::Forward { to, body, .. }) = Frame::parse(frame) else { return None };
    let Ok(Body::Shares(shares)) = Body::parse(body) else { return None };
    let (from, roster, manifest) = (office.id(), office.roster().clone(), shares.manifest().ok()?);
    if is_twin {
        return Some(Box::new(move |checker| {
            checker.breach(Promise::ExactlyOnce, format_args!("a twin of office {} sent shares", from.0))
        }));
    }
    // Each message of a train is judged by itself, since a later attempt may put it in another train.
    let mut rest = shares.data;
    let part = |(&seq, shape): (&u64, &splitmesh_sharing::Shape)| {
        let own;
        (own, rest) = rest.split_at(rest.len().min(shape.share_len as usize));
        (MessageId { from, to, run: manifest.incarnation, seq }, FxBuildHasher.hash_one(own))
    };
    let parts: Vec<_> = manifest.seqs.iter().zip(manifest.train.shapes()).map(part).collect();
    let (sharing, place) = (manifest.sharing, (shares.index, shares.stripe));
    Some(Box::new(move |checker| {
        parts.into_iter().for_each(|(id, hash)| checker.sent((id, sharing), place, hash, roster.rules()));
    }))
}

impl Checker {
    pub fn keyed(&mut self, id: MessageId, keyed: Keyed, rules: &Rules) {
        let Keyed { is_first, sharing: keyed_by, needed, share_len, ledger, claimed, key_samples } = keyed;
        if !key_samples.into_iter().all(|sample| self.key_samples.insert(sample)) {
            self.breach(Promise::Secrecy, format_args!("{id} has a key that has served before"));
        }
        if !is_first {
            self.breach(Promise::Secrecy, format_args!("{id} was keyed, and had a key already"));
        }
        let jammers = usize::from(rules.policy.jammers);
        if surviving_shares(&ledger, jammers) < needed {
            self.breach(Promise::NeverWeaker, format_args!("{jammers} jammers can stop the first wave of {id}"));
        }
        if self.messages.get_mut(&id).is_some_and(|facts| facts.keyed_at.replace(self.now).is_some()) {
            self.count("shared afresh after a restore");
        }
        let wave_bytes = u64::from(ledger.first_wave()) * u64::from(share_len);
        let met = self.last_start_met(id);
        self.messages.entry(id).and_modify(|facts| {
            facts.wave_bytes = wave_bytes;
            facts.keyed_for_start = Some(facts.keyed_for_start.map_or(met, |earlier| earlier.min(met)));
        });
        let rules = self.number_of(rules);
        let sharing = Sharing { ledger, claimed, rules, in_record: None, frames: FxHashMap::default() };
        self.sharings.insert((id, keyed_by), sharing);
    }

    fn number_of(&mut self, rules: &Rules) -> usize {
        self.rules.iter().position(|known| known == rules).unwrap_or_else(|| {
            self.rules.push(rules.clone());
            self.rules.len() - 1
        })
    }

    fn sent(
        &mut self,
        (id, keyed_by): (MessageId, Incarnation),
        (index, stripe): (u16, u16),
        hash: u64,
        rules: &Rules,
    ) {
        let rules = self.number_of(rules);
        let Some(sharing) = self.sharings.get_mut(&(id, keyed_by)) else {
            return self.breach(Promise::Secrecy, format_args!("a share of {id} left before its ledger was durable"));
        };
        sharing.rules = sharing.rules.max(rules);
        match sharing.frames.insert((index, stripe), hash) {
            Some(earlier) if earlier != hash => {
                self.breach(Promise::Secrecy, format_args!("share {index} of {id} changed its bytes"));
            }
            Some(_) => self.count("share sent again"),
            None => {}
        }
    }

    pub fn sighted(&mut self, relay: RelayRef, slot: Slot, seen: &Observation) {
        let Observation { id, index, z, k, .. } = *seen;
        let Some(sharing) = self.sharings.get_mut(&(id, seen.sharing)) else {
            if !self.sender(id).stolen {
                self.breach(Promise::Secrecy, format_args!("slot {slot} saw a share of {id}, which has no ledger"));
            }
            return;
        };
        let ledger = &sharing.ledger;
        let in_record = *sharing.in_record.get_or_insert_with(|| {
            let sharing = format!("{:016x}", seen.sharing.0);
            self.observed.sharing(&record::Sharing { id: id.to_string(), sharing, z, k, n: Some(ledger.n()) })
        });
        self.observed.see(in_record, relay, index);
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

    /// Holds all that the taps have seen against each sharing's `z`, and against what its sender claimed.
    pub fn check_coalitions(&mut self, workload: &Workload) {
        let mut sightings = self.observed.sightings().to_vec();
        sightings.sort_unstable();
        let sharings = self.sharings.iter().filter_map(|((id, _), sharing)| Some((sharing.in_record?, (*id, sharing))));
        let sharings: BTreeMap<SharingRef, (MessageId, &Sharing)> = sharings.collect();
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
