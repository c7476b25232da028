//! Checks of what the roster says: the node's key, the fleet, the offices' names, and whether it spreads.

use super::Finding;
use crate::output::count;
use crate::plan::{costly_warning, small_message_cost};
use splitmesh_protocol::wire::Refusal;
use splitmesh_protocol::{OfficeStatus, RelayStanding};
use splitmesh_roster::{Member, PublicKey, Roster, Signer};

pub fn key(roster: &Roster, key: PublicKey, office: Option<&OfficeStatus>) -> Finding {
    // One relay's refusal may be a lie. It is believed only if no relay lets the office in.
    let refusal = office.filter(|office| office.links_up == 0).and_then(|office| office.refused);
    let name = match roster.member(&key) {
        Some(Member::Office(id)) => roster.office(id).map(|office| &office.name),
        Some(Member::Relay(slot)) => roster.relay(slot).map(|relay| &relay.name),
        None => None,
    };
    let revoked = |detail| {
        let advice = "No setting here will help. The agency can enrol a successor, with `splitmesh delegate succeed`.";
        Finding::bad("key", "revoked_key", detail, advice)
    };
    let ask = "Have it enrolled, or have its enrolment published.";
    match (name, refusal) {
        _ if roster.was_revoked(&key) => revoked("the roster shows this node's key as revoked"),
        (_, Some(Refusal::Revoked)) => revoked("relays say that this office's key is revoked, and none lets it in"),
        (None, _) => Finding::bad("key", "not_enrolled", "this folder's roster does not list its key", ask),
        (_, Some(Refusal::Unknown)) => {
            Finding::bad("key", "not_enrolled", "relays say that they do not know this key", ask)
        }
        (Some(name), None) => Finding::good("key", format!("its roster lists it as {name}")),
    }
}

pub fn fleet(roster: &Roster) -> Finding {
    let relays = count(roster.relays().count(), "relay");
    match small_message_cost(roster.rules(), &super::relays::ends(roster.relays())).map(costly_warning) {
        Ok(None) => Finding::good("fleet", format!("the roster's {relays} allow a safe plan")),
        Ok(Some(cost)) => {
            let detail = format!("the roster's {relays} allow a safe plan, but {cost}");
            Finding::warning("fleet", "costly_fleet", detail, "The agency should add relays, at the smaller operators.")
        }
        Err(no_plan) => {
            let advice = "The agency must add them. Messages wait until then, and go by themselves.";
            Finding::bad("fleet", "thin_fleet", format!("the roster's {relays} give {no_plan}"), advice)
        }
    }
}

/// Whether this roster and the relays' have come together.
pub fn spread(roster: &Roster, office: Option<&OfficeStatus>) -> Option<Finding> {
    let name = |signer| match signer {
        Signer::Operator(id) => format!("operator {}", roster.operator_name(id).unwrap_or_default()),
        _ => "the delegate".to_owned(),
    };
    let partial: Vec<String> = roster.partial_lists().map(name).collect();
    let jammers = usize::from(roster.rules().policy.jammers);
    let office = office.filter(|office| office.links_up > jammers);
    let (detail, advice) = if !partial.is_empty() {
        let advice = "If it lasts over a minute, take the root's file to a running office: splitmesh roster update";
        (format!("the roster holds only part of what the root pinned for {}", partial.join(" and ")), advice)
    } else if office.is_some_and(|office| !office.rules_confirmed && !office.links_settled) {
        let advice = "Mail waits meanwhile. If it lasts over a minute, have the operators run `doctor` on their relays. \
                      If many are down, no quorum may be left: have them started, or else replaced or vacated.";
        ("too few relays confirm that this office has the newest charter and revocations".to_owned(), advice)
    } else if office.is_some_and(|office| !office.roster_published && crate::admin::can_publish(roster, office)) {
        let advice = "Keep the office running. If it lasts over a minute, look for `other_version` in its log, and for \
                      `roster_refused` in a relay's.";
        ("the relays' roster differs from this office's, and its changes may not be published".to_owned(), advice)
    } else {
        return None;
    };
    Some(Finding::bad("roster", "roster_stuck", detail, advice))
}

/// What a running relay says of itself.
pub fn standing(standing: anyhow::Result<RelayStanding>) -> Finding {
    match standing {
        Ok(RelayStanding { is_refused: true, .. }) => {
            let detail =
                "the other relays turn it away: its slot was vacated or replaced, or its enrolment is not published";
            let advice = "If it is meant to serve, have its operator enrol it with `--office`. Otherwise stop it.";
            Finding::bad("quorum", "refused", detail, advice)
        }
        Ok(RelayStanding { rules_confirmed: false, .. }) => {
            let detail =
                "no quorum of relays confirms its rules, so it confirms none to offices, and mail may be waiting";
            let advice = "If it is new, check that its enrolment is published. If many relays are down, have them started, \
                          or else replaced or vacated.";
            Finding::bad("quorum", "no_quorum", detail, advice)
        }
        Ok(_) => Finding::good("quorum", "a quorum of relays confirms its rules"),
        Err(error) => {
            let advice = "Check the folder's disk, and restart the relay if it still runs an earlier version.";
            Finding::bad("quorum", "not_answering", format!("it has left no word of its standing: {error}"), advice)
        }
    }
}

/// A key that was retired and can still revoke, or a place that was given twice.
pub fn signers(roster: &Roster) -> Option<Finding> {
    let unfinished = crate::admin::unfinished(roster);
    let advice = "That signer should run the command with `--office`.";
    (!unfinished.is_empty()).then(|| Finding::warning("roster", "roster_unfinished", unfinished.join("\n"), advice))
}

pub fn returns(roster: &Roster) -> Option<Finding> {
    let names = Vec::from_iter(roster.brought_back_without_root().map(|office| office.name.as_str())).join(", ");
    let text = format!("an earlier version brought back {names}, and a node or file that missed that would undo it");
    let advice = "Have the root confirm it: splitmesh network rotate-delegate FILE --key NEW_KEY --bring-back NAME";
    (!names.is_empty()).then(|| Finding::warning("roster", "roster_unfinished", text, advice))
}

pub fn names(roster: &Roster) -> Option<Finding> {
    let twins = crate::admin::twin_warnings(roster);
    let advice = "Have the delegate rename one of each pair: splitmesh delegate rename --dir DIR '#NUMBER' NEW_NAME";
    (!twins.is_empty()).then(|| Finding::warning("roster", "twin_names", twins.join("\n"), advice))
}
