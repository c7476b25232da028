//! `splitmesh init relay --join`.

use super::tokens::Token;
use super::{CALL_TIME, Call, Place, Refusal, Request};
use crate::admin::init::{RelayDetails, create_relay, parse_request};
use crate::admin::{Report, roster};
use crate::output::plain;
use anyhow::{Context, Result, bail};
use serde_json::json;
use splitmesh_node::folder::Folder;
use splitmesh_node::net::WrongKey;
use splitmesh_node::settings::RelaySettings;
use splitmesh_roster::{Roster, check_address, file};
use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

const RETRY_PAUSE: Duration = Duration::from_secs(2);
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct JoinArgs {
    /// Take a slot from the `splitmesh operator serve` at this host:port. --address then defaults to where the service
    /// sees this host, on the port of --listen, or 7400
    #[arg(long, value_name = "ADDRESS", requires = "token", conflicts_with_all = ["roster", "operator", "slot"])]
    join: Option<String>,
    /// What `splitmesh operator token` printed
    #[arg(long, env = "SPLITMESH_JOIN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// With --join: keep trying for this long, while the service is away or has no slot
    #[arg(long, default_value = "0s", value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot join through {0}")]
struct CannotJoin(String);

struct Service {
    address: String,
    token: Token,
}

/// Safe to repeat: the folder appears whole, or not at all.
pub fn run(args: JoinArgs, dir: &Path, details: &RelayDetails) -> Result<Report> {
    let (address, token) = args.join.zip(args.token).context("--join needs --token")?;
    check_address(&address)?;
    let (service, began) = (Service { address, token: Token::parse(&token)? }, Instant::now());
    if let Err(error) = fs::remove_dir(dir)
        && error.kind() != ErrorKind::NotFound
    {
        let taken = || format!("cannot make {} ({error}): give each relay a new folder", dir.display());
        return report(dir, &service.token, false).with_context(taken);
    }
    let mut last_said = String::new();
    while let Err(error) = attempt(&service, &std::path::absolute(dir)?, details) {
        match error.downcast_ref() {
            Some(Refusal::Taken) => continue,
            Some(Refusal::UnknownToken) => return Err(error),
            _ if error.is::<WrongKey>() => bail!("{} does not prove the key of this token's operator", service.address),
            _ if !error.is::<CannotJoin>() || began.elapsed() >= args.wait => return Err(error),
            _ => {}
        }
        if std::mem::replace(&mut last_said, format!("{error:#}")) != last_said {
            remark!("splitmesh: {}. Still trying.", plain(&last_said));
        }
        thread::sleep(RETRY_PAUSE);
    }
    report(dir, &service.token, true)
}

/// Each has a new key, since a key must never ask for a second slot.
fn attempt(service: &Service, dir: &Path, details: &RelayDetails) -> Result<()> {
    let roster_of = |place: &Place| anyhow::Ok(Roster::verified(&file::decode_updates(&place.roster)?)?);
    let offer = service.ask(&Request::Offer)?;
    let order = details.clone().on_new_host(offer.caller).order(&roster_of(&offer)?, offer.slot)?;
    let parent = dir.parent().context("give each relay a new folder")?;
    let draft = fs::create_dir_all(parent)
        .and_then(|()| tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o700)).tempdir_in(parent))
        .with_context(|| format!("cannot write in {}", parent.display()))?;
    let folder = Folder::at(draft.path());
    let claim = Request::Claim(parse_request(&create_relay(&folder, order)?.text())?.into());
    let granted = while_proving_address(&folder, || service.ask(&claim))?;
    roster::update(&folder, &roster_of(&granted)?, false)?;
    fs::rename(draft.path(), dir).with_context(|| format!("cannot make {}", dir.display()))?;
    Ok(splitmesh_durable::sync_name(dir)?)
}

/// Shakes hands under the relay's key on its ports, for the service to call back.
fn while_proving_address(folder: &Folder, ask: impl FnOnce() -> Result<Place> + Send) -> Result<Place> {
    let (identity, RelaySettings { listen, second_listen, .. }) = (folder.identity()?, folder.settings()?);
    let mut listeners = Vec::new();
    for address in [listen].into_iter().chain(second_listen) {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        listeners.push(listener);
    }
    thread::scope(|scope| {
        let asking = scope.spawn(ask);
        while !asking.is_finished() {
            for (stream, _) in listeners.iter().filter_map(|listener| listener.accept().ok()) {
                let identity = identity.clone();
                thread::spawn(move || Call::accept(&identity, stream, CALL_TIME).map(drop));
            }
            thread::sleep(ACCEPT_PAUSE);
        }
        asking.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

impl Service {
    fn ask(&self, request: &Request) -> Result<Place> {
        let ask = || {
            let mut call = Call::dial(&self.token.identity, &self.address, self.token.operator, CALL_TIME)?;
            call.send(&postcard::to_stdvec(request)?)?;
            anyhow::Ok(postcard::from_bytes::<Result<Place, Refusal>>(&call.receive(file::MAX_FILE)?)??)
        };
        ask().context(CannotJoin(self.address.clone()))
    }
}

fn report(dir: &Path, token: &Token, is_new: bool) -> Result<Report> {
    let (key, roster) = (Folder::at(dir).identity()?.public(), Folder::at(dir).roster()?);
    let operator = roster.signer_with(token.operator);
    let (slot, relay) = (roster.relays())
        .find(|(slot, relay)| relay.key == key && operator == Some(splitmesh_roster::Signer::Operator(slot.operator)))
        .context("its key holds no slot of this token's operator")?;
    let (name, address, slot) = (&relay.name, &relay.address, slot.index);
    Ok(Report::new(
        format!(
            "Relay {name} at {address} holds slot {slot}. Start it with `splitmesh relay --dir {}`.",
            dir.display()
        ),
        json!({ "slot": slot, "name": name, "key": key.to_string(), "address": address, "changed": is_new }),
    ))
}
