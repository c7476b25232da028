//! Which sent messages to list.

use crate::tables::rows::{SentRow, Stage};
use splitmesh_roster::OfficeId;

#[derive(Clone, Copy, Debug, Default)]
pub struct Filter<'a> {
    pub stage: Option<Stage>,
    pub to: Option<OfficeId>,
    pub channels: Option<&'a [Option<String>]>,
    /// The `order` of the last one seen.
    pub after: Option<u64>,
    pub newest_first: bool,
    /// Parcels to and from mailboxes, and the inner pieces of files, are no client's mail, but they have ledgers.
    pub with_parcels: bool,
    /// A damaged block of history then fails the list. Otherwise its messages are left out.
    pub needs_all: bool,
}

impl Filter<'_> {
    pub(crate) fn passes(&self, row: &SentRow) -> bool {
        self.to.is_none_or(|to| to == row.id.to)
            && self.stage.is_none_or(|stage| stage == row.progress.into())
            && (self.with_parcels || !row.is_parcel() && !row.is_inner_piece())
            && self.channels.is_none_or(|channels| channels.contains(&row.channel))
    }

    pub(crate) fn may_pass_settled(&self) -> bool {
        !matches!(self.stage, Some(Stage::Pending | Stage::Overdue))
    }
}
