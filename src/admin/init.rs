//! `splitmesh init`: a node's folder and private key, made on the host where it will run.

use super::import::Links;
use super::joining::newcomer::{self, JoinArgs};
use super::relay_change::RelayChange;
use super::sites::{NewSites, Sites};
use super::{Report, files, key, operator_named, reception, roster};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use splitmesh_flow::Slot;
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::{ApiPort, OfficeSettings, RelaySettings, Settings};
use splitmesh_roster::{Enrolment, Identity, NetworkId, PublicKey, RelayEntry, Roster, check_address, file};
use std::io::Read;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

pub const REQUEST_FILE: &str = "request";
const REQUEST_PREFIX: &str = "relay1-";
const USUAL_MBIT_S: u32 = 1000;
const USUAL_PORT: u16 = 7400;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an office's folder, and print the public key for the delegate to enrol. Safe to repeat
    Office {
        /// The new folder
        #[arg(long)]
        dir: PathBuf,
        /// A port of its own for the API and the staff page, such as 127.0.0.1:7480. The package holds a safer one
        #[arg(long, value_name = "ADDRESS", default_value = "none")]
        api: ApiPort,
        /// How many relays to stay linked to, or "all" for a hub [default: 240]
        #[arg(long)]
        links: Option<Links>,
        #[command(flatten)]
        lock: key::LockChoice,
    },
    /// Make a relay's folder. Enrol it with --join, or print the request for its operator to enrol
    Relay {
        /// The new folder
        #[arg(long)]
        dir: PathBuf,
        /// The network's roster
        #[arg(long, value_name = "FILE", required_unless_present = "join")]
        roster: Option<PathBuf>,
        /// The operator that runs it
        #[arg(long, required_unless_present = "join")]
        operator: Option<String>,
        /// Which of the operator's slots it takes, from 0
        #[arg(long, required_unless_present = "join")]
        slot: Option<u16>,
        /// The folder holds that slot's relay already: print the request for these new details, with the same key
        #[arg(long, conflicts_with = "join")]
        change: bool,
        #[command(flatten)]
        joining: JoinArgs,
        #[command(flatten)]
        details: Box<RelayDetails>,
    },
    /// Make the folder of a reception, the listener that invitations name
    Reception(reception::InitArgs),
    /// The far end of `splitmesh operator --through`
    #[command(hide = true)]
    Errand,
}

#[derive(Clone, clap::Args)]
pub struct RelayDetails {
    /// Where others reach it, as host:port. Needed unless it replaces a relay and keeps that one's
    #[arg(long)]
    pub address: Option<String>,
    /// Another host:port that leads to it, usually on port 443, or "none" [default: the old relay's, with its address]
    #[arg(long, value_name = "ADDRESS")]
    second_address: Option<String>,
    /// Where it listens [default: the address's port, on every interface]
    #[arg(long)]
    listen: Option<SocketAddr>,
    /// Where it serves /metrics [default: nowhere]
    #[arg(long)]
    metrics: Option<SocketAddr>,
    /// What logs call it [default: the old relay's, or OPERATOR-SLOT]
    #[arg(long)]
    pub name: Option<String>,
    /// Its region or data centre [default: the old relay's]
    #[arg(long)]
    site: Option<String>,
    /// What it can carry each way [default: the old relay's, or 1000]
    #[arg(long)]
    mbit_s: Option<u32>,
    #[command(flatten)]
    new_sites: NewSites,
}

/// All that a host needs to make a relay. The entry has the key of the slot's present holder, and gets its own there.
#[derive(Serialize, Deserialize)]
pub struct RelayOrder {
    network: NetworkId,
    slot: Slot,
    entry: RelayEntry,
    settings: RelaySettings,
}

