//! Keeps the last settled voters on the relay's disk, so that a restart does not forget whose quorum it needs.

use crate::folder::Folder;
use anyhow::{Context, Result};
use splitmesh_durable::Access;
use splitmesh_protocol::Relay;
use splitmesh_roster::electorate::Voters;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

const RETRY: Duration = Duration::from_secs(10);

pub struct VotersFile(Option<(Sender<Voters>, JoinHandle<()>)>);

impl VotersFile {
    /// Gives the relay what the file has. Call before the roster's is written. A thread of its own keeps the disk from
    /// holding up the links.
    pub fn open(folder: &Folder, relay: &mut Relay) -> Result<Self> {
        let (folder, (to_write, unsaved)) = (Folder::at(folder.path()), mpsc::channel());
        let kept = match inherited(&folder)? {
            Some(voters) => {
                if write(&folder, &voters).is_err() {
                    let _ = to_write.send(voters.clone());
                }
                Ok(voters)
            }
            None => read(&folder),
        };
        match kept {
            Ok(voters) => relay.restore_voters(voters),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read the settled voters, so other relays must tell of them"),
        }
        let thread = std::thread::Builder::new().name("voters".into()).spawn(move || run(&folder, &unsaved))?;
        Ok(Self(Some((to_write, thread))))
    }

    pub fn save(&self, relay: &mut Relay) {
        if let Some((voters, (to_write, _))) = relay.poll_voters().zip(self.0.as_ref()) {
            let _ = to_write.send(voters);
        }
    }
}

impl Drop for VotersFile {
    fn drop(&mut self) {
        if let Some((to_write, thread)) = self.0.take() {
            drop(to_write);
            let _ = thread.join();
        }
    }
}

fn run(folder: &Folder, unsaved: &Receiver<Voters>) {
    let mut failed = None;
    loop {
        let next = unsaved.recv_timeout(if failed.is_some() { RETRY } else { Duration::MAX });
        if next == Err(RecvTimeoutError::Disconnected) {
            return;
        }
        let was_failing = failed.is_some();
        if let Some(voters) = unsaved.try_iter().last().or(next.ok()).or(failed.take())
            && let Err(error) = write(folder, &voters)
        {
            if !was_failing {
                tracing::warn!(%error, "cannot save the settled voters, so a restart would forget them");
            }
            failed = Some(voters);
        }
    }
}

fn read(folder: &Folder) -> io::Result<Voters> {
    let bytes = std::fs::read(folder.voters_path())?;
    let whole = bytes.split_last_chunk::<32>().filter(|(body, hash)| blake3::hash(body) == **hash);
    postcard::from_bytes(whole.ok_or(io::ErrorKind::InvalidData)?.0).map_err(io::Error::other)
}

/// Up to 0.5 a relay's voters were its roster's.
fn inherited(folder: &Folder) -> Result<Option<Voters>> {
    let file = folder.roster_file()?;
    Ok(if file.is_of_earlier_format()? { Some(Voters::of(&file.load()?)) } else { None })
}

/// Call before changing the roster of a stopped relay, which may not have run since its upgrade.
pub fn keep_inherited_voters(folder: &Folder) -> Result<()> {
    let Some(voters) = inherited(folder)? else { return Ok(()) };
    write(folder, &voters).with_context(|| format!("cannot write {}", folder.voters_path().display()))
}

fn write(folder: &Folder, voters: &Voters) -> io::Result<()> {
    let body = postcard::to_stdvec(voters).map_err(io::Error::other)?;
    let path = folder.voters_path();
    splitmesh_durable::replace(&path, Access::Public, &[&body[..], blake3::hash(&body).as_bytes()].concat())?;
    folder.give_to_owner(&path)
}
