//! Checks of what the roster says: the node's key, the fleet and the offices' names.

use super::Finding;
use crate::output::count;
use crate::plan::{costly_warning, small_message_cost};
use splitmesh_protocol::OfficeStatus;
use splitmesh_protocol::wire::Refusal;
use splitmesh_roster::{Member, PublicKey, Roster};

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
        _ if roster.was_revoked(&key) => revoked("the roster shows this office's key as revoked"),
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

pub fn names(roster: &Roster) -> Option<Finding> {
    let twins = crate::admin::twin_warnings(roster);
    let advice = "Have the delegate rename one of each pair: splitmesh delegate rename --dir DIR '#NUMBER' NEW_NAME";
    (!twins.is_empty()).then(|| Finding::warning("roster", "twin_names", twins.join("\n"), advice))
}
