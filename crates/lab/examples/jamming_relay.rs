//! A relay on plain TCP that answers pings and forwards nothing, for `bench/real-links`. Its one argument is its folder.

use anyhow::{Context, Result};
use splitmesh_lab::jammer::{Jammer, Jamming};
use splitmesh_node::relay::{self, Relaying};
use splitmesh_protocol::Relay;
use std::path::Path;

struct Dropping(Jammer);

impl Relaying for Dropping {
    type Machine = Jammer;

    fn machine(&mut self) -> &mut Jammer {
        &mut self.0
    }

    fn relay(&mut self) -> &mut Relay {
        self.0.relay_mut()
    }
}

fn main() -> Result<()> {
    let dir = std::env::args_os().nth(1).context("name the relay's folder")?;
    relay::run_with(Path::new(&dir), Ok, |relay| {
        let mut jammer = Jammer::new(relay, 0);
        jammer.set(Jamming { drop: 1.0, ..Jamming::default() });
        Ok(Dropping(jammer))
    })
}
