//! Who owns the files in a node's folder. A node that was once run as root leaves some that its service cannot use.

use super::{Folder, KeyPlace};
use anyhow::Result;
use rustix::fs::{Access, access};
use rustix::io::Errno;
use rustix::process::geteuid;
use std::fs::Metadata;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

const ROOT: u32 = 0;

/// A file that the node's user needs, and that another user's ownership keeps from it.
#[derive(Debug, thiserror::Error)]
#[error("{}. {}", self.cause(), self.cure())]
pub struct ForeignFile {
    folder: PathBuf,
    path: PathBuf,
    owner: u32,
    user: u32,
}

impl ForeignFile {
    pub fn cause(&self) -> String {
        let owner = if self.owner == ROOT { "root".into() } else { format!("user {}", self.owner) };
        format!("{} belongs to {owner}, and user {} cannot use it", self.path.display(), self.user)
    }

    pub fn cure(&self) -> String {
        let (user, folder) = (self.user, if self.path.starts_with(&self.folder) { &self.folder } else { &self.path });
        let folder = folder.display();
        format!("If that is the node's own user, have root run: chown -R {user} {folder}")
    }
}

impl Folder {
    pub fn check_access(&self) -> Result<(), ForeignFile> {
        self.check_access_of(geteuid().as_raw(), |path, _, need| access(path, need) != Err(Errno::ACCESS))
    }

    /// Root may use any file, so it asks for the folder's owner. A node that is running evidently has what it needs.
    pub fn check_owners_access(&self) -> Result<(), ForeignFile> {
        let is_asked = |folder: &Metadata| geteuid().is_root() && folder.uid() != ROOT && self.lock().is_ok();
        let Some(folder) = self.path.metadata().ok().filter(is_asked) else { return Ok(()) };
        self.check_access_of(folder.uid(), |_, file, need| {
            let mode = if file.gid() == folder.gid() { file.mode() >> 3 } else { file.mode() };
            Access::from_bits_truncate(mode).contains(need)
        })
    }

    fn check_access_of(&self, user: u32, may: impl Fn(&Path, &Metadata, Access) -> bool) -> Result<(), ForeignFile> {
        let read = [
            self.identity_path(),
            self.settings_path(),
            self.signed_settings_path(),
            self.token_path(),
            self.seat_path(),
        ];
        let written = [self.roster_path(), self.starts_path()].into_iter().chain(tree(&self.data_path()));
        // A group or an access list may open it to the node, which cannot be told from here.
        let secret = match self.key_place() {
            Ok(Some(KeyPlace::File(path))) if path.metadata().is_ok_and(|it| it.mode() & 0o070 == 0) => Some(path),
            _ => None,
        };
        let needs = read.into_iter().chain(secret).map(|path| (path, Access::READ_OK));
        for (path, need) in needs.chain(written.map(|path| (path, Access::READ_OK | Access::WRITE_OK))) {
            if let Some(file) = path.metadata().ok().filter(|file| file.uid() != user && !may(&path, file, need)) {
                return Err(ForeignFile { folder: self.path.clone(), path, owner: file.uid(), user });
            }
        }
        Ok(())
    }

    /// As the package's unit would at its first start. All that root makes for the office is then its user's.
    pub fn create_if_packaged(&self) -> std::io::Result<()> {
        let home = Self::at("/var/lib/splitmesh");
        if std::path::absolute(&self.path)?.parent() != Some(&home.path) {
            return Ok(());
        }
        splitmesh_durable::create_folder(&self.path)?;
        home.give_to_owner(&self.path)
    }

    /// Otherwise the office could not use what root has made for it.
    pub fn give_data_to_owner(&self) -> Result<()> {
        Ok(tree(&self.data_path()).iter().try_for_each(|path| self.give_to_owner(path))?)
    }

    pub fn give_to_owner(&self, path: &Path) -> std::io::Result<()> {
        let owner = self.path.metadata()?;
        let is_roots = path.symlink_metadata()?.uid() == ROOT && owner.uid() != ROOT;
        if is_roots { lchown(path, Some(owner.uid()), Some(owner.gid())) } else { Ok(()) }
    }
}

/// The folder and all that can be listed below it. A filesystem's own `lost+found` is root's by right.
fn tree(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().into_iter().flatten().flatten().filter(|entry| entry.file_name() != "lost+found");
    let below = entries.flat_map(|entry| match entry.file_type() {
        Ok(kind) if kind.is_dir() => tree(&entry.path()),
        _ => vec![entry.path()],
    });
    [folder.to_owned()].into_iter().chain(below).collect()
}
