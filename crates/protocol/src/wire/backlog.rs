//! What waits at an office, for whom and why.

use crate::store::Reason;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// A reason travels as its place here, so new ones go at the end.
const REASONS: [Reason; 14] = [
    Reason::Queued,
    Reason::NoSafePlan,
    Reason::RecipientUnreachable,
    Reason::RecipientRevoked,
    Reason::Stranded,
    Reason::NoRandomness,
    Reason::RecipientFull,
    Reason::Stalled,
    Reason::BudgetSpent,
    Reason::RecipientBudgetSpent,
    Reason::MailboxFull,
    Reason::DiskFull,
    Reason::OtherVersion,
    Reason::NoQuorum,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Backlog {
    /// The recipient's number. `None` stands for all that are not listed.
    #[n(0)]
    pub to: Option<u32>,
    #[n(1)]
    reason: u8,
    #[n(2)]
    pub messages: u32,
    /// Since the recipient last took any.
    #[n(3)]
    pub waited_s: u32,
}

impl Backlog {
    const MOST_NAMED: usize = 8;
    /// It leaves room for the reasons of later versions.
    pub(super) const MOST_LISTED: usize = 40;

    pub fn new(to: u32, reason: Reason, messages: u32, waited_s: u32) -> Self {
        let reason = REASONS.iter().position(|known| *known == reason).map_or(u8::MAX, |place| place as u8);
        Self { to: Some(to), reason, messages, waited_s }
    }

    pub fn reason(&self) -> &'static str {
        REASONS.get(usize::from(self.reason)).map_or("other", |reason| reason.code())
    }

    /// Names the recipients that have waited longest, and sums the others by reason.
    pub fn summary(mut all: Vec<Self>) -> Vec<Self> {
        all.sort_by_key(|it| (Reverse(it.waited_s), it.to));
        for other in all.split_off(all.len().min(Self::MOST_NAMED)) {
            match all.iter_mut().find(|it| it.to.is_none() && it.reason == other.reason) {
                Some(rest) => rest.messages = rest.messages.saturating_add(other.messages),
                None => all.push(Self { to: None, ..other }),
            }
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_names_the_longest_waits_and_loses_no_message() {
        let summary = Backlog::summary((0..3000).map(|to| Backlog::new(to, REASONS[to as usize % 2], 2, to)).collect());
        assert_eq!(summary[0], Backlog::new(2999, Reason::NoSafePlan, 2, 2999));
        let rest = Vec::from_iter(summary[8..].iter().map(|it| (it.to, it.reason(), it.messages, it.waited_s)));
        assert_eq!(rest, [(None, "no_safe_plan", 2992, 2991), (None, "queued", 2992, 2990)]);
    }
}
