//! What runs on a simulated machine: the production office or relay, in the current folder.

use anyhow::Result;
use splitmesh_group::{Seat, admin};
use splitmesh_node::folder::Folder;
use splitmesh_node::net::member_connector;
use splitmesh_node::{logging, relay};
use std::path::Path;

#[derive(Debug, clap::Subcommand)]
pub enum Node {
    #[command(hide = true)]
    Office,
    #[command(hide = true)]
    Relay,
    /// Gives the folder a seat in the group of `first`, which is a seat in JSON.
    #[command(hide = true)]
    Join { first: String, address: String },
    /// Removes the member of that seat.
    #[command(hide = true)]
    Remove { seat: String },
}

impl Node {
    pub fn run(&self) -> Result<()> {
        crate::node::plant_chosen_bug();
        let (_log, here) = (logging::init()?, Path::new("."));
        match self {
            Self::Office => splitmesh_office::run(here, None),
            Self::Relay => relay::run(here),
            Self::Remove { seat } => {
                let seat: Seat = serde_json::from_str(seat)?;
                let connector = member_connector(&Folder::at(here).identity()?)?;
                // Voters that wait after a restart cannot vouch for their disks. The checker still allows no loss.
                Ok(match admin::remove(&seat, &connector, seat.member, false) {
                    Err(why) if why.to_string().contains("an old disk") => {
                        admin::remove(&seat, &connector, seat.member, true)
                    }
                    outcome => outcome,
                }?)
            }
            Self::Join { first, address } => {
                let (folder, first) = (Folder::at(here), serde_json::from_str(first)?);
                folder.create_seat(&admin::add(&first, &member_connector(&folder.identity()?)?, address)?)
            }
        }
    }
}
