//! Gets a new member its seat and its folder.

use super::{Credentials, Leaver};
use crate::client::Client;
use crate::output;
use anyhow::{Context, Result, bail, ensure};
use splitmesh_group::{Connector, Phase, Seat, admin};
use splitmesh_node::folder::Folder;
use splitmesh_node::net::member_connector;
use splitmesh_node::settings::OfficeSettings;
use std::fs::{self, DirBuilder, File};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

/// How long an office gets to restart as the first member.
const FOUNDING: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

pub struct Newcomer {
    pub out: PathBuf,
    pub address: String,
    pub listen: Option<SocketAddr>,
    pub api: Option<SocketAddr>,
    pub zone: Option<String>,
}

pub fn address(text: &str) -> Result<String> {
    let (host, port) = text.rsplit_once(':').context("give a host and a port, such as hq2.example:7490")?;
    ensure!(port.parse::<u16>().is_ok_and(|port| port > 0), "the port must be a number from 1 to 65535");
    match text.parse::<SocketAddr>() {
        Ok(address) => ensure!(!address.ip().is_unspecified(), "the other members cannot dial {host}"),
        Err(_) => {
            let is_name = !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
            ensure!(is_name, "{host:?} is neither a host's name nor an IP address");
        }
    }
    Ok(text.to_owned())
}

/// `own` is this machine's address and listener, with which a plain office becomes the first member.
pub fn add(folder: &Folder, own: Option<(&str, Option<SocketAddr>)>, new: &Newcomer) -> Result<Seat> {
    with_folder(folder, new, || {
        match (folder.seat()?, own) {
            (None, None) => {
                bail!("this machine becomes member 1, so say where the others reach it: --own-address HOST:PORT")
            }
            (None, Some((address, _))) if address == new.address => bail!("--address and --own-address must differ"),
            (None, Some((address, listen))) => found(folder, address, listen)?,
            (Some(seat), Some((address, _))) if seat.address != address => {
                bail!("this machine is member {} at {} already: leave --own-address out", seat.member, seat.address)
            }
            (Some(_), _) => {}
        }
        let Credentials { seat, connector } = Credentials::required(folder)?;
        into_zone(admin::add(&seat, &connector, &new.address)?, &connector, new)
    })
}

pub fn replace(folder: &Folder, credentials: &Credentials, old: &Leaver, new: &Newcomer) -> Result<Seat> {
    let Credentials { seat, connector } = credentials;
    with_folder(folder, new, || {
        old.lose_mail.then(|| super::suspend_tokens(&[folder, &Folder::at(&new.out)])).transpose()?;
        let seat = admin::replace(seat, connector, old.member, &new.address, old.lose_mail)?;
        // One that is made again keeps its zone, and nobody could log another.
        if seat.member == old.member { Ok(seat) } else { into_zone(seat, connector, new) }
    })
}

fn into_zone(seat: Seat, connector: &Connector, new: &Newcomer) -> Result<Seat> {
    new.zone.iter().try_for_each(|zone| admin::zone(&seat, connector, seat.member, zone))?;
    Ok(seat)
}

fn found(folder: &Folder, address: &str, listen: Option<SocketAddr>) -> Result<()> {
    let connector = member_connector(&folder.identity()?)?;
    let _progress = output::spinner("restarting this office as member 1");
    let body = serde_json::json!({ "address": address, "listen": listen });
    let seat: Seat = serde_json::from_slice(&Client::open(folder.path())?.post_json("members", &body)?)?;
    let started = Instant::now();
    while !admin::list(&seat, &connector).is_ok_and(|statuses| statuses.iter().any(|it| it.phase == Phase::Serving)) {
        ensure!(started.elapsed() < FOUNDING, "the office has not come back as member 1 at {address}: see its log");
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// All that can fail locally is done before the group changes. The key comes last, since a folder that had it and no
/// seat would start as a second copy of the office.
fn with_folder(from: &Folder, new: &Newcomer, take_seat: impl FnOnce() -> Result<Seat>) -> Result<Seat> {
    from.token().with_context(|| format!("{} is not an office's folder", from.path().display()))?;
    let mut settings: OfficeSettings = from.settings()?;
    match (new.api, settings.api_address().map(|api| api.ip())) {
        (Some(api), _) => settings = settings.with_api_at(api),
        (None, Some(ip)) => ensure!(
            ip.is_loopback() || ip.is_unspecified(),
            "this member's API listens on {ip}, which the new machine does not have: give --api"
        ),
        (None, None) => {}
    }
    // A killed run may have left it empty. Only then does this succeed.
    let _ = fs::remove_dir(&new.out);
    DirBuilder::new().mode(0o700).create(&new.out).with_context(|| format!("cannot create {}", new.out.display()))?;
    let to = Folder::at(&new.out);
    let fill = || {
        splitmesh_durable::sync_name(&new.out)?;
        to.create_settings(&settings)?;
        copy(&from.token_path(), &to.token_path())?;
        copy(&from.roster_path(), &to.roster_path())?;
        // Its first start must not be without the office's gateways.
        if from.signed_settings_path().exists() {
            copy(&from.signed_settings_path(), &to.signed_settings_path())?;
        }
        let is_inside = |path: &&PathBuf| path.components().all(|part| matches!(part, Component::Normal(_)));
        for path in std::collections::BTreeSet::from_iter(
            settings.tls_certificate.iter().chain(&settings.tls_key).filter(is_inside),
        ) {
            copy(&from.path().join(path), &to.path().join(path))?;
        }
        let seat = Seat { listen: new.listen, ..take_seat()? };
        to.create_seat(&seat)?;
        copy(&from.identity_path(), &to.identity_path()).map(|()| seat)
    };
    fill().inspect_err(|_| drop(fs::remove_dir_all(&new.out)))
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    let mut source = File::open(from).with_context(|| format!("cannot read {}", from.display()))?;
    to.parent().map(fs::create_dir_all).transpose()?;
    output::create_file(to, |file| Ok(std::io::copy(&mut source, file).map(drop)?))
}
