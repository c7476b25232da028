//! How much disk one token's letters may take. It is worked out from the documents, so no tally can go wrong.

use super::letter::{CHUNK, Dispatch, Document, Stored};
use super::marks::Removed;
use super::state::Mail;
use crate::access::Access;
use crate::error::{Error, Result};
use crate::types::Code;
use splitmesh_node::runtime::Handle;
use splitmesh_store::{FILE_PREFIX, LETTER_PREFIX};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// An office whose inbox has filled the disk can still write letters with files.
const LEAST_KEPT: u64 = 16 << 20;
/// A long letter can leave part by part, so a small part of the outbox does not forbid it.
const LEAST_FOR_DRAFTS: u64 = 32 << 20;
/// A text is counted again each time that it has grown by so much. It is also the least disk that a document takes.
const STEP: u64 = 8 << 10;

/// Each has an allowance of its own, so that no file keeps a person from writing.
#[derive(Clone, Copy)]
enum Kind {
    Texts,
    Files,
}

#[derive(Clone, Copy, Default)]
struct Bytes {
    /// Of the letters that are neither sent nor removed.
    drafts: u64,
    /// Of sent copies too, and of all that waits to be erased.
    all: u64,
}

/// Call this and the next with [`Mail::writing`] held.
pub async fn check_chunk(mail: &Arc<Mail>, access: &Access, len: u64) -> Result<()> {
    check(mail, access, Kind::Files, len).await
}

pub async fn check_text(mail: &Arc<Mail>, access: &Access, len_before: u64, len: u64) -> Result<()> {
    if disk_for(len) <= disk_for(len_before) {
        return Ok(());
    }
    check(mail, access, Kind::Texts, len - len_before).await
}

async fn check(mail: &Arc<Mail>, access: &Access, kind: Kind, added: u64) -> Result<()> {
    let (owner, limit) = (access.owner().map(str::to_owned), access.payer().limit_bytes);
    mail.aside(move |_, office| {
        let reader = office.reader().another()?;
        // As with one sender's mail in the inbox, at least as much stays free for incoming mail as it has taken.
        let all = reader.disk()?.inbox_room().max(LEAST_KEPT);
        // The largest urgent letter must fit.
        let most = Bytes { drafts: limit.map_or(all, |limit| (limit + limit / 8 + CHUNK).max(LEAST_FOR_DRAFTS)), all };
        let sizes = Sizes(reader.document_sizes("")?.into_iter().collect());
        let of_all_tokens = sizes.disk_under(if let Kind::Texts = kind { LETTER_PREFIX } else { FILE_PREFIX });
        if of_all_tokens + added <= most.drafts.min(most.all) {
            return Ok(());
        }
        let taken = match kind {
            Kind::Texts => sizes.texts_of(office, owner.as_deref())?,
            Kind::Files => sizes.files_of(office, owner.as_deref())?,
        };
        judge(taken, added, most)
    })
    .await
}

fn judge(taken: Bytes, added: u64, most: Bytes) -> Result<()> {
    if taken.all + added > most.all {
        let advice = "this token's drafts and sent copies have their share of the office's disk: erase some";
        return Err(Error::new(Code::DiskFull, advice));
    }
    if taken.drafts + added > most.drafts {
        let advice = "this token's drafts would pass its part of the outbox: attach less, or send or discard some";
        return Err(Error::new(Code::OutboxFull, advice));
    }
    Ok(())
}

fn disk_for(len: u64) -> u64 {
    len.next_multiple_of(STEP)
}

/// Of all documents, by name.
struct Sizes(BTreeMap<String, u64>);

impl Sizes {
    /// By the rest of their names.
    fn under(&self, prefix: &str) -> impl Iterator<Item = (&str, u64)> {
        self.0.range(prefix.to_owned()..).map_while(move |(name, len)| Some((name.strip_prefix(prefix)?, *len)))
    }

    fn disk_under(&self, prefix: &str) -> u64 {
        self.under(prefix).map(|(_, len)| disk_for(len)).sum()
    }

    fn has<Mark: Document>(&self, letter: &str) -> bool {
        self.0.contains_key(&format!("{}{letter}", Mark::PREFIX))
    }

    fn is_draft(&self, letter: &str) -> bool {
        !self.has::<Dispatch>(letter) && !self.has::<Removed>(letter)
    }

    fn texts_of(&self, office: &Handle, owner: Option<&str>) -> Result<Bytes> {
        let mut taken = Bytes::default();
        for (id, len) in self.under(LETTER_PREFIX) {
            if letter_of(office, owner, id)?.is_some() {
                // A month of short notes must not use it up.
                taken.all += if self.has::<Dispatch>(id) { len } else { disk_for(len) };
                taken.drafts += if self.is_draft(id) { disk_for(len) } else { 0 };
            }
        }
        Ok(taken)
    }

    fn files_of(&self, office: &Handle, owner: Option<&str>) -> Result<Bytes> {
        let mut of_drafts = BTreeSet::new();
        for (id, _) in self.under(LETTER_PREFIX).filter(|(id, _)| self.is_draft(id)) {
            if let Some(stored) = letter_of(office, owner, id)? {
                of_drafts.extend(stored.letter.files.iter().map(|file| stored.file_prefix(file)));
            }
        }
        let all = self.disk_under(&format!("{FILE_PREFIX}{}/", owner.unwrap_or_default()));
        Ok(Bytes { drafts: of_drafts.iter().map(|prefix| self.disk_under(prefix)).sum(), all })
    }
}

fn letter_of(office: &Handle, owner: Option<&str>, id: &str) -> Result<Option<Stored>> {
    Ok(Stored::load_if_sound(office, id)?.filter(|stored| stored.owner.as_deref() == owner))
}
