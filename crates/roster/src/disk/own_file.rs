//! The roster that a node or a signer keeps for itself.

use super::file::{self, Form, at};
use crate::{Error, Roster, Signer, Update, Versions};
use splitmesh_durable::Access;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

/// A file is written afresh once it has grown by its own length and this much.
const GROWTH_ALLOWED: u64 = 64 << 10;

/// A revocation or a tighter policy must outlive a power cut, and what is appended may not.
fn must_last(update: &Update) -> bool {
    matches!(update.signer(), Signer::Root | Signer::Delegate) || update.is_vacancy()
}

fn all_of(roster: &Roster) -> Vec<Update> {
    roster.updates_since(&Versions::default()).into_iter().chain(roster.own_notes()).collect()
}

/// A file that only this machine writes, so no signature in it is checked again.
pub struct OwnFile {
    path: PathBuf,
    form: Form,
}

impl OwnFile {
    /// With a key it is written encrypted, and read whether it is encrypted or not.
    pub fn new(path: PathBuf, key: Option<[u8; 32]>) -> Self {
        Self { path, form: key.map_or(Form::Plain, |key| Form::encrypted(&key)) }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn load(&self) -> Result<Roster, Error> {
        at(&self.path, || Roster::trusted(&self.form.decode(&file::read(&self.path)?)?))
    }

    /// Writes afresh a file that is still plain, if there is a key to encrypt it with, or one to which an earlier version
    /// has appended what must last.
    pub fn renew(&self) -> Result<(), Error> {
        let is_due = at(&self.path, || {
            let bytes = file::read(&self.path)?;
            Ok(self.form.would_encrypt(&bytes) || self.form.tail(&bytes)?.iter().any(must_last))
        })?;
        if !is_due {
            return Ok(());
        }
        let bytes = self.form.encode(&all_of(&self.load()?));
        at(&self.path, || match splitmesh_durable::replace_and_erase(&self.path, Access::Public, &bytes) {
            // A file that root left can be replaced, though not overwritten.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                Ok(splitmesh_durable::replace(&self.path, Access::Public, &bytes)?)
            }
            replaced => Ok(replaced?),
        })
    }

    /// Replaces the file in one durable step.
    pub fn save(&self, roster: &Roster) -> Result<(), Error> {
        let bytes = self.form.encode(&all_of(roster));
        at(&self.path, || Ok(splitmesh_durable::replace(&self.path, Access::Public, &bytes)?))
    }

    /// Returns false if the file must be written afresh: for these updates, or since its tail is torn, it is in the
    /// other form, or overwritten entries may take up half of it.
    fn append(&self, updates: &[Update]) -> Result<bool, Error> {
        if updates.iter().any(must_last) {
            return Ok(false);
        }
        let mut file = File::options().read(true).append(true).open(&self.path)?;
        let length = file.metadata()?.len();
        let is_fit = self.form.appendable_since(&mut file)?.is_some_and(|whole| length <= 2 * whole + GROWTH_ALLOWED);
        if is_fit {
            file.write_all(&self.form.frames(updates))?;
        }
        Ok(is_fit)
    }
}

/// Keeps a running node's file level with its roster. It has a copy of the roster, so that it can write the file
/// afresh after any failure, whatever became of the old one.
pub struct Recorder {
    file: OwnFile,
    roster: Roster,
    is_behind: bool,
}

impl Recorder {
    /// `roster` is what the file holds now.
    pub fn new(file: OwnFile, roster: Roster) -> Self {
        Self { file, roster, is_behind: false }
    }

    /// Saves updates that [`Roster::apply`] found new, in that order, and all that an earlier call failed to save.
    pub fn record(&mut self, updates: &[Update]) -> Result<(), Error> {
        updates.iter().for_each(|update| _ = self.roster.admit(update));
        self.is_behind = self.is_behind || !updates.is_empty() && !matches!(self.file.append(updates), Ok(true));
        if self.is_behind {
            self.file.save(&self.roster)?;
            self.is_behind = false;
        }
        Ok(())
    }
}
