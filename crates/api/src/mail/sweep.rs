//! Erases what is due: removed items, old copies of settled letters, and the files and marks that nothing needs.

use super::countdowns::{Countdowns, Notes};
use super::erasing::{Erasure, erase_released_files, unused_files};
use super::letter::{Dispatch, Document, KEEP_SENT_MS, Stored};
use super::marks::{Dismissed, Ownerless, Read, Removed, UNDO_MS};
use super::received::Received;
use super::sent;
use super::state::Mail;
use crate::Api;
use crate::error::Result;
use crate::types::Code;
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::store::Progress;
use splitmesh_store::{DocumentEdit, InboxFilter};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

const TICK: Duration = Duration::from_secs(60);
const IDLE_INDEX: Duration = Duration::from_secs(600);
const BATCH: usize = 256;
const KEEP_REMOVED: Duration = Duration::from_millis(UNDO_MS);
const KEEP_SENT: Duration = Duration::from_millis(KEEP_SENT_MS);
/// Another tab's version of a draft may still list the file.
const KEEP_UNUSED_FILE: Duration = Duration::from_hours(1);

pub async fn run(mail: Arc<Mail>) {
    loop {
        let writing = mail.writing.lock().await;
        if mail.api.office.keeper_term().is_none() {
            *mail.countdowns.lock() = Countdowns::default();
        } else if let Err(error) = sweep_if_due(&mail).await {
            tracing::warn!(%error, "cannot erase removed mail and old sent copies; will try again");
            mail.countdowns.lock().ask_for_round();
        }
        mail.countdowns.lock().tick(TICK);
        drop(writing);
        if let Ok(mut catalog) = mail.catalog.try_lock() {
            catalog.take_if(|catalog| catalog.last_used.elapsed() > IDLE_INDEX);
        }
        tokio::time::sleep(TICK).await;
    }
}

async fn sweep_if_due(mail: &Arc<Mail>) -> Result<()> {
    let network_time = mail.api.office.ask(|office, _, now| office.report_clock(now)).await?;
    let is_due = mail.countdowns.lock().begin_round(network_time);
    if is_due { mail.tenures.run(&mail.api, sweep(mail)).await } else { Ok(()) }
}

#[derive(Default)]
struct Due {
    items: Erasure,
    files: Vec<String>,
    documents: Vec<DocumentEdit>,
    /// The letters that are not all accepted.
    unfinished: Vec<String>,
}

async fn sweep(mail: &Arc<Mail>) -> Result<()> {
    let (mut due, notes) = mail.aside(|mail, _| find_due(&mail.api, &mut mail.countdowns.lock())).await?;
    for id in &due.unfinished {
        if let Err(error) = super::sending::record_lost_batch(mail, id).await {
            tracing::warn!(%error, "cannot tell how much of an interrupted letter was accepted; will try again");
        }
    }
    due.files.extend(due.items.run(mail).await?);
    due.documents.extend(notes.lapsed);
    if !due.documents.is_empty() {
        mail.write(due.documents).await?;
    }
    erase_released_files(mail, due.files).await?;
    if notes.begun.is_empty() { Ok(()) } else { mail.write(notes.begun).await }
}

/// A damaged document is passed over, so that it does not keep the others from being erased.
fn each<'a, D: Document>(office: &'a Handle, names: &'a [String]) -> impl Iterator<Item = Result<(&'a str, D)>> {
    let loaded = D::ids(names).filter_map(|id| Some(D::load(office, id).transpose()?.map(|document| (id, document))));
    loaded.filter(|loaded| !loaded.as_ref().is_err_and(|error| error.error == Code::Corrupt))
}

fn find_due(api: &Api, countdowns: &mut Countdowns) -> Result<(Due, Notes)> {
    let names = api.office.reader().document_names("")?;
    let letters = BTreeSet::from_iter(Stored::ids(&names));
    let mut search = Search { office: &api.office, names: &names, letters: &letters, countdowns, due: Due::default() };
    search.removed_items()?;
    search.sent_copies()?;
    search.letters_that_nobody_opens(api)?;
    search.files()?;
    search.marks()?;
    Ok((search.due, search.countdowns.end_round(&names)))
}

struct Search<'a> {
    office: &'a Handle,
    /// Of all documents.
    names: &'a [String],
    letters: &'a BTreeSet<&'a str>,
    countdowns: &'a mut Countdowns,
    due: Due,
}

