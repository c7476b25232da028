//! How two rosters differ in one signer's list, by name.

use splitmesh_roster::{Member, PublicKey, Roster, Signer};
use std::collections::BTreeMap;

pub struct Differences {
    /// Those whose key is in force in the second roster alone.
    pub gained: Vec<String>,
    /// And in the first alone.
    pub lost: Vec<String>,
    /// Those that keep their key, and have another name, address, site or role.
    pub altered: Vec<String>,
}

/// Each with its name, and all else that is signed for it.
fn in_force(roster: &Roster, signer: Signer) -> BTreeMap<(Member, PublicKey), (&str, String)> {
    let offices = roster.offices().filter(|(_, office)| signer == Signer::Delegate && !office.revoked);
    let offices = offices.map(|(id, office)| {
        let details =
            format!("{:?} {}", roster.enrolled_office(id).map(|it| (&it.card, &it.groups)), roster.role_bits(id));
        ((Member::Office(id), office.key), (office.name.as_str(), details))
    });
    let relays = roster.relays().filter(|(slot, _)| signer == Signer::Operator(slot.operator));
    let relays =
        relays.map(|(slot, relay)| ((Member::Relay(slot), relay.key), (relay.name.as_str(), format!("{relay:?}"))));
    offices.chain(relays).collect()
}

pub fn between(before: &Roster, after: &Roster, signer: Signer) -> Differences {
    let (before, after) = (in_force(before, signer), in_force(after, signer));
    let only_in = |one: &BTreeMap<_, (&str, String)>, other: &BTreeMap<_, _>| {
        one.iter().filter(|(member, _)| !other.contains_key(*member)).map(|(_, (name, _))| name.to_string()).collect()
    };
    let altered = after.iter().filter(|(member, now)| before.get(*member).is_some_and(|was| was != *now));
    Differences {
        gained: only_in(&after, &before),
        lost: only_in(&before, &after),
        altered: altered.map(|(_, (name, _))| name.to_string()).collect(),
    }
}

pub fn signer_name(roster: &Roster, signer: Signer) -> String {
    match signer {
        Signer::Operator(id) => format!("operator {}", roster.operator_name(id).unwrap_or_default()),
        other => other.to_string(),
    }
}

pub fn member_name(roster: &Roster, member: Member) -> String {
    match member {
        Member::Office(id) => roster.office(id).map_or_else(|| format!("#{}", id.0), |office| office.name.clone()),
        Member::Relay(slot) => {
            format!("slot {} of {}", slot.index, roster.operator_name(slot.operator).unwrap_or_default())
        }
    }
}

/// What is wrong with each of the roster's disputes, and how to end it.
pub fn dispute(roster: &Roster, member: Member) -> String {
    let Member::Office(id) = member else {
        return format!(
            "{} was given to two relays, so neither has it: `operator replace` it",
            member_name(roster, member)
        );
    };
    let claimants: Vec<_> = roster.claimants(id).map(|office| format!("{} ({})", office.name, office.key)).collect();
    format!(
        "office #{0} was given to {1}, so none has it: `delegate succeed '#{0}'` with one key voids the others",
        id.0,
        claimants.join(" and ")
    )
}
