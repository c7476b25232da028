//! Whether a transfer's ledger can still finish it, and what a rescue would have to carry.

use super::Transfer;
use crate::OfficeTuning;
use crate::conversation::context::Context;
use crate::conversation::routes::Routes;
use crate::conversation::send::rescue::Plight;
use crate::conversation::send::wave::Wave;
use crate::job::Patch;
use splitmesh_flow::{Lane, Slot};
use splitmesh_sharing::MAX_BODY;
use std::collections::BTreeSet;

/// So many repairs in a row that gain nothing have sent several times what jammers can stop.
const TELLING_REPAIRS: u8 = 3;
/// A patch begins again after each cut or restart, and a whole rescue goes on.
const MOST_PATCHES: u8 = 2;

impl Transfer {
    pub fn has_met_trouble(&self) -> bool {
        self.waves.iter().any(Wave::has_met_trouble)
    }

    pub fn plight(&self, cx: &Context, routes: &Routes) -> Option<Plight> {
        let permit = self.permit().filter(|_| self.has_met_trouble() && !self.is_complete())?;
        let (train, mut any) = (&self.manifest.train, fastrand::Rng::with_seed(0));
        let has_lane: Vec<_> =
            (0..train.shape().n).map(|index| routes.clear_share(permit, index, true, &mut any).is_some()).collect();
        // Once it has stalled, the shares that are left must outlast the jammers.
        let needed = train.shape().needed() + self.stalled_since.map_or(0, |_| cx.jammers());
        let short = |(stripe, wave): (usize, &Wave)| {
            needed.saturating_sub(wave.prospects(&has_lane)) * train.columns(stripe).len()
        };
        match self.waves.iter().enumerate().map(short).sum::<usize>() {
            0 => (self.repairs_since_gain >= TELLING_REPAIRS).then_some(Plight::LosesShares),
            // A share costs less on its own lane than in a patch.
            short if short < self.largest_patch(cx.tuning) && self.waves.iter().any(Wave::is_first) => None,
            _ => Some(Plight::LacksLanes),
        }
    }

    /// Zero if it takes none. A train or a small message is sent again within about a second.
    fn largest_patch(&self, tuning: &OfficeTuning) -> usize {
        let is_worth_it = self.manifest.seqs.len() == 1 && self.payload_bytes() > tuning.small_message;
        let may_have_one = !self.is_patch() && self.rescues - self.manifest.rescue < MOST_PATCHES;
        if is_worth_it && may_have_one { self.payload_bytes().min(MAX_BODY) } else { 0 }
    }

    /// The shares that the recipient lacks by its newest ack, if they are less than the payload.
    pub fn next_patch(&self, tuning: &OfficeTuning) -> Option<Box<Patch>> {
        let largest = Some(self.largest_patch(tuning)).filter(|largest| *largest > 0)?;
        let needed = self.manifest.train.shape().needed();
        let shares =
            (0..).zip(&self.waves).flat_map(|(stripe, wave)| wave.lacking(needed).map(move |index| (stripe, index)));
        let patch = Patch { of: self.manifest.clone(), shares: shares.collect() };
        (patch.payload_len() < largest).then(|| patch.into())
    }

    /// Repairs that had no lanes prove nothing, and the next is due.
    pub fn on_lanes_back(&mut self) {
        self.repairs_since_gain = 0;
        self.last_sent.iter_mut().for_each(|last| last.ack_due = last.at);
    }

    /// The slots of the shares that the recipient lacks, and all those of an operator that has brought it none.
    pub fn failed_slots(&self, cx: &Context) -> Vec<Slot> {
        let lacking = self.waves.iter().find(|wave| !wave.is_complete());
        let Some((permit, wave)) = self.permit().zip(lacking) else { return Vec::new() };
        let slots = |has_arrived| {
            let lanes = (0..)
                .zip(permit.ledger().lanes())
                .filter(move |(index, _)| wave.have().contains(*index) == has_arrived);
            lanes.flat_map(|(_, lane)| Lane::slots(*lane))
        };
        let operators = |has_arrived| slots(has_arrived).map(|slot| slot.operator).collect::<BTreeSet<_>>();
        let failed = &operators(false) - &operators(true);
        let all = cx.links.fleet().ends().iter().map(|end| end.slot);
        all.filter(|slot| wave.arrived() > 0 && failed.contains(&slot.operator)).chain(slots(false)).collect()
    }
}
