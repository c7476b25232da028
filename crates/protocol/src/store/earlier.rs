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
