//! One machine's disk: the group's files, and the replica's store.

use super::store::Store;
use super::{chance, pause};
use crate::host::{BLOCK, Disk, Memory};
use crate::replica::Holdings;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

#[derive(Clone, Default)]
pub struct Image {
    pub files: BTreeMap<String, File>,
    pub store: Store,
    /// In the store, whose checksum shows it to the batch or the snapshot that reads it.
    pub has_bad_page: bool,
}

#[derive(Clone, Default)]
pub struct File {
    pub bytes: Vec<u8>,
    synced: usize,
    /// A failed sync has left the bytes from here on in the cache alone, where no later sync looks for them.
    dropped_from: Option<usize>,
}

impl File {
    fn forget_cache(&mut self) {
        self.bytes.truncate(self.dropped_from.take().unwrap_or(usize::MAX));
        self.synced = self.synced.min(self.bytes.len());
    }
}

pub struct Drive {
    pub image: Image,
    /// What a power cut may leave of `image.store`, if that is not all synced.
    pub synced_store: Option<Store>,
    /// The machine's, and in no image.
    pub memory: Option<Vec<u8>>,
    pub never_syncs_store: bool,
    pub is_full: bool,
    pub fails_syncs: bool,
    /// Its replica passes its own check, whatever has gone wrong.
    pub hides_damage: bool,
    /// What its replica says of the bodies in the view with this number, if it is to have any.
    pub holdings: Option<fn(u32) -> Holdings>,
    /// What the replica takes for each entry.
    pub entry_time: Duration,
    pub sync_millis: RangeInclusive<u64>,
}

#[derive(Clone)]
pub struct SimDisk(pub Arc<Mutex<Drive>>);

impl SimDisk {
    pub fn new(image: Image, sync_millis: RangeInclusive<u64>) -> Self {
        Self(Arc::new(Mutex::new(Drive {
            image,
            synced_store: None,
            memory: None,
            never_syncs_store: false,
            is_full: false,
            fails_syncs: false,
            hides_damage: false,
            holdings: None,
            entry_time: Duration::ZERO,
            sync_millis,
        })))
    }

    /// Each file keeps some part of what was not synced, and may lose all of the block in which that begins.
    pub fn lose_power(&self) {
        let drive = &mut *self.0.lock();
        drive.memory = None;
        if let Some(synced) = drive.synced_store.take().filter(|_| chance(80)) {
            drive.image.store = Store { has_flipped_bit: drive.image.store.has_flipped_bit, ..synced };
        }
        for file in drive.image.files.values_mut() {
            file.forget_cache();
            let kept = if fastrand::bool() { file.synced } else { fastrand::usize(file.synced..=file.bytes.len()) };
            file.bytes.truncate(kept);
            if kept > file.synced && kept % 2 == 1 {
                file.bytes.iter_mut().skip(file.synced / BLOCK * BLOCK).take(BLOCK).for_each(|byte| *byte = 0);
            }
            file.synced = kept;
        }
    }

    /// One that is stuck ends soon after the disk has recovered.
    pub async fn sync(&self) {
        let millis = self.0.lock().sync_millis.clone();
        let mut left = fastrand::u64(millis.clone());
        while left > 0 && self.0.lock().sync_millis == millis {
            let step = left.min(100);
            sleep(Duration::from_millis(step)).await;
            left -= step;
        }
    }

    fn put(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<usize> {
        let mut drive = self.0.lock();
        let is_full = drive.is_full;
        let file = drive.image.files.entry(name.into()).or_default();
        let room = if is_full { file.bytes.len().saturating_sub(offset) + fastrand::usize(..40) } else { usize::MAX };
        let end = offset + bytes.len().min(room);
        file.bytes.resize(file.bytes.len().max(end), 0);
        file.bytes[offset..end].copy_from_slice(&bytes[..end - offset]);
        if bytes.len() > room { Err(io::ErrorKind::StorageFull.into()) } else { Ok(file.bytes.len()) }
    }
}

impl Memory for SimDisk {
    fn take(&mut self) -> Option<Vec<u8>> {
        self.0.lock().memory.take()
    }

    fn keep(&mut self, bytes: &[u8]) {
        self.0.lock().memory = Some(bytes.into());
    }
}

impl Disk for SimDisk {
    fn memory(&self, _: &str) -> Box<dyn Memory> {
        Box::new(self.clone())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().image.files.keys().cloned().collect())
    }

    fn free_bytes(&self) -> u64 {
        if self.0.lock().is_full { 0 } else { 4_000_000 }
    }

    fn read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        let drive = self.0.lock();
        let read = drive.image.files.get(name).ok_or(io::ErrorKind::NotFound.into()).map(|file| {
            let end = range.end.min(file.bytes.len() as u64) as usize;
            file.bytes[end.min(range.start as usize)..end].to_vec()
        });
        Box::pin(async {
            pause(0..=1).await;
            read
        })
    }

    fn write(&self, name: &str, offset: u64, bytes: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        let (disk, name) = (self.clone(), name.to_owned());
        Box::pin(async move {
            let len = disk.put(&name, offset as usize, &bytes)?;
            disk.sync().await;
            let drive = &mut *disk.0.lock();
            let file = drive.image.files.entry(name);
            if drive.fails_syncs {
                file.and_modify(|file| _ = file.dropped_from.get_or_insert(file.synced));
                return Err(io::Error::other("the sync has failed"));
            }
            file.and_modify(|file| file.synced = len);
            Ok(bytes)
        })
    }

    fn settle(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        let (disk, name) = (self.clone(), name.to_owned());
        Box::pin(async move {
            disk.sync().await;
            disk.0.lock().image.files.entry(name).and_modify(|file| {
                file.synced = file.bytes.len();
                file.forget_cache();
            });
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        let removed = self.0.lock().image.files.remove(name);
        Box::pin(async { removed.map(drop).ok_or(io::ErrorKind::NotFound.into()) })
    }
}
