//! A local network's folder: one subfolder a node, the signing keys, the logs, and the list of them all.

use super::ports::Claim;
use crate::output;
use crate::parallel::{self, SYNCS_AT_ONCE};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, SharingKind, Slot};
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::{OfficeSettings, RelaySettings};
use splitmesh_roster::founding::{Blueprint, Founded, Keys, OfficeSpec, OperatorSpec, RelaySpec};
use splitmesh_roster::{Card, file};
use std::fs::{self, File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

const MANIFEST: &str = "network.json";
const SITE: &str = "local";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub offices: u16,
    pub relays: u16,
    pub operators: u16,
    /// Of the first office.
    #[serde(default = "one")]
    pub members: u16,
}

fn one() -> u16 {
    1
}

impl Default for Size {
    fn default() -> Self {
        Self { offices: 3, relays: 120, operators: 12, members: 1 }
    }
}

/// Written last, so its presence means that the network is whole.
#[derive(Serialize, Deserialize)]
struct Manifest {
    size: Size,
    port_blocks: Vec<u16>,
    #[serde(default)]
    members: Vec<Member>,
}

/// One of the first office's. The first has that office's own folder.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub address: SocketAddr,
    pub api: SocketAddr,
}

#[derive(Clone)]
pub struct Relay {
    pub name: String,
    pub operator: String,
    pub address: SocketAddr,
}

pub struct Layout {
    pub dir: PathBuf,
    pub size: Size,
    pub offices: Vec<String>,
    pub relays: Vec<Relay>,
    /// Empty if the first office is a plain one.
    pub members: Vec<Member>,
    _ports: Claim,
    _lock: File,
}

impl Layout {
    /// Opens the network in `dir`, or creates one of `size` and `sharing` there.
    pub fn open(dir: &Path, size: Size, sharing: SharingKind) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let lock = File::open(&dir)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("the network in {} is already running", dir.display()),
            locked => locked?,
        }
        let (Manifest { size, members, .. }, ports) =
            if dir.join(MANIFEST).exists() { reopen(&dir)? } else { create(&dir, size, sharing)? };
        fs::create_dir_all(dir.join("logs"))?;
        let relay = |n| {
            let settings: RelaySettings = Folder::at(dir.join(relay_name(n))).settings()?;
            Ok(Relay { name: relay_name(n), operator: operator_name(n % size.operators), address: settings.listen })
        };
        let relays = (0..size.relays).map(relay).collect::<Result<_>>()?;
        let offices = (0..size.offices).map(office_name).collect();
        Ok(Self { dir, size, offices, relays, members, _ports: ports, _lock: lock })
    }

    pub fn folder(&self, node: &str) -> PathBuf {
        self.dir.join(node)
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.dir.join("logs").join(format!("{node}.log"))
    }
}

fn office_name(index: u16) -> String {
    format!("office-{}", index + 1)
}

fn relay_name(index: u16) -> String {
    format!("relay-{}", index + 1)
}

fn operator_name(index: u16) -> String {
    format!("operator-{}", index + 1)
}

fn reopen(dir: &Path) -> Result<(Manifest, Claim)> {
    let path = dir.join(MANIFEST);
    let damaged = || format!("{} is damaged", path.display());
    let manifest: Manifest = serde_json::from_slice(&fs::read(&path)?).with_context(damaged)?;
    ensure!(manifest.size.operators > 0, damaged());
    Claim::again(&manifest.port_blocks).map(|claim| (manifest, claim))
}

fn create(dir: &Path, size: Size, sharing: SharingKind) -> Result<(Manifest, Claim)> {
    for name in ["keys", "roster"] {
        let found = dir.join(name);
        ensure!(!found.exists(), "{} is in the way, perhaps from a cut-off start; use another folder", found.display());
    }
    let member_count = if size.members > 1 { usize::from(size.members) } else { 0 };
    let (claim, addresses) = Claim::fresh(usize::from(size.relays) + usize::from(size.offices) + 2 * member_count)?;
    let (listeners, apis) = addresses.split_at(size.relays.into());
    let (apis, for_members) = apis.split_at(size.offices.into());
    let member = |(place, pair): (usize, &[SocketAddr])| match place {
        0 => Member { name: office_name(0), address: pair[0], api: apis[0] },
        _ => Member { name: format!("{}-member-{}", office_name(0), place + 1), address: pair[0], api: pair[1] },
    };
    let members = for_members.chunks(2).enumerate().map(member).collect();
    let mut network = Founded::new(&Blueprint { sharing, ..blueprint(size, listeners) }, Keys::Fresh)?;
    // A new member waits until more relays than there are jammers have heard of it.
    let least = usize::from(network.roster.rules().policy.jammers) + 1;
    ensure!(
        size.members == 1 || listeners.len() >= least,
        "members need at least {least} relays to join their office: raise --relays, or leave out --members"
    );
    network.allow_all_mailboxes()?;
    network.name_anchor(splitmesh_roster::OfficeId(0))?;

    save_signers(dir, &network)?;
    let relay = |&n: &u16| {
        let settings = RelaySettings { listen: listeners[usize::from(n)], second_listen: None, metrics: None };
        Folder::at(dir.join(relay_name(n))).create_relay(&network.relays[usize::from(n)], &network.roster, &settings)
    };
    let office = |&n: &u16| {
        let settings = OfficeSettings::default().with_api_at(apis[usize::from(n)]);
        Folder::at(dir.join(office_name(n))).create_office(&network.offices[usize::from(n)], &network.roster, &settings)
    };
    parallel::map(&Vec::from_iter(0..size.relays), SYNCS_AT_ONCE, relay).into_iter().collect::<Result<()>>()?;
    parallel::map(&Vec::from_iter(0..size.offices), SYNCS_AT_ONCE, office).into_iter().collect::<Result<Vec<_>>>()?;
    let manifest = Manifest { size, port_blocks: claim.blocks()?, members };
    output::replace_json(&dir.join(MANIFEST), &manifest)?;
    Ok((manifest, claim))
}

/// Kept so that the membership commands can be tried on a local network.
fn save_signers(dir: &Path, network: &Founded) -> Result<()> {
    file::save(&dir.join("roster"), &network.roster)?;
    let operators = (0..).map(operator_name).zip(&network.operators);
    for (name, key) in
        [("root".into(), &network.root), ("delegate".into(), &network.delegate)].into_iter().chain(operators)
    {
        let folder = Folder::at(dir.join("keys").join(name));
        folder.create_identity(key)?;
        folder.roster_file()?.save(&network.roster)?;
    }
    Ok(())
}

fn blueprint(size: Size, listeners: &[SocketAddr]) -> Blueprint {
    let slots = size.relays.div_ceil(size.operators).max(1);
    let operator = |n| OperatorSpec { name: operator_name(n), slots, seeds: Vec::new() };
    let relay = |(n, address): (u16, &SocketAddr)| RelaySpec {
        name: relay_name(n),
        slot: Slot { operator: OperatorId(n % size.operators), index: n / size.operators },
        address: address.to_string(),
        site: SITE.into(),
        mbit_s: 1000,
    };
    let card = Card { site: SITE.into(), links: OfficeSettings::default().links, blocked: None };
    Blueprint {
        operators: (0..size.operators).map(operator).collect(),
        relays: (0..).zip(listeners).map(relay).collect(),
        offices: (0..size.offices).map(|n| OfficeSpec { name: office_name(n), card: card.clone() }).collect(),
        ..Blueprint::default()
    }
}
