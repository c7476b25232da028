//! Mail with no stamp goes by running time, in which a sleep may have been miscounted. So a sleep is left out of its
//! deadline, until the relays show how much time has really passed.

use crate::Time;
use crate::conversation::Events;
use crate::store::{Command, DATE_AGREEMENT};

#[derive(Default)]
pub(super) struct Sleeps {
    /// Each with the order of the last message before it, oldest first.
    left_out: Vec<(u64, Time)>,
    /// Network time less running time, as this start had heard it before the first.
    offset_before: Option<Time>,
}

impl Sleeps {
    pub fn total(&self) -> Time {
        self.left_out.iter().map(|(_, sleep)| *sleep).sum()
    }

    pub fn leave_out(&mut self, sleep: Time, up_to: u64, heard_offset: Option<Time>, events: &mut Events) {
        // A busy office's late turn must not cost it a write for each message.
        if sleep < DATE_AGREEMENT {
            return;
        }
        match self.left_out.last_mut() {
            Some((last, earlier)) if *last == up_to => *earlier += sleep,
            Some(_) => self.left_out.push((up_to, sleep)),
            None => *self = Self { left_out: vec![(up_to, sleep)], offset_before: heard_offset },
        }
        events.apply(Command::PostponeUnstamped(sleep));
    }

    /// What running time has gained on the network's may have been in any sleep, so it comes off the latest.
    pub fn count(&mut self, offset: Time, events: &mut Events) {
        let mut gained = self.offset_before.map_or(Time::MAX, |before| before.saturating_sub(offset));
        for (up_to, sleep) in self.left_out.drain(..).rev() {
            if sleep > gained {
                events.apply(Command::AdvanceUnstamped(up_to, sleep - gained));
            }
            gained = gained.saturating_sub(sleep);
        }
    }
}
