//! What one frame costs from office to relay to office, with no sharing, store or HTTP around it.
//!
//! Every node is a process, and every office is linked to every relay. The relays are the real ones. An office here
//! sends bursts of one frame a relay, as a message does, to a random other office.
//!
//!     cargo run --release -p splitmesh-lab --example frames -- --help

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use splitmesh_lab::node::{Place, Rig, Role, Spec};
use splitmesh_lab::shaper::Shaper;
use splitmesh_node::folder::Folder;
use splitmesh_node::net::{Carrier, Clock, Event, Links, SocketId, Tcp, Transport, Waker};
use splitmesh_node::relay;
use splitmesh_node::settings::RelaySettings;
use splitmesh_protocol::wire::Frame;
use splitmesh_protocol::{LinkAction, LinkId, Machine, Notice, Time};
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{OfficeId, PublicKey};
use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

#[derive(Parser, Serialize, Deserialize)]
struct Options {
    #[arg(long, default_value_t = 100)]
    offices: u32,
    #[arg(long, default_value_t = 120)]
    relays: u32,
    /// Frames a second through each relay
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    #[arg(long, default_value_t = 400)]
    bytes: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Time for the links to come up
    #[arg(long, default_value_t = 5)]
    warm_up_s: u64,
    /// Shape the links: this delay on each hop, 10 Mbit/s up and 80 down at the offices. 0 only counts bytes
    #[arg(long)]
    delay_ms: Option<u32>,
    /// Relays take at most one turn in this long, and so batch their reads and writes
    #[arg(long, default_value_t = 0)]
    relay_batch_us: u64,
    /// Offices do so during a burst. Real ones use 500
    #[arg(long, default_value_t = 500)]
    office_batch_us: u64,
    #[arg(long, default_value_t = 21_999)]
    port: u16,
}

#[derive(Serialize, Deserialize)]
struct Job {
    options: Options,
    dir: PathBuf,
    start: Duration,
}

const JOB: &str = "FRAMES_JOB";

fn main() -> Result<()> {
    let Ok(job) = env::var(JOB) else { return measure(Options::parse()) };
    let (job, name): (Job, String) = serde_json::from_str(&job)?;
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let dir = job.dir.join(&name);
    let Some(delay_ms) = job.options.delay_ms else { return run_node(&job, &name, Ok) };
    let (up_bit_s, down_bit_s) = if name.starts_with("relay") { (1 << 30, 1 << 30) } else { (10_000_000, 80_000_000) };
    let (place, region_delays_us, shaping) = (Place::default(), vec![delay_ms * 1000], delay_ms > 0);
    let spec = Spec {
        role: Role::Relay,
        shaping,
        is_bare: false,
        has_one_core: false,
        observe: 1,
        seed: 0,
        place,
        region_delays_us,
        up_bit_s,
        down_bit_s,
        shared_link: None,
        member_links: Default::default(),
    };
    let panel = Rig::create(dir.join("rig"), &spec)?.panel();
    run_node(&job, &name, |tcp| Shaper::new(tcp, spec, panel))
}

