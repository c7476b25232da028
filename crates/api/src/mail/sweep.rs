//! Erases what is due: removed items, old sent copies, and the files and marks that nothing needs.

use super::letter::{Dispatch, Document, FILE_PREFIX, KEEP_SENT_MS, Stored, USE_PREFIX, now_ms};
use super::marks::{Dismissed, Ownerless, Read, Removed, SentAgain, UNDO_MS};
use super::received::Received;
use super::state::Mail;
use crate::Api;
use crate::error::{Error, Result};
use crate::types::{Code, DISCARDED};
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Command;
use splitmesh_store::{DocumentEdit, InboxFilter};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const TICK: Duration = Duration::from_secs(60);
const IDLE_INDEX: Duration = Duration::from_secs(600);
const BATCH: usize = 256;

pub async fn run(mail: Arc<Mail>) {
    let mut next_ms = 0;
    loop {
        // The second test notices a clock that has been set back.
        if (now_ms() >= next_ms || now_ms() + UNDO_MS < next_ms) && mail.api.office.keeper_term().is_some() {
            next_ms = mail.tenures.run(&mail.api, sweep(&mail)).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot erase removed mail and old sent copies; will try again");
                0
            });
        }
        if let Ok(mut catalog) = mail.catalog.try_lock() {
            catalog.take_if(|catalog| catalog.last_used.elapsed() > IDLE_INDEX);
        }
        tokio::time::sleep(TICK).await;
    }
}

#[derive(Default)]
struct Due {
    items: Vec<String>,
    messages: Vec<MessageId>,
    /// The messages of items that were removed without being opened.
    unread: Vec<MessageId>,
    documents: Vec<DocumentEdit>,
    /// These need free disk, and the rest does not.
    new_marks: Vec<DocumentEdit>,
    /// The letters that are not all accepted.
    unfinished: Vec<String>,
    next_ms: u64,
}

/// Returns when to sweep again.
async fn sweep(mail: &Arc<Mail>) -> Result<u64> {
    let _writing = mail.writing.lock().await;
    let due = mail.aside(|mail, office| find_due(&mail.api, office)).await?;
    for id in &due.unfinished {
        if let Err(error) = super::sending::record_lost_batch(mail, id).await {
            tracing::warn!(%error, "cannot tell how much of an interrupted letter was accepted; will try again");
        }
    }
    if !due.unread.is_empty() {
        let (office, command) = (&mail.api.office, Command::Reject(due.unread, DISCARDED.into()));
        office.apply(command).await?.map_err(|refusal| Error::refused(refusal, office))?;
    }
    let released = if due.items.is_empty() { Vec::new() } else { erase(mail, due.items, due.messages).await? };
    if !due.documents.is_empty() {
        mail.write(due.documents).await?;
    }
    erase_unused_files(mail, released, true).await?;
    if !due.new_marks.is_empty() {
        mail.write(due.new_marks).await?;
    }
    Ok(due.next_ms)
}

/// A damaged document is passed over, so that it does not keep the others from being erased.
fn each<'a, D: Document>(office: &'a Handle, names: &'a [String]) -> impl Iterator<Item = Result<(&'a str, D)>> {
    let loaded = D::ids(names).filter_map(|id| Some(D::load(office, id).transpose()?.map(|document| (id, document))));
    loaded.filter(|loaded| !loaded.as_ref().is_err_and(|error| error.error == Code::Corrupt))
}

fn find_due(api: &Api, office: &Handle) -> Result<Due> {
    let (names, now) = (office.reader().document_names("")?, now_ms());
    let mut due = Due { next_ms: now + UNDO_MS, ..Due::default() };
    for found in each::<Removed>(office, &names) {
        let (id, mark) = found?;
        if mark.due_ms() > now {
            due.next_ms = due.next_ms.min(mark.due_ms());
        } else if has_grown(office, id, &mark)? || has_rejoined_its_letter(office, id, &mark)? {
            due.documents.push(Removed::delete(id));
        } else {
            due.items.push(id.to_owned());
            let is_unread = matches!(Read::load(office, id), Ok(None));
            if is_unread { &mut due.unread } else { &mut due.messages }.extend(mark.messages);
        }
    }
    for found in each::<Dispatch>(office, &names) {
        let (id, dispatch) = found?;
        if dispatch.at_ms + KEEP_SENT_MS <= now {
            due.items.push(id.to_owned());
            due.documents.push(Dispatch::delete(id));
        } else if !dispatch.is_complete() {
            due.unfinished.push(id.to_owned());
        }
    }
    // Nobody can open or erase a damaged letter, or a revoked token's. But the damage may pass, and the token's file may
    // only be missing, as after a restore.
    let mut ownerless = each::<Ownerless>(office, &names).collect::<Result<BTreeMap<_, _>>>()?;
    for id in Stored::ids(&names) {
        let has_damaged_dispatch = Dispatch::load(office, id).is_err_and(|error| error.error == Code::Corrupt);
        let saved_at_ms = match Stored::load_if_sound(office, id)? {
            None => 0,
            Some(_) if has_damaged_dispatch => 0,
            Some(Stored { owner: Some(owner), saved_at_ms, .. }) if api.tokens.is_revoked(&owner) => saved_at_ms,
            Some(_) => continue,
        };
        match ownerless.remove(id) {
            None => due.new_marks.push(Ownerless(now).put(id)),
            Some(Ownerless(since_ms)) if since_ms.max(saved_at_ms) + KEEP_SENT_MS <= now => {
                due.items.push(id.to_owned());
                due.documents.extend(has_damaged_dispatch.then(|| Dispatch::delete(id)));
            }
            Some(_) => {}
        }
    }
    due.documents.extend(ownerless.into_keys().map(Ownerless::delete));
    for found in each::<Dismissed>(office, &names) {
        let (id, Dismissed(_, at_s)) = found?;
        due.documents.extend((at_s * 1000 + KEEP_SENT_MS <= now).then(|| Dismissed::delete(id)));
    }
    for found in each::<Read>(office, &names) {
        let (id, Read(order)) = found?;
        let next = office.reader().list_inbox(InboxFilter { after: order.checked_sub(1), ..Default::default() }, 1)?;
        due.documents.extend(next.iter().all(|row| row.message.order != order).then(|| Read::delete(id)));
    }
    Ok(due)
}

