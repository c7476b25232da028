//! Old traffic to replay: the last few frames, and an even sample of all that there have been.

use super::Outbound;
use fastrand::Rng;
use std::collections::VecDeque;

const RECENT: usize = 64;
const SAMPLE: usize = 512;

#[derive(Default)]
pub struct Memory {
    recent: VecDeque<Outbound>,
    sample: Vec<Outbound>,
    seen: u64,
}

impl Memory {
    pub fn remember(&mut self, outbound: &Outbound, rng: &mut Rng) {
        if self.recent.len() == RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(outbound.clone());

        self.seen += 1;
        if self.sample.len() < SAMPLE {
            self.sample.push(outbound.clone());
        } else if let Some(kept) = self.sample.get_mut(rng.u64(..self.seen) as usize) {
            *kept = outbound.clone();
        }
    }

    pub fn recall(&self, rng: &mut Rng) -> Option<Outbound> {
        if rng.bool() { rng.choice(&self.recent) } else { rng.choice(&self.sample) }.cloned()
    }
}