fn measure(options: Options) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let [relay_names, office_names] = create_folders(&options, dir.path())?;
    let (warm_up, length) = (Duration::from_secs(options.warm_up_s), Duration::from_secs(options.seconds));
    let job = Job { options, dir: dir.path().into(), start: now() + warm_up };
    let spawn = |name: &String| -> Result<Child> {
        Ok(Command::new(env::current_exe()?)
            .env(JOB, serde_json::to_string(&(&job, name))?)
            .stdout(Stdio::null())
            .spawn()?)
    };
    let mut relays = relay_names.iter().map(spawn).collect::<Result<Vec<_>>>()?;
    let mut offices = office_names.iter().map(spawn).collect::<Result<Vec<_>>>()?;

    thread::sleep(job.start.saturating_sub(now()));
    let before = [usage(&relays)?, usage(&offices)?];
    thread::sleep(length + Duration::from_millis(500));
    let after = [usage(&relays)?, usage(&offices)?];
    let (mut sent, mut waits) = (0, Vec::new());
    for (office, name) in offices.iter_mut().zip(&office_names) {
        ensure!(office.wait()?.success(), "{name} failed");
        let report: (u64, Vec<u32>) = postcard::from_bytes(&fs::read(dir.path().join(name).join("report"))?)?;
        sent += report.0;
        waits.extend(report.1);
    }
    for relay in &mut relays {
        relay.kill()?;
        relay.wait()?;
    }

    waits.sort_unstable();
    let frames = waits.len() as f64;
    let wait_ms = |fraction: f64| f64::from(waits[((frames - 1.0) * fraction) as usize]) / 1000.0;
    ensure!(frames > 0.0, "no frame arrived");
    println!("{frames} of {sent} frames; wait min {} p50 {} p99 {} ms", wait_ms(0.0), wait_ms(0.5), wait_ms(0.99));
    for (kind, (before, after)) in ["relays", "offices"].into_iter().zip(before.iter().zip(&after)) {
        let (cpu_us, wakes) = ((after.cpu_ns - before.cpu_ns) / 1000.0 / frames, (after.wakes - before.wakes) / frames);
        let (start_s, rss_mb) = (before.cpu_ns / 1e9, after.peak_rss_kb / 1024.0);
        println!(
            "{kind}: {cpu_us:.1} us and {wakes:.2} wake-ups a frame; {start_s:.1} CPU s to start; peak {rss_mb:.1} MB"
        );
    }
    Ok(())
}

fn create_folders(options: &Options, dir: &Path) -> Result<[Vec<String>; 2]> {
    // One operator each keeps the relays' own links few, so that the figures are those of the frames.
    let mut blueprint = Blueprint::uniform(options.relays as _, options.relays as _, options.offices as _);
    let address = |relay: u32| SocketAddr::from((Ipv4Addr::from_bits(0x7f63_0001 + relay), options.port));
    (0..).zip(&mut blueprint.relays).for_each(|(index, relay)| relay.address = address(index).to_string());
    let network = Founded::new(&blueprint, Keys::Seeded(1))?;
    let mut names = [Vec::new(), Vec::new()];
    for (kind, (prefix, identities)) in [("relay", &network.relays), ("office", &network.offices)].iter().enumerate() {
        for (index, identity) in (0..).zip(*identities) {
            let (name, settings) = (
                format!("{prefix}-{index}"),
                RelaySettings { listen: address(index), second_listen: None, metrics: None },
            );
            Folder::at(dir.join(&name)).create_relay(identity, &network.roster, &settings)?;
            names[kind].push(name);
        }
    }
    Ok(names)
}

#[derive(Default)]
struct Usage {
    cpu_ns: f64,
    wakes: f64,
    peak_rss_kb: f64,
}

fn usage(nodes: &[Child]) -> Result<Usage> {
    let number_after = |text: &str, label: &str| -> Result<f64> {
        let rest = text.split_once(label).context("/proc has changed")?.1;
        Ok(rest.split_whitespace().next().unwrap_or_default().parse()?)
    };
    let mut usage = Usage::default();
    for node in nodes {
        let status = fs::read_to_string(format!("/proc/{}/status", node.id()))?;
        usage.cpu_ns += number_after(&fs::read_to_string(format!("/proc/{}/schedstat", node.id()))?, "")?;
        usage.wakes += number_after(&status, "\nvoluntary_ctxt_switches:")?;
        usage.peak_rss_kb = usage.peak_rss_kb.max(number_after(&status, "VmHWM:")?);
    }
    Ok(usage)
}

fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

fn run_node<T: Transport>(job: &Job, name: &str, shape: impl FnOnce(Tcp) -> Result<T>) -> Result<()> {
    let (options, folder) = (&job.options, Folder::at(job.dir.join(name)));
    let Some(index) = name.strip_prefix("office-") else {
        let batched =
            |tcp| Ok(Batched { inner: shape(tcp)?, every: Duration::from_micros(options.relay_batch_us), last: None });
        return relay::run_with(folder.path(), batched, Ok);
    };
    let transport = shape(Tcp::for_process(None)?)?;
    let mut links = Links::new(&folder.identity()?, transport, Clock::starting_at(now()))?;
    links.gather_bursts(Duration::from_micros(options.office_batch_us));
    let addresses: Vec<_> = folder.roster()?.relays().map(|(_, relay)| relay.address.clone()).collect();
    let mut office = Office::new(job, index.parse()?, addresses);
    let end = job.start + Duration::from_secs(options.seconds + 2);
    while links.now() < end {
        let due = office.advance(links.now()).min(end);
        links.exchange(&mut office, due)?;
    }
    Ok(fs::write(folder.path().join("report"), postcard::to_stdvec(&(office.sent, office.waits_us))?)?)
}

