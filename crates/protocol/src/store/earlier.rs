//! Rows as versions 0.5 and 0.6 have them, in their stores and their members' logs.

use super::{Losses, Route};
use crate::{Incarnation, StoreId, Stream, Time};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contact {
    pub incarnation: Option<Incarnation>,
    pub offered_by: u64,
    pub doubts: Vec<(Stream, Incarnation, u64)>,
    pub store: Option<StoreId>,
    pub round: Option<Box<Round>>,
    pub losses: Option<Box<Losses>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub number: u32,
    pub route: Route,
    pub held_since: Option<Time>,
    pub has_moved: bool,
}

impl From<Contact> for super::Contact {
    fn from(Contact { incarnation, offered_by, doubts, store, round, losses }: Contact) -> Self {
        let round = round.map(|round| {
            let Round { number, route, held_since, has_moved } = *round;
            let (lasts_to_deadlines, side_lines) = Default::default();
            Box::new(super::Round { number, route, held_since, has_moved, lasts_to_deadlines, side_lines })
        });
        Self { incarnation, offered_by, doubts, store, round, losses }
    }
}

/// A row of format 6 is read as it is, so what its round has gained since comes at its end.
#[derive(Serialize, Deserialize)]
pub(super) struct ContactRow {
    earlier: Contact,
    #[serde(deserialize_with = "super::added::or_default")]
    of_round: Option<(bool, [Option<Stream>; Stream::SIDE_LINES])>,
}

impl From<ContactRow> for super::Contact {
    fn from(ContactRow { earlier, of_round }: ContactRow) -> Self {
        let mut contact = Self::from(earlier);
        if let Some((round, gained)) = contact.round.as_mut().zip(of_round) {
            (round.lasts_to_deadlines, round.side_lines) = gained;
        }
        contact
    }
}

impl From<super::Contact> for ContactRow {
    fn from(super::Contact { incarnation, offered_by, doubts, store, round, losses }: super::Contact) -> Self {
        let of_round = round.as_ref().map(|round| (round.lasts_to_deadlines, round.side_lines));
        let round = round.map(|round| {
            let super::Round { number, route, held_since, has_moved, lasts_to_deadlines: _, side_lines: _ } = *round;
            Box::new(Round { number, route, held_since, has_moved })
        });
        Self { earlier: Contact { incarnation, offered_by, doubts, store, round, losses }, of_round }
    }
}
