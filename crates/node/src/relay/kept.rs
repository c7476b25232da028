//! A small file with a checksum, replaced whole. A thread of its own keeps the disk from holding up the links.

use crate::folder::Folder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitmesh_durable::Access;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

const RETRY: Duration = Duration::from_secs(10);

pub struct Kept<T>(Option<(Sender<T>, JoinHandle<()>)>);

impl<T: Serialize + Send + 'static> Kept<T> {
    pub fn start(folder: &Folder, path: PathBuf) -> io::Result<Self> {
        let (folder, (to_write, unsaved)) = (Folder::at(folder.path()), mpsc::channel());
        let thread = std::thread::Builder::new().name("kept".into()).spawn(move || run(&folder, &path, &unsaved))?;
        Ok(Self(Some((to_write, thread))))
    }

    pub fn save(&self, changed: Option<T>) {
        if let Some((value, (to_write, _))) = changed.zip(self.0.as_ref()) {
            let _ = to_write.send(value);
        }
    }
}

impl<T> Drop for Kept<T> {
    fn drop(&mut self) {
        if let Some((to_write, thread)) = self.0.take() {
            drop(to_write);
            let _ = thread.join();
        }
    }
}

fn run(folder: &Folder, path: &Path, unsaved: &Receiver<impl Serialize>) {
    let mut failed = None;
    loop {
        let next = unsaved.recv_timeout(if failed.is_some() { RETRY } else { Duration::MAX });
        if matches!(next, Err(RecvTimeoutError::Disconnected)) {
            return;
        }
        let was_failing = failed.is_some();
        if let Some(value) = unsaved.try_iter().last().or(next.ok()).or(failed.take())
            && let Err(error) = write(folder, path, &value)
        {
            if !was_failing {
                tracing::warn!(%error, file = %path.display(), "cannot save a file, so a restart would forget its changes");
            }
            failed = Some(value);
        }
    }
}

pub fn read<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let bytes = std::fs::read(path)?;
    let whole = bytes.split_last_chunk::<32>().filter(|(body, hash)| blake3::hash(body) == **hash);
    postcard::from_bytes(whole.ok_or(io::ErrorKind::InvalidData)?.0).map_err(io::Error::other)
}

fn write(folder: &Folder, path: &Path, value: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
    splitmesh_durable::replace(path, Access::Public, &[&body[..], blake3::hash(&body).as_bytes()].concat())?;
    folder.give_to_owner(path)
}
