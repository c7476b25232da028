//! A sent message's state and exposure, for a person to read.

use crate::output::plain;
use splitmesh_node::api::{ExposureView, Message};

const BAR_WIDTH: usize = 40;

/// Such as `waiting (no_safe_plan)`.
pub fn state(message: &Message) -> String {
    let doubt = if message.maybe_delivered { ", but it may have been delivered" } else { "" };
    match &message.reason {
        Some(reason) => format!("{} ({reason}){doubt}", message.state),
        None => format!("{}{doubt}", message.state),
    }
}

pub fn message(message: &Message) -> String {
    format!("{} to {}: {}", message.id, plain(&message.to), state(message))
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
