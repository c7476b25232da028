//! When the database's log is copied into it, and how a store commits while it has no other to copy from.

use crate::database::wal;
use crate::{Error, Result, Role, Store};

/// A checkpoint takes three syncs, and the next generation logs each of its pages whole. So many small commits make 1 MiB of
/// WAL, which a start can rebuild in the room of the ballast.
const COMMITS_TO_CHECKPOINT: u64 = 32;
/// Where the logs must not grow: on a short disk, or once the WAL has so many bytes.
const FEWEST_COMMITS_TO_CHECKPOINT: u64 = 9;
const LONG_WAL_BYTES: u64 = 8 << 20;

impl Store {
    /// A member is so from when its last companion begins to leave.
    fn is_alone(&self) -> bool {
        self.members.copies_wanted() == 1
    }

    /// A lone member commits as a plain office does. With company, the group's log brings back what a power cut takes.
    pub(crate) fn commit_as_company_allows(&mut self) -> Result<()> {
        let is_alone = self.is_alone();
        if self.was_alone == Some(is_alone) {
            return Ok(());
        }
        if is_alone && self.was_alone.is_some() {
            self.sync_and_count()?;
        } else if !is_alone {
            self.commit_count.drop_totals(self.totals.commits, &self.mender)?;
        }
        self.mender.set_alone(is_alone);
        self.commit_count.keep_first_pages(is_alone.then(|| self.mender.first_pages()).flatten());
        self.db.sync_each_commit(is_alone)?;
        // That stores its totals beside the count.
        if self.was_alone.replace(is_alone).is_some() && is_alone { self.commit_nothing() } else { Ok(()) }
    }

    /// A member with company leaves this to its syncer and lets the log grow long, unless its disk is short.
    pub fn is_checkpoint_due(&self) -> bool {
        if matches!(self.role, Role::Replica { member, .. } if !self.is_alone() && !self.members.is_full(member)) {
            return self.totals.commits > self.checkpointed && self.db.has_long_log();
        }
        let commits = self.totals.commits.saturating_sub(self.checkpointed);
        let must_not_grow = || {
            let is_long = self.db.log_frames().map_or(true, |frames| wal::offset_of(frames) >= LONG_WAL_BYTES);
            is_long || self.has_ballast == Some(false) || !self.is_alone()
        };
        commits >= COMMITS_TO_CHECKPOINT || commits >= FEWEST_COMMITS_TO_CHECKPOINT && must_not_grow()
    }

    /// Whether the loss of the database's log would be that of a commit.
    pub(super) fn has_commits_in_log_alone(&self) -> bool {
        self.is_alone() && self.totals.commits > self.checkpointed
    }

    /// Leaves no erased row in the WAL, the redo log or the parity. While a reader keeps the WAL from starting afresh, that stays due.
    /// It fails as a checkpoint does.
    pub(crate) fn wipe_log(&mut self) -> Result<()> {
        self.commit_nothing()?;
        self.checkpoint()?;
        let frames = self.db.log_frames()?;
        self.commit_nothing()?;
        if self.db.log_frames()? <= frames {
            self.mender.zero_unused()?;
            self.has_erased_rows = false;
        }
        Ok(())
    }

    /// Copies the log into the database, so that the next commit starts it afresh. A plain office loses nothing by an
    /// error. A member must start again, since its log may then lack commits that no sync has covered.
    pub fn checkpoint(&mut self) -> Result<()> {
        self.wait_for_count();
        self.checkpointed = self.totals.commits;
        if self.was_alone != Some(true) {
            self.sync_and_count()?;
        }
        // Sums that are behind still mend, for as long as the log stays. Only a lack of room comes before that.
        if self.mender.cover().is_err_and(|error| !error.is_lack_of_room())
            && !self.db.has_long_log()
            && self.has_ballast != Some(false)
        {
            return Ok(());
        }
        match self.db.checkpoint() {
            Err(Error::Damaged(_)) if self.was_alone == Some(true) => self.db.empty_log_unchecked(&self.dir),
            copied => copied,
        }
    }
}
