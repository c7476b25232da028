//! `splitmesh fleet --relays`: which relays are down or at fault.

use super::table;
use crate::output::{count, plain, say};
use anyhow::Result;
use splitmesh_api::FleetRelay;

const HEADINGS: [&str; 7] = ["missing", "late", "bad", "witnesses", "verdict", "version", "relay"];

/// Leaves out those that nothing is held against. Suspects come last, where a long table leaves them in sight.
pub fn show(relays: &[FleetRelay]) -> Result<()> {
    let is_noted =
        |it: &&FleetRelay| is_down(it) || it.banned || it.witnesses > 0 || [it.missing, it.late, it.bad] != [0; 3];
    let mut noted = Vec::from_iter(relays.iter().filter(is_noted));
    noted.sort_by_key(|relay| (relay.suspect && !relay.banned, relay.witnesses));
    if !noted.is_empty() {
        say!("{}", table(HEADINGS, noted.iter().map(|relay| cells(relay))));
    }
    let banned = relays.iter().filter(|relay| relay.banned).count();
    let suspects = relays.iter().filter(|relay| relay.suspect && !relay.banned).count();
    let down = relays.iter().filter(|relay| is_down(relay)).count();
    say!("{}, {down} down, {suspects} suspect, {banned} banned.", count(relays.len(), "relay"));
    if let unwatched @ 1.. = relays.iter().filter(|relay| relay.is_down.is_none() && !relay.banned).count() {
        say!("This office has not tried {unwatched} of them. To watch all, set `links = \"all\"` in its settings.");
    }
    if down > 0 && relays.iter().all(|relay| relay.is_down != Some(false)) {
        say!("This office reaches none, so its own line may be at fault. Run `splitmesh doctor`.");
    }
    if suspects > 0 {
        say!("Have a suspect's operator replace it. Meanwhile the delegate can run `splitmesh delegate ban RELAY`.");
    }
    Ok(())
}

fn is_down(relay: &FleetRelay) -> bool {
    relay.is_down == Some(true)
}

fn cells(relay: &FleetRelay) -> [String; 7] {
    let verdict = match (relay.banned, relay.suspect) {
        (true, _) => "banned",
        (false, true) if is_down(relay) => "suspect, down",
        (false, true) => "suspect",
        (false, false) if is_down(relay) => "down",
        (false, false) => "-",
    };
    [
        relay.missing.to_string(),
        relay.late.to_string(),
        relay.bad.to_string(),
        relay.witnesses.to_string(),
        verdict.into(),
        relay.version.as_deref().unwrap_or("-").into(),
        plain(&format!("{} ({})", relay.name, relay.operator)),
    ]
}
