//! Whose quorum a relay goes by while the fleet changes.
//!
//! Any operator can change its own relays, on either side of a split. So a relay remembers the voters that were last
//! *settled*, and needs a quorum of every fleet from those to its roster's. Once such a quorum shows that roster, its
//! voters are settled. Any two such quorums share an honest relay, so the settled fleets follow one another, and an old
//! memory only asks for more. A relay with no memory goes by the voters that the delegate last attested, and with
//! neither it has no quorum: a side that is built afresh looks to it just like a network's beginning.

use super::quorum::{Bounds, Lead, Quorum, UNOPPOSED};
use crate::keys::identity::encode;
use crate::list::Reading;
use crate::list::delta::Mark;
use crate::{PublicKey, Roster, Signer};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_planted::{Bug, is_planted};
use std::collections::{BTreeMap, BTreeSet};

/// Relays that were added on one side of a split know no voters either, so only a person can say that there is none.
pub const STATE_VOTERS: &str = "If the network is split, wait until it is whole. Once every relay that is out of reach \
    is stopped for good, the delegate must run `splitmesh delegate attest-stopped --dir DELEGATE --office OFFICE`";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Seat {
    holder: Option<PublicKey>,
    /// Tells a vacancy that has lasted from one that has had a holder meanwhile.
    decided: Mark,
}

/// By the slot's index.
type Seats = BTreeMap<u16, Seat>;

/// All in a roster that decides what a quorum is. The default is from before the first relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    charter: u32,
    operators: BTreeMap<OperatorId, Seats>,
}

impl Voters {
    pub fn of(roster: &Roster) -> Self {
        let operators = roster.charter().operators().filter(|(_, operator)| !operator.removed);
        let operators = operators.map(|(id, _)| (id, seats_in(roster, id))).collect();
        Self { charter: roster.charter().version, operators }
    }

    pub(crate) fn hash(&self) -> [u8; 32] {
        blake3::hash(&encode(self)).into()
    }

    pub(crate) fn outline(&self) -> Outline {
        let of = |seats: &Seats| (latest(seats), seats.values().filter(|seat| seat.holder.is_some()).count() as u16);
        Outline {
            charter: self.charter,
            operators: self.operators.iter().map(|(id, seats)| (*id, of(seats))).collect(),
        }
    }

    fn seats(&self, operator: OperatorId) -> &Seats {
        static NONE: Seats = Seats::new();
        self.operators.get(&operator).unwrap_or(&NONE)
    }
}

/// Voters in a few bytes for each operator: how far its list had come, and how many relays it had.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    charter: u32,
    operators: BTreeMap<OperatorId, (Mark, u16)>,
}

impl Outline {
    /// Those voters, from a later roster. It cannot tell where a relay that has left sat, so that gets a seat past all
    /// slots. This only asks for more.
    fn voters_in(&self, roster: &Roster) -> Option<Voters> {
        let seats_then = |(id, (decided, relays)): (&OperatorId, &(Mark, u16))| {
            let relays = roster.charter().operator(*id)?.slots.min(*relays);
            let mut seats = seats_in(roster, *id);
            seats.retain(|_, seat| seat.decided <= *decided);
            let left = relays.saturating_sub(seats.values().filter(|seat| seat.holder.is_some()).count() as u16);
            seats.extend((0..left).map(|nth| (u16::MAX - nth, Seat { holder: None, decided: *decided })));
            Some((*id, seats))
        };
        let operators = self.operators.iter().map(seats_then).collect::<Option<_>>()?;
        (self.charter <= roster.charter().version).then_some(Voters { charter: self.charter, operators })
    }
}

fn latest(seats: &Seats) -> Mark {
    seats.values().map(|seat| seat.decided).max().unwrap_or_default()
}

fn seats_in(roster: &Roster, operator: OperatorId) -> Seats {
    let list = &roster.relays[usize::from(operator.0)];
    let seat = |place: u32| Seat {
        holder: roster.relay(Slot { operator, index: place as u16 }).map(|relay| relay.key),
        decided: list.standing(place, Reading::AsItIs).decided,
    };
    list.view.places().map(|place| (place as u16, seat(place))).collect()
}

/// One operator's slots, at two times.
struct Change<'a> {
    before: &'a Seats,
    after: &'a Seats,
}

#[derive(PartialEq, Eq)]
enum Tenure {
    /// One relay has held the slot throughout.
    Kept,
    /// It has a relay, and no other is known to have held it.
    Joined,
    /// A relay has left it, and may be running on the other side of a split.
    Left,
}

impl Change<'_> {
    /// Each slot that may have had a relay at some time.
    fn slots(&self) -> impl Iterator<Item = (u16, Tenure)> {
        let added = self.after.keys().filter(|index| !self.before.contains_key(index));
        self.before.keys().chain(added).filter_map(|index| {
            let (before, after) = (self.before.get(index), self.after.get(index));
            let tenure = match [before, after].map(|seat| seat?.holder) {
                [holder, _] if before == after => holder.map(|_| Tenure::Kept)?,
                [old, Some(new)] if old.is_none_or(|old| old == new) => Tenure::Joined,
                _ => Tenure::Left,
            };
            Some((*index, tenure))
        })
    }

    fn size(&self) -> Bounds {
        Bounds { least: self.slots().filter(|(_, tenure)| *tenure == Tenure::Kept).count(), most: self.slots().count() }
    }

    /// How many statements in between were overwritten or are missing. Each may have enrolled a relay that has left.
    fn unseen(&self) -> usize {
        let first = latest(self.before);
        let seen = BTreeSet::from_iter(self.after.values().map(|seat| seat.decided).filter(|mark| *mark > first));
        match seen.last() {
            Some(last) if last.epoch != first.epoch && !self.before.is_empty() => usize::MAX,
            Some(last) => (last.version.saturating_sub(first.version) as usize).saturating_sub(seen.len()),
            None => 0,
        }
    }

    /// The least that a side has had at any time: as if its own new relays had come last, and all others first.
    fn lead(&self, is_on_side: impl Fn(u16) -> bool) -> Lead {
        let (mut with, mut joined, mut against) = (0, 0, 0);
        for (index, tenure) in self.slots() {
            match tenure {
                Tenure::Kept if is_on_side(index) => with += 1,
                Tenure::Joined if is_on_side(index) => joined += 1,
                _ => against += 1,
            }
        }
        if joined > 0 {
            against += self.unseen().min(joined) as Lead;
        }
        if against == 0 { UNOPPOSED } else { with - against }
    }
}

