//! A sent message's state and exposure, for a person to read.

use crate::client::Sent;
use crate::output::plain;
use splitmesh_node::api::ExposureView;
use std::fmt;

const BAR_WIDTH: usize = 40;

impl Sent {
    pub fn has_arrived(&self) -> bool {
        matches!(self.state.as_str(), "delivered" | "collected")
    }

    pub fn has_failed(&self) -> bool {
        self.state == "failed"
    }

    /// Such as `waiting (no_safe_plan)`.
    pub fn state_and_reason(&self) -> String {
        let doubt = if self.maybe_delivered { ", but it may have been delivered" } else { "" };
        match &self.reason {
            Some(reason) => format!("{} ({reason}){doubt}", self.state),
            None => format!("{}{doubt}", self.state),
        }
    }
}

impl fmt::Display for Sent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}: {}", self.id, plain(&self.to), self.state_and_reason())
    }
}

/// A bar for each operator, drawn against the cap.
pub fn picture(exposure: &ExposureView) -> String {
    let (z, needed) = (exposure.z, u32::from(exposure.z) + u32::from(exposure.k));
    let mut rows: Vec<_> = exposure.by_operator.iter().map(|part| (plain(&part.operator), part.shares)).collect();
    rows.push(("worst coalition".to_owned(), exposure.worst_coalition));
    let width = rows.iter().map(|(name, _)| name.chars().count()).max().unwrap_or(0);
    let mut picture =
        format!("Any {z} shares reveal nothing, and {needed} rebuild it. The most that each can ever see:");
    for (name, shares) in rows {
        let bar = "#".repeat((usize::from(shares) * BAR_WIDTH).div_ceil(usize::from(z).max(1)));
        picture += &format!("\n  {name:width$} {bar:.<BAR_WIDTH$}| {shares:>2} of {z}");
    }
    picture
}
