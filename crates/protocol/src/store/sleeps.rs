//! Mail with no stamp goes by running time, in which a sleep may have been miscounted. So a sleep is left out of its
//! deadline, until the relays show how much time has really passed. That may be in a later start.

use super::Tables;
use super::outbox::move_unstamped;
use crate::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sleeps {
    /// Each with the order of the last message before it, oldest first.
    left_out: Vec<(u64, Time)>,
    /// Network time less running time, as their start had heard it before the first.
    offset_before: Time,
}

/// With no `heard_offset` it can never be counted.
pub fn leave_out<T: Tables>(tables: &mut T, sleep: Time, heard_offset: Option<Time>) -> Result<(), T::Error> {
    move_unstamped(tables, u64::MAX, |at| at.saturating_add(sleep))?;
    let Some(offset_before) = heard_offset else { return Ok(()) };
    let mut sleeps = tables.sleeps()?.unwrap_or(Sleeps { left_out: Vec::new(), offset_before });
    let up_to = tables.header().accepted;
    match sleeps.left_out.last_mut() {
        Some((last, earlier)) if *last == up_to => *earlier += sleep,
        _ => sleeps.left_out.push((up_to, sleep)),
    }
    tables.put_sleeps(Some(sleeps))
}

/// What running time has gained on the network's may have been in any sleep, so it comes off the latest.
pub fn count<T: Tables>(tables: &mut T, offset: Time) -> Result<(), T::Error> {
    let Some(Sleeps { left_out, offset_before }) = tables.sleeps()? else { return Ok(()) };
    let mut gained = offset_before.saturating_sub(offset);
    for (up_to, sleep) in left_out.into_iter().rev() {
        if sleep > gained {
            move_unstamped(tables, up_to, |at| at.saturating_sub(sleep - gained))?;
        }
        gained = gained.saturating_sub(sleep);
    }
    tables.put_sleeps(None)
}
