//! A relay, inside the jammer and the tap that the lab puts around every one.

use super::context::Context;
use super::world::Options;
use crate::jammer::{Jammer, Jamming};
use crate::record::RelayRef;
use crate::tap::Tap;
use splitmesh_flow::Slot;
use splitmesh_protocol::{Relay, StartError, Time, Tuning};
use splitmesh_roster::electorate::Voters;
use splitmesh_roster::{AnchorTerm, Identity, Roster};
use std::sync::Arc;

pub struct RelayNode {
    pub slot: Slot,
    pub in_record: RelayRef,
    observe: u32,
    tuning: Arc<Tuning>,
    pub present: bool,
    pub jamming: Jamming,
    jammed_in_earlier_runs: u64,
    /// What its disk keeps.
    voters: Option<Voters>,
    anchors: Vec<AnchorTerm>,
    pub process: Option<Tap<Jammer>>,
}

impl RelayNode {
    pub fn new(slot: Slot, in_record: RelayRef, options: &Options, present: bool) -> Self {
        Self {
            slot,
            in_record,
            observe: options.observe,
            tuning: options.tuning.clone(),
            present,
            jamming: Jamming::default(),
            jammed_in_earlier_runs: 0,
            voters: None,
            anchors: Vec::new(),
            process: None,
        }
    }

    pub fn relay(&self) -> Option<&Relay> {
        Some(self.process.as_ref()?.inner().relay())
    }

    pub fn start(&mut self, context: &mut Context, identity: &Identity, roster: Roster) -> Result<(), StartError> {
        let mut relay = Relay::with_tuning(identity, roster, context.random.u64(..), Time::ZERO, self.tuning.clone())?;
        self.voters.iter().for_each(|voters| relay.restore_voters(voters.clone()));
        relay.restore_anchors(self.anchors.clone());
        self.process = Some(Tap::new(Jammer::new(relay, context.random.u64(..)), self.observe.into()));
        self.jam(self.jamming);
        Ok(())
    }

    pub fn set_wall_clock(&mut self, context: &Context) {
        if let Some(tap) = &mut self.process {
            tap.inner_mut().relay_mut().set_wall_clock(context.clock(), context.wall_clock());
        }
    }

    pub fn stop(&mut self, context: &mut Context) {
        self.read_tap(context);
        self.jammed_in_earlier_runs = self.jammed();
        self.saved_voters();
        if let Some(anchors) = self.process.take().and_then(|mut tap| tap.inner_mut().relay_mut().poll_anchors()) {
            self.anchors = anchors;
        }
    }

    pub fn saved_voters(&mut self) -> Option<&Voters> {
        let settled = self.process.as_mut().and_then(|tap| tap.inner_mut().relay_mut().poll_voters());
        self.voters = settled.or(self.voters.take());
        self.voters.as_ref()
    }

    pub fn jam(&mut self, jamming: Jamming) {
        self.jamming = jamming;
        self.process.iter_mut().for_each(|tap| tap.inner_mut().set(jamming));
    }

    /// On how many frames it has misbehaved.
    pub fn jammed(&self) -> u64 {
        self.jammed_in_earlier_runs + self.process.as_ref().map_or(0, |tap| tap.inner().jammed())
    }

    pub fn read_tap(&mut self, context: &mut Context) {
        let (relay, slot) = (self.in_record, self.slot);
        while let Some(observation) = self.process.as_mut().and_then(Tap::poll_observation) {
            context.report(move |checker| checker.sighted(relay, slot, &observation));
        }
        while let Some(event) = self.process.as_mut().and_then(Tap::poll_stock) {
            context.report(move |checker| checker.observed.note_stock(relay, event));
        }
    }
}
