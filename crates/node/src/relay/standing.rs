//! Leaves word in the relay's folder of how it stands with the others, for `doctor`.

use crate::folder::Folder;
use anyhow::Result;
use splitmesh_protocol::RelayStanding;
use std::fs;
use std::path::PathBuf;
use std::sync::mpsc;

fn path(folder: &Folder) -> PathBuf {
    folder.path().join("standing.json")
}

/// It is stale unless the relay runs.
pub fn read_standing(folder: &Folder) -> Result<RelayStanding> {
    Ok(serde_json::from_slice(&fs::read(path(folder))?)?)
}

pub struct StandingFile {
    last: Option<RelayStanding>,
    to_write: mpsc::Sender<RelayStanding>,
}

impl StandingFile {
    /// A thread of its own keeps the disk from holding up the links.
    pub fn start(folder: &Folder) -> Result<Self> {
        let (path, (to_write, standings)) = (path(folder), mpsc::channel());
        let write = move |standing: RelayStanding| {
            // In place, which takes no room. With no file `doctor` says so, but an old one would mislead it.
            if fs::write(&path, serde_json::to_vec(&standing).unwrap_or_default()).is_err() {
                let _ = fs::remove_file(&path);
            }
        };
        std::thread::Builder::new().name("standing".into()).spawn(move || standings.into_iter().for_each(write))?;
        Ok(Self { last: None, to_write })
    }

    pub fn note(&mut self, standing: RelayStanding) {
        if self.last.replace(standing) != Some(standing) {
            let _ = self.to_write.send(standing);
        }
    }
}
