//! What a running office says of itself.

use super::Finding;
use crate::output::count;
use splitmesh_node::api::{Status, WarningCount};
use splitmesh_roster::Roster;

pub fn sending(status: &Status, roster: &Roster, links_wanted: Option<u16>) -> Finding {
    let links = count(status.office.links_up, "link");
    let Some(why) = &status.office.why_not else {
        return Finding::good("sending", format!("there is a safe plan over the office's {links}"));
    };
    let is_limited = links_wanted.is_some_and(|wanted| usize::from(wanted) < roster.relays().count());
    let advice = match is_limited {
        true => "If it lasts over a minute, raise `links` in settings.toml and restart the office.",
        false => "Relays answer this check and not the office. If it lasts over a minute, read the office's log.",
    };
    Finding::bad("sending", "no_safe_plan", format!("over the office's {links}: {why}"), advice)
}

pub fn roster_saved(status: &Status) -> Option<Finding> {
    let advice = "Check the folder's owner and the disk. The office tries again every 10 seconds.";
    status.roster_error.as_ref().map(|error| Finding::bad("roster", "roster_unsaved", error, advice))
}

/// The office keeps its warnings until it stops, so they say what has happened, and not what is so.
pub fn warnings(status: &Status) -> impl Iterator<Item = Finding> {
    status.warnings.iter().map(|WarningCount { kind, message, count: times }| {
        let detail = format!("{} since the office started; the latest: {message}", count(*times, "time"));
        Finding::warning("log", kind, detail, advice_on(kind))
    })
}

fn advice_on(kind: &str) -> &'static str {
    match kind {
        "standing_down" | "twin_started" | "taking_over" => {
            "Run each office's folder on one machine only. If the other copy is not yours, have this key revoked."
        }
        "store_replaced" | "outbox_lost" | "outbox_rolled_back" | "inbox_rolled_back" => {
            "Expected after a restore or with a new disk. Send again what was accepted since the last backup."
        }
        "sender_replaced" => "Ask that office to send again what came after that message.",
        "inbox_full" => "Collect that office's mail, or free some disk.",
        "damaged" => "Check the disk's health.",
        "old_protocol" => "Have that node upgraded.",
        _ => "The log has each of them, and the operations guide explains this kind.",
    }
}
