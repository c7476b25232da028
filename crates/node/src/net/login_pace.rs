//! How often a proxy is shown the login. Many refusals in a short time can lock its account.

use splitmesh_protocol::Time;

/// A proxy is silent while it tries a dead relay, so the first answer cannot be awaited.
const UNTRIED_PAUSE: Time = Time::from_millis(500);
/// After that the password may have changed, and every link may be about to dial.
const TRUSTED_FOR: Time = Time::from_secs(1);
const FIRST_PAUSE: Time = Time::from_secs(2);
const LONGEST_PAUSE: Time = Time::from_secs(120);

#[derive(Default)]
enum Standing {
    #[default]
    Untried,
    Accepted {
        until: Time,
    },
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
            Standing::Accepted { until } if now < *until => {}
            _ if now < self.next_try => return false,
            Standing::Untried | Standing::Accepted { .. } => self.next_try = now + UNTRIED_PAUSE,
            Standing::Refused { pause } => {
                *pause = (*pause + *pause).min(LONGEST_PAUSE);
                self.next_try = now + *pause;
            }
        }
        true
    }

    pub fn on_accepted(&mut self, now: Time) {
        self.standing = Standing::Accepted { until: now + TRUSTED_FOR };
    }

    /// Tries that were under way together count as one.
    pub fn on_refused(&mut self, now: Time) {
        if !matches!(self.standing, Standing::Refused { .. }) {
            *self = Self { standing: Standing::Refused { pause: FIRST_PAUSE }, next_try: now + FIRST_PAUSE };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_links_that_all_dial_again_try_a_changed_password_seldom() {
        let (mut pace, mut tries) = (LoginPace::default(), Vec::new());
        pace.on_accepted(Time::ZERO);
        for second in 100..600 {
            let now = Time::from_secs(second);
            for _ in 0..(0..100).filter(|_| pace.take_turn(now)).count() {
                tries.push(second);
                pace.on_refused(now);
            }
        }
        assert_eq!(tries, [100, 102, 106, 114, 130, 162, 226, 346, 466, 586]);
        let now = Time::from_secs(587);
        pace.on_accepted(now);
        assert!((0..100).all(|_| pace.take_turn(now)));
    }
}
