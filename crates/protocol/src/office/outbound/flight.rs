//! One message on its way: from its plan, through its durable ledger, to its shares on their lanes.

use crate::office::budget::Hold;
use crate::office::driver::Content;
use crate::office::routes::Routes;
use crate::wire::{Bits, PART_LEN, ShareHeader};
use crate::{MessageId, RunId, Time};
use splitmesh_flow::{Checked, Clearance, Lane, Permit, Slot, Unsynced};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Shape, Shares, TagKey};
use std::collections::VecDeque;

/// A ledger that has passed the check, and the shape that goes with it.
pub(super) struct Plan {
    pub checked: Checked,
    pub shape: Shape,
    pub sharing: RunId,
}

pub(super) enum Stage {
    /// With a new plan, unless the store has the message's keying.
    Loading(Option<Plan>),
    Splitting {
        ticket: u64,
        plan: Plan,
        is_new: bool,
    },
    Syncing(Unsynced, Box<Wave>),
    Flying(Permit, Box<Wave>),
}

pub(super) struct Flight {
    pub id: MessageId,
    pub stage: Stage,
    pub memory: Hold,
    /// What it counts for in a grant. An estimate until its shape is known.
    pub charge: usize,
    pub granted: bool,
    /// Its place in the uplink's queue.
    pub urgency: Time,
}

/// Content that has just been accepted, and need not be read back.
pub(super) type AtHand = Vec<(MessageId, Content)>;

impl Flight {
    pub fn wave(&self) -> Option<&Wave> {
        match &self.stage {
            Stage::Flying(_, wave) => Some(wave),
            _ => None,
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.wave().map_or(self.charge, |wave| wave.quota * wave.shape().share_len as usize)
    }
}

/// The shares of a message, and which of them to send next.
pub(super) struct Wave {
    header: ShareHeader,
    shares: Shares,
    tries: Vec<u8>,
    /// Candidates in order of preference, of which `quota` more are to be sent.
    candidates: VecDeque<u16>,
    quota: usize,
    /// A share that has more parts to go.
    underway: Option<(Clearance, u16)>,
    /// Candidates that had no lane.
    pub unroutable: Vec<u16>,
    /// The lanes that the first wave took, less those that the reserve has made up for.
    first_lanes: Vec<Lane>,
    pub sent_bytes: usize,
    pub repairs: u32,
    pub slowest_lane: Time,
    /// Once all is sent: when its receipt is due, and the count of the last talk before that.
    pub awaiting: Option<(Time, u64)>,
    pub sent_at: Time,
}

impl Wave {
    pub fn new(id: MessageId, plan: &Plan, shares: Shares) -> Box<Self> {
        let Plan { shape, sharing, .. } = *plan;
        Box::new(Self {
            header: ShareHeader { run: id.run, seq: id.seq, sharing, shape, index: 0, part: 0 },
            shares,
            tries: vec![0; usize::from(shape.n)],
            // A share with no lane is skipped, and so the reserve steps in.
            candidates: (0..shape.n).collect(),
            quota: usize::from(plan.checked.ledger().first_wave()),
            underway: None,
            unroutable: Vec::new(),
            first_lanes: Vec::new(),
            sent_bytes: 0,
            repairs: 0,
            slowest_lane: Time::ZERO,
            awaiting: None,
            sent_at: Time::ZERO,
        })
    }

    pub fn shape(&self) -> &Shape {
        &self.header.shape
    }

    pub fn sharing(&self) -> RunId {
        self.header.sharing
    }

    pub fn is_sending(&self) -> bool {
        self.awaiting.is_none()
    }

    /// It ran out of lanes before it ran out of need.
    pub fn is_short(&self) -> bool {
        self.quota > 0
    }

    /// Sends nothing until the recipient has said what it lacks.
    pub fn await_account(&mut self, due: Time, count: u64) {
        (self.quota, self.awaiting) = (0, Some((due, count)));
    }

    /// Aims at what the recipient lacks, and `spare` more. Shares that have failed least often go first.
    pub fn repair(&mut self, have: &Bits, spare: usize) {
        let mut missing: Vec<u16> = (0..self.shape().n).filter(|index| !have.contains(*index)).collect();
        missing.sort_by_key(|index| self.tries[usize::from(*index)]);
        let held = usize::from(self.shape().n) - missing.len();
        self.quota = (self.shape().needed().saturating_sub(held) + spare).min(missing.len());
        (self.candidates, self.awaiting) = (missing.into(), None);
        self.sent_bytes = held * self.shape().share_len as usize;
        self.repairs += 1;
    }

    /// Sends the reserve unasked if many of the first wave's lanes have turned out to be dead, and it can make up for them.
    pub fn top_up(&mut self, permit: &Permit, routes: &Routes) {
        let tolerated = usize::from(permit.ledger().first_wave()).saturating_sub(self.shape().needed()) / 2;
        let lost = self.first_lanes.iter().filter(|lane| !routes.is_open(**lane)).count();
        if self.repairs > 0 || lost <= tolerated {
            return;
        }
        let usable = self.candidates.iter().filter(|index| routes.is_open(permit.ledger().lane(**index))).count();
        let reserve = usable.saturating_sub(self.quota);
        if reserve + tolerated >= lost {
            self.first_lanes.retain(|lane| routes.is_open(*lane));
            (self.quota, self.awaiting) = (self.quota + lost.min(reserve), None);
        }
    }

    /// Where the shares that were sent and did not arrive began their lanes.
    pub fn failed_slots(&self, permit: &Permit, have: &Bits) -> Vec<Slot> {
        let failed = (0..self.shape().n).filter(|index| self.tries[usize::from(*index)] > 0 && !have.contains(*index));
        failed.map(|index| permit.ledger().lane(index).first).collect()
    }

    /// The next frame and the slot to hand it to, or `None` when the wave is over.
    pub fn next_frame(
        &mut self,
        permit: &Permit,
        routes: &Routes,
        (to, key): (OfficeId, &TagKey),
        rng: &mut fastrand::Rng,
    ) -> Option<(Slot, Vec<u8>)> {
        let (clearance, part) = match self.underway.take() {
            Some(underway) => underway,
            None => (self.next_share(permit, routes, rng)?, 0),
        };
        let share = self.shares.get(clearance.index());
        let frame = ShareHeader { part, ..self.header }.frame(&clearance, to, share, key);
        let first = clearance.lane().first;
        self.sent_bytes += frame.len();
        if (usize::from(part) + 1) * PART_LEN < share.len() {
            self.underway = Some((clearance, part + 1));
        } else {
            self.quota -= 1;
        }
        Some((first, frame))
    }

    fn next_share(&mut self, permit: &Permit, routes: &Routes, rng: &mut fastrand::Rng) -> Option<Clearance> {
        while let Some(index) = self.candidates.pop_front_if(|_| self.quota > 0) {
            let tries = &mut self.tries[usize::from(index)];
            let Some(clearance) = routes.clear_share(permit, index, *tries == 0, rng) else {
                self.unroutable.push(index);
                continue;
            };
            *tries = tries.saturating_add(1);
            self.first_lanes.extend((self.repairs == 0).then_some(clearance.lane()));
            self.slowest_lane = self.slowest_lane.max(routes.delay(clearance.lane()));
            return Some(clearance);
        }
        None
    }
}