impl Search<'_> {
    fn removed_items(&mut self) -> Result<()> {
        let office = self.office;
        for found in each::<Removed>(office, self.names) {
            let (id, mark) = found?;
            // With its date in the name, a second removal has an hour of its own.
            if !self.countdowns.has_run(office, format!("removed/{id}/{}", mark.at_ms), KEEP_REMOVED)? {
                continue;
            }
            if has_grown(office, id, &mark)? || has_rejoined_its_letter(office, id, &mark)? {
                self.due.documents.push(Removed::delete(id));
            } else {
                self.due.items.add_received(id, mark.messages, matches!(Read::load(office, id), Ok(None)));
            }
        }
        Ok(())
    }

    /// A late failure ends the countdown, since by its end the history may have forgotten that failure.
    fn sent_copies(&mut self) -> Result<()> {
        let office = self.office;
        for id in Dispatch::ids(self.names) {
            let dispatch = Dispatch::load_if_sound(office, id)?;
            let dismissed = Dismissed::load_if_sound(office, id)?.map_or(0, |mark| mark.0);
            let name = format!("sent/{id}/{dismissed}");
            let standing = match &dispatch {
                _ if !self.letters.contains(id) => Standing::Closed,
                Some(dispatch) => standing(office, dispatch, dismissed),
                None => Standing::Open,
            };
            let is_counting = match standing {
                Standing::Open => false,
                Standing::Forgotten => self.countdowns.has_begun(office, &name)?,
                Standing::Closed => true,
            };
            if is_counting && self.countdowns.has_run(office, name, KEEP_SENT)? {
                self.due.items.add_letter(id);
                self.due.documents.push(Dispatch::delete(id));
            } else if dispatch.is_some_and(|dispatch| !dispatch.is_complete()) {
                self.due.unfinished.push(id.to_owned());
            }
        }
        Ok(())
    }

    /// Nobody can open or erase a damaged letter, or a revoked token's. But the damage may pass.
    fn letters_that_nobody_opens(&mut self, api: &Api) -> Result<()> {
        let office = self.office;
        for id in self.letters {
            let has_lost_token = |stored: Stored| stored.owner.is_some_and(|owner| api.tokens.is_revoked(&owner));
            if Stored::load_if_sound(office, id)?.is_none_or(has_lost_token)
                && self.countdowns.has_run(office, format!("ownerless/{id}"), KEEP_SENT)?
            {
                self.due.items.add_letter(id);
            }
        }
        Ok(())
    }

    fn files(&mut self) -> Result<()> {
        let (unused, are_all_read) = unused_files(self.office, self.names)?;
        for prefix in unused.into_iter().filter(|_| are_all_read) {
            if self.countdowns.has_run(self.office, prefix.to_owned(), KEEP_UNUSED_FILE)? {
                self.due.files.push(prefix.to_owned());
            }
        }
        Ok(())
    }

    fn marks(&mut self) -> Result<()> {
        let (office, needless) = (self.office, &mut self.due.documents);
        needless.extend(Ownerless::ids(self.names).map(Ownerless::delete));
        let is_forgotten =
            |id: &&str| sent::message_of(id).is_some_and(|message| matches!(office.reader().sent(message), Ok(None)));
        needless.extend(Dismissed::ids(self.names).filter(is_forgotten).map(Dismissed::delete));
        for found in each::<Read>(office, self.names) {
            let (id, Read(order)) = found?;
            let next =
                office.reader().list_inbox(InboxFilter { after: order.checked_sub(1), ..Default::default() }, 1)?;
            needless.extend(next.iter().all(|row| row.message.order != order).then(|| Read::delete(id)));
        }
        Ok(())
    }
}

enum Standing {
    /// Some of the letter is unsent or under way, or has a failure whose warning nobody has dismissed.
    Open,
    /// Nothing shows it to be open, but the history has forgotten some of it.
    Forgotten,
    Closed,
}

fn standing(office: &Handle, dispatch: &Dispatch, dismissed: u64) -> Standing {
    let (mut warnings, mut standing) = (u64::from(dispatch.messages.contains(&None)), Standing::Closed);
    for id in dispatch.messages.iter().flatten() {
        match office.reader().sent(*id) {
            Ok(Some(row)) if row.progress.is_settled() || row.progress == Progress::Delivered => {
                warnings += u64::from(sent::needs_attention(row.progress));
            }
            Ok(None) => standing = Standing::Forgotten,
            _ => return Standing::Open,
        }
    }
    if dispatch.is_complete() && warnings <= dismissed { standing } else { Standing::Open }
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
