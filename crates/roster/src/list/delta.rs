//! A signer's statement: what it says of some places in its list.

use super::item::Item;
use crate::error::require;
use crate::keys::identity::Statement;
use crate::keys::signed::Signed;
use crate::{Error, Signer};
use serde::{Deserialize, Serialize};
use splitmesh_flow::OperatorId;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ListId {
    Offices,
    Roles,
    Relays(OperatorId),
}

impl ListId {
    pub fn signer(self) -> Signer {
        if let Self::Relays(operator) = self { Signer::Operator(operator) } else { Signer::Delegate }
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delta<T> {
    /// The operator's id, or 0 in the delegate's lists.
    pub list: u16,
    pub epoch: u32,
    /// One more than the highest that the signer knew of. Two statements may share one.
    pub version: u32,
    pub ending: Ending,
    /// By rising place.
    pub items: Vec<(u32, T)>,
}

/// How a statement stands to what earlier keys signed.
///
/// A seal is the sum, over all places, of the latest version that this key has signed there. It takes effect once a copy
/// adds up to as much, so nothing ends before what replaces it has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ending {
    Open,
    /// Nothing that earlier keys signed counts any more.
    Sealed(u64),
    /// It repeats what an earlier key had signed by `seen`, and is no newer than that. With a seal, which versions up to
    /// 0.5 signed, earlier keys can only take away.
    Copy {
        seal: Option<u64>,
        seen: Mark,
    },
    /// It repeats a pinned entry, whose key is in force whatever earlier keys say.
    BringsBack {
        seen: Mark,
    },
}

pub(crate) type SignedDelta<T> = Arc<Signed<Delta<T>>>;

impl<T: Item> Statement for Delta<T> {
    const PURPOSE: &'static str = T::PURPOSE;
}

impl<T: Item> Delta<T> {
    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, version: self.version }
    }

    /// When what it says was decided.
    pub fn decided(&self) -> Mark {
        if let Ending::Copy { seen, .. } | Ending::BringsBack { seen } = self.ending {
            seen.min(self.mark())
        } else {
            self.mark()
        }
    }

    pub fn item(&self, place: u32) -> Option<&T> {
        self.items.binary_search_by_key(&place, |item| item.0).ok().map(|at| &self.items[at].1)
    }

    pub fn bears_on_revocations(&self) -> bool {
        self.items.iter().any(|(place, item)| item.is_stamped() || !item.void_keys(*place).is_empty())
    }

    pub fn validate(&self) -> Result<(), Error> {
        let (least, most) = (usize::from(!matches!(self.ending, Ending::Sealed(_))), T::MOST_IN_A_DELTA);
        require!((least..=most).contains(&self.items.len()), "this kind of update holds from 1 to {most} entries");
        require!(self.items.is_sorted_by(|a, b| a.0 < b.0), "an update's entries must be in order, each once");
        require!(self.version > 0, "versions start at 1");
        Ok(())
    }
}

/// A point in a list's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub epoch: u32,
    pub version: u32,
}
