//! Files that appear whole and synced, or not at all.
//!
//! What root writes in another user's folder is given to that user. A node could otherwise not change its own files
//! after an administrator had run a command on them.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use tempfile::NamedTempFile;

const ROOT: u32 = 0;

#[derive(Clone, Copy, Debug)]
pub enum Access {
    /// For its owner alone.
    Private,
    /// As the umask allows.
    Public,
}

/// Has `fill` write a new file. If the path is taken, it fails with [`io::ErrorKind::AlreadyExists`].
pub fn create<T, E: From<io::Error>>(
    path: &Path,
    access: Access,
    fill: impl FnOnce(&mut File) -> Result<T, E>,
) -> Result<T, E> {
    if path.symlink_metadata().is_ok() {
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it exists already, and is never overwritten").into());
    }
    let mut draft = draft_in(folder_of(path), access)?;
    let filled = fill(draft.as_file_mut())?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(path).map_err(|failed| failed.error)?;
    File::open(folder_of(path))?.sync_all()?;
    Ok(filled)
}

/// Writes the file, in place of any that is there.
pub fn replace(path: &Path, access: Access, bytes: &[u8]) -> io::Result<()> {
    let mut draft = draft_in(folder_of(path), access)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path).map_err(|failed| failed.error)?;
    File::open(folder_of(path))?.sync_all()
}

/// Like [`replace`], for a file that held secrets in the clear: its old bytes are then overwritten.
pub fn replace_and_erase(path: &Path, access: Access, bytes: &[u8]) -> io::Result<()> {
    let old = File::options().write(true).open(path)?;
    replace(path, access, bytes)?;
    // Another name for it is someone's own copy.
    if old.metadata()?.nlink() == 0 { erase(&old) } else { Ok(()) }
}

/// Overwrites all of a file with zeros.
pub fn erase(file: &File) -> io::Result<()> {
    let (len, zeros) = (file.metadata()?.len(), vec![0; 1 << 20]);
    for offset in (0..len).step_by(zeros.len()) {
        file.write_all_at(&zeros[..zeros.len().min((len - offset) as usize)], offset)?;
    }
    file.sync_all()
}

/// A hidden file in `folder`, deleted unless it is given a name.
pub fn draft_in(folder: &Path, access: Access) -> io::Result<NamedTempFile> {
    let mode = match access {
        Access::Private => 0o600,
        Access::Public => 0o666,
    };
    let draft =
        tempfile::Builder::new().prefix(".splitmesh-").permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    let folder = folder.metadata()?;
    if draft.as_file().metadata()?.uid() == ROOT && folder.uid() != ROOT {
        fchown(draft.as_file(), Some(folder.uid()), Some(folder.gid()))?;
    }
    Ok(draft)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_appears_whole_or_not_at_all_and_only_replace_overwrites() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let failed =
            create(&path, Access::Private, |file| file.write_all(b"half").and(Err::<(), _>(io::Error::other("cut"))));
        assert!(failed.is_err() && folder.path().read_dir().unwrap().count() == 0);

        create(&path, Access::Private, |file| file.write_all(b"first")).unwrap();
        let again = create(&path, Access::Private, |file| file.write_all(b"second"));
        assert_eq!(again.unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!((std::fs::read(&path).unwrap(), path.metadata().unwrap().mode() & 0o777), (b"first".into(), 0o600));
        replace(&path, Access::Private, b"third").unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"third");
    }
}
