//! Tries the way from this machine to the relays.

use super::Finding;
use crate::inspect::plan::small_message_cost;
use crate::output::{count, some_of};
use crate::parallel;
use anyhow::Result;
use parking_lot::Mutex;
use splitmesh_flow::End;
use splitmesh_flow::Slot;
use splitmesh_node::net::{ProbeError, Proxy, TunnelError, probe};
use splitmesh_roster::{Identity, PublicKey, RelayEntry, Roster};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(5);
/// Few enough for their handshakes to cross a satellite link within the timeout.
const PROBES_AT_ONCE: usize = 24;
/// Several times what a safe plan needs, even with only two operators.
const PROBES: usize = 144;
/// Until a proxy has accepted the login, since many refusals can lock its account.
const LOGINS_AT_ONCE: usize = 3;

/// In the order of how far an attempt got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    NoProxy,
    ProxyGarbled,
    ProxyTls,
    ProxyRefusal,
    ProxyLogin,
    NoName,
    NoConnection,
    NoTls,
    OtherVersion,
    WrongKey,
}

impl Fault {
    /// The problem's name, what was seen, and what to do.
    fn describe(self) -> (&'static str, &'static str, &'static str) {
        let check_proxy = "Check the proxy's address and kind (https, http or socks5), in `proxy` in settings.toml.";
        match self {
            Self::NoProxy => (
                "proxy_unreachable",
                "could not be tried, since the proxy takes no connection, or is silent",
                check_proxy,
            ),
            Self::ProxyGarbled => {
                ("proxy_unreachable", "could not be tried, since the proxy speaks another protocol", check_proxy)
            }
            Self::ProxyTls => (
                "proxy_certificate",
                "could not be tried, since TLS with the gateway fails",
                "Check `proxy_ca` in settings.toml, the gateway's certificate, and this machine's clock.",
            ),
            Self::ProxyLogin => (
                "proxy_login",
                "could not be tried, since the proxy wants another user and password",
                "Write them into `proxy` in settings.toml, after its https://, http:// or socks5://, as USER:PASSWORD@HOST:PORT.",
            ),
            Self::ProxyRefusal => (
                "proxy_refused",
                "are out of the proxy's reach, or forbidden by it",
                "Ask whoever runs the proxy what its log says of this machine: it may want a login, or forbid these \
                 hosts or ports. If it allows only port 443, ask the operators for second addresses there.",
            ),
            Self::NoName => ("no_dns", "have names that do not resolve", "Check this machine's connection and DNS."),
            Self::NoConnection => (
                "blocked_port",
                "take no TCP connection",
                "Open the firewall for outgoing TCP to the relays' ports, or set `proxy` if this site has one. If \
                 neither is in the way, those relays are down.",
            ),
            Self::NoTls => (
                "intercepted",
                "connect, but do not complete TLS in time",
                "Look for a proxy, a login page or a firewall that inspects TLS, and exempt the relays from it. A \
                 link that is full looks the same.",
            ),
            Self::OtherVersion => (
                "other_version",
                "run another version of splitmesh, which cannot link to this one",
                "Upgrade this node, or have those relays upgraded. Mail waits meanwhile.",
            ),
            Self::WrongKey => (
                "old_roster",
                "prove another key than the roster's",
                "Let the node run, so that it fetches the newest roster, or give it a fresh copy.",
            ),
        }
    }
}

/// Shakes hands under a throwaway key, since the node's own would displace its real links.
pub struct Prober {
    stranger: Identity,
    proxy: Proxy,
    /// The last error of each kind.
    words: Mutex<BTreeMap<Fault, String>>,
}

struct Probed<'a> {
    slot: Slot,
    relay: &'a RelayEntry,
    /// The address that answered, or else how far the best attempt got.
    outcome: Result<&'a str, Fault>,
}

impl Prober {
    pub fn new(proxy: Proxy) -> Result<Self> {
        Ok(Self { stranger: Identity::generate()?, proxy, words: Mutex::default() })
    }