#[derive(Clone)]
pub struct Electorate {
    /// `None` at a relay that is new, or has lost its disk.
    settled: Option<Voters>,
    /// What such a relay goes by meanwhile.
    attested: Option<Voters>,
    current: Voters,
    is_settled: bool,
    quorum: Quorum,
}

impl Electorate {
    pub fn new(roster: &Roster, settled: Option<Voters>) -> Self {
        let mut electorate = Self {
            settled,
            attested: None,
            current: Voters::of(roster),
            is_settled: false,
            quorum: Quorum::of(roster),
        };
        electorate.weigh(roster);
        electorate
    }

    /// Call after each update by `signer`.
    pub fn follow(&mut self, roster: &Roster, signer: Signer) {
        match signer {
            Signer::Root | Signer::Operator(_) => self.current = Voters::of(roster),
            Signer::Delegate if !self.is_settled => {}
            _ => return,
        }
        self.weigh(roster);
    }

    /// For when [`Self::quorum`] has shown this roster, or an honest relay has that had settled it.
    pub fn settle(&mut self, roster: &Roster) {
        (self.settled, self.is_settled, self.quorum) = (Some(self.current.clone()), true, Quorum::of(roster));
    }

    fn weigh(&mut self, roster: &Roster) {
        let is_attested = || roster.attested().is_some_and(|it| it.voters == self.current.hash());
        if self.settled.as_ref() == Some(&self.current) || is_attested() || is_planted(Bug::NewVotersCountAtOnce) {
            return self.settle(roster);
        }
        self.is_settled = false;
        self.attested =
            roster.attested_or_pinned().filter(|_| self.settled.is_none()).and_then(|it| it.outline.voters_in(roster));
        self.quorum = self.earlier().map_or_else(|| Quorum::of(roster), |it| self.quorum_since(it, roster));
    }

    fn quorum_since(&self, settled: &Voters, roster: &Roster) -> Quorum {
        let first = (settled.charter as usize).clamp(1, roster.charters.len());
        let charters = || roster.charters[first - 1..].iter().map(|held| &held.charter);
        let was_removed = |id| roster.charters[first - 1].charter.operator(id).is_some_and(|it| it.removed);
        let sizes = roster.charter().operators().filter(|(id, _)| !was_removed(*id)).map(|(id, operator)| {
            let change = Change { before: settled.seats(id), after: self.current.seats(id) };
            // Its list is gone, and may have grown first.
            (id, if operator.removed { Bounds { least: 0, most: operator.slots.into() } } else { change.size() })
        });
        let jammers = || charters().map(|charter| usize::from(charter.policy.jammers));
        let jammers = Bounds { least: jammers().min().unwrap_or(0), most: jammers().max().unwrap_or(0) };
        Quorum::within(sizes.collect(), jammers)
    }

    pub fn settled(&self) -> Option<&Voters> {
        self.settled.as_ref()
    }

    fn earlier(&self) -> Option<&Voters> {
        self.settled.as_ref().or(self.attested.as_ref())
    }

    /// It knows of no voters that were settled, so it cannot tell what a quorum is.
    pub fn is_new(&self) -> bool {
        self.earlier().is_none()
    }

    /// Whether the roster's own voters are settled.
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    pub fn quorum(&self) -> &Quorum {
        &self.quorum
    }

    /// Whether the lead that a relay gives counts. One that `is_new` remembers no settled voters. If it has also joined
    /// since, it cannot know how many of those its side has.
    pub fn believes(&self, slot: Slot, is_new: bool, lead: Lead) -> bool {
        let seat = |voters: &Voters| voters.seats(slot.operator).get(&slot.index).copied();
        !is_new || lead == UNOPPOSED || self.earlier().is_none_or(|settled| seat(settled) == seat(&self.current))
    }

    /// A side's lead at one operator, by its slots' indices.
    ///
    /// With no voters settled it holds only for the roster's, unless it is [`UNOPPOSED`].
    pub fn lead(&self, operator: OperatorId, is_on_side: impl Fn(u16) -> bool) -> Lead {
        let after = self.current.seats(operator);
        let since = |before| Change { before, after }.lead(&is_on_side);
        match self.earlier() {
            Some(settled) => Some(since(settled.seats(operator)))
                .filter(|it| !self.quorum.has_all_votes(operator, *it))
                .unwrap_or(UNOPPOSED),
            None if (Change { before: &Seats::new(), after }).lead(&is_on_side) == UNOPPOSED => UNOPPOSED,
            None => since(after).min(after.len() as Lead),
        }
    }
}
