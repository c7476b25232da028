//! What a running office says of itself.

use super::Finding;
use crate::describe;
use crate::output::{count, some_of};
use splitmesh_api::{Status, WarningCount};
use splitmesh_roster::Roster;
use std::collections::BTreeSet;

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

pub fn jammers(status: &Status, roster: &Roster) -> Option<Finding> {
    let (names, borne) = (&status.office.jammers, usize::from(roster.rules().policy.jammers));
    let detail = format!(
        "shares are lost, delayed or spoilt by {}, and plans allow for {borne}: {}",
        count(names.len(), "relay"),
        some_of(names)
    );
    let advice = "Have their operators replace them. Meanwhile the delegate can run `splitmesh delegate ban RELAY`.";
    match names.len() {
        0 => None,
        found if found <= borne => Some(Finding::warning("jammers", "jammers", detail, advice)),
        _ => Some(Finding::bad("jammers", "too_many_jammers", detail, advice)),
    }
}

pub fn twin(status: &Status) -> Option<Finding> {
    let detail =
        "another copy of this office is running, and has proved that it holds the key, so this one takes no mail";
    status.office.standing_down.then(|| Finding::bad("twin", "standing_down", detail, advice_on("standing_down")))
}

pub fn outbox(status: &Status) -> Option<Finding> {
    let is_full = status.store.outbox_full.then(|| "the outbox is full".to_owned());
    let detail = format!("sends are refused: {}", status.store.outbox_refusal.clone().or(is_full)?);
    Some(Finding::bad("outbox", "outbox_full", detail, advice_on("send_refused")))
}

pub fn budget(status: &Status) -> Option<Finding> {
    let (detail, advice) = (
        describe::budget(&status.traffic)?,
        "To move other mail sooner, raise `monthly_budget_mb` and restart the office.",
    );
    Some(match status.traffic.budget_spent {
        true => Finding::warning("budget", "budget_spent", detail, advice),
        false => Finding::good("budget", detail),
    })
}

pub fn mailbox(status: &Status) -> Option<Finding> {
    let mailbox = status.office.mailbox.as_ref()?;
    let advice = "Check `mailbox` in settings.toml, and that the delegate has run `splitmesh delegate mailbox`.";
    Some(match &mailbox.problem {
        None => Finding::good("mailbox", format!("{} holds mail for this office while it is away", mailbox.name)),
        Some(why) => Finding::bad(
            "mailbox",
            "mailbox_unused",
            format!("{} holds no mail for this office: {why}", mailbox.name),
            advice,
        ),
    })
}

/// Names the recipients whose mail waits for a cause that time alone may not cure. Each is given with that reason.
pub fn held_mail(waiting: &[(&str, &str)]) -> Vec<Finding> {
    let causes = [
        ("other_version", "cannot be reached under this version", "Upgrade this office, or have the relays upgraded."),
        (
            "stalled",
            "answers, but its shares no longer arrive",
            "Have `doctor` run there too: the two offices may have lost relays.",
        ),
        (
            "mailbox_full",
            "is away, and whose mailbox takes no more from here",
            "Ask that office to come online, or its mailbox to raise `mailbox_mb_per_office`.",
        ),
        (
            "recipient_full",
            "has no room on its disk for more from here",
            "Ask that office to collect its mail, or to free some disk.",
        ),
        (
            "recipient_budget_spent",
            "has spent its budget of bytes for the month",
            "Send as urgent what cannot wait, or ask that office to raise its budget.",
        ),
    ];
    let finding = |(reason, seen, advice): (&str, &str, &str)| {
        let held = waiting.iter().filter(|(_, own_reason)| *own_reason == reason);
        let recipients = Vec::from_iter(held.map(|(to, _)| to.to_string()).collect::<BTreeSet<_>>());
        let detail = format!("mail waits for a recipient that {seen}: {}", some_of(&recipients));
        (!recipients.is_empty()).then(|| Finding::warning("mail", reason, detail, advice))
    };
    causes.into_iter().filter_map(finding).collect()
}

pub fn settings(status: &Status) -> Option<Finding> {
    let settings = status.settings.as_ref()?;
    let detail = format!("the latest from headquarters: {}", crate::describe::settings(settings));
    let advice =
        "It runs earlier ones. Remove that cause, and if it refused them or went back, have them signed again.";
    Some(match settings.why {
        Some(_) => Finding::warning("settings", "settings_not_applied", detail, advice),
        None => Finding::good("settings", detail),
    })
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
        "store_replaced" | "store_rolled_back" | "outbox_lost" | "outbox_rolled_back" | "inbox_rolled_back" => {
            "Expected after a restore or with a new disk. Send again what was accepted since the last backup."
        }
        "sender_replaced" => "Ask that office to send again what came after that message.",
        "inbox_full" => "Collect that office's mail, or free some disk.",
        "send_refused" => {
            "`splitmesh status --state waiting` shows what fills it. Cancel some, or raise the limit that was reached."
        }
        "spares_forgotten" => "Have that office collect its mail, or send to it on fewer channels.",
        "spares_released" => "Have the recipients collect their mail, or raise `outbox_mb` in settings.toml.",
        "lease_lapsed" => "Read the worker's log for that message. If no worker can take it, run `recv --discard`.",
        "damaged" => "Check the disk's health.",
        "other_version" => "Have the older of the two upgraded.",
        _ => "The log has each of them, and the operations guide explains this kind.",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recipients_of_held_mail_are_named_once_under_their_own_cause() {
        let waiting =
            [("Goma", "stalled"), ("Juba", "recipient_full"), ("Goma", "stalled"), ("Wau", "recipient_unreachable")];
        let findings = held_mail(&waiting);
        let named: Vec<_> = findings
            .iter()
            .map(|it| (it.warning.as_deref().unwrap(), it.detail.rsplit(": ").next().unwrap()))
            .collect();
        assert_eq!(named, [("stalled", "Goma"), ("recipient_full", "Juba")]);
    }
}
