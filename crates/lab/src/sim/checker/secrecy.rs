//! Promises 3 and 5: ledgers as they are written, shares as they leave, and what the relays' taps saw.

use super::Checker;
use crate::check::{Promise, worst_coalition};
use crate::record::{self, RelayRef, SharingRef};
use crate::sim::context::Report;
use crate::tap::Observation;
use crate::workload::Workload;
use rustc_hash::{FxBuildHasher, FxHashMap};
use splitmesh_flow::{Ledger, OperatorId, Rules, Slot};
use splitmesh_protocol::wire::{Frame, ShareHeader};
use splitmesh_protocol::{MessageId, Office, RunId};
use std::collections::BTreeMap;
use std::hash::BuildHasher;

pub struct Sharing {
    ledger: Ledger,
    /// The worst coalition, as its sender told its client.
    claimed: u16,
    /// The rules that its sender knew when it last sent a share. Nothing can take back what went before.
    rules: usize,
    in_record: Option<SharingRef>,
    /// A hash of each frame, by index and part.
    frames: FxHashMap<(u16, u16), u64>,
}

/// A ledger that is being written.
pub struct Keyed {
    /// The message is in the outbox, and has no other.
    pub is_first: bool,
    pub sharing: RunId,
    pub needed: usize,
    pub share_len: u32,
    pub ledger: Ledger,
    pub claimed: u16,
}

/// `office` hands `frame` to one of its links.
pub fn report_of_frame(office: &Office, frame: &[u8]) -> Option<Report> {
    let Ok(Frame::Forward { to, body, .. }) = Frame::parse(frame) else { return None };
    let header = ShareHeader::peek(body)?;
    let (id, roster) = (MessageId { from: office.id(), to, run: header.run, seq: header.seq }, office.roster().clone());
    // The tag is left out, since it changes when either office gets a new key.
    let hash = FxBuildHasher.hash_one(&body[..body.len() - splitmesh_sharing::TAG_LEN]);
    Some(Box::new(move |checker| checker.sent(id, &header, hash, roster.rules())))
}

impl Checker {
    pub(super) fn keyed(&mut self, id: MessageId, keyed: Keyed, rules: &Rules) {
        let Keyed { is_first, sharing: keyed_by, needed, share_len, ledger, claimed } = keyed;
        if !is_first {
            self.breach(Promise::Secrecy, format_args!("{id} was keyed, and had a key already or was settled"));
        }
        let jammers = usize::from(rules.policy.jammers);
        if surviving_shares(&ledger, jammers) < needed {
            self.breach(Promise::NeverWeaker, format_args!("{jammers} jammers can stop the first wave of {id}"));
        }
        if self.messages.get_mut(&id).is_some_and(|facts| facts.keyed_at.replace(self.now).is_some()) {
            self.count("shared afresh after a restore");
        }
        let wave_bytes = u64::from(ledger.first_wave()) * u64::from(share_len);
        self.messages.entry(id).and_modify(|facts| facts.wave_bytes = wave_bytes);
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

    fn sent(&mut self, id: MessageId, header: &ShareHeader, hash: u64, rules: &Rules) {
        let rules = self.number_of(rules);
        let Some(sharing) = self.sharings.get_mut(&(id, header.sharing)) else {
            return self.breach(Promise::Secrecy, format_args!("a share of {id} left before its ledger was durable"));
        };
        sharing.rules = sharing.rules.max(rules);
        match sharing.frames.insert((header.index, header.part), hash) {
            Some(earlier) if earlier != hash => {
                self.breach(Promise::Secrecy, format_args!("share {} of {id} changed its bytes", header.index));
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
