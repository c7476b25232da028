//! Checks of what the roster says: the node's key, the fleet, the offices' names, and whether it spreads.

use super::Finding;
use crate::inspect::plan::{costly_warning, small_message_cost};
use crate::output::count;
use splitmesh_protocol::wire::Refusal;
use splitmesh_protocol::{Margin, OfficeStatus, RelayStanding};
use splitmesh_roster::electorate::STATE_VOTERS;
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
    } else if let Some(office) = office.filter(|office| !office.rules_confirmed && !office.links_settled) {
        let advice = "Mail waits meanwhile. If it lasts over a minute, have the relays that are down started, and run `doctor` \
                      at the anchor. If they are gone for good, have them replaced or vacated, and then: splitmesh delegate attest-stopped";
        (office.why_not.clone().unwrap_or_default(), if roster.awaits_first_voters() { STATE_VOTERS } else { advice })
    } else if let Some(why) =
        office.filter(|it| crate::admin::can_publish(roster, it)).and_then(|it| it.why_unpublished.as_ref())
    {
        let advice = "Keep the office running. If it lasts over a minute, look for `other_version` in its log, and for \
                      `roster_refused` in a relay's. If the anchor or the earlier relays are stopped for good, the delegate must say so, \
                      with `anchor --former-is-stopped` or `attest-stopped`.";
        (format!("this office's roster may not be published: {why}"), advice)
    } else {
        return None;
    };
    Some(Finding::bad("roster", "roster_stuck", detail, advice))
}

const ON_THE_ANCHOR_ALONE: &str = "If those relays are down, have them started. Until then nothing is published, and a restart \
    of the whole anchor stops all mail. If they are gone for good, have them replaced or vacated, and then: splitmesh delegate attest-stopped";

pub fn anchor(roster: &Roster, office: Option<&OfficeStatus>) -> Finding {
    let Some(anchor) = roster.named_anchors().find_map(|id| roster.office(id)) else {
        let detail = "the network has no anchor, so all mail stops whenever the relays have no quorum";
        let advice = "Have the delegate name headquarters: splitmesh delegate anchor --dir DIR NAME --office DIR";
        return Finding::warning("anchor", "no_anchor", detail, advice);
    };
    let name = &anchor.name;
    if office.is_some_and(|office| office.rules_confirmed && !office.margin.anchor_vouches) {
        let detail = format!("too few relays hear from the anchor, {name}, so all mail would stop with no quorum");
        let advice = "If it lasts over two minutes, run `doctor` there, and see that it links to all relays.";
        return Finding::warning("anchor", "anchor_away", detail, advice);
    }
    Finding::good("anchor", format!("the anchor is {name}"))
}

pub fn margin(margin: &Margin) -> Option<Finding> {
    let detail = format!("mail outlasts the loss of {}", count(margin.operators?, "more operator"));
    Some(match (margin.operators?, margin.operators_without_anchor) {
        (_, None) if margin.anchor_vouches => {
            let detail = format!("{detail}, but the relays in this office's reach make no quorum");
            Finding::warning("margin", "anchor_alone", detail, ON_THE_ANCHOR_ALONE)
        }
        (0, _) | (_, None) => {
            let advice = "Have the relays that are down started, or have the agency add relays.";
            Finding::warning("margin", "no_margin", "mail may stop if one more operator fails", advice)
        }
        (_, Some(without)) => Finding::good("margin", format!("{detail}, or {without} with no anchor")),
    })
}

/// What a running relay says of itself.
pub fn standing(roster: &Roster, standing: anyhow::Result<RelayStanding>) -> Finding {
    match standing {
        Ok(RelayStanding { is_refused: true, .. }) => {
            let detail =
                "the other relays turn it away: its slot was vacated or replaced, or its enrolment is not published";
            let advice = "If it is meant to serve, have its operator enrol it with `--office`. Otherwise stop it.";
            Finding::bad("quorum", "refused", detail, advice)
        }
        Ok(RelayStanding { voters_settled: false, .. }) if roster.awaits_first_voters() => {
            let detail =
                "the delegate has never stated which relays vote, or that has not reached it, so mail may be waiting";
            Finding::bad("quorum", "no_quorum", detail, STATE_VOTERS)
        }
        Ok(RelayStanding { rules_confirmed: false, .. }) => {
            let detail = "neither a quorum of relays nor the anchor confirms its rules, so it confirms none to offices, and mail may be waiting";
            let advice = "If it is new, check that its enrolment is published. If many relays are down, have them started, \
                          and run `doctor` at the anchor.";
            Finding::bad("quorum", "no_quorum", detail, advice)
        }
        Ok(RelayStanding { has_quorum: false, voters_settled, .. }) => {
            let of = if voters_settled { "relays" } else { "the relays from before the last changes" };
            let detail = format!("it finds no quorum of {of}, so only the anchor confirms its rules");
            Finding::warning("quorum", "anchor_alone", detail, ON_THE_ANCHOR_ALONE)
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
