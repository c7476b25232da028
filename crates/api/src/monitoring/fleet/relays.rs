//! What the offices hold against each relay, and whether it is down, at an observer.

use crate::Api;
use crate::error::Result;
use crate::members::peers;
use crate::types::FleetRelay;
use splitmesh_protocol::wire::ProgramVersion;
use splitmesh_protocol::{RelayVerdict, verdicts};

pub async fn list(api: &Api) -> Result<Vec<FleetRelay>> {
    let (own, versions, down) = (api.office)
        .ask(|office, _, now| (office.relay_findings(now), office.relay_versions(), office.relays_down()))
        .await?;
    let (of_members, roster) = (peers::relay_findings(api).await, api.office.roster());
    let mut verdicts = verdicts(&roster, api.office.id, own.into_iter().chain(of_members.into_iter().flatten()));
    let banned = roster.banned();
    let relays = roster.relays().map(|(slot, relay)| {
        let RelayVerdict { faults, witnesses, is_suspect } = verdicts.remove(&slot).unwrap_or_default();
        FleetRelay {
            name: relay.name.clone(),
            key: relay.key.to_string(),
            operator: roster.operator_name(slot.operator).unwrap_or_default().to_owned(),
            version: versions.get(&slot).map(|ProgramVersion(major, minor)| format!("{major}.{minor}")),
            missing: faults.missing,
            late: faults.late,
            bad: faults.bad,
            witnesses: witnesses.len(),
            suspect: is_suspect,
            banned: banned.contains(&slot),
            is_down: down.get(&slot).copied(),
        }
    });
    Ok(relays.collect())
}
