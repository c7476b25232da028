//! What the roster says about one relay or one office.

use super::stamp::{ANSWERS_KEPT, Stamp};
use crate::error::require;
use crate::keys::identity::{Signature, Statement};
use crate::{Error, Identity, NetworkId, OfficeId, PublicKey};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, Slot};

pub const MAX_OPERATORS: usize = 256;
pub const MAX_OFFICES: u32 = 250_000;
pub(crate) const MAX_NAME: usize = 100;
/// With a space between each two. The fullest entries must still fit in one update.
const MAX_GROUPS: usize = 128;
const MAX_ADDRESS: usize = 255;
pub(crate) const FORMER_KEYS_KEPT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Member {
    Relay(Slot),
    Office(OfficeId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SignedRelayEntry", into = "SignedRelayEntry")]
pub struct RelayEntry {
    pub name: String,
    pub key: PublicKey,
    /// `host:port`
    pub address: String,
    /// For offices that cannot reach the first: usually port 443.
    pub second_address: Option<String>,
    pub site: String,
    pub mbit_s: u32,
}

/// Both addresses share one field, with a space between, so that an entry with only one keeps its signature.
#[derive(Serialize, Deserialize)]
struct SignedRelayEntry {
    name: String,
    key: PublicKey,
    addresses: String,
    site: String,
    mbit_s: u32,
}

impl From<RelayEntry> for SignedRelayEntry {
    fn from(entry: RelayEntry) -> Self {
        let addresses = entry.addresses().collect::<Vec<_>>().join(" ");
        Self { name: entry.name, key: entry.key, addresses, site: entry.site, mbit_s: entry.mbit_s }
    }
}

impl From<SignedRelayEntry> for RelayEntry {
    fn from(SignedRelayEntry { name, key, addresses, site, mbit_s }: SignedRelayEntry) -> Self {
        let (address, second_address) = match addresses.split_once(' ') {
            Some((first, second)) => (first.into(), Some(second.into())),
            None => (addresses, None),
        };
        Self { name, key, address, second_address, site, mbit_s }
    }
}

impl RelayEntry {
    /// In the order to try them.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        std::iter::once(self.address.as_str()).chain(self.second_address.as_deref())
    }

    pub fn validate(&self) -> Result<(), Error> {
        check_name(&self.name)?;
        self.addresses().try_for_each(check_address)?;
        check_text("site", &self.site)?;
        require!(self.mbit_s > 0, "a relay must carry at least 1 Mbit/s");
        Ok(())
    }
}

/// A relay's own signature on its entry and its slot. Without it, an operator could list another's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub slot: Slot,
    pub entry: RelayEntry,
    countersignature: Signature,
}

impl Statement for (Slot, &RelayEntry) {
    const PURPOSE: &'static str = "splitmesh roster 1 relay countersignature";
}

impl Enrolment {
    pub fn new(relay: &Identity, network: NetworkId, slot: Slot, entry: RelayEntry) -> Self {
        Self { countersignature: relay.sign(network, &(slot, &entry)), slot, entry }
    }

    /// Checks that the relay asked for this very slot.
    pub fn verify(&self, network: NetworkId, slot: Slot) -> Result<(), Error> {
        self.entry.validate()?;
        let is_signed =
            self.slot == slot && self.entry.key.signed(network, &(slot, &self.entry), self.countersignature);
        if is_signed { Ok(()) } else { Err(Error::NotCountersigned(slot)) }
    }
}

/// What senders need to know to find an office.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub site: String,
    /// How many standing links it keeps. `None`: one to every slot, as a hub does.
    pub links: Option<u16>,
    /// `Some`: it is known to reach all operators but these. `None`: unknown, so senders ask first.
    pub blocked: Option<Vec<OperatorId>>,
}

