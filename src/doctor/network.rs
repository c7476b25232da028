//! Checks of the network: the node's key, the fleet, and the way to it.

use super::{Finding, machine};
use crate::client::local_address;
use crate::output::count;
use crate::parallel;
use anyhow::Result;
use splitmesh_flow::{End, NoPlan, Planner, Request, Slot};
use splitmesh_node::api::Status;
use splitmesh_node::folder::Folder;
use splitmesh_node::net::{ProbeError, Proxy, probe};
use splitmesh_protocol::OfficeStatus;
use splitmesh_protocol::wire::Refusal;
use splitmesh_roster::{Identity, Member, PublicKey, RelayEntry, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(5);
/// Few enough for their handshakes to cross a satellite link within the timeout.
const PROBES_AT_ONCE: usize = 24;
/// Several times what a safe plan needs, even with only two operators.
const PROBES: usize = 144;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    NoName,
    NoConnection,
    NoTls,
    WrongKey,
}

pub struct Probed<'a> {
    slot: Slot,
    relay: &'a RelayEntry,
    fault: Option<Fault>,
}

pub fn key(roster: &Roster, key: PublicKey, office: Option<&OfficeStatus>) -> Finding {
    // One relay's refusal may be a lie. It is believed only if no relay lets the office in.
    let refusal = office.filter(|office| office.links_up == 0).and_then(|office| office.refused);
    let name = match roster.member(&key) {
        Some(Member::Office(id)) => roster.office(id).map(|office| &office.name),
        Some(Member::Relay(slot)) => roster.relay(slot).map(|relay| &relay.name),
        None => None,
    };
    let ask = "Have it enrolled, or have its enrolment published.";
    match (name, refusal) {
        _ if roster.was_revoked(&key) || refusal == Some(Refusal::Revoked) => {
            let advice =
                "No setting here will help. The agency can enrol a successor, with `splitmesh delegate succeed`.";
            Finding::bad("key", "revoked_key", "this office's key has been revoked", advice)
        }
        (None, _) => Finding::bad("key", "not_enrolled", "the roster does not list this key, or has replaced it", ask),
        (_, Some(refusal)) => Finding::bad("key", "not_enrolled", format!("relays turn it away: {refusal}"), ask),
        (Some(name), None) => Finding::good("key", format!("its roster lists it as {name}")),
    }
}

pub fn names(roster: &Roster) -> Option<Finding> {
    let twins = crate::admin::twin_warnings(roster);
    let advice = "Have the delegate rename one of each pair: splitmesh delegate rename --dir DIR '#NUMBER' NEW_NAME";
    (!twins.is_empty()).then(|| Finding::bad("roster", "twin_names", twins.join("\n"), advice))
}

pub fn fleet(roster: &Roster) -> Finding {
    let relays = count(roster.relays().count(), "relay");
    match plan_over(roster, roster.relays()) {
        Ok(()) => Finding::good("fleet", format!("the roster's {relays} allow a safe plan")),
        Err(no_plan) => {
            let advice = "The agency must add them. Messages wait until then, and go by themselves.";
            Finding::bad("fleet", "thin_fleet", format!("the roster's {relays} give {no_plan}"), advice)
        }
    }
}

/// Tries each operator's relays in turn, under a throwaway key: the node's own would displace its real links.
pub fn probe_relays(roster: &Roster) -> Result<Vec<Probed<'_>>> {
    let stranger = Identity::generate()?;
    let relays: Vec<_> = roster.relays().collect();
    let operators: Vec<_> = relays.chunk_by(|a, b| a.0.operator == b.0.operator).collect();
    let in_turn = (0..PROBES).flat_map(|turn| operators.iter().filter_map(move |own| own.get(turn)));
    let sample: Vec<_> = in_turn.take(PROBES).collect();
    Ok(parallel::map(&sample, PROBES_AT_ONCE, |&&(slot, relay)| Probed {
        slot,
        relay,
        fault: fault_at(&stranger, &relay.address, relay.key),
    }))
}

fn fault_at(stranger: &Identity, address: &str, expected: PublicKey) -> Option<Fault> {
    match probe(stranger, address, &Proxy::default(), TIMEOUT) {
        Ok(key) => (key != expected).then_some(Fault::WrongKey),
        Err(ProbeError::Resolve(_)) => Some(Fault::NoName),
        Err(ProbeError::Connect(_) | ProbeError::ProxyUnreachable(_) | ProbeError::Proxy(_)) => {
            Some(Fault::NoConnection)
        }
        Err(ProbeError::Silent(_) | ProbeError::Tls(_)) => Some(Fault::NoTls),
    }
}

