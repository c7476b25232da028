//! How often a proxy is shown the login. Many refusals in a short time can lock its account.

use splitmesh_protocol::Time;

/// A proxy is silent while it tries a dead relay, so the first answer cannot be awaited.
const UNTRIED_PAUSE: Time = Time::from_millis(500);
const FIRST_PAUSE: Time = Time::from_secs(2);
const LONGEST_PAUSE: Time = Time::from_secs(120);

#[derive(Clone, Copy, Default)]
enum Standing {
    #[default]
    Untried,
    Accepted,
    Refused {
        pause: Time,
    },
}

/// All links share one.
#[derive(Default)]
pub struct LoginPace {
    standing: Standing,
    next_try: Time,
}

impl LoginPace {
    /// Returns whether one connection may try the login now.
    pub fn take_turn(&mut self, now: Time) -> bool {
        match &mut self.standing {
            Standing::Accepted => {}
            _ if now < self.next_try => return false,
            Standing::Untried => self.next_try = now + UNTRIED_PAUSE,
            Standing::Refused { pause } => {
                *pause = (*pause + *pause).min(LONGEST_PAUSE);
                self.next_try = now + *pause;
            }
        }
        true
    }

    pub fn on_accepted(&mut self) {
        self.standing = Standing::Accepted;
    }

    /// Tries that were under way together count as one.
    pub fn on_refused(&mut self, now: Time) {
        if !matches!(self.standing, Standing::Refused { .. }) {
            *self = Self { standing: Standing::Refused { pause: FIRST_PAUSE }, next_try: now + FIRST_PAUSE };
        }
    }
}
