//! What a large roster costs a real relay, headquarters and field office. No other node of the network runs.
//!
//!     cargo build --release -p splitmesh -p splitmesh-lab --bins --example large_roster
//!     target/release/examples/large_roster target/release/splitmesh --relays 6000 --offices 30000

use anyhow::{Context, Result, ensure};
use clap::Parser;
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::{OfficeSettings, RelaySettings};
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{OfficeId, file};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

const CHANGES: u32 = 5;
/// Long enough for a change to reach all three, and to be saved.
const PAUSE: Duration = Duration::from_secs(22);

#[derive(Parser)]
struct Args {
    splitmesh: PathBuf,
    #[arg(long)]
    relays: u16,
    #[arg(long)]
    offices: u32,
}

struct Node {
    name: &'static str,
    child: Child,
}

impl Node {
    fn start(args: &Args, name: &'static str, kind: &str, dir: &Path, address: SocketAddr) -> Result<Self> {
        let began = Instant::now();
        let child = Command::new(&args.splitmesh).args([kind, "--dir"]).arg(dir).stderr(Stdio::null()).spawn()?;
        let mut node = Self { name, child };
        while TcpStream::connect(address).is_err() {
            ensure!(node.child.try_wait()?.is_none(), "{name} did not start");
            thread::sleep(Duration::from_millis(1));
        }
        println!("{name} listens after {:.0?}, with {:.0} ms of CPU", began.elapsed(), node.cpu_ms()?);
        Ok(node)
    }

    fn cpu_ms(&self) -> Result<f64> {
        let of_thread = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()
        };
        Ok(fs::read_dir(format!("/proc/{}/task", self.child.id()))?.flatten().filter_map(of_thread).sum::<f64>() / 1e6)
    }

    fn figure(&self, file: &str, name: &str) -> Result<f64> {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.child.id()))?;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
        Ok(value.with_context(|| format!("no {name} in {file}"))?.parse()?)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn main() -> Result<()> {
    let (args, scratch) = (Args::parse(), tempfile::tempdir()?);
    let [relay_dir, hq_dir, office_dir, offer] = ["relay", "hq", "office", "offer"].map(|it| scratch.path().join(it));
    let ports = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").and_then(|it| Ok((it.local_addr()?, it))));
    let [relay_at, hq_at, office_at, closed] = ports.map(|port| port.expect("a free port").0);

    let mut blueprint = Blueprint::uniform(12, args.relays, args.offices);
    blueprint.relays.iter_mut().for_each(|relay| (relay.address, relay.site) = (closed.to_string(), "far".into()));
    // An office links to its own site's relays first.
    (blueprint.relays[0].address, blueprint.relays[0].site) = (relay_at.to_string(), String::new());
    blueprint.offices[0].card.links = None;
    let mut network = Founded::new(&blueprint, Keys::Seeded(1))?;
    let settings = RelaySettings { listen: relay_at, second_listen: None, metrics: None };
    Folder::at(&relay_dir).create_relay(&network.relays[0], &network.roster, &settings)?;
    let settings = OfficeSettings { links: None, ..OfficeSettings::default().with_api_at(hq_at) };
    Folder::at(&hq_dir).create_office(&network.offices[0], &network.roster, &settings)?;
    let settings = OfficeSettings::default().with_api_at(office_at);
    Folder::at(&office_dir).create_office(&network.offices[1], &network.roster, &settings)?;
    println!("the roster has {} bytes", fs::metadata(Folder::at(&relay_dir).roster_path())?.len());

    let nodes = [
        Node::start(&args, "relay", "relay", &relay_dir, relay_at)?,
        Node::start(&args, "headquarters", "office", &hq_dir, hq_at)?,
        Node::start(&args, "office", "office", &office_dir, office_at)?,
    ];
    let print_memory = |when: &str| {
        for node in &nodes {
            let [own, peak] = ["RssAnon:", "VmHWM:"].map(|name| node.figure("status", name).map(|kib| kib / 1024.0));
            println!(
                "{when}: {} has {:.1} MiB of its own, and its peak resident size is {:.1}",
                node.name, own?, peak?
            );
        }
        anyhow::Ok(())
    };
    thread::sleep(PAUSE);
    print_memory("started")?;

    for change in ["none", "a relay is replaced", "an office is revoked"] {
        let spent = |node: &Node| Ok([node.cpu_ms()?, node.figure("io", "wchar:")? / 1e3]);
        let before: Vec<_> = nodes.iter().map(spent).collect::<Result<_>>()?;
        let began = Instant::now();
        for nth in 1..=CHANGES {
            match change {
                "a relay is replaced" => _ = network.enrol_relay(&blueprint.relays[nth as usize])?,
                "an office is revoked" => _ = network.revoke(OfficeId(1 + nth))?,
                _ => {}
            }
            file::save(&offer, &network.roster)?;
            // With no quorum it takes the change, and says that it is not published.
            let mut update = Command::new(&args.splitmesh);
            update.args(["roster", "update", "--removed-are-stopped", "--dir"]).args([&hq_dir, &offer]).output()?;
            thread::sleep(PAUSE);
        }
        println!("{change}: each turn took {:.1?}", began.elapsed() / CHANGES);
        for (node, [cpu_before, kb_before]) in nodes.iter().zip(before) {
            let [cpu_ms, kb] = spent(node)?;
            let [cpu_ms, kb] = [cpu_ms - cpu_before, kb - kb_before].map(|sum| sum / f64::from(CHANGES));
            println!("{change}: {} takes {cpu_ms:.1} ms of CPU, and writes {kb:.1} KB", node.name);
        }
        for dir in [&relay_dir, &hq_dir, &office_dir] {
            let roster = Folder::at(dir).roster()?;
            ensure!(roster.has_same_lists(network.roster.digest()), "{} lacks a change", dir.display());
        }
    }
    print_memory("after the changes")
}
