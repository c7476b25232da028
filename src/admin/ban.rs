//! `splitmesh delegate ban`: tells every office not to use a relay.

use super::Report;
use super::signatory::Signatory;
use anyhow::{Result, bail, ensure};
use serde_json::json;
use splitmesh_flow::Slot;
use splitmesh_roster::{PublicKey, RelayEntry, Roster};

pub fn run(mut signatory: Signatory, name_or_key: &str, is_banned: bool) -> Result<Report> {
    let (slot, RelayEntry { name, key, .. }) = find(&signatory.roster, name_or_key)?;
    ensure!(
        !signatory.roster.has_undecided_ban(),
        "nothing was signed. The old key has lifted a ban since the root's draft: finish `delegate take-over` first"
    );
    let mut keys = Vec::from_iter(signatory.roster.listed_bans().map(|(_, key)| key).filter(|listed| *listed != key));
    keys.extend(is_banned.then_some(key));
    let update = signatory.roster.sign_bans(&signatory.identity, keys)?;
    let mut changed = signatory.roster.clone();
    changed.apply(&update)?;
    let (banned, most) = (changed.banned(), changed.most_bans());
    ensure!(
        banned.contains(&slot) == is_banned,
        "that would pass the limit on bans: {most} of this network's relays, a third of any operator's, and none that a \
         quorum needs. Have its operator replace {name:?}, or lift another ban with --remove"
    );
    signatory.record(Ok(vec![update]))?;
    let state = if is_banned { "banned" } else { "not banned" };
    let line = format!("Relay {name} is {state}. The bans are now {} of at most {most}.", banned.len());
    signatory.hand_out(Report::new(line, json!({ "name": name, "key": key.to_string(), "banned": is_banned })))
}

/// A key comes first, since a relay chooses its own name.
fn find(roster: &Roster, name_or_key: &str) -> Result<(Slot, RelayEntry)> {
    let key = name_or_key.parse::<PublicKey>().ok();
    let is_meant = |relay: &RelayEntry| key.map_or(relay.name == name_or_key, |key| relay.key == key);
    match Vec::from_iter(roster.relays().filter(|(_, relay)| is_meant(relay)))[..] {
        [(slot, relay)] => Ok((slot, relay.clone())),
        [] => bail!("no relay has the name or key {name_or_key:?}"),
        _ => {
            bail!("several relays are named {name_or_key:?}: give the key, which `splitmesh fleet --relays --json` has")
        }
    }
}
