//! The office process: the protocol's [`Office`] with a disk, links and an HTTP API around it.
//!
//! ```text
//! api ──accept, collect──▶ committer ◀──writes, loads── driver ◀──▶ links
//!  │                          └──accepted, durable, loaded──▶ │ ◀──▶ workers
//!  └──reads the store through a connection of its own
//! ```

mod committer;
mod driver;
mod handle;
mod heap;
mod news;
mod uptime;
mod workers;

pub(crate) use handle::{Handle, Stopping};

use crate::api;
use crate::folder::Folder;
use crate::net::{LinkThreads, Links, Notices, Proxy, Tcp, Transport};
use crate::settings::OfficeSettings;
use crate::store::{Error, Limits, Store};
use anyhow::{Result, anyhow, bail};
use committer::{Committer, Request};
use driver::{Driver, Mailbox};
use news::News;
use splitmesh_protocol::{Office, OfficeConfig, RunId, Stored};
use splitmesh_roster::{OfficeId, PublicKey, Roster};
use splitmesh_sharing::MAX_BODY;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use workers::Workers;

/// Saves about 4% of all nodes' CPU, for under a millisecond of wait.
const BURST_PERIOD: Duration = Duration::from_micros(500);

/// One alone would only add a hand-over to every frame.
const FEWEST_LINK_THREADS: u16 = 2;

/// Runs the office in `dir` until SIGINT or SIGTERM.
pub fn run(dir: &Path) -> Result<()> {
    run_with(dir, Tcp::for_process(None)?)
}

/// Runs the office in `dir` until the transport's waker is told to stop.
pub fn run_with(dir: &Path, transport: impl Transport) -> Result<()> {
    let folder = Folder::at(dir);
    let _lock = folder.lock_patiently()?;
    let (identity, roster) = (folder.identity()?, folder.roster()?);
    let settings: OfficeSettings = folder.settings()?;
    let proxy = Proxy::choose(settings.proxy.as_deref())?;
    let id = office_id(identity.public(), &roster)?;
    let run = RunId(getrandom::u64().map_err(|error| anyhow!("the system's random source failed: {error}"))?);
    // A limit on file size is then one more way for a disk to be full, and not fatal.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default())?;

    let (store, stored) = open_store(&folder.data_path(), &roster, id, run, &settings)?;
    let (outbox, inbox) = (stored.outbox.len(), stored.inbox.len());
    let clock = store.clock();
    let office =
        Office::new(&identity, roster.clone(), config(&settings), run, uptime::read(run), stored, clock.now())?;

    let notices = Notices::new(folder.roster_file()?, roster.clone())?;
    let news = Arc::new(News::new(roster));
    let (to_committer, requests) = mpsc::channel();
    let (to_driver, events) = Mailbox::new(transport.waker());
    let handle = Handle::new(id, run, &store, news.clone(), to_committer.clone(), to_driver.clone())?;
    let name = handle.office_name(id);
    let server = api::Server::start(handle, &folder, &settings)?;
    let committer = Committer::start(store, requests, to_driver.clone(), news.clone())?;
    let workers = Workers::start(settings.threads, &to_driver)?;
    tracing::info!(name, api = %server.address(), outbox, inbox, "office started");

    let stop_committer = to_committer.clone();
    let driver = Driver::new(office, notices, to_committer, workers, news);
    let driven = if settings.threads < FEWEST_LINK_THREADS {
        Links::new(&identity, transport, clock).and_then(|mut links| {
            links.gather_bursts(BURST_PERIOD);
            links.use_proxy(proxy);
            driver.run(&mut links, &events)
        })
    } else {
        LinkThreads::start(&identity, transport, clock, settings.threads, BURST_PERIOD, &proxy)
            .and_then(|mut links| driver.run(&mut links, &events).and(links.stop()))
    };
    // A committer that has gone already reports why.
    let _ = stop_committer.send(vec![Request::Stop]);
    let committed = committer.join().map_err(|_| anyhow!("the store's thread panicked"))?;
    server.stop();
    committed.map_err(|error| explain(error, &folder.data_path())).and(driven)
}

/// A revoked office still starts, so that its status can say so and its inbox can be read.
fn office_id(key: PublicKey, roster: &Roster) -> Result<OfficeId> {
    match roster.offices().find(|(_, office)| office.key == key) {
        Some((id, _)) => Ok(id),
        None if roster.member(&key).is_some() => bail!("this folder is a relay's: start it with `splitmesh relay`"),
        None if roster.was_revoked(&key) => {
            bail!("this office's key has been revoked, and another has taken its place")
        }
        None => bail!("this office's key is not in its roster: have it enrolled first"),
    }
}

fn open_store(
    dir: &Path,
    roster: &Roster,
    id: OfficeId,
    run: RunId,
    settings: &OfficeSettings,
) -> Result<(Store, Stored)> {
    Store::open(dir, (roster.network(), id), run, limits(settings)).map_err(|error| explain(error, dir))
}

fn explain(error: Error, dir: &Path) -> anyhow::Error {
    let advice = match error {
        Error::Damaged(_) => " (nothing was deleted; restore a backup, or move that folder aside to start empty)",
        Error::Unreadable(_) => " (nothing was deleted; if the disk is sound and this recurs, restore a backup)",
        _ => "",
    };
    anyhow::Error::new(error).context(format!("cannot use the store in {}{advice}", dir.display()))
}

fn config(settings: &OfficeSettings) -> OfficeConfig {
    OfficeConfig {
        links: settings.links,
        uplink_kbit_s: settings.uplink_kbit_s,
        downlink_kbit_s: settings.downlink_kbit_s,
        memory_bytes: (settings.memory_mb as usize) << 20,
    }
}

/// Unless the settings say otherwise, a recipient that is away can fill only a quarter of the outbox.
fn limits(settings: &OfficeSettings) -> Limits {
    let bytes = |mb: u64| mb.saturating_mul(1 << 20);
    let quarter = (bytes(settings.outbox_mb) / 4).max(MAX_BODY as u64);
    Limits {
        messages: settings.outbox_messages,
        bytes: bytes(settings.outbox_mb),
        messages_per_recipient: settings.outbox_messages_per_recipient.unwrap_or(settings.outbox_messages.div_ceil(4)),
        bytes_per_recipient: settings.outbox_mb_per_recipient.map_or(quarter, bytes),
        retention: Duration::from_secs(u64::from(settings.ledger_retention_days) * 24 * 3600),
        history_bytes: bytes(settings.history_mb),
    }
}