/// An item of which more has arrived since its removal is back in the inbox.
fn has_grown(office: &Handle, id: &str, mark: &Removed) -> Result<bool> {
    let Some(first) = mark.messages.first().filter(|first| first.to_string() != id) else { return Ok(false) };
    let mut filter = InboxFilter { from: Some(first.from), after: mark.newest_order, ..Default::default() };
    loop {
        let rows = office.reader().list_inbox(filter, BATCH)?;
        let Some(last) = rows.last() else { return Ok(false) };
        filter.after = Some(last.message.order);
        if Received::read_all(office, rows)?.iter().any(|message| message.item_id() == id) {
            return Ok(true);
        }
    }
}

/// A message whose labels were damaged is an item of its own only until it heals.
fn has_rejoined_its_letter(office: &Handle, id: &str, mark: &Removed) -> Result<bool> {
    let Some(&message) = mark.messages.first().filter(|first| first.to_string() == id) else { return Ok(false) };
    let row = office.reader().in_inbox(message)?;
    Ok(Received::read_all(office, row.into_iter().collect())?.iter().any(|message| message.item_id() != id))
}

/// Collects the messages and deletes the items' documents, neither of which needs free disk.
/// Returns the prefixes of the files that those letters had.
pub async fn erase(mail: &Arc<Mail>, items: Vec<String>, messages: Vec<MessageId>) -> Result<Vec<String>> {
    let ids = items.clone();
    let released = mail.aside(move |_, office| Ok(files_of(office, ids.iter().map(String::as_str))?.0)).await?;
    let office = &mail.api.office;
    if !messages.is_empty() {
        office.collect(messages).await?.map_err(|refusal| Error::refused(refusal, office))?;
    }
    let deletions =
        [Stored::delete, Read::delete, Dismissed::delete, Removed::delete, SentAgain::delete, Ownerless::delete];
    mail.write(items.iter().flat_map(|id| deletions.map(|delete| delete(id))).collect()).await?;
    mail.tell_catalog(move |catalog, _| Ok(items.iter().try_for_each(|id| catalog.index.forget(id))?)).await?;
    Ok(released.into_iter().collect())
}

/// The prefixes of these letters' files, and whether all could be read.
fn files_of<'a>(office: &Handle, ids: impl Iterator<Item = &'a str>) -> Result<(BTreeSet<String>, bool)> {
    let (mut prefixes, mut are_all_read) = (BTreeSet::new(), true);
    for id in ids {
        match Stored::load_if_sound(office, id)? {
            Some(stored) => prefixes.extend(stored.letter.files.iter().map(|file| stored.file_prefix(file))),
            None => are_all_read = false,
        }
    }
    Ok((prefixes, are_all_read))
}

pub async fn erase_released_files(mail: &Arc<Mail>, released: Vec<String>) -> Result<()> {
    erase_unused_files(mail, released, false).await
}

/// A letter that cannot be read may be of 0.4, which noted no uses. So only files that were just `released` go then.
async fn erase_unused_files(mail: &Arc<Mail>, released: Vec<String>, takes_others: bool) -> Result<()> {
    let find = move |_: &Mail, office: &Handle| {
        let (mut names, released) = (office.reader().document_names("")?, BTreeSet::from_iter(released));
        let letters = BTreeSet::from_iter(Stored::ids(&names).map(str::to_owned));
        let (mut used, are_all_read) = files_of(office, letters.iter().map(String::as_str))?;
        let uses = names.iter().filter_map(|name| use_in(name)).filter(|(letter, _)| letters.contains(*letter));
        used.extend(uses.map(|(_, prefix)| prefix.to_owned()));
        let is_unused =
            |prefix: &str| !used.contains(prefix) && (takes_others && are_all_read || released.contains(prefix));
        names.retain(|name| match use_in(name) {
            Some((letter, _)) => !letters.contains(letter),
            None => name.starts_with(FILE_PREFIX) && is_unused(name.trim_end_matches(char::is_numeric)),
        });
        Ok(names)
    };
    let unused = mail.aside(find).await?;
    if unused.is_empty() { Ok(()) } else { mail.write(unused.into_iter().map(|name| (name, None)).collect()).await }
}

/// The letter and the file's prefix.
fn use_in(name: &str) -> Option<(&str, &str)> {
    name.strip_prefix(USE_PREFIX)?.split_once('/')
}
