//! What a copy holds of a list that is not whole yet.
//!
//! A large import is whole only with its last update, so until then [`Versions`](crate::Versions) show no progress.

use crate::delta::Mark;
use crate::update::Kind;
use crate::{Roster, Update};
use minicbor::{Decode, Encode};

/// Any further updates are sent again.
const MOST_RUNS: usize = 256;
const OFFICES: u32 = 0;
const ROLES: u32 = 1;
const FIRST_OPERATOR: u32 = 2;

/// Runs of consecutive versions, in order: each a list, its epoch, and the first and last version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Holdings(Vec<[u32; 4]>);

impl Holdings {
    pub fn include(&self, update: &Update) -> bool {
        let (list, Mark { epoch, version }) = match &update.kind {
            Kind::Offices(delta) => (OFFICES, delta.body.mark()),
            Kind::Roles(delta) => (ROLES, delta.body.mark()),
            Kind::Relays(delta) => (FIRST_OPERATOR + u32::from(delta.body.list), delta.body.mark()),
            Kind::Charter(_) | Kind::Card(_) | Kind::Profile(_) => return false,
        };
        let earlier = &self.0[..self.0.partition_point(|run| *run <= [list, epoch, version, u32::MAX])];
        earlier.last().is_some_and(|run| run[..2] == [list, epoch] && version <= run[3])
    }
}

impl Roster {
    pub fn holdings(&self) -> Holdings {
        let relays = self.relays.iter().map(|list| list.past_whole());
        let lists = [self.offices.past_whole(), self.roles.past_whole()].into_iter().chain(relays);
        let mut runs = Vec::new();
        for (list, marks) in (OFFICES..).zip(lists) {
            let consecutive = marks.chunk_by(|mark, next| mark.version + 1 == next.version);
            runs.extend(consecutive.map(|run| [list, run[0].epoch, run[0].version, run[run.len() - 1].version]));
        }
        runs.truncate(MOST_RUNS);
        Holdings(runs)
    }
}
