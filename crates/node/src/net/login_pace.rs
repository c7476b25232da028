//! How often a proxy is shown the login. Many refusals in a short time can lock its account.

use rustc_hash::FxHashSet;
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
    /// The relays for which the proxy last accepted the login.
    allowed: FxHashSet<String>,
    of_allowed: Pace,
    /// A proxy may refuse the account only some relays, which must not hold up the rest.
    of_others: Pace,
}

impl LoginPace {
    /// Returns whether one connection may try the login now.
    pub fn take_turn(&mut self, now: Time, relay: &str) -> bool {
        self.pace_of(relay).take_turn(now)
    }

    fn pace_of(&mut self, relay: &str) -> &mut Pace {
        if self.allowed.contains(relay) { &mut self.of_allowed } else { &mut self.of_others }
    }

    /// A proxy may forbid a port before it looks at the login. So this proves nothing, and only gives the turn back.
    pub fn on_relay_refused(&mut self, now: Time, relay: &str) {
        let pace = self.pace_of(relay);
        pace.next_try = now;
        if let Standing::Refused { pause } = &mut pace.standing {
            *pause = (*pause / 2).max(FIRST_PAUSE);
        }
    }

    pub fn on_accepted(&mut self, now: Time, relay: &str) {
        self.allowed.insert(relay.to_owned());
        self.of_allowed.on_accepted(now);
        self.of_others.on_accepted(now);
    }

    pub fn on_refused(&mut self, now: Time, relay: &str) {
        if self.allowed.remove(relay) {
            self.of_allowed.on_refused(now);
            // The password may have changed, and two paces would double the tries.
            self.of_others = Pace::pausing(now, LONGEST_PAUSE + FIRST_PAUSE);
        } else {
            self.of_others.on_refused(now);
        }
    }
}

#[derive(Default)]
struct Pace {
    standing: Standing,
    next_try: Time,
}

impl Pace {
    fn pausing(now: Time, pause: Time) -> Self {
        Self { standing: Standing::Refused { pause }, next_try: now + pause }
    }

    fn take_turn(&mut self, now: Time) -> bool {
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

    fn on_accepted(&mut self, now: Time) {
        *self = Self { standing: Standing::Accepted { until: now + TRUSTED_FOR }, next_try: now };
    }

    /// Tries that were under way together count as one.
    fn on_refused(&mut self, now: Time) {
        if !matches!(self.standing, Standing::Refused { .. }) {
            *self = Self::pausing(now, FIRST_PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_links_that_all_dial_again_try_a_changed_password_seldom() {
        let (mut pace, mut tries) = (LoginPace::default(), Vec::new());
        let relays = Vec::from_iter((0..100).map(|number| format!("relay:{number}")));
        relays.iter().for_each(|relay| pace.on_accepted(Time::ZERO, relay));
        for second in 100..600 {
            let now = Time::from_secs(second);
            for relay in Vec::from_iter(relays.iter().filter(|relay| pace.take_turn(now, relay))) {
                tries.push(second);
                pace.on_refused(now, relay);
            }
        }
        assert_eq!(tries, [100, 102, 106, 114, 130, 162, 226, 346, 466, 586]);
        let now = Time::from_secs(587);
        pace.on_accepted(now, &relays[0]);
        assert!(relays.iter().all(|relay| pace.take_turn(now, relay)));
    }

    #[test]
    fn forbidden_ports_neither_hasten_nor_delay_the_tries_of_a_refused_password() {
        let (mut pace, mut tries) = (LoginPace::default(), Vec::new());
        for (second, now) in (0..200).map(|second| (second, Time::from_secs(second))) {
            for forbidden in ["a:7400", "b:7400"] {
                if pace.take_turn(now, forbidden) {
                    pace.on_relay_refused(now, forbidden);
                }
            }
            for relay in Vec::from_iter(["a:443", "b:443"].into_iter().filter(|relay| pace.take_turn(now, relay))) {
                tries.push(second);
                pace.on_refused(now, relay);
            }
        }
        assert_eq!(tries, [0, 2, 6, 14, 30, 62, 126]);
    }

    #[test]
    fn a_relay_that_the_account_may_not_reach_holds_up_no_other() {
        let mut pace = LoginPace::default();
        pace.on_accepted(Time::ZERO, "open");
        pace.on_accepted(Time::ZERO, "barred later");
        for now in (100..600).map(Time::from_secs) {
            for relay in ["barred", "barred later"] {
                if pace.take_turn(now, relay) {
                    pace.on_refused(now, relay);
                }
            }
        }
        assert!(pace.take_turn(Time::from_secs(599), "open"));
    }
}
