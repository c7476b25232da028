//! Why there is no safe plan, and what would make one.

use crate::routes::Routes;
use crate::{MAX_SHARES, Policy};
use std::fmt;

/// The lanes between two offices cannot keep a message both secret and safe from jammers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NoPlan {
    /// The most lanes that share no relay.
    pub lanes: usize,
    /// The owners on those lanes.
    pub operators: usize,
    /// The most lanes that can lie outside the largest owner.
    pub outside_largest: usize,
    /// How many the policy needs there.
    pub needed: usize,
    /// The relays that those same owners would have to add. `None` if there are fewer than two owners.
    pub more_relays: Option<usize>,
    /// Or this many new operators would do,
    pub more_operators: usize,
    /// with this many relays each.
    pub relays_each: usize,
}

impl NoPlan {
    pub(crate) fn new(policy: Policy, routes: &Routes) -> Self {
        let by_level = routes.up_to_each_level().into_iter().zip(1..);
        let best = by_level.map(|(lanes, cap): (usize, usize)| (lanes.saturating_sub(cap), cap)).max();
        let (outside_largest, largest) = best.unwrap_or((0, 0));
        let mut present = vec![false; routes.owners];
        for owner in routes.all.iter().flat_map(|route| route.owners) {
            present[usize::from(owner)] = true;
        }
        let operators = present.into_iter().filter(|&present| present).count();

        let needed = policy.lanes_needed();
        let missing = needed.saturating_sub(outside_largest);
        // The others can grow only as far as the largest before it has to grow as well.
        let more_relays = (operators > 1).then(|| missing + needed.div_ceil(operators - 1).saturating_sub(largest));
        let (more_operators, relays_each) = match largest {
            0 => (2, needed),
            _ => {
                let more_operators = missing.div_ceil(largest);
                (more_operators, missing.div_ceil(more_operators.max(1)))
            }
        };
        Self { lanes: routes.all.len(), operators, outside_largest, needed, more_relays, more_operators, relays_each }
    }
}

impl fmt::Display for NoPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outside_largest, needed, .. } = *self;
        if outside_largest >= needed {
            return write!(f, "no safe plan was found within the limit of {MAX_SHARES} shares a message");
        }
        write!(f, "no safe plan: {needed} usable relays must lie outside the largest operator, and only ")?;
        write!(f, "{outside_largest} of {} do. It needs ", self.lanes)?;
        if let Some(more_relays) = self.more_relays {
            let place =
                if more_relays > needed - outside_largest { "spread evenly" } else { "at the smaller operators" };
            write!(f, "{} {place}, or ", counted(more_relays, "more relay"))?;
        }
        let each = if self.more_operators > 1 { " each" } else { "" };
        write!(f, "{} with {}{each}", counted(self.more_operators, "more operator"), counted(self.relays_each, "relay"))
    }
}

impl std::error::Error for NoPlan {}

fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
