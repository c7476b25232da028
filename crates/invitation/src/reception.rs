//! All that a reception holds: the board that the delegate has posted, and a few sealed applications for each open
//! invitation. A caller who has no invitation can make it hold nothing.

use crate::{Card, Ticket, encode};
use serde::{Deserialize, Serialize};
use splitmesh_roster::PublicKey;
use std::collections::BTreeMap;

/// For one invitation. More than one comes only from a folder that was made anew, or from an interceptor.
pub const MOST_APPLICATIONS: usize = 4;
/// Of anybody but the delegate. An application has about 1,250 bytes.
pub const LONGEST_REQUEST: u64 = 2048;

/// The delegate replaces it whole, so a reception that is new or has lost its disk needs nothing else.
#[derive(Debug, Serialize, Deserialize)]
pub struct Board {
    pub card: Card,
    pub invitations: BTreeMap<PublicKey, Standing>,
    pub sealed_roster: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Standing {
    /// Until that Unix time.
    Open {
        expires: u64,
    },
    Withdrawn,
    Admitted {
        ticket: Ticket,
        welcome: Vec<u8>,
    },
    /// The key that it admitted is void.
    Spent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filed {
    pub ticket: Ticket,
    pub sealed: Vec<u8>,
}

/// From the holder of an invitation, whose key it has proved.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// An office that has no key yet has no ticket.
    Ask(Option<Ticket>),
    Apply(Filed),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    ApplyTo(Card),
    Waiting,
    /// The sealed roster follows, as a message of its own.
    Welcome(Vec<u8>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum DelegateRequest {
    /// Gives the digest of the last board that was posted, if it knows that, and how many applications each invitation has.
    Look,
    /// Gives the applications for these invitations.
    Collect(Vec<PublicKey>),
    Post(Board),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("the reception does not know this invitation: ask headquarters for a new one")]
    Unknown,
    #[error("this invitation has expired: ask headquarters for a new one")]
    Expired,
    #[error("this invitation has been used already. If that was not your office, tell headquarters at once")]
    Used,
    #[error("headquarters has withdrawn this invitation: ask for a new one")]
    Withdrawn,
    #[error("too many other machines have applied with this invitation: tell headquarters, and ask for a new one")]
    Crowded,
    #[error("the reception has not heard from the delegate yet")]
    NoBoard,
    #[error("the reception is busy")]
    Busy,
    #[error("the reception has failed, and its log says why")]
    Failed,
    #[error("the reception serves another delegate: correct `delegate` in its settings.toml, and restart it")]
    OtherDelegate,
}

impl Refusal {
    pub fn may_pass(self) -> bool {
        matches!(self, Self::NoBoard | Self::Busy | Self::Failed)
    }
}

impl Board {
    pub fn digest(&self) -> [u8; 32] {
        blake3::hash(&encode(self)).into()
    }

    /// A delegate's folder that is restored from a backup has forgotten which invitations have ended since.
    pub fn keep_endings_of(&mut self, earlier: &Self) {
        for (key, standing) in self.invitations.iter_mut().filter(|(_, it)| matches!(it, Standing::Open { .. })) {
            match earlier.invitations.get(key) {
                Some(Standing::Withdrawn) => *standing = Standing::Withdrawn,
                Some(Standing::Admitted { .. } | Standing::Spent) => *standing = Standing::Spent,
                Some(Standing::Open { .. }) | None => {}
            }
        }
    }
}

pub struct Reception {
    board: Board,
    applications: BTreeMap<PublicKey, Vec<Filed>>,
}

impl Reception {
    /// Keeps only the applications that can still be approved.
    pub fn new(board: Board, mut applications: BTreeMap<PublicKey, Vec<Filed>>) -> Self {
        applications.retain(|key, _| matches!(board.invitations.get(key), Some(Standing::Open { .. })));
        Self { board, applications }
    }

    pub fn board(&self) -> &Board {
        &self.board
    }

    pub fn applications(&self) -> &BTreeMap<PublicKey, Vec<Filed>> {
        &self.applications
    }

    /// A new application counts only once `keep` has stored it, with the invitation's others.
    pub fn answer(
        &mut self,
        invitation: PublicKey,
        request: Request,
        now: u64,
        keep: impl FnOnce(&[Filed]) -> Result<(), Refusal>,
    ) -> Result<Answer, Refusal> {
        let shown = match &request {
            Request::Ask(ticket) => *ticket,
            Request::Apply(filed) => Some(filed.ticket),
        };
        match self.board.invitations.get(&invitation).ok_or(Refusal::Unknown)? {
            Standing::Admitted { ticket, welcome } if shown == Some(*ticket) => {
                return Ok(Answer::Welcome(welcome.clone()));
            }
            Standing::Admitted { .. } | Standing::Spent => return Err(Refusal::Used),
            Standing::Withdrawn => return Err(Refusal::Withdrawn),
            Standing::Open { expires } if now >= *expires => return Err(Refusal::Expired),
            Standing::Open { .. } => {}
        }
        let held = self.applications.get(&invitation).map_or(&[][..], Vec::as_slice);
        match request {
            _ if held.iter().any(|filed| shown == Some(filed.ticket)) => Ok(Answer::Waiting),
            _ if held.len() >= MOST_APPLICATIONS => Err(Refusal::Crowded),
            Request::Ask(_) => Ok(Answer::ApplyTo(self.board.card.clone())),
            Request::Apply(filed) => {
                let all = [held, &[filed]].concat();
                keep(&all)?;
                self.applications.insert(invitation, all);
                Ok(Answer::Waiting)
            }
        }
    }
}
