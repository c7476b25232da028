//! Slows a conversation by its control frames alone, without being silent for long enough to be routed around.
//!
//! It drops receipts, so that the sender must ask, and holds each answer a little longer than the last, which drags
//! along a timeout that follows the round trips that it measures. The hold grows with time and not with frames, so
//! that jammers on different lanes keep in step. A second ask while an answer is held gives the timeout away, and
//! the hold then drops to just short of it.

use super::Outbound;
use super::tamper::Forwarded;
use splitmesh_protocol::Time;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::time::Duration;

const FIRST_HOLD: Duration = Duration::from_millis(50);
const LONGEST_HOLD: Duration = Duration::from_secs(120);
/// The hold grows by this fraction in each round: as long as the hold itself, or the least round if that is longer.
const GROWTH: f64 = 0.12;
const LEAST_ROUND: Duration = Duration::from_secs(2);
const JUST_SHORT: f64 = 0.9;
/// Past this, what should be held is dropped.
const MOST_HELD: usize = 1 << 14;

struct Conversation {
    /// Whoever last sent shares. A relay cannot read control frames, and takes this office's for asks.
    sender: OfficeId,
    hold: Duration,
    grown_at: Time,
    /// When the last ask came, unless shares have since.
    asked_at: Option<Time>,
    is_answer_due: bool,
    answer_held_until: Time,
}

#[derive(Default)]
pub struct Stall {
    /// By the two offices, the lower first.
    conversations: BTreeMap<[OfficeId; 2], Conversation>,
    /// By when each goes out, and then in the order taken.
    held: BTreeMap<(Time, u64), Outbound>,
    taken: u64,
}

impl Stall {
    /// Gives back what it lets pass.
    pub fn take(
        &mut self,
        now: Time,
        Forwarded { from, to, is_control }: Forwarded,
        outbound: Outbound,
    ) -> Option<Outbound> {
        let new = Conversation {
            sender: from,
            hold: FIRST_HOLD,
            grown_at: now,
            asked_at: None,
            is_answer_due: false,
            answer_held_until: now,
        };
        let conversation = self.conversations.entry([from.min(to), from.max(to)]).or_insert(new);
        conversation.grow(now);
        if !is_control {
            (conversation.sender, conversation.asked_at) = (from, None);
            return Some(outbound);
        }
        if from == conversation.sender {
            conversation.note_ask(now);
            return Some(outbound);
        }
        if std::mem::take(&mut conversation.is_answer_due) && self.held.len() < MOST_HELD {
            conversation.answer_held_until = now + conversation.hold;
            self.held.insert((conversation.answer_held_until, self.taken), outbound);
            self.taken += 1;
        }
        None
    }

    pub fn next_release(&self) -> Time {
        self.held.first_key_value().map_or(Time::MAX, |((at, _), _)| *at)
    }

    pub fn release(&mut self, until: Time) -> Option<Outbound> {
        self.held.first_entry().filter(|first| first.key().0 <= until).map(|first| first.remove())
    }
}

impl Conversation {
    fn grow(&mut self, now: Time) {
        let rounds = (now - self.grown_at).div_duration_f64(self.hold.max(LEAST_ROUND));
        (self.hold, self.grown_at) = (self.hold.mul_f64(1.0 + GROWTH * rounds).min(LONGEST_HOLD), now);
    }

    fn note_ask(&mut self, now: Time) {
        self.is_answer_due = true;
        let gap = self.asked_at.replace(now).map(|asked_at| now - asked_at);
        // Asks that come close together bring news, and are no retry.
        if let Some(timeout) = gap.filter(|gap| now < self.answer_held_until && *gap >= self.hold / 2) {
            self.hold = timeout.mul_f64(JUST_SHORT).max(FIRST_HOLD);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_roster::Member;

    fn passes(stall: &mut Stall, now: Time, from: u32) -> bool {
        let (from, to) = (OfficeId(from), OfficeId(1 - from));
        let outbound = Outbound { to: Member::Office(to), frame: Vec::new() };
        stall.take(now, Forwarded { from, to, is_control: true }, outbound).is_some()
    }

    /// The holds that a sender meets, which asks again once it has an answer or after `timeout` of its last wait.
    fn holds(timeout: impl Fn(Duration) -> Duration) -> Vec<Duration> {
        let (mut stall, mut now, mut last) = (Stall::default(), Time::ZERO, FIRST_HOLD);
        let exchange = |_| {
            assert_eq!([0, 1, 1].map(|from| passes(&mut stall, now, from)), [true, false, false]);
            let (hold, patience) = (stall.next_release() - now, timeout(last));
            assert!(stall.release(now).is_none() && stall.release(now + hold).is_some());
            assert!(stall.release(Time::MAX).is_none(), "a receipt is dropped");
            (now, last) = (now + hold.min(patience), hold);
            hold
        };
        (0..600).map(exchange).collect()
    }

    #[test]
    fn it_stays_near_a_fixed_timeout_and_drags_a_measured_one_along() {
        let timeout = Duration::from_secs(2);
        let near = timeout.mul_f64(JUST_SHORT)..timeout.mul_f64(1.01 + GROWTH);
        assert!(holds(|_| timeout)[500..].iter().all(|hold| near.contains(hold)));
        assert_eq!(holds(|round_trip| round_trip * 5 / 4).last(), Some(&LONGEST_HOLD));
    }
}
