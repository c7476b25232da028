//! Evidence of which of two runs came first, for when the sender's disk knows only one of them.

use super::{Offer, RunOffer};
use crate::RunId;
use serde::{Deserialize, Serialize};

/// When a run started, on a counter that nobody can set: the time since its machine booted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    /// Names the counter. It is random, and new at each boot.
    #[serde(with = "postcard::fixint::le")]
    pub boot: u64,
    pub ms: u64,
}

impl Uptime {
    /// Readings from two boots prove nothing either way.
    pub fn is_surely_before(self, other: Self) -> bool {
        self.boot == other.boot && self.ms < other.ms
    }
}

/// The last of a sender's runs that the recipient has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestRun {
    pub run: RunId,
    /// The uptime in the offer under which it was begun.
    pub started_by: Option<Uptime>,
}

/// Version 0.1.0 reads offers that have no field for the uptime, and would drop any other kind. So it travels as a last
/// run with no messages, which 0.1.0 skips. No true run has its `floor` above its `from`.
impl Offer {
    pub(super) fn pack_uptime(&mut self) {
        let as_run = |Uptime { boot, ms }| RunOffer { floor: ms.saturating_add(1), ..RunOffer::finished(RunId(boot)) };
        self.runs.extend(self.uptime.take().map(as_run));
    }

    pub(super) fn unpack_uptime(&mut self) {
        let last = self.runs.pop_if(|last| last.floor > last.from);
        self.uptime = last.map(|last| Uptime { boot: last.run.0, ms: last.floor - 1 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Account, Body, Stamp, Talk, append};
    use splitmesh_sharing::{TAG_LEN, TagKey};

    const UPTIME: Uptime = Uptime { boot: 7, ms: 0 };

    fn talk(offer: Option<Offer>, account: Option<Account>) -> Talk {
        let stamp = Stamp { run: RunId(1), count: 1 };
        Talk { stamp, echo: None, ask: 0, report_held: 0, report: None, offer, account }
    }

    fn seal(talk: &Talk) -> Vec<u8> {
        Body::Talk(Box::new(talk.clone())).seal(&TagKey::derive(&[1; 32], b""))
    }

    #[test]
    fn the_uptime_and_the_latest_run_survive_the_wire() {
        for uptime in [None, Some(UPTIME)] {
            let offer = Offer { runs: vec![RunOffer::finished(RunId(1))], uptime, ..Offer::default() };
            let unlisted = uptime.map(|_| LatestRun { run: RunId(2), started_by: uptime });
            let sent = talk(Some(offer), Some(Account { unlisted, ..Account::default() }));
            assert!(matches!(Body::parse(&seal(&sent)), Ok(Body::Talk(heard)) if *heard == sent));
        }
    }

    #[test]
    fn the_first_release_reads_an_uptime_as_a_finished_run() {
        let sealed = seal(&talk(Some(Offer { uptime: Some(UPTIME), ..Offer::default() }), None));
        let runs = vec![RunOffer { floor: 1, ..RunOffer::finished(RunId(7)) }];
        let plain = talk(Some(Offer { runs, ..Offer::default() }), None);
        assert_eq!(sealed[..sealed.len() - TAG_LEN], append(&plain, vec![1]));
    }
}
