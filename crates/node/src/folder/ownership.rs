//! Who owns the files in a node's folder. A node that was once run as root leaves some that its service cannot use.

use super::Folder;
use anyhow::Result;
use rustix::fs::{Access, access};
use rustix::io::Errno;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

const ROOT: u32 = 0;

/// A file that this process needs, and that another user's ownership keeps from it.
#[derive(Debug, thiserror::Error)]
#[error("{}. {}", self.cause(), self.cure())]
pub struct ForeignFile {
    folder: PathBuf,
    path: PathBuf,
    owner: u32,
}

impl ForeignFile {
    pub fn cause(&self) -> String {
        let owner = if self.owner == ROOT { "root".into() } else { format!("user {}", self.owner) };
        format!("{} belongs to {owner}, and this user cannot use it", self.path.display())
    }

    pub fn cure(&self) -> String {
        let (user, folder) = (rustix::process::geteuid().as_raw(), self.folder.display());
        format!("If this is the node's own user, have root run: chown -R {user} {folder}")
    }
}

impl Folder {
    pub fn check_access(&self) -> Result<(), ForeignFile> {
        let read = [self.identity_path(), self.settings_path(), self.token_path(), self.seat_path()];
        let written = [self.roster_path()].into_iter().chain(tree(&self.data_path()));
        let needs = read.into_iter().map(|path| (path, Access::READ_OK));
        for (path, need) in needs.chain(written.map(|path| (path, Access::READ_OK | Access::WRITE_OK))) {
            let owner = path.metadata().ok().map(|file| file.uid());
            let other_user = owner.filter(|owner| *owner != rustix::process::geteuid().as_raw());
            if let Some(owner) = other_user.filter(|_| access(&path, need) == Err(Errno::ACCESS)) {
                return Err(ForeignFile { folder: self.path.clone(), path, owner });
            }
        }
        Ok(())
    }

    /// Otherwise the office could not use what root has made for it.
    pub fn give_data_to_owner(&self) -> Result<()> {
        let owner = self.path.metadata()?;
        for path in tree(&self.data_path()) {
            if path.symlink_metadata()?.uid() == ROOT && owner.uid() != ROOT {
                lchown(path, Some(owner.uid()), Some(owner.gid()))?;
            }
        }
        Ok(())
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
