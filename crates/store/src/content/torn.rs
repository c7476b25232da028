//! A commit's content is synced beside its flush, so a power cut can leave the last commit whole and its content torn.
//! Nobody has heard of such a commit, and a start undoes it. See journal/syncs-off-the-path.md.

use super::bad_sectors::insist;
use super::bodies::FILE;
use super::ciphertexts::{Ciphertext, Subject};
use crate::database::undo::LastCommit;
use crate::database::{self, Database, commit_count, wal};
use crate::{Result, cipher};
use rustix::fs::{Advice, fadvise};
use splitmesh_placement::BLOCK;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// It begins with the number of its commit, by which a start finds that commit's content. The other 96 bits are random.
pub fn salt_for(commit: u64) -> io::Result<[u8; 16]> {
    let mut salt = cipher::random::<16>()?;
    salt[..4].copy_from_slice(&mark_of(commit));
    Ok(salt)
}

fn mark_of(commit: u64) -> [u8; 4] {
    (commit as u32).to_le_bytes()
}

/// A last commit that `commits` shows to be uncounted, and whose content is damaged.
pub struct Torn {
    commit: LastCommit,
    written: Vec<(Subject, Ciphertext)>,
}

impl Torn {
    /// A disk that has lost the count and the content of a confirmed commit leaves the same files. So this names all of
    /// which no other copy will come.
    pub fn undo(self) -> io::Result<()> {
        tracing::warn!(
            "the last commit lacks its content and its count, and is undone: unless the power failed, check the disk"
        );
        for (subject, _) in &self.written {
            if matches!(subject, Subject::Outgoing(_) | Subject::Document(_)) {
                tracing::warn!("the undone commit stored {subject}: if that was confirmed, repeat it");
            }
        }
        self.commit.undo()
    }
}

impl Database {
    /// For a stopped store. If it gives none, the content of the last commit is durable, or was once.
    pub fn torn_last_commit(&self, dir: &Path) -> Result<Option<Torn>> {
        let mut written = Vec::new();
        match self.find_uncounted_content(dir, &mut written) {
            // Damaged rows are for a repair to judge.
            Err(error) if !error.is_lasting() => return Err(error),
            _ if written.is_empty() => return Ok(None),
            _ => {}
        }
        let Some(commit) = LastCommit::if_undoable(dir)? else { return Ok(None) };
        match self.make_durable(&database::open_private(&dir.join(FILE))?, &written) {
            Err(error) if error.is_damage() => Ok(Some(Torn { commit, written })),
            made => made.map(|()| None),
        }
    }

    fn find_uncounted_content(&self, dir: &Path, found: &mut Vec<(Subject, Ciphertext)>) -> Result<()> {
        if database::format(self)? < database::FORMAT {
            return Ok(());
        }
        let last = self.totals()?.commits;
        if !commit_count::shows_uncounted(dir, last)? {
            return Ok(());
        }
        self.visit_ciphertexts(|subject, it| {
            found.extend(it.body.salt().starts_with(&mark_of(last)).then(|| (subject.clone(), it)))
        })
    }

    /// After a failed sync the kernel goes on showing bytes that the disk never got. So it is asked to drop them, and what
    /// it still shows is written again. That also mends a torn block for which the parity has stood in.
    fn make_durable(&self, file: &File, written: &[(Subject, Ciphertext)]) -> Result<()> {
        let unless_full = |outcome| wal::unless_full(outcome, || Ok(()));
        unless_full(file.sync_data())?;
        let _ = fadvise(file, 0, None, Advice::DontNeed);
        for (_, ciphertext) in written {
            let mut sound = insist(file, || {
                let (stored, outcome) = ciphertext.read_mended(file, &self.cipher, format_args!("the last content"));
                outcome.map(|()| stored)
            })?;
            sound.resize(sound.len().next_multiple_of(BLOCK as usize), 0);
            unless_full(file.write_all_at(&sound, ciphertext.bytes().start))?;
        }
        Ok(unless_full(file.sync_data())?)
    }
}
