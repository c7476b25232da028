//! Puts messages of the inbox together into the items that a person sent.

use super::letter::{File, PERSONAL};
use super::view::{Attachment, Item};
use crate::Api;
use crate::access::unchecked;
use crate::error::Result;
use crate::inbox::{is_damaged, is_sender_revoked};
use crate::types::is_old_piece;
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::MessageId;
use splitmesh_sharing::{Envelope, Priority};
use splitmesh_store::{self as store, InboxRow, wait_for};
use std::collections::BTreeSet;

/// Longer text is offered as a file.
pub const LONGEST_TEXT: u32 = 512 << 10;
const TEXTS_AT_ONCE: u32 = 2 * LONGEST_TEXT;

pub struct Received {
    pub row: InboxRow,
    pub envelope: Envelope,
    pub is_damaged: bool,
}

impl Received {
    /// Leaves out those that have just been collected. It blocks while other members answer, as `visit_texts` does.
    pub fn read_all(office: &Handle, rows: Vec<InboxRow>) -> Result<Vec<Self>> {
        let mut messages = Vec::new();
        for (envelope, row) in wait_for(office.envelopes(&rows)).into_iter().zip(rows) {
            let (envelope, is_damaged) = match envelope {
                Err(store::Error::Damaged(_)) => (Some(Envelope::default()), true),
                envelope => (envelope?, row.message.damaged),
            };
            messages.extend(envelope.map(|envelope| Self { row, envelope, is_damaged }));
        }
        Ok(messages)
    }

    /// The sender and the channel are part of it, so that nobody can add to another's letter.
    pub fn item_id(&self) -> String {
        let Some(part) = self.envelope.part else { return self.row.message.id.to_string() };
        let all = format!("{} letter {} {:?}", self.row.message.id.from.0, part.letter, self.row.channel);
        format!("in-{}", &blake3::hash(all.as_bytes()).to_hex()[..32])
    }

    pub fn part_index(&self) -> u16 {
        self.envelope.part.map_or(0, |part| part.index)
    }

    /// What each says, if it is short text. Several are fetched in one round trip.
    pub fn visit_texts(
        office: &Handle,
        mut messages: &mut [Self],
        mut visit: impl FnMut(&Self, Option<String>) -> Result<()>,
    ) -> Result<()> {
        while !messages.is_empty() {
            let mut bytes = 0;
            let fits = |message: &&Self| {
                bytes += if message.may_be_text() { message.row.bytes() } else { 0 };
                bytes <= TEXTS_AT_ONCE
            };
            let batch;
            (batch, messages) = messages.split_at_mut(messages.iter().take_while(fits).count());
            let rows: Vec<_> = batch.iter().filter(|it| it.may_be_text()).map(|it| it.row.clone()).collect();
            let mut contents = wait_for(office.bodies(&rows)).into_iter();
            for message in batch {
                let content = match message.may_be_text().then(|| contents.next()).flatten() {
                    Some(Err(store::Error::Damaged(_))) => {
                        message.is_damaged = true;
                        None
                    }
                    content => content.transpose()?.flatten(),
                };
                let text = content.and_then(|content| String::from_utf8(content.body.into()).ok());
                visit(message, text.filter(|text| !text.contains('\0')))?;
            }
        }
        Ok(())
    }

    /// A letter's files stay files.
    fn may_be_text(&self) -> bool {
        let Envelope { filename, content_type, part, .. } = &self.envelope;
        let is_typed_text = content_type.as_ref().is_some_and(|name| name.starts_with("text/")) && part.is_none();
        self.row.bytes() <= LONGEST_TEXT && (filename.is_none() || is_typed_text)
    }

    fn attachment(&self) -> Attachment {
        let (id, Envelope { filename, content_type, .. }) = (self.row.message.id, self.envelope.clone());
        let whole = !content_type.as_deref().is_some_and(is_old_piece);
        let file = File { id: id.to_string(), name: filename, content_type, bytes: self.row.bytes().into() };
        Attachment { file, whole, path: whole.then(|| format!("inbox/{id}")) }
    }
}

/// `None` if all of them have been collected.
pub fn item(api: &Api, ids: &[MessageId]) -> Result<Option<Item>> {
    let office = &*api.office;
    let rows = ids.iter().filter_map(|id| office.reader().in_inbox(*id).transpose());
    let mut messages = Received::read_all(office, rows.collect::<store::Result<_>>()?)?;
    messages.sort_by_key(Received::part_index);
    let (Some(first), mut text) = (messages.get_mut(..1), None) else { return Ok(None) };
    Received::visit_texts(office, first, |_, said| {
        text = said;
        Ok(())
    })?;
    let only_text = usize::from(text.is_some() && first[0].envelope.filename.is_none());
    let (first, files) = (&messages[0], Vec::from_iter(messages[only_text..].iter().map(Received::attachment)));
    let parts = first.envelope.part.map_or(1, |part| part.count.into());
    let begun = BTreeSet::from_iter(messages.iter().map(Received::part_index)).len();
    let parts_here = begun.saturating_sub(files.iter().filter(|file| !file.whole).count());
    let from = first.row.message.id.from;
    let is_to_person = first.row.channel.as_ref().map_or(Ok(false), |name| api.tokens.is_personal_channel(name));
    Ok(Some(Item {
        private: is_to_person.map_err(unchecked)? || first.envelope.meta.iter().any(|(name, _)| name == PERSONAL),
        offices: vec![office.office_name(from)],
        office_ids: [(office.office_name(from), from)].into(),
        author: first.envelope.author.clone(),
        meta: first.envelope.meta.clone(),
        subject: first.envelope.subject.clone().unwrap_or_default(),
        text_is_file: text.is_some() && only_text == 0,
        text: text.unwrap_or_default(),
        bytes: messages.iter().map(|each| u64::from(each.row.bytes())).sum(),
        channel: first.row.channel.clone(),
        urgent: first.envelope.priority == Priority::Urgent,
        at_ms: messages.iter().filter_map(|each| each.row.message.received_at_ms).max(),
        sent_at_ms: first.row.latest_sent_at_ms(),
        incomplete: parts_here < parts.max(begun),
        parts,
        parts_here,
        damaged: messages.iter().any(|each| each.is_damaged || is_damaged(office, &each.row)),
        maybe_repeated: first.row.message.in_doubt,
        sender_revoked: messages.iter().any(|each| is_sender_revoked(office, &each.row)),
        files,
        ..Item::default()
    }))
}