    pub fn fault_at(&self, address: &str, expected: PublicKey) -> Option<Fault> {
        let outcome = probe(&self.stranger, address, &self.proxy, TIMEOUT);
        let words = outcome.as_ref().err().map(ToString::to_string);
        let fault = match outcome {
            Ok(key) if key == expected => return None,
            Ok(_) => Fault::WrongKey,
            Err(error) if error.is_other_version() => Fault::OtherVersion,
            Err(ProbeError::ProxyUnreachable(_)) => Fault::NoProxy,
            Err(ProbeError::Proxy(TunnelError::Garbled)) => Fault::ProxyGarbled,
            Err(ProbeError::Proxy(TunnelError::Tls(_))) => Fault::ProxyTls,
            Err(ProbeError::NoGateway(_)) => Fault::ProxyRefusal,
            Err(ProbeError::Proxy(TunnelError::Credentials)) => Fault::ProxyLogin,
            Err(ProbeError::Proxy(TunnelError::Refused(_))) => Fault::ProxyRefusal,
            Err(ProbeError::Resolve(_)) => Fault::NoName,
            Err(ProbeError::Connect(_)) => Fault::NoConnection,
            Err(ProbeError::Silent(_) | ProbeError::Tls(_)) => Fault::NoTls,
        };
        self.words.lock().extend(words.map(|words| (fault, words)));
        Some(fault)
    }

    fn try_relay<'a>(&self, relay: &'a RelayEntry) -> Result<&'a str, Fault> {
        let mut farthest = Fault::NoProxy;
        for address in relay.addresses() {
            let Some(fault) = self.fault_at(address, relay.key) else { return Ok(address) };
            farthest = farthest.max(fault);
        }
        Err(farthest)
    }

    fn try_sample<'a>(&self, roster: &'a Roster) -> Vec<Probed<'a>> {
        let sample = sample(roster);
        let mut outcomes = self.try_login(&Vec::from_iter(sample.iter().map(|(_, relay)| *relay)));
        let is_refused = outcomes.contains(&Err(Fault::ProxyLogin))
            && outcomes.iter().all(|outcome| outcome.is_err_and(|fault| fault <= Fault::ProxyLogin));
        outcomes.extend(parallel::map(&sample[outcomes.len()..], PROBES_AT_ONCE, |&(_, relay)| {
            if is_refused { Err(Fault::ProxyLogin) } else { self.try_relay(relay) }
        }));
        sample.into_iter().zip(outcomes).map(|((slot, relay), outcome)| Probed { slot, relay, outcome }).collect()
    }

    /// Tries the first relays, until a proxy shows what it makes of the login. It may forbid a relay without looking.
    fn try_login<'a>(&self, relays: &[&'a RelayEntry]) -> Vec<Result<&'a str, Fault>> {
        let (began, mut outcomes) = (Instant::now(), Vec::new());
        for few in relays.chunks(LOGINS_AT_ONCE) {
            let is_open = outcomes.iter().all(|outcome| *outcome == Err(Fault::ProxyRefusal));
            if self.proxy.describe().is_none() || !is_open || began.elapsed() >= TIMEOUT {
                break;
            }
            outcomes.extend(parallel::map(few, LOGINS_AT_ONCE, |relay| self.try_relay(relay)));
        }
        outcomes
    }

    /// For a prober with one gateway. A warning unless that opens a tunnel to one of the first relays.
    pub fn examine_gateway(&self, roster: &Roster) -> Finding {
        let outcomes = self.try_login(&Vec::from_iter(sample(roster).into_iter().map(|(_, relay)| relay)));
        let url = self.proxy.describe().unwrap_or_default();
        let faults = outcomes.into_iter().map(|outcome| outcome.err().filter(|fault| *fault <= Fault::ProxyLogin));
        let Some(fault) = faults.collect::<Option<Vec<_>>>().and_then(|faults| faults.into_iter().max()) else {
            return Finding::good("gateway", format!("{url} reaches relays"));
        };
        let (code, _, advice) = fault.describe();
        Finding::warning("gateway", code, format!("{url} fails: {}", self.words.lock()[&fault]), advice)
    }

    /// Some relays are always down. That is a problem only if none answers or, for a node that `needs_a_plan`, if
    /// those that answer give no safe plan where all that were tried would.
    pub fn examine(&self, roster: &Roster, needs_a_plan: bool) -> Finding {
        let probed = self.try_sample(roster);
        let answering: Vec<_> = probed.iter().filter(|tried| tried.outcome.is_ok()).collect();
        let has_plan = |relays: &[&Probed]| {
            small_message_cost(roster.rules(), &ends(relays.iter().map(|tried| (tried.slot, tried.relay)))).is_ok()
        };
        let is_cut_off =
            answering.is_empty() || needs_a_plan && !has_plan(&answering) && has_plan(&Vec::from_iter(&probed));
        let detail = self.summary(roster, &probed, &answering);
        let mut faults = BTreeMap::<Fault, usize>::new();
        probed.iter().filter_map(|tried| tried.outcome.err()).for_each(|fault| *faults.entry(fault).or_default() += 1);
        match faults.into_iter().max_by_key(|(_, relays)| *relays).filter(|_| is_cut_off) {
            None => Finding::good("relays", detail),
            Some((fault, relays)) => {
                let (problem, seen, advice) = fault.describe();
                Finding::bad("relays", problem, format!("{detail}. Of the rest, {relays} {seen}"), advice)
            }
        }
    }

    fn summary(&self, roster: &Roster, probed: &[Probed], answering: &[&Probed]) -> String {
        let mut detail = format!("{} of the {} tried answer", answering.len(), count(probed.len(), "relay"));
        if let Some(proxy) = self.proxy.describe() {
            detail += &format!(", with the proxy {proxy}");
        }
        let by_second = answering.iter().filter(|tried| tried.outcome != Ok(&tried.relay.address)).count();
        if by_second > 0 {
            detail += &format!("; {by_second} only at a second address");
        }
        let operators = probed.iter().map(|tried| (roster.operator_name(tried.slot.operator), tried.outcome.is_ok()));
        let ports = probed.iter().flat_map(|tried| {
            let failed = tried.relay.addresses().take_while(|address| tried.outcome != Ok(address));
            let attempts = failed.map(|address| (address, false)).chain(tried.outcome.map(|address| (address, true)));
            attempts.map(|(address, was_answered)| (address.rsplit(':').next(), was_answered))
        });
        if let silent @ [_, ..] = &wholly_silent(operators).into_keys().collect::<Vec<_>>()[..] {
            detail += &format!("; none of {}", some_of(silent));
        }
        // A second address is tried only if the first fails, so other relays may well answer on its port.
        let silent =
            Vec::from_iter(wholly_silent(ports).into_iter().map(|(port, tries)| format!("{port} ({tries} tried)")));
        if !silent.is_empty() {
            detail += &format!("; no answer on port {}", some_of(&silent));
        }
        detail
    }
}

