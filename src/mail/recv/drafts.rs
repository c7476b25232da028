//! A hidden folder beside the saved files. It holds each until it is whole, and remembers it until it is collected.

use splitmesh_durable::Access;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

const LIST: &str = "saving-";
/// A draft that its reader can no longer find.
const UNSAVED: &str = "unsaved-";
/// As `splitmesh_durable` names them.
const DRAFT: &str = ".splitmesh-";

/// By message: the inode of each file that may have been given a name.
pub type Saving = BTreeMap<String, Vec<u64>>;

/// Only the reader that has the office's turn uses it.
pub struct Drafts {
    dir: PathBuf,
    lists: Vec<PathBuf>,
    /// How many of `lists` tell of `earlier`. They come first.
    earlier_lists: usize,
    /// What readers that were cut off have left.
    earlier: Saving,
    /// Other folders whose lists are among these. Each goes with this one, if it is empty by then.
    adopted: Vec<Self>,
}

impl Drafts {
    /// Deletes other readers' drafts, so that one that has lost its turn can name no more of them.
    pub fn take_over(dir: &Path, out: &Path) -> io::Result<Self> {
        DirBuilder::new().mode(0o700).recursive(true).create(dir)?;
        let (own, out, user) = (dir.symlink_metadata()?, out.metadata()?, rustix::process::geteuid());
        if !own.is_dir() || ![user.as_raw(), out.uid()].contains(&own.uid()) {
            return Err(io::Error::other("it is not a folder of this user's"));
        }
        // Drafts then go to the owner of the folder too.
        if user.is_root() && own.uid() != out.uid() {
            lchown(dir, Some(out.uid()), Some(out.gid()))?;
        }
        for draft in entries(dir, DRAFT)? {
            let aside = dir.join(format!("{UNSAVED}{:016x}", getrandom::u64()?));
            fs::rename(&draft, aside).or_else(|_| fs::remove_file(draft)).or_else(unless_gone)?;
        }
        let unsaved = entries(dir, UNSAVED)?;
        let found = unsaved.iter().filter_map(|draft| draft.symlink_metadata().ok());
        let drafts: BTreeMap<_, _> = found.map(|draft| (draft.ino(), written_at(&draft))).collect();
        let (lists, mut earlier) = (entries(dir, LIST)?, Saving::new());
        // What cannot be read is saved again.
        for (list, listed_at) in lists.iter().filter_map(|list| read_list(list)) {
            // A later draft may have been given the inode of a saved file that has gone.
            let was_still_draft = |inode: &u64| drafts.get(inode).is_some_and(|at| *at <= listed_at);
            for (id, inodes) in list.into_iter().filter(|(_, inodes)| !inodes.iter().all(was_still_draft)) {
                earlier.entry(id).or_default().extend(inodes);
            }
        }
        let mut this = Self { dir: dir.to_owned(), lists, earlier_lists: 0, earlier, adopted: Vec::new() };
        // The drafts are the proof that their messages have no files, so the lists must say that first.
        let outdated = this.lists.len();
        if !drafts.is_empty() && (this.earlier.is_empty() || this.remember(&this.earlier.clone()).is_ok()) {
            this.lists.drain(..outdated).for_each(|list| drop(fs::remove_file(list)));
        }
        this.earlier_lists = this.lists.len();
        unsaved.into_iter().try_for_each(|draft| fs::remove_file(draft).or_else(unless_gone))?;
        Ok(this)
    }

    /// Adds what readers of another folder have left. Call before `remember`.
    pub fn adopt(&mut self, mut other: Self) {
        for (id, inodes) in std::mem::take(&mut other.earlier) {
            self.earlier.entry(id).or_default().extend(inodes);
        }
        self.lists.append(&mut other.lists);
        self.earlier_lists = self.lists.len();
        self.adopted.push(other);
    }

    pub fn create(&self) -> io::Result<NamedTempFile> {
        splitmesh_durable::draft_in(&self.dir, Access::Private)
    }

    /// Call before any of them is given a name.
    pub fn remember(&mut self, saving: &Saving) -> io::Result<()> {
        let list = self.dir.join(format!("{LIST}{:016x}", getrandom::u64()?));
        splitmesh_durable::replace(&list, Access::Private, &serde_json::to_vec(saving)?)?;
        self.lists.push(list);
        Ok(())
    }

    pub fn may_have_named(&self, id: &str) -> bool {
        self.earlier.contains_key(id)
    }

    /// The file among `names` that an earlier reader made of this message.
    pub fn find(&self, id: &str, mut names: impl Iterator<Item = PathBuf>) -> Option<PathBuf> {
        let inodes = self.earlier.get(id)?;
        names.find(|path| path.symlink_metadata().is_ok_and(|it| it.is_file() && inodes.contains(&it.ino())))
    }

    /// The same, if it still has the bytes of `draft`.
    pub fn saved_earlier(&self, id: &str, draft: &Path, names: impl Iterator<Item = PathBuf>) -> Option<PathBuf> {
        let hash = |path: &Path| Some(blake3::Hasher::new().update_reader(File::open(path).ok()?).ok()?.finalize());
        let saved = self.find(id, names)?;
        (hash(&saved)? == hash(draft)?).then_some(saved)
    }

    pub fn has_earlier(&self) -> bool {
        !self.earlier.is_empty()
    }

    /// Call once all that this reader has named is collected. Earlier readers' lists may tell of more, for a later round.
    pub fn forget_collected(mut self, collected: &BTreeSet<&str>) {
        if !self.earlier.keys().all(|id| collected.contains(&**id)) {
            self.lists.drain(..self.earlier_lists);
        }
        self.forget();
    }

    /// Once all that it remembers has been collected. Whatever cannot be deleted is left to the next reader.
    pub fn forget(mut self) {
        self.lists.drain(..).for_each(|list| drop(fs::remove_file(list)));
    }
}

impl Drop for Drafts {
    /// The folder stays if anything is in it.
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.dir);
    }
}

fn written_at(file: &fs::Metadata) -> (i64, i64) {
    (file.mtime(), file.mtime_nsec())
}

fn read_list(path: &Path) -> Option<(Saving, (i64, i64))> {
    Some((serde_json::from_slice(&fs::read(path).ok()?).ok()?, written_at(&path.metadata().ok()?)))
}

fn entries(dir: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
    let all = fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()?;
    Ok(all.iter().filter(|it| it.file_name().to_string_lossy().starts_with(prefix)).map(fs::DirEntry::path).collect())
}

fn unless_gone(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}
