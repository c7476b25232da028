//! Which sent messages to list, and the marks by which a list finds the spans that have any.

use crate::cipher::Cipher;
use crate::tables::rows::{SentRow, Stage};
use serde::Serialize;
use splitmesh_protocol::store::Author;
use splitmesh_roster::OfficeId;

#[derive(Clone, Copy, Debug, Default)]
pub struct Filter<'a> {
    pub stage: Option<Stage>,
    /// Only the pending mail that a mailbox holds.
    pub is_held: bool,
    pub to: Option<OfficeId>,
    pub channels: Option<&'a [Option<String>]>,
    pub authors: Option<[Author; 2]>,
    /// The `order` of the last one seen.
    pub after: Option<u64>,
    pub newest_first: bool,
    /// Parcels to and from mailboxes, and the inner pieces of files, are no client's mail, but they have ledgers.
    pub with_parcels: bool,
    /// A damaged block of history then fails the list. Otherwise its messages are left out.
    pub needs_all: bool,
}

/// Something that a filter can ask of a message. The order of the variants is part of the format.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Mark<'a> {
    To(OfficeId),
    /// It is no parcel and no inner piece.
    Mail,
    Channel(Option<&'a str>),
    Author(u64),
    Stage(u8),
}

impl<'a> Mark<'a> {
    pub fn all_of(row: &'a SentRow) -> impl Iterator<Item = Self> {
        let (channel, stage) = (row.channel.as_deref(), Stage::from(row.progress) as u8);
        let is_mail = !row.is_parcel() && !row.is_inner_piece();
        [Self::To(row.id.to), Self::Channel(channel), Self::Author(row.author.0), Self::Stage(stage)]
            .into_iter()
            .chain(is_mail.then_some(Self::Mail))
    }

    pub fn column(self, cipher: &Cipher) -> i64 {
        if let Self::To(to) = self { cipher.recipient_column(to) } else { cipher.blind("mark", &self) }
    }
}

impl<'a> Filter<'a> {
    /// A message passes if it has a mark of each group.
    pub(crate) fn marks(&self) -> Vec<Vec<Mark<'a>>> {
        let channel = |channel: &'a Option<String>| Mark::Channel(channel.as_deref());
        let groups = [
            self.channels.map(|channels| channels.iter().map(channel).collect()),
            self.authors.map(|authors| authors.map(|author| Mark::Author(author.0)).into()),
            self.to.map(|to| vec![Mark::To(to)]),
            self.stage.map(|stage| vec![Mark::Stage(stage as u8)]),
            (!self.with_parcels).then(|| vec![Mark::Mail]),
        ];
        groups.into_iter().flatten().collect()
    }

    pub(crate) fn passes(&self, row: &SentRow) -> bool {
        self.to.is_none_or(|to| to == row.id.to)
            && self.stage.is_none_or(|stage| stage == row.progress.into())
            && (self.with_parcels || !row.is_parcel() && !row.is_inner_piece())
            && self.channels.is_none_or(|channels| channels.contains(&row.channel))
            && (row.is_held || !self.is_held)
            && self.authors.is_none_or(|authors| authors.contains(&row.author))
    }

    pub(crate) fn may_pass_settled(&self) -> bool {
        !self.is_held && !matches!(self.stage, Some(Stage::Pending | Stage::Overdue))
    }
}
