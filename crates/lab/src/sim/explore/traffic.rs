//! Draws mail, and the times between one thing and the next.

use super::fleet::Fleet;
use crate::sim::{Mail, Sim};
use crate::workload::Priority;
use fastrand::Rng;
use std::time::Duration;

/// The pair that most traffic and faults go to.
pub const FOCUS: (usize, usize) = (0, 1);

pub struct Traffic {
    offices: usize,
    /// Whether mail has channels and priorities.
    has_channels: bool,
    /// How many more channels it has, to fill the recipient's table.
    more_channels: usize,
}

impl Traffic {
    pub fn draw(fleet: &Fleet, random: &mut Rng) -> Self {
        let more_channels = if fleet.is_wide { [0, 3, 12, 40][random.usize(..4)] } else { 0 };
        Self { offices: fleet.offices, has_channels: random.bool() || more_channels > 0, more_channels }
    }

    fn message(&self, random: &mut Rng) -> (usize, usize, usize) {
        let offices = self.offices;
        let from = random.usize(..offices);
        let any = (from, (from + random.usize(1..offices)) % offices);
        let (from, to) = if random.u8(..3) == 0 { any } else { FOCUS };
        let most = match random.u8(..50) {
            0 => 300_000,
            1..8 => 30_000,
            _ => 4_000,
        };
        (from, to, random.usize(..most))
    }

    fn mail(&self, random: &mut Rng) -> Mail {
        if !self.has_channels {
            return Mail::default();
        }
        let channel = [None, None, Some(0), Some(1)][random.usize(..4)];
        let is_another = self.more_channels > 0 && random.bool();
        let channel = if is_another { Some(2 + random.usize(..self.more_channels)) } else { channel };
        let priority = [Priority::Urgent, Priority::Normal, Priority::Normal, Priority::Bulk][random.usize(..4)];
        Mail { channel, priority, ..Mail::default() }
    }

    pub fn send(&self, sim: &mut Sim, random: &mut Rng) {
        let (from, to, bytes) = self.message(random);
        let mail = self.mail(random);
        for _ in 0..[1, 1, 1, 1, 2, 6][random.usize(..6)] {
            sim.send_as(from, to, bytes, mail);
        }
        if self.more_channels > 0 && random.u8(..16) == 0 {
            for channel in (2..).take(self.more_channels) {
                sim.send_as(from, to, 100, Mail { channel: Some(channel), ..mail });
            }
        }
    }

    pub fn send_with_deadline(&self, sim: &mut Sim, random: &mut Rng) {
        let (from, to, bytes) = self.message(random);
        sim.send_as(from, to, bytes, Mail { deadline: time_up_to(random, 30.0), ..self.mail(random) });
    }

    pub fn earn_stock(&self, sim: &mut Sim) {
        for _ in 0..4 {
            let row = sim.send(FOCUS.0, FOCUS.1, 20_000);
            sim.run_until(Duration::from_secs(10), |sim| sim.wait_of(row).is_some());
        }
        sim.run_for(Duration::from_secs(3));
    }

    pub fn cancel(&self, sim: &mut Sim, random: &mut Rng) {
        recent_row(sim, random).inspect(|&row| sim.cancel(row));
    }
}

/// Most often the newest, whose delivery is the likeliest to be under way.
pub fn recent_row(sim: &Sim, random: &mut Rng) -> Option<usize> {
    let back = [0, 0, 1, random.usize(..10)][random.usize(..4)];
    sim.workload().traffic.len().checked_sub(back + 1)
}

/// Every order of magnitude from 100 µs up is as likely as the next, so that faults race with every step.
pub fn time_up_to(random: &mut Rng, seconds: f64) -> Duration {
    let (shortest, longest) = (100_000u64, (seconds * 1e9) as u64);
    let ceiling = longest >> random.u32(..=(longest / shortest).ilog2());
    Duration::from_nanos(random.u64(ceiling / 2..=ceiling))
}