impl Card {
    pub fn validate(&self) -> Result<(), Error> {
        check_text("site", &self.site)?;
        require!(self.links != Some(0), "an office needs at least one link");
        let blocked = self.blocked.as_ref().map_or(0, Vec::len);
        require!(blocked <= MAX_OPERATORS, "a card lists at most {MAX_OPERATORS} blocked operators");
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SignedOfficeEntry", into = "SignedOfficeEntry")]
pub struct OfficeEntry {
    pub name: String,
    pub key: PublicKey,
    /// The key is void, or suspended. The id and the name wait for a successor.
    pub revoked: bool,
    /// From enrolment, or the office's own later one.
    pub card: Card,
    /// The last few keys that were voided, oldest first. One that the root has brought back stays here.
    pub former_keys: Vec<PublicKey>,
    /// Those of the last few revocations that its signer knew. If it is revoked, the last is its own.
    pub stamps: Vec<Stamp>,
    /// Those whose bulletins it gets.
    pub groups: Vec<String>,
}

/// Stamps follow the former keys in one field, and groups the name on lines of their own, so that an entry with none keeps its signature.
#[derive(Serialize, Deserialize)]
struct SignedOfficeEntry {
    name: String,
    key: PublicKey,
    revoked: bool,
    card: Card,
    past: Vec<PublicKey>,
}

impl From<OfficeEntry> for SignedOfficeEntry {
    fn from(OfficeEntry { name, key, revoked, card, former_keys: mut past, stamps, groups }: OfficeEntry) -> Self {
        past.extend(stamps.into_iter().map(Stamp::as_key));
        let name = groups.iter().fold(name, |lines, group| lines + "\n" + group);
        Self { name, key, revoked, card, past }
    }
}

impl From<SignedOfficeEntry> for OfficeEntry {
    fn from(SignedOfficeEntry { mut name, key, revoked, card, mut past }: SignedOfficeEntry) -> Self {
        let mut stamps: Vec<_> = past.iter().rev().map_while(Stamp::from_key).collect();
        stamps.reverse();
        past.truncate(past.len() - stamps.len());
        let groups = name.split('\n').skip(1).map(str::to_owned).collect();
        name.truncate(name.find('\n').unwrap_or(name.len()));
        Self { name, key, revoked, card, former_keys: past, stamps, groups }
    }
}

impl OfficeEntry {
    pub fn new(name: String, key: PublicKey, card: Card) -> Self {
        Self { name, key, revoked: false, card, former_keys: Vec::new(), stamps: Vec::new(), groups: Vec::new() }
    }

    /// Whether it has had a key other than its present one.
    pub fn is_successor(&self) -> bool {
        self.former_keys.iter().any(|former| *former != self.key)
    }

    /// The same office under a new key.
    pub fn succeeded_by(&self, key: PublicKey) -> Self {
        let mut former_keys = self.former_keys.clone();
        former_keys.push(self.key);
        former_keys.drain(..former_keys.len().saturating_sub(FORMER_KEYS_KEPT));
        Self { key, revoked: false, former_keys, ..self.clone() }
    }

    pub fn validate(&self) -> Result<(), Error> {
        check_name(&self.name)?;
        require!(self.former_keys.len() <= FORMER_KEYS_KEPT, "an entry keeps at most {FORMER_KEYS_KEPT} former keys");
        require!(self.stamps.len() <= ANSWERS_KEPT + 1, "an entry has too many stamps");
        let mut keys = self.former_keys.iter().chain([&self.key]);
        require!(keys.all(|key| Stamp::from_key(key).is_none()), "a stamp is not a key");
        require!(
            self.groups.join(" ").len() <= MAX_GROUPS,
            "an office's groups have at most {MAX_GROUPS} bytes in all"
        );
        for group in &self.groups {
            check_text("group", group)?;
            let is_word = group.contains(char::is_alphanumeric) && !group.contains(char::is_whitespace);
            require!(is_word, "the group {group:?} must be one word, such as east-africa");
        }
        self.card.validate()
    }
}

/// Checks the name of a network, an operator, a relay or an office.
pub fn check_name(name: &str) -> Result<(), Error> {
    require!(!name.is_empty(), "a name cannot be empty");
    check_text("name", name)
}

fn check_text(what: &str, text: &str) -> Result<(), Error> {
    require!(text.len() <= MAX_NAME, "a {what} is at most {MAX_NAME} bytes long, and this one has {}", text.len());
    require!(!text.contains(char::is_control), "the {what} {text:?} holds a control character");
    require!(text.trim() == text, "the {what} {text:?} starts or ends with a space");
    Ok(())
}

/// Checks that an address has the form `host:port`.
pub fn check_address(address: &str) -> Result<(), Error> {
    require!(address.len() <= MAX_ADDRESS, "an address is at most {MAX_ADDRESS} bytes long");
    let is_host =
        |host: &str| !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_:[]".contains(c));
    let is_port = |port: &str| port.parse::<u16>().is_ok_and(|port| port > 0);
    let is_whole = address.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_port(port));
    require!(is_whole, "the address {address:?} is not host:port, such as relay1.example.org:7400");
    Ok(())
}
