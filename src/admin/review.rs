//! What a draft charter changes, in words. Every field is covered, since a root signs on this alone.

use super::draft::Draft;
use super::{Report, differences, impact};
use crate::output::count;
use serde_json::json;
use splitmesh_flow::SharingKind;
use splitmesh_roster::{Charter, OperatorEntry, Roster, Signer};

pub fn review(draft: &Draft) -> Report {
    let (charter, changes) = (&draft.proposal.charter, changes(draft));
    let fingerprint = hex::encode(charter.fingerprint());
    let network = draft.base.as_ref().map_or_else(|| fingerprint.clone(), |base| base.network().to_string());
    let impact =
        draft.base.as_ref().zip(draft.preview().ok().flatten()).map(|(base, next)| impact::assess(base, &next));

    let caveat = if draft.base.is_none() { ", if signed as it stands" } else { "" };
    let mut lines = vec![format!("Charter {} of {} (network id {network}{caveat}):", charter.version, charter.name())];
    lines.extend(changes.iter().map(|change| format!("  {change}")));
    lines.extend(changes.is_empty().then(|| "  nothing is drafted yet".into()));
    lines.extend(impact.iter().flat_map(impact::Impact::lines));
    let json = json!({
        "network": network,
        "version": charter.version,
        "fingerprint": fingerprint,
        "changes": changes,
        "impact": impact,
        "signatures_missing": draft.signatures_missing(),
    });
    Report { lines, json }
}

pub fn changes(draft: &Draft) -> Vec<String> {
    let (now, was) = (&draft.proposal.charter, draft.previous());
    let mut changes = Vec::new();
    if was.is_none_or(|was| was.name() != now.name()) {
        changes.push(format!("the network is named {}", now.name()));
    }
    if was.is_none_or(|was| was.roots != now.roots) {
        changes.push(format!("each later charter needs {} of these roots:", now.roots.quorum));
        changes.extend(now.roots.keys.iter().map(|key| format!("  {key}")));
    }
    if was.is_none_or(|was| was.policy != now.policy) {
        let (spies, jammers) = (now.policy.spies, now.policy.jammers);
        let is_weaker = was.is_some_and(|was| spies < was.policy.spies || jammers < was.policy.jammers);
        let warning = if is_weaker { " (WEAKER than now)" } else { "" };
        changes.push(format!("the policy withstands one operator, {spies} spies and {jammers} jammers{warning}"));
    }
    if was.map(Charter::sharing).unwrap_or_default() != now.sharing() {
        changes.push(String::from(match now.sharing() {
            SharingKind::Short => {
                "mail goes in short shares, whose secrecy rests on AES-256 too (WEAKER than full shares)"
            }
            SharingKind::Full => "mail goes in full shares, whose secrecy rests on no cipher",
        }));
    }
    if was.is_none_or(|was| was.delegate != now.delegate) {
        changes.push(format!("the delegate's key is {}", now.delegate.key));
    }
    for (id, operator) in now.operators() {
        let news = operator_changes(now, operator, was.and_then(|was| was.operator(id)));
        changes.extend(news.into_iter().map(|change| format!("operator {} {change}", operator.name)));
    }
    if let (Some(base), Ok(Some(pinned))) = (&draft.base, draft.preview()) {
        let signers = now.operators().map(|(id, _)| Signer::Operator(id)).chain([Signer::Delegate]);
        let rotated =
            signers.filter(|it| base.charter().signing_key(*it).is_some_and(|was| Some(was) != now.signing_key(*it)));
        changes.extend(rotated.flat_map(|signer| pin_changes(now, base, &pinned, signer)));
    }
    changes
}

/// The root vouches for all that it pins, so this has whatever differs from what the old key has signed.
fn pin_changes(charter: &Charter, base: &Roster, pinned: &Roster, signer: Signer) -> Vec<String> {
    let (name, differences) = (differences::signer_name(base, signer), differences::between(base, pinned, signer));
    let listed =
        |what: &str, names: Vec<String>| (!names.is_empty()).then(|| format!("  {what}: {}", names.join(", ")));
    let freed = base.void_keys().filter(|key| signer == Signer::Delegate && !pinned.is_void(*key)).count();
    let still_banned = Vec::from_iter(pinned.banned_keys());
    let unbanned = base.listed_bans().filter(|(_, key)| signer == Signer::Delegate && !still_banned.contains(key));
    let unbanned = unbanned.filter_map(|(slot, _)| Some(base.relay(slot)?.name.clone())).collect();
    let changes = [
        Some(match (charter.pins(signer), charter.disowns(signer)) {
            (false, _) => format!("the old key of {name} KEEPS ITS SAY until the new one takes over: draft this again"),
            (true, false) => format!("the list of {name} stands as in this file"),
            (true, true) => format!("the old key of {name} was stolen, and its list stands as in this file"),
        }),
        listed("but these COME INTO FORCE", differences.gained),
        listed("but these go out of force", differences.lost),
        listed("but these get other details or roles", differences.altered),
        listed("but these are NO LONGER BANNED", unbanned),
        (freed > 0).then(|| format!("  but NO LONGER VOID: {}", count(freed, "key"))),
    ];
    let closers = charter.closers(signer).into_iter().map(|key| {
        let office = base.office_ever_with(key).filter(|(_, office)| office.key == key);
        let name = office.map_or_else(|| format!("the UNKNOWN key {key}"), |(_, office)| office.name.clone());
        format!("  this file can retire the old key at {name}")
    });
    changes.into_iter().flatten().chain(closers).collect()
}

fn operator_changes(charter: &Charter, now: &OperatorEntry, was: Option<&OperatorEntry>) -> Vec<String> {
    let owner = charter.operator(now.owner).map_or("", |owner| &owner.name);
    let ownership = match owner == now.name {
        true => "no longer shares an owner (WEAKER than now)".into(),
        false => format!("has the same owner as {owner}, so they count as one"),
    };
    let (slots, key) = (count(now.slots, "slot"), now.signer.key);
    let candidates = [
        (was.is_none(), format!("joins with {slots} and the key {key}")),
        (was.is_some_and(|was| was.name != now.name), format!("was named {}", was.map_or("", |was| &was.name))),
        (was.is_some_and(|was| was.slots != now.slots), format!("has {slots}")),
        (was.is_some_and(|was| was.signer != now.signer), format!("has the new key {key}")),
        (was.map_or(&[][..], |was| &was.seeds) != now.seeds, format!("has the seeds {:?}", now.seeds)),
        (was.map_or(owner != now.name, |was| was.owner != now.owner), ownership),
        (now.removed && was.is_none_or(|was| !was.removed), "is removed for good, with all its relays".into()),
    ];
    candidates.into_iter().filter_map(|(applies, change)| applies.then_some(change)).collect()
}
