//! The JSON that the page reads.

use super::letter::{Audience, File, Person, Version};
use crate::types::{ExposureView, Meta};
use serde::Serialize;
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

/// In characters.
const PREVIEW: usize = 160;
const NAMES: usize = 5;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    #[default]
    Received,
    Draft,
    Sent,
    /// Or with another token. Either way there is no copy to show.
    SentByProgram,
}

/// One entry of a folder: a letter with its files, or a plain message.
#[derive(Default, Serialize)]
pub struct Item {
    pub id: String,
    pub kind: Kind,
    /// The sender, or the recipients.
    pub offices: Vec<String>,
    /// Which office each of those names means, whatever it is called later. A list has none.
    pub office_ids: BTreeMap<String, OfficeId>,
    /// A list names only the first few.
    pub office_count: usize,
    /// The name of the token that sent it, unless it is a letter of this office.
    pub author: Option<String>,
    pub meta: Meta,
    pub subject: String,
    pub text: String,
    /// The text is only a view of its one file.
    pub text_is_file: bool,
    pub files: Vec<Attachment>,
    pub bytes: u64,
    pub channel: Option<String>,
    pub urgent: bool,
    /// An answer belongs on its author's own channel, since its channel may be another person's at that office.
    pub private: bool,
    pub bulletin: bool,
    pub audiences: Vec<Audience>,
    /// When it was received, saved or sent.
    pub at_ms: Option<u64>,
    pub sent_at_ms: Option<u64>,
    /// The earliest, while that lies ahead.
    pub erased_at_ms: Option<u64>,
    /// Rises when more of a received item arrives.
    pub level: u64,
    pub unread: bool,
    /// It has a failure whose warning nobody has dismissed.
    pub failed: bool,
    pub removed: bool,
    pub incomplete: bool,
    /// Of a received item: how many parts it was sent in, and how many are here whole.
    pub parts: usize,
    pub parts_here: usize,
    pub damaged: bool,
    pub maybe_repeated: bool,
    pub sender_revoked: bool,
    pub deliveries: Vec<Delivery>,
    /// Of its first message that has one.
    pub exposure: Option<ExposureView>,
    pub version: Option<Version>,
    pub replaces: Option<String>,
    pub person: Option<Person>,
}

#[derive(Serialize)]
pub struct Attachment {
    #[serde(flatten)]
    pub file: File,
    pub whole: bool,
    /// Below `/v1/`. A received file is read there by ranges, and a sent one by the numbers of its chunks.
    pub path: Option<String>,
}

/// What has become of an item for a recipient, or for all with the same fate: the worst of its messages.
#[derive(Serialize)]
pub struct Delivery {
    pub to: Vec<String>,
    /// A message's state, or `accepting` or `interrupted` while not all are accepted.
    pub state: String,
    pub reason: Option<String>,
    pub maybe_delivered: bool,
    /// Some of it is in the outbox, and has not been cancelled.
    pub pending: bool,
    pub bytes_arrived: u64,
    /// The parts of a letter that are there whole. Its text is the first, if it has one, and then come its files.
    pub parts_arrived: BTreeSet<u16>,
    pub sent_again: bool,
}

impl Delivery {
    pub fn has_fate_of(&self, other: &Self) -> bool {
        let [own, other] = [self, other]
            .map(|it| (&it.state, &it.reason, it.maybe_delivered, it.pending, &it.parts_arrived, it.sent_again));
        own == other
    }
}

#[derive(Serialize)]
pub struct Listing {
    pub items: Vec<Item>,
    /// The `before` of the next page.
    pub older: Option<String>,
    #[serde(flatten)]
    pub counts: Counts,
    /// Some mail has not been looked at yet, so ask again.
    pub indexing: bool,
    pub disk_full: bool,
    pub revoked: bool,
    pub budget_spent: bool,
}

#[derive(Serialize)]
pub struct Marked {
    /// How many of the items were erased or collected before they could be marked.
    pub gone: usize,
    /// The drafts that were not removed, since they have been changed or sent.
    pub changed: Vec<String>,
}

#[derive(Serialize)]
pub struct Counts {
    pub unread: u64,
    pub unread_urgent: u64,
    pub drafts: u64,
    pub failed: u64,
}

impl Item {
    /// Leaves what a list shows.
    pub fn shortened(mut self) -> Self {
        let own_words = self.text.lines().filter(|line| !line.starts_with('>')).flat_map(str::split_whitespace);
        self.text = own_words.flat_map(|word| word.chars().chain([' '])).take(PREVIEW).collect();
        self.deliveries.iter_mut().for_each(|delivery| delivery.to.clear());
        self.offices.truncate(NAMES);
        self.office_ids.clear();
        self.audiences.clear();
        self.exposure = None;
        self
    }
}
