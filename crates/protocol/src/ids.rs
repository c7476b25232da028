//! Names for runs and messages.

use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use std::fmt;
use std::str::FromStr;

/// One start of an office. It is random, because a counter would repeat after a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(#[serde(with = "postcard::fixint::le")] pub u64);

/// It names the sender, so that no office can collide with another's ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId {
    pub from: OfficeId,
    pub to: OfficeId,
    /// The sender's run that accepted it.
    pub run: RunId,
    /// Counts from 0 for each run and recipient.
    pub seq: u64,
}

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:016x}-{}", self.from.0, self.to.0, self.run.0, self.seq)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a message id; one looks like 3-17-9f2c41d07be85a63-0")]
pub struct BadMessageId;

impl FromStr for MessageId {
    type Err = BadMessageId;

    fn from_str(text: &str) -> Result<Self, BadMessageId> {
        let parse = || {
            let mut parts = text.split('-');
            Some(Self {
                from: OfficeId(parts.next()?.parse().ok()?),
                to: OfficeId(parts.next()?.parse().ok()?),
                run: RunId(u64::from_str_radix(parts.next()?, 16).ok()?),
                seq: parts.next()?.parse().ok()?,
            })
        };
        // One spelling for each id.
        parse().filter(|id| id.to_string() == text).ok_or(BadMessageId)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_exactly_one_spelling() {
        let id = MessageId { from: OfficeId(3), to: OfficeId(17), run: RunId(0xab), seq: 9 };
        assert_eq!("3-17-00000000000000ab-9".parse(), Ok(id));
        for other in ["", "3-17-ab-9", "+3-17-00000000000000ab-9", "3-17-00000000000000ab-9-1", "../x"] {
            assert_eq!(other.parse::<MessageId>(), Err(BadMessageId));
        }
    }
}
