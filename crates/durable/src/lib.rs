//! Files that appear whole and synced, or not at all.
//!
//! What root writes in another user's folder is given to that user. A node could otherwise not change its own files
//! after an administrator had run a command on them.

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use tempfile::NamedTempFile;

const ROOT: u32 = 0;
const DRAFT_PREFIX: &str = ".splitmesh-";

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
    sync_name(path)?;
    Ok(filled)
}

/// Writes the file, in place of any that is there.
pub fn replace(path: &Path, access: Access, bytes: &[u8]) -> io::Result<()> {
    let mut draft = draft_in(folder_of(path), access)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path).map_err(|failed| failed.error)?;
    sync_name(path)
}

/// Like [`replace`], for a file that held secrets in the clear: its old bytes are then overwritten. It follows a link.
pub fn replace_and_erase(path: &Path, access: Access, bytes: &[u8]) -> io::Result<()> {
    let path = path.canonicalize()?;
    let old = File::options().write(true).open(&path)?;
    replace(&path, access, bytes)?;
    erase_unless_named(&old)?;
    erase_abandoned_drafts(folder_of(&path))
}

/// Another name for it is someone's own copy.
fn erase_unless_named(file: &File) -> io::Result<()> {
    if file.metadata()?.nlink() == 0 { erase(file) } else { Ok(()) }
}

/// Overwrites all of a file with zeros, but for its holes, which would only fill the disk.
pub fn erase(file: &File) -> io::Result<()> {
    let (zeros, mut end) = (vec![0; 1 << 20], 0);
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return file.sync_all(),
            start => start?,
        };
        end = seek(file, SeekFrom::Hole(start))?;
        for offset in (start..end).step_by(zeros.len()) {
            file.write_all_at(&zeros[..zeros.len().min((end - offset) as usize)], offset)?;
        }
    }
}

/// Erases the drafts that processes left in `folder` when they were cut off, since those may hold secrets.
pub fn erase_abandoned_drafts(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes()) || !entry.file_type()?.is_file() {
            continue;
        }
        let erase_draft = || {
            let draft = File::options().write(true).open(entry.path())?;
            // A draft is locked before anything is written to it.
            if draft.metadata()?.len() == 0 || draft.try_lock().is_err() {
                return Ok(());
            }
            fs::remove_file(entry.path())?;
            erase_unless_named(&draft).and_then(|()| sync_name(&entry.path()))
        };
        // It has just been given its name.
        erase_draft().or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    Ok(())
}

/// Makes a private folder and those above it, as far as they are missing. Their names outlast a power cut.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.exists()).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// Makes the name of a file or a folder outlast a power cut.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// A hidden file in `folder`, deleted unless it is given a name.
pub fn draft_in(folder: &Path, access: Access) -> io::Result<NamedTempFile> {
    let mode = match access {
        Access::Private => 0o600,
        Access::Public => 0o666,
    };
    let draft =
        tempfile::Builder::new().prefix(DRAFT_PREFIX).permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    // Tells it from one that is abandoned. A file system without locks refuses the lock that erasing takes too.
    let _ = draft.as_file().lock_shared();
    let folder = folder.metadata()?;
    if draft.as_file().metadata()?.uid() == ROOT && folder.uid() != ROOT {
        fchown(draft.as_file(), Some(folder.uid()), Some(folder.gid()))?;
    }
    Ok(draft)
}

pub fn folder_of(path: &Path) -> &Path {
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

    #[test]
    fn replacing_a_secret_erases_it_behind_a_link_and_in_abandoned_drafts_only() {
        let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (link, target) = (folder.path().join("key"), elsewhere.path().join("key"));
        let abandoned = elsewhere.path().join(".splitmesh-AbCdEf");
        let old = [&target, &abandoned].map(|path| fs::write(path, "clear").and_then(|()| File::open(path)).unwrap());
        std::os::unix::fs::symlink(&target, &link).unwrap();
        let mut living = draft_in(elsewhere.path(), Access::Private).unwrap();
        living.write_all(b"under way").unwrap();

        replace_and_erase(&link, Access::Private, b"locked").unwrap();
        assert_eq!(old.map(|file| io::read_to_string(file).unwrap()), ["\0\0\0\0\0"; 2]);
        assert!(link.is_symlink() && !abandoned.exists());
        assert_eq!([&target, living.path()].map(|path| fs::read_to_string(path).unwrap()), ["locked", "under way"]);
    }
}
