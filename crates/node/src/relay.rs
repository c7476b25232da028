//! The relay process: one thread of links, those that save its files, and another if it serves metrics.

mod exporter;
mod kept;
mod scheduling;
mod standing;
mod starts;
mod voters;

pub use standing::read_standing;

use crate::folder::Folder;
use crate::net::{Carrier, Clock, Links, Notices, Tcp, Transport};
use crate::settings::RelaySettings;
use anyhow::{Result, anyhow};
use exporter::Exporter;
use splitmesh_protocol::{Machine, Relay, Time};
use standing::StandingFile;
use starts::Starts;
use std::path::Path;
use std::time::SystemTime;
use voters::VotersFiles;

/// Files that links may not take: the node's own, and the connections of one turn, which come before any is evicted.
const SPARE_FILES: u64 = 96;
/// The wall clock can be set at any time. A turn is a single frame, so reading it in each would show in the CPU.
const CLOCK_READING_PAUSE: Time = Time::from_secs(1);

/// A relay, or something that has one inside.
pub trait Relaying {
    type Machine: Machine;

    fn machine(&mut self) -> &mut Self::Machine;

    fn relay(&mut self) -> &mut Relay;

    /// Runs once a turn, after the inputs and before anything that they cause is sent.
    fn before_advance(&mut self) -> Result<()> {
        Ok(())
    }
}

impl Relaying for Relay {
    type Machine = Self;

    fn machine(&mut self) -> &mut Self {
        self
    }

    fn relay(&mut self) -> &mut Relay {
        self
    }
}

/// Runs the relay whose folder is `dir`, until SIGTERM or SIGINT.
pub fn run(dir: &Path) -> Result<()> {
    run_with(dir, Ok, Ok)
}

pub fn run_with<T: Transport, R: Relaying>(
    dir: &Path,
    wrap_tcp: impl FnOnce(Tcp) -> Result<T>,
    wrap_relay: impl FnOnce(Relay) -> Result<R>,
) -> Result<()> {
    let folder = Folder::at(dir);
    folder.check_access()?;
    let _lock = folder.lock_patiently()?;
    let (identity, settings) = (folder.identity()?, folder.settings::<RelaySettings>()?);
    let seed = getrandom::u64().map_err(|error| anyhow!("the system's random source failed: {error}"))?;
    let mut node = wrap_relay(Relay::new(&identity, folder.roster()?, seed, Time::ZERO)?)?;

    if let Err(error) = scheduling::wake_without_preempting() {
        tracing::debug!(%error, "cannot choose the scheduling policy");
    }
    let mut tcp = Tcp::for_process(Some(settings.listen))?;
    settings.second_listen.into_iter().try_for_each(|address| tcp.listen(address))?;
    let transport = wrap_tcp(tcp)?;
    let (files, _) = rlimit::Resource::NOFILE.get()?;
    let spare_files = SPARE_FILES + settings.metrics.map_or(0, |_| Exporter::MOST_FILES);
    node.relay().limit_links(files.saturating_sub(spare_files).max(files / 2).try_into().unwrap_or(usize::MAX));
    let mut links = Links::new(&identity, transport, Clock::starting_at(Time::ZERO))?;
    let exporter = settings.metrics.map(|address| Exporter::start(address, links.waker())).transpose()?;
    let voters = VotersFiles::open(&folder, node.relay())?;
    let mut notices = Notices::new(folder.roster_file()?, node.relay().roster().clone())?;
    let starts = Starts::open(dir, node.relay())?;
    let mut standing = StandingFile::start(&folder)?;
    tracing::info!(listen = %settings.listen, slot = %node.relay().slot(), "relay started");

    let (mut next_clock_reading, mut due) = (Time::ZERO, Time::ZERO);
    while !links.is_stopped() {
        node.before_advance()?;
        let now = links.now();
        if let Some(exporter) = &exporter {
            exporter.answer_scrapes(node.relay(), &links, &notices);
        }
        // Most wake-ups are for one frame to forward, and the rest of a turn would cost a tenth more.
        due = due.min(node.machine().turn_due());
        if now < due.min(next_clock_reading) {
            links.exchange(node.machine(), due)?;
            continue;
        }
        if now >= next_clock_reading {
            next_clock_reading = now + CLOCK_READING_PAUSE;
            SystemTime::UNIX_EPOCH.elapsed().into_iter().for_each(|clock| node.relay().set_wall_clock(now, clock));
        }
        due = node.machine().advance(now);
        notices.drain(node.machine());
        starts.save(node.relay());
        voters.save(node.relay());
        standing.note(node.relay().standing(now));
        links.exchange(node.machine(), due)?;
    }
    node.before_advance()?;
    notices.drain(node.machine());
    node.relay().release_served();
    starts.save(node.relay());
    voters.save(node.relay());
    drop((starts, voters));
    tracing::info!("relay stopped");
    Ok(())
}
