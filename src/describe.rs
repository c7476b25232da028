//! A sent message's state and exposure, and an office's budget, for a person to read.

use crate::output::{count, plain};
use indicatif::{HumanBytes, HumanDuration};
use splitmesh_api::{BulletinReport, DEFAULT_CHANNEL, ExposureView, Message, Priority, RemoteMessage, State, Waiting};
use splitmesh_flow::SharingKind;
use splitmesh_node::traffic::TrafficStatus;
use std::time::Duration;

const BAR_WIDTH: usize = 40;

/// Such as `waiting (no_safe_plan)`.
pub fn state(message: &Message) -> String {
    standing(message.state, &message.reason, message.maybe_delivered)
}

fn standing(state: State, reason: &Option<String>, maybe_delivered: bool) -> String {
    let doubt = if maybe_delivered { ", but it may have been delivered" } else { "" };
    reason.as_ref().map_or_else(|| format!("{state}{doubt}"), |reason| format!("{state} ({}){doubt}", plain(reason)))
}

pub fn message(message: &Message) -> String {
    let labels = labels(&message.channel, message.priority, message.subject.as_deref());
    format!("{} to {}{labels}: {}", message.id, plain(&message.to), state(message))
}

pub fn remote_message(message: &RemoteMessage) -> String {
    let RemoteMessage { id, to, state, reason, maybe_delivered, priority, .. } = message;
    let labels = labels(DEFAULT_CHANNEL, *priority, None);
    format!("{id} to {}{labels}: {}", plain(to), standing(*state, reason, *maybe_delivered))
}

/// Such as `3 messages for Goma, unmoved for 14 minutes (recipient_unreachable)`.
pub fn settings(settings: &splitmesh_api::SettingsStatus) -> String {
    let why = settings.why.as_ref().map(|why| format!(", since {}", plain(why)));
    format!("{}{}", settings.state.to_string().replace('_', " "), why.unwrap_or_default())
}

pub fn waiting(Waiting { to, reason, messages, waited_s }: &Waiting) -> String {
    let (to, waited) = (plain(to.as_deref().unwrap_or("other offices")), Duration::from_secs((*waited_s).into()));
    format!("{} for {to}, unmoved for {} ({})", count(*messages, "message"), HumanDuration(waited), plain(reason))
}

/// Such as ` [security] [urgent] "Road closed"`. Defaults are left out.
pub fn labels(channel: &str, priority: Priority, subject: Option<&str>) -> String {
    let labels = [
        (channel != DEFAULT_CHANNEL).then(|| format!(" [{}]", plain(channel))),
        (priority != Priority::default()).then(|| format!(" [{}]", crate::client::priority_name(priority))),
        subject.map(|subject| format!(" \"{}\"", plain(subject))),
    ];
    labels.into_iter().flatten().collect()
}

/// `None` without a monthly budget.
pub fn budget(traffic: &TrafficStatus) -> Option<String> {
    let (budget, used) = (traffic.budget?, HumanBytes(traffic.this_month.total()));
    let (limit, reserve) = (HumanBytes(budget.limit_bytes), HumanBytes(budget.reserve_bytes));
    Some(match traffic.budget_spent {
        true => format!("{used} of {limit} used, so only urgent mail moves until the month ends"),
        false => format!("{used} of {limit} used; the last {reserve} are kept for urgent mail and upkeep"),
    })
}

/// Such as `3 waiting, 2997 collected`.
pub fn counts(report: &BulletinReport) -> String {
    report.counts.iter().map(|(state, count)| format!("{count} {state}")).collect::<Vec<_>>().join(", ")
}

/// The counts, and a line for each office that does not have it.
pub fn bulletin(report: &BulletinReport) -> String {
    let has_it =
        |state, reason: &Option<String>| matches!(state, State::Delivered | State::Collected) && reason.is_none();
    let lacking = report.recipients.iter().filter(|each| !has_it(each.state, &each.reason));
    let lines = lacking
        .map(|each| format!("\n  {}: {}", plain(&each.to), standing(each.state, &each.reason, each.maybe_delivered)));
    format!("{}: {}{}", report.id, counts(report), lines.collect::<String>())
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
    if exposure.kind == Some(SharingKind::Short) {
        picture += "\nIt went in short shares, so that holds only while nobody can break AES-256.";
    }
    if let sharings @ 2.. = exposure.sharings.iter().map(|alike| alike.count).sum::<u32>() {
        picture += &format!("\nIt has {sharings} sharings, each with its own key and cap.");
    }
    if exposure.sealed > 0 {
        picture += "\nThat counts the way of its sealed copies to a mailbox. The way on is in the mailbox's audit.";
    }
    picture
}