/// Takes each operator's relays in turn.
fn sample(roster: &Roster) -> Vec<(Slot, &RelayEntry)> {
    let banned = roster.banned();
    let relays: Vec<_> = roster.relays().filter(|(slot, _)| !banned.contains(slot)).collect();
    let operators: Vec<_> = relays.chunk_by(|a, b| a.0.operator == b.0.operator).collect();
    let in_turn = (0..PROBES).flat_map(|turn| operators.iter().filter_map(move |own| own.get(turn)));
    in_turn.take(PROBES).copied().collect()
}

/// The groups of two or more attempts of which none was answered, each with its size.
fn wholly_silent<'a>(attempts: impl Iterator<Item = (Option<&'a str>, bool)>) -> BTreeMap<String, usize> {
    let mut groups = BTreeMap::<&str, Vec<bool>>::new();
    for (group, was_answered) in attempts {
        groups.entry(group.unwrap_or_default()).or_default().push(was_answered);
    }
    groups.retain(|_, answers| answers.len() > 1 && !answers.contains(&true));
    groups.into_iter().map(|(group, answers)| (group.to_owned(), answers.len())).collect()
}

pub fn ends<'a>(relays: impl Iterator<Item = (Slot, &'a RelayEntry)>) -> Vec<End> {
    let mut ends: Vec<_> =
        relays.map(|(slot, relay)| End { slot, mbit_s: relay.mbit_s, site: 0, delay_ms: 0 }).collect();
    ends.sort_by_key(|end| end.slot);
    ends
}