/// What an operator asks of a relay's host. Neither direction carries a secret.
#[derive(Serialize, Deserialize)]
pub enum Errand {
    Create {
        dir: PathBuf,
        order: Box<RelayOrder>,
    },
    Install {
        dir: PathBuf,
        roster: Vec<u8>,
    },
    Change {
        dir: PathBuf,
        change: Box<RelayChange>,
    },
    /// Its answer is empty if the folder has none.
    ShowKey {
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> Result<Report> {
    match command {
        Command::Office { dir, api, links, lock } => office(&Folder::at(dir), api, links, lock).map(key::report),
        Command::Relay {
            dir,
            roster: Some(roster),
            operator: Some(operator),
            slot: Some(slot),
            change,
            details,
            ..
        } => {
            let roster = files::read(&roster)?;
            let slot = Slot { operator: operator_named(roster.charter(), &operator)?, index: slot };
            if change {
                return details.change(&roster, slot)?.carry_out(&Folder::at(dir));
            }
            let report = create_relay(&Folder::at(&dir), details.order(&roster, slot)?)?;
            give_roster(&Folder::at(dir), &roster).map(|_| report)
        }
        Command::Relay { dir, joining, details, .. } => newcomer::run(joining, &dir, &details),
        Command::Reception(args) => reception::init(args),
        Command::Errand => {
            let mut bytes = Vec::new();
            std::io::stdin().take(file::MAX_FILE).read_to_end(&mut bytes)?;
            let errand: Errand =
                postcard::from_bytes(&bytes).context("both hosts need the same version of splitmesh")?;
            errand.run()
        }
    }
}

/// The key comes last, so that a folder with one is whole, and one without can be finished.
fn office(folder: &Folder, api: ApiPort, links: Option<Links>, lock: key::LockChoice) -> Result<PublicKey> {
    let (usual, dir, links) = (OfficeSettings::default(), folder.path().display(), links.map(|links| links.0));
    let settings = OfficeSettings { api: Some(api), links: links.unwrap_or(usual.links), ..usual };
    settings.validate()?;
    let own = folder.settings::<OfficeSettings>();
    if folder.identity_path().exists() {
        let own =
            own.with_context(|| format!("{dir} has a key, which is never overwritten, and no office's settings"))?;
        let is_same = (api == ApiPort::NoneOfItsOwn || own.api == Some(api)) && links.is_none_or(|it| it == own.links);
        ensure!(is_same, "{dir} is an office already, with another `api` or `links`: edit its settings.toml");
        let key = lock.key_made_earlier(folder)?;
        let is_revoked = folder.roster_path().exists() && folder.roster()?.was_revoked(&key);
        ensure!(!is_revoked, "the key in {dir} was revoked, and is never overwritten: give a new folder");
        return Ok(key);
    }
    let lock = lock.or_ask()?;
    folder.create_if_packaged().with_context(|| format!("cannot make {dir}"))?;
    let (identity, lock) = (Identity::generate()?, lock.secret(folder)?);
    if folder.roster_path().exists() || own.ok().as_ref() != Some(&settings) {
        folder.create_settings(&settings)?;
    }
    if !folder.data_path().join(splitmesh_store::FIRST_STORE_MARK).exists() {
        folder.prepare_first_store()?;
    }
    if !folder.token_path().exists() {
        folder.create_token()?;
    }
    folder.create_locked_identity(&identity, lock.as_ref())?;
    match &lock {
        None => remark!("Note: {}. {}", key::UNLOCKED_RISK, key::UNLOCKED_ADVICE),
        Some((place, _)) => remark!("{}", key::start_advice(place)),
    }
    remark!("Keep what `splitmesh key recovery` prints away from this machine: a successor needs it to open backups.");
    Ok(identity.public())
}

/// A repeated command finds the relay enrolled, and perhaps already running.
fn give_roster(folder: &Folder, offered: &Roster) -> Result<Report> {
    let key = folder.identity()?.public();
    if folder.lock().is_err() && folder.roster().is_ok_and(|held| held.member(&key).is_some()) {
        return Ok(key::report(key));
    }
    roster::update(folder, offered, false)
}

impl Errand {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Create { dir, order } => create_relay(&Folder::at(dir), *order),
            Self::Install { dir, roster } => {
                give_roster(&Folder::at(dir), &Roster::verified(&file::decode_updates(&roster)?)?)
            }
            Self::Change { dir, change } => change.carry_out(&Folder::at(dir)),
            Self::ShowKey { dir } if Folder::at(&dir).identity_path().exists() => {
                Ok(key::report(Folder::at(dir).identity()?.public()))
            }
            Self::ShowKey { .. } => Ok(Report::new("", json!({}))),
        }
    }
}

impl RelayDetails {
    /// For a relay that did not choose its slot, and so takes only its name from the last one there.
    pub fn on_new_host(mut self, host: IpAddr) -> Self {
        let port = self.listen.map_or(USUAL_PORT, |listen| listen.port());
        self.address.get_or_insert_with(|| SocketAddr::new(host, port).to_string());
        self.site.get_or_insert_default();
        self.mbit_s.get_or_insert(USUAL_MBIT_S);
        self
    }

    /// What is not given stays, the second address too.
    pub fn change(mut self, roster: &Roster, slot: Slot) -> Result<RelayChange> {
        let before = roster.relay(slot).with_context(|| format!("slot {} has no relay", slot.index))?.clone();
        self.second_address = self.second_address.or(before.second_address.clone());
        let (listen, metrics) = (self.listen, self.metrics);
        Ok(RelayChange {
            network: roster.network(),
            slot,
            before,
            after: self.order(roster, slot)?.entry,
            listen,
            metrics,
        })
    }