struct Office<'a> {
    job: &'a Job,
    index: u32,
    addresses: Vec<String>,
    rng: fastrand::Rng,
    next_burst: Time,
    actions: VecDeque<LinkAction>,
    sent: u64,
    waits_us: Vec<u32>,
}

impl<'a> Office<'a> {
    fn new(job: &'a Job, index: u32, addresses: Vec<String>) -> Self {
        let dial =
            |(link, address): (u64, &String)| LinkAction::Dial { link: LinkId(link), addresses: vec![address.clone()] };
        let (actions, rng) = ((0..).zip(&addresses).map(dial).collect(), fastrand::Rng::with_seed(index.into()));
        let mut office =
            Self { job, index, addresses, rng, next_burst: job.start, actions, sent: 0, waits_us: Vec::new() };
        office.draw_next_burst();
        office
    }

    fn draw_next_burst(&mut self) {
        let options = &self.job.options;
        self.next_burst +=
            Duration::from_secs_f64(-(1.0 - self.rng.f64()).ln() * f64::from(options.offices) / options.rate);
        if self.next_burst > self.job.start + Duration::from_secs(options.seconds) {
            self.next_burst = Time::MAX;
        }
    }
}

impl Machine for Office<'_> {
    fn on_incoming(&mut self, _: Time) -> Option<LinkId> {
        None
    }

    fn on_connected(&mut self, _: Time, _: LinkId, _: PublicKey) {}

    fn on_frame(&mut self, _: Time, _: LinkId, frame: &[u8]) {
        if let Ok(Frame::Deliver { body, .. }) = Frame::parse(frame)
            && let Ok(sent) = postcard::from_bytes::<Duration>(body)
        {
            self.waits_us.push((now() - sent).as_micros() as u32);
        }
    }

    fn on_closed(&mut self, _: Time, link: LinkId) {
        self.actions.push_back(LinkAction::Dial { link, addresses: vec![self.addresses[link.0 as usize].clone()] });
    }

    fn on_pressure(&mut self, _: Time, _: LinkId, _: bool) {}

    fn advance(&mut self, time: Time) -> Time {
        while self.next_burst <= time {
            let options = &self.job.options;
            let to = OfficeId((self.index + self.rng.u32(1..options.offices)) % options.offices);
            let mut body = postcard::to_stdvec(&now()).unwrap_or_default();
            body.resize(options.bytes, 0);
            let frame = Frame::Forward { to, via: None, body: &body }.encode();
            let send = |link| LinkAction::Send { link: LinkId(link), frame: frame.clone() };
            self.actions.extend((0..options.relays.into()).map(send));
            self.sent += u64::from(options.relays);
            self.draw_next_burst();
        }
        self.next_burst
    }

    fn poll_link(&mut self) -> Option<LinkAction> {
        self.actions.pop_front()
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        None
    }
}

/// After a turn that had input, sleeps out the rest of `every` without listening.
struct Batched<T> {
    inner: T,
    every: Duration,
    last: Option<Instant>,
}

impl<T: Transport> Transport for Batched<T> {
    fn sibling(&self) -> Result<Self> {
        Ok(Self { inner: self.inner.sibling()?, every: self.every, last: None })
    }

    fn waker(&self) -> Waker {
        self.inner.waker()
    }

    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        let nap = self.last.map_or(Duration::ZERO, |last| self.every.saturating_sub(last.elapsed())).min(timeout);
        thread::sleep(nap);
        self.inner.wait(timeout - nap, events)?;
        self.last = (!self.every.is_zero() && !events.is_empty()).then(Instant::now);
        Ok(())
    }

    fn dial(&mut self, address: SocketAddr) -> io::Result<SocketId> {
        self.inner.dial(address)
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(socket, buffer)
    }

    fn write(&mut self, socket: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.inner.write(socket, bytes)
    }

    fn close(&mut self, socket: SocketId) {
        self.inner.close(socket);
    }
}
