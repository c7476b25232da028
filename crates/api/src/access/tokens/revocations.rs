//! The folder `revocations`, which lies beside `data` so that an old copy of that brings no token back.
//!
//! It can only stop a token, and never make one work. Its files are empty, so they fit on a full disk, and their names
//! show nobody's.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use splitmesh_protocol::Incarnation;
use splitmesh_store::FileId;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Of a file whose name says in which inode, and in which incarnation, a member last served.
const SERVED_PREFIX: &str = "served-";

pub struct Revocations {
    folder: Folder,
    /// A file that cannot be written counts for as long as this process runs.
    unwritten: Mutex<BTreeSet<PathBuf>>,
}

/// One occasion on which the store may have lost a revocation. It suspends every token that there is then.
#[derive(Clone, Copy)]
pub struct Suspension(pub u64);

impl Suspension {
    pub fn draw() -> Result<Self> {
        Ok(Self(u64::from_le_bytes(splitmesh_store::random()?)))
    }
}

impl Revocations {
    pub fn of(folder: &Folder) -> Self {
        Self { folder: folder.clone(), unwritten: Mutex::default() }
    }

    pub fn suspend_all(&self, Suspension(id): Suspension) -> Result<()> {
        self.add(self.suspensions_path().join(format!("{id:016x}")))
    }

    /// For a member that begins to serve. An old `data` alone is made good by the others and by this folder. If this too
    /// is a copy, so may theirs be, unless they have run on since it was made.
    pub(super) fn suspend_all_if_copied(&self, living: Incarnation) -> Result<()> {
        self.create_folders()?;
        let inode = blake3::hash(&serde_json::to_vec(&FileId::of(&self.path())?)?).to_hex();
        let (place, run) = (format!("{SERVED_PREFIX}{}", &inode[..16]), format!("-{:016x}", living.0));
        let (latest, mut earlier) = (format!("{place}{run}"), Vec::new());
        for entry in std::fs::read_dir(self.path())? {
            let name = entry?.file_name().into_string().ok();
            earlier.extend(name.filter(|name| name.starts_with(SERVED_PREFIX) && *name != latest));
        }
        if earlier.iter().any(|name| !name.starts_with(&place) && !name.ends_with(&run)) {
            self.suspend_all(Suspension::draw()?)?;
        }
        self.add(self.path().join(latest))?;
        Ok(earlier.iter().try_for_each(|name| std::fs::remove_file(self.path().join(name)))?)
    }

    pub(super) fn suspensions(&self) -> Result<BTreeSet<String>> {
        let dir = self.suspensions_path();
        let mut paths = Vec::from_iter(self.unwritten.lock().iter().filter(|path| path.starts_with(&dir)).cloned());
        match std::fs::read_dir(&dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            entries => {
                for entry in entries.with_context(|| format!("cannot read {}", dir.display()))? {
                    paths.push(entry?.path());
                }
            }
        }
        let names = paths.iter().filter_map(|path| path.file_name()?.to_str());
        Ok(names.filter(|name| u64::from_str_radix(name, 16).is_ok()).map(str::to_owned).collect())
    }

    pub(super) fn end(&self, owner: blake3::Hash) -> Result<()> {
        self.add(self.path_of(owner))
    }

    pub(super) fn has_ended(&self, owner: blake3::Hash) -> Result<bool> {
        let path = self.path_of(owner);
        Ok(self.unwritten.lock().contains(&path) || path.try_exists()?)
    }

    /// Unlike a file, a folder needs room.
    pub(super) fn create_folders(&self) -> std::io::Result<()> {
        splitmesh_durable::create_folder(&self.suspensions_path())?;
        [self.path(), self.suspensions_path()].iter().try_for_each(|path| self.folder.give_to_owner(path))
    }

    fn add(&self, path: PathBuf) -> Result<()> {
        self.unwritten.lock().insert(path.clone());
        self.write(&path).with_context(|| format!("cannot write in {}", self.path().display()))?;
        self.unwritten.lock().remove(&path);
        Ok(())
    }

    fn write(&self, path: &Path) -> std::io::Result<()> {
        if path.try_exists()? {
            return Ok(());
        }
        self.create_folders()?;
        splitmesh_durable::replace(path, Access::Private, b"")
    }

    fn path(&self) -> PathBuf {
        self.folder.path().join("revocations")
    }

    fn suspensions_path(&self) -> PathBuf {
        self.path().join("suspensions")
    }

    fn path_of(&self, owner: blake3::Hash) -> PathBuf {
        self.path().join(&owner.to_hex()[..32])
    }
}