/// Some relays are always down. That is a problem if those that answer give no safe plan or, with `any_will_do`,
/// if none answers.
pub fn reach(roster: &Roster, probed: &[Probed], any_will_do: bool) -> Finding {
    let answering: Vec<_> = probed.iter().filter(|tried| tried.fault.is_none()).collect();
    let mut detail = format!("{} of the {} tried answer", answering.len(), count(probed.len(), "relay"));
    let operator = |tried: &Probed| roster.operator_name(tried.slot.operator).unwrap_or_default().to_owned();
    let port = |tried: &Probed| tried.relay.address.rsplit(':').next().unwrap_or_default().to_owned();
    for (label, groups) in [("of", wholly_silent(probed, operator)), ("on port", wholly_silent(probed, port))] {
        if !groups.is_empty() {
            detail += &format!("; none {label} {}", some_of(&groups));
        }
    }
    let has_plan = plan_over(roster, answering.iter().map(|tried| (tried.slot, tried.relay))).is_ok();
    let (problem, cause, advice) = match commonest_fault(probed) {
        None => return Finding::good("relays", detail),
        Some(_) if has_plan || (any_will_do && !answering.is_empty()) => return Finding::good("relays", detail),
        Some(Fault::NoName) => ("no_dns", "have names that do not resolve", "Check this machine's connection and DNS."),
        Some(Fault::NoConnection) => (
            "blocked_port",
            "take no TCP connection",
            "Open the firewall for outgoing TCP to the relays' ports. If it is open, those relays are down.",
        ),
        Some(Fault::NoTls) => (
            "intercepted",
            "connect, but do not complete TLS",
            "Look for a proxy, a login page or a firewall that inspects TLS, and exempt the relays from it.",
        ),
        Some(Fault::WrongKey) => (
            "old_roster",
            "prove another key than the roster's",
            "Let the node run, so that it fetches the newest roster, or give it a fresh copy.",
        ),
    };
    Finding::bad("relays", problem, format!("{detail}. Most of the rest {cause}"), advice)
}

/// The groups of two or more relays in which none answers.
fn wholly_silent(probed: &[Probed], group_of: impl Fn(&Probed) -> String) -> Vec<String> {
    let mut groups = BTreeMap::<String, Vec<&Probed>>::new();
    for tried in probed {
        groups.entry(group_of(tried)).or_default().push(tried);
    }
    groups.retain(|_, group| group.len() > 1 && group.iter().all(|tried| tried.fault.is_some()));
    groups.into_keys().collect()
}

fn some_of(names: &[String]) -> String {
    match names.split_at_checked(4) {
        Some((first, rest)) if !rest.is_empty() => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

fn commonest_fault(probed: &[Probed]) -> Option<Fault> {
    let kinds: BTreeSet<Fault> = probed.iter().filter_map(|tried| tried.fault).collect();
    kinds.into_iter().max_by_key(|&kind| probed.iter().filter(|tried| tried.fault == Some(kind)).count())
}

fn plan_over<'a>(roster: &Roster, relays: impl Iterator<Item = (Slot, &'a RelayEntry)>) -> Result<(), NoPlan> {
    let mut ends: Vec<_> =
        relays.map(|(slot, relay)| End { slot, mbit_s: relay.mbit_s, site: 0, delay_ms: 0 }).collect();
    ends.sort_by_key(|end| end.slot);
    let request =
        Request { rules: roster.rules(), sender: &ends, recipient: &ends, payload_len: 4096, kbit_s: None, seed: 0 };
    Planner::default().plan(&request).map(drop)
}

pub fn sending(status: &Status) -> Finding {
    let links = count(status.office.links_up, "link");
    match &status.office.why_not {
        None => Finding::good("sending", format!("there is a safe plan over the office's {links}")),
        Some(why) => {
            let advice = "If it lasts over a minute, raise `links` in settings.toml and restart the office.";
            Finding::bad("sending", "no_safe_plan", format!("over the office's {links}: {why}"), advice)
        }
    }
}

pub fn relay_port(folder: &Folder, roster: &Roster, key: PublicKey, listen: SocketAddr) -> Result<Finding> {
    let stranger = Identity::generate()?;
    let listed = roster.relays().find(|(_, relay)| relay.key == key).map(|(_, relay)| relay.address.as_str());
    Ok(match (fault_at(&stranger, &local_address(listen).to_string(), key), listed) {
        (Some(Fault::NoConnection), _) => machine::not_running(folder, "relay"),
        (Some(_), _) => {
            let advice = "Stop that program, or change `listen` in settings.toml.";
            Finding::bad("process", "port_taken", format!("another program answers on {listen}"), advice)
        }
        (None, Some(address)) if fault_at(&stranger, address, key).is_some() => {
            let detail = format!("it answers on {listen}, but not at {address}, its address in the roster");
            Finding::bad("process", "blocked_port", detail, "Open or forward that port, for incoming TCP.")
        }
        (None, _) => Finding::good("process", format!("running on {listen}")),
    })
}