    /// Fills the gaps from the relay that holds the slot now.
    pub fn order(self, roster: &Roster, slot: Slot) -> Result<RelayOrder> {
        let operator = roster.charter().operator(slot.operator).context("there is no such operator")?;
        ensure!(!operator.removed, "operator {:?} was removed", operator.name);
        ensure!(slot.index < operator.slots, "operator {:?} has only slots 0 to {}", operator.name, operator.slots - 1);
        let old = roster.relay(slot).cloned();
        let holder = old.as_ref().map_or(PublicKey([0; 32]), |old| old.key);
        let kept_second = old.as_ref().filter(|_| self.address.is_none()).and_then(|old| old.second_address.clone());
        let (address, name, site, mbit_s) = match old {
            Some(old) => (Some(old.address), old.name, old.site, old.mbit_s),
            None => (None, format!("{}-{}", operator.name, slot.index), String::new(), USUAL_MBIT_S),
        };
        let entry = RelayEntry {
            name: self.name.unwrap_or(name),
            key: holder,
            address: self.address.or(address).context("say where others reach the relay, with --address HOST:PORT")?,
            second_address: self.second_address.or(kept_second).filter(|address| address != "none"),
            site: self.site.map_or(Ok(site), |site| Sites::new(roster, self.new_sites).resolve(&site))?,
            mbit_s: self.mbit_s.unwrap_or(mbit_s),
        };
        entry.validate()?;
        let listen = self.listen.map_or_else(|| listener_for(&entry.address), Ok)?;
        let second_listen = second_listener(&entry, listen)?;
        let settings = RelaySettings { listen, second_listen, metrics: self.metrics };
        settings.validate()?;
        Ok(RelayOrder { network: roster.network(), slot, entry, settings })
    }
}

/// An open listener already serves a second address on its own port.
pub fn second_listener(entry: &RelayEntry, listen: SocketAddr) -> Result<Option<SocketAddr>> {
    let is_served =
        |second: &SocketAddr| *second == listen || second.port() == listen.port() && listen.ip().is_unspecified();
    Ok(entry.second_address.as_deref().map(listener_for).transpose()?.filter(|second| !is_served(second)))
}

/// A public address is often not the host's own, so only a loopback one is bound as it stands.
pub fn listener_for(address: &str) -> Result<SocketAddr> {
    check_address(address)?;
    Ok(match address.parse::<SocketAddr>() {
        Ok(exact) if exact.ip().is_loopback() => exact,
        Ok(SocketAddr::V4(exact)) => (Ipv4Addr::UNSPECIFIED, exact.port()).into(),
        // A name may lead to either family, and `[::]` takes both.
        _ => (Ipv6Addr::UNSPECIFIED, address.rsplit(':').next().unwrap_or_default().parse()?).into(),
    })
}

/// Safe to repeat. The folder keeps its request, because a key must never ask for a second slot.
pub fn create_relay(folder: &Folder, order: RelayOrder) -> Result<Report> {
    let kept = folder.path().join(REQUEST_FILE);
    let is_new = !kept.exists();
    // The settings come first, since they show that a key with no request is from a run of this that was cut off.
    let was_begun =
        !folder.roster_path().exists() && folder.settings().is_ok_and(|own: RelaySettings| own == order.settings);
    if is_new && !was_begun {
        ensure!(
            !folder.identity_path().exists(),
            "{} already holds a key: give each relay a new folder",
            folder.path().display()
        );
        folder.create_settings(&order.settings)?;
    }
    if is_new && !folder.identity_path().exists() {
        key::create(folder)?;
    }
    let identity = folder.identity()?;
    // A relay that has lost its slot must take the roster that gives it back.
    if !is_new && order.entry.key != identity.public() {
        drop(folder.lock()?);
    }
    let entry = RelayEntry { key: identity.public(), ..order.entry };
    let report = request_report(&Enrolment::new(&identity, order.network, order.slot, entry))?;
    let request = report.text();
    if is_new {
        splitmesh_durable::replace(&kept, splitmesh_durable::Access::Public, request.as_bytes())
            .with_context(|| format!("cannot write {}", kept.display()))?;
    }
    let is_same = std::fs::read_to_string(&kept)? == request;
    ensure!(
        is_same,
        "{} already holds another relay: give each relay a new folder, or `operator change` that one",
        folder.path().display()
    );
    Ok(report)
}

pub fn request_report(enrolment: &Enrolment) -> Result<Report> {
    let request = format!("{REQUEST_PREFIX}{}", hex::encode(postcard::to_stdvec(enrolment)?));
    Ok(Report::new(&request, json!({ "key": enrolment.entry.key.to_string(), "request": request })))
}

pub fn parse_request(text: &str) -> Result<Enrolment> {
    let bytes = text.trim().strip_prefix(REQUEST_PREFIX).and_then(|digits| hex::decode(digits).ok());
    let enrolment = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
    enrolment.context("not a whole request: copy the one line that `splitmesh init relay` printed")
}
