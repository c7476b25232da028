//! One lab node: the production office or relay, with a shaper beneath TLS and, for a relay, a jammer and a tap.

pub mod jamming_relay;
mod panel;
mod rig;
mod skew;
mod syncs;

pub use crate::place::Place;
pub use panel::{Counters, Panel};
pub use rig::{MemberLinks, Rig, Role, SharedLink, Spec};

use crate::jammer::Jammer;
use crate::shaper::{Bare, Shaper};
use crate::tap::{Entry, Tap, TapFile};
use anyhow::Result;
use splitmesh_node::net::{Tcp, Transport};
use splitmesh_node::relay::Relaying;
use splitmesh_node::{logging, relay};
use splitmesh_office as office;
use splitmesh_protocol::Relay;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

/// This process's own, for the functions that stand in for the C library's.
static PANEL: OnceLock<Arc<Panel>> = OnceLock::new();

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The node's folder
    #[arg(long)]
    pub dir: PathBuf,
    /// The folder through which the lab shapes, switches and watches it
    #[arg(long)]
    pub rig: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    let rig = Rig::open(&args.rig)?;
    let (spec, panel) = (rig.spec()?, rig.panel());
    if spec.has_one_core {
        let mut core = rustix::thread::CpuSet::new();
        core.set(rustix::thread::sched_getcpu());
        rustix::thread::sched_setaffinity(None, &core)?;
    }
    plant_chosen_bug();
    PANEL.get_or_init(|| panel.clone());
    // With one more thread a node, the mission would pass the kernel's default limit of 32,768.
    logging::init_without_a_thread()?;
    if spec.is_bare {
        run_over(&args.dir, &rig, &spec, |tcp| Ok(Bare { tcp, panel: panel.clone() }))
    } else {
        run_over(&args.dir, &rig, &spec, |tcp| Shaper::new(tcp, spec.clone(), panel.clone()))
    }
}

fn run_over<T: Transport>(dir: &Path, rig: &Rig, spec: &Spec, shape: impl Fn(Tcp) -> Result<T>) -> Result<()> {
    let panel = rig.panel();
    match spec.role {
        Role::Office => office::run_with(dir, shape(Tcp::for_process(None)?)?),
        Role::Relay => relay::run_with(dir, shape, |relay| {
            let mut jammer = Jammer::new(relay, spec.seed);
            jammer.set(panel.jamming());
            let machine = Tap::new(jammer, spec.observe).sampling();
            Ok(Rigged { machine, file: TapFile::open(&rig.tap_path())?, panel: panel.clone(), counted: 0 })
        }),
    }
}

/// Only a build for the tests has bugs to plant.
pub(crate) fn plant_chosen_bug() {
    std::env::var("SPLITMESH_LAB_PLANT").into_iter().for_each(splitmesh_planted::plant_in_process);
}

struct Rigged {
    machine: Tap<Jammer>,
    file: TapFile,
    panel: Arc<Panel>,
    counted: u64,
}

impl Relaying for Rigged {
    type Machine = Tap<Jammer>;

    fn machine(&mut self) -> &mut Self::Machine {
        &mut self.machine
    }

    fn relay(&mut self) -> &mut Relay {
        self.machine.inner_mut().relay_mut()
    }

    fn before_advance(&mut self) -> Result<()> {
        while let Some(observation) = self.machine.poll_observation() {
            self.file.append(&Entry::Share(observation))?;
        }
        while let Some(event) = self.machine.poll_stock() {
            self.file.append(&Entry::Stock(event))?;
        }
        while let Some(sample) = self.machine.poll_sample() {
            self.file.append(&Entry::Sample(sample))?;
        }
        let jammer = self.machine.inner_mut();
        jammer.set(self.panel.jamming());
        self.panel.count_jammed(jammer.jammed() - std::mem::replace(&mut self.counted, jammer.jammed()));
        Ok(())
    }
}
