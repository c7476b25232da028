//! A jammer with no shaper, so that it can take a relay's place in a network of production nodes.

use crate::jammer::{Jammer, Jamming};
use crate::workload::Jam;
use anyhow::Result;
use splitmesh_node::relay::Relaying;
use splitmesh_node::{logging, relay};
use splitmesh_protocol::Relay;
use std::path::PathBuf;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The relay's folder
    #[arg(long)]
    dir: PathBuf,
    /// A way to misbehave, in JSON, such as '"Replay"' or '{"Drop": {"fraction": 1}}'. They add up
    #[arg(long, value_parser = |text: &str| serde_json::from_str::<Jam>(text))]
    jam: Vec<Jam>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub fn run(args: &Args) -> Result<()> {
    let _log = logging::init()?;
    relay::run_with(&args.dir, Ok, |relay| {
        let mut jammer = Jammer::new(relay, args.seed);
        jammer.set(args.jam.iter().copied().fold(Jamming::default(), Jamming::with));
        Ok(JammingRelay { jammer, report_at: 1 })
    })
}

struct JammingRelay {
    jammer: Jammer,
    /// The count of jammed frames at which it next prints that count.
    report_at: u64,
}

impl Relaying for JammingRelay {
    type Machine = Jammer;

    fn machine(&mut self) -> &mut Jammer {
        &mut self.jammer
    }

    fn relay(&mut self) -> &mut Relay {
        self.jammer.relay_mut()
    }

    fn before_advance(&mut self) -> Result<()> {
        if self.jammer.jammed() >= self.report_at {
            println!("jammed {} frames", self.jammer.jammed());
            self.report_at = self.jammer.jammed() * 2;
        }
        Ok(())
    }
}
