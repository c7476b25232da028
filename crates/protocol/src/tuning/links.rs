use crate::Time;

/// An office's link manager.
#[derive(Clone, Debug)]
pub struct LinkTuning {
    /// How much a pacer hands over ahead of its link. More means fewer wake-ups, and a longer wait for urgent frames.
    pub pace_ahead: Time,
    /// Between rounds of pings while the roster is unconfirmed. It doubles up to the second.
    pub confirm_pause: Time,
    pub longest_confirm_pause: Time,
    /// How often the office checks that its card is true.
    pub card_check: Time,
    /// The card lists an operator as blocked once it has been unreachable for this long.
    pub blocked_after: Time,
    /// The least time between cards that only bring good news, since every card goes to every office.
    pub card_pause: Time,
}

impl Default for LinkTuning {
    fn default() -> Self {
        Self {
            pace_ahead: Time::from_millis(16),
            confirm_pause: Time::from_millis(250),
            longest_confirm_pause: Time::from_secs(60),
            card_check: Time::from_secs(15),
            blocked_after: Time::from_secs(15),
            card_pause: Time::from_secs(600),
        }
    }
}
