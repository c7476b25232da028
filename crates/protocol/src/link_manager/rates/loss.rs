//! How many packets the access link loses. TCP resends them, so a loss shows as a pong that later ones have overtaken.

use crate::Time;
use rustc_hash::FxHashMap;
use splitmesh_flow::Slot;
use std::collections::VecDeque;

/// TCP resends no sooner, and links' round trips are known better than this.
const RESEND: Time = Time::from_millis(150);
/// The pongs that are kept to compare with, and the pings that follow each loss closely.
const RECENT: usize = 128;
/// With no pong overtaken for this long, which links were says nothing of the next.
const TRAILS_FOR: Time = Time::from_secs(5);
/// The estimate is one of these, so that peers need seldom be told.
const STEPS_PER_MILLE: [u8; 6] = [5, 10, 15, 20, 30, 50];

/// A link's last ping and its pong.
#[derive(Clone, Copy)]
struct Trial {
    packets: usize,
    was_resent: bool,
}

#[derive(Default)]
pub(super) struct LossMeter {
    /// When each recent ping was sent, and when it got through.
    recent: VecDeque<(Time, Time)>,
    /// The packets of the frame that each ping which is out followed.
    following: FxHashMap<Slot, usize>,
    /// One for each link, so that no relay counts twice, with their sums.
    trials: FxHashMap<Slot, Trial>,
    packets: usize,
    resent: usize,
    pongs_since_loss: Option<usize>,
    last_loss_at: Time,
    per_mille: u8,
}

impl LossMeter {
    /// Zero unless more links have lost packets than there are jammers.
    pub fn per_mille(&self) -> u8 {
        self.per_mille
    }

    /// It has lately seen a loss, and needs many pings to tell how common they are.
    pub fn wants_pings(&self) -> bool {
        self.pongs_since_loss.is_some_and(|pongs| pongs < RECENT / 2)
    }

    /// Whether the link's last pong waited for TCP.
    pub fn has_resent(&self, slot: Slot) -> bool {
        self.trials.get(&slot).is_some_and(|trial| trial.was_resent)
    }

    /// The same, while pongs are still being overtaken.
    pub fn trails(&self, now: Time, slot: Slot) -> bool {
        now < self.last_loss_at + TRAILS_FOR && self.has_resent(slot)
    }

    pub fn on_ping_behind(&mut self, slot: Slot, frame_bytes: usize) {
        self.following.insert(slot, frame_bytes / 1500);
    }

    pub fn forget_pings(&mut self) {
        self.following.clear();
    }

    /// The pong took `lag` longer than is usual for its link.
    pub fn on_pong(&mut self, slot: Slot, pinged_at: Time, lag: Time, jammers: usize) {
        // Only pings beside mail count. Others go at a start or after a failure, and are late for reasons of their own.
        let Some(following) = self.following.remove(&slot) else { return };
        let has_overtaken =
            |&(sent_at, through_at): &(Time, Time)| sent_at >= pinged_at && through_at + RESEND < pinged_at + lag;
        let was_resent = lag > RESEND && self.recent.iter().any(has_overtaken);
        self.recent.drain(..usize::from(self.recent.len() >= RECENT));
        self.recent.push_back((pinged_at, pinged_at + lag));
        self.pongs_since_loss = if was_resent { Some(0) } else { self.pongs_since_loss.map(|pongs| pongs + 1) };
        self.last_loss_at = self.last_loss_at.max(if was_resent { pinged_at + lag } else { Time::ZERO });

        let trial = Trial { packets: 2 + following, was_resent };
        let last = self.trials.insert(slot, trial).unwrap_or(Trial { packets: 0, was_resent: false });
        self.packets = self.packets + trial.packets - last.packets;
        self.resent = self.resent + usize::from(was_resent) - usize::from(last.was_resent);
        let measured = self.resent * 1000 / self.packets;
        let held = usize::from(self.per_mille);
        if self.resent <= if held == 0 { jammers } else { jammers / 3 } {
            self.per_mille = 0;
        } else if measured > held || measured < held / 2 {
            let nearest = STEPS_PER_MILLE.into_iter().min_by_key(|step| usize::from(*step).abs_diff(measured));
            self.per_mille = nearest.unwrap_or(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::OperatorId;

    /// Pings 240 links in turn, 10 ms apart, and gives the estimate when all pongs have come.
    fn estimate(meter: &mut LossMeter, from_s: u64, lag_ms: impl Fn(u16) -> u64) -> u8 {
        let ping =
            |index| (Time::from_millis(from_s * 1000 + 10 * u64::from(index)), Time::from_millis(lag_ms(index)), index);
        let mut pings: Vec<_> = (0..240).map(ping).collect();
        pings.sort_by_key(|(sent_at, lag, _)| *sent_at + *lag);
        for (sent_at, lag, index) in pings {
            let slot = Slot { operator: OperatorId(0), index };
            meter.on_ping_behind(slot, 0);
            meter.on_pong(slot, sent_at, lag, 6);
        }
        meter.per_mille()
    }

    #[test]
    fn loss_is_measured_and_forgotten_and_neither_a_queue_nor_six_jammers_pass_for_it() {
        let mut meter = LossMeter::default();
        assert_eq!(estimate(&mut meter, 0, |index| u64::from(index) * 5), 0);
        assert_eq!(estimate(&mut meter, 10, |index| if index % 40 == 0 { 900 } else { 0 }), 0);
        assert_eq!(estimate(&mut meter, 20, |index| if index % 24 == 0 { 400 } else { 0 }), 20);
        assert_eq!(estimate(&mut meter, 30, |_| 0), 0);
    }
}
