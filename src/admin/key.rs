//! `splitmesh key`: a private key is made in the folder where it is used, and only its public half is shown.

use super::Report;
use anyhow::Result;
use serde_json::json;
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Identity, PublicKey};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key in a new folder, and print its public half
    New {
        /// The folder to keep it in
        #[arg(long)]
        dir: PathBuf,
    },
    /// Print the public half of a folder's key
    Show {
        /// A signer's, an office's or a relay's folder
        #[arg(long)]
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> Result<Report> {
    match command {
        Command::New { dir } => create(&Folder::at(dir)).map(report),
        Command::Show { dir } => Ok(report(Folder::at(dir).identity()?.public())),
    }
}

pub fn create(folder: &Folder) -> Result<PublicKey> {
    let identity = Identity::generate()?;
    folder.create_identity(&identity)?;
    Ok(identity.public())
}

pub fn report(key: PublicKey) -> Report {
    Report::new(key.to_string(), json!({ "key": key.to_string() }))
}
