//! Reads the parcels that the log passes to this member, beside the applying, which must wait for no holder.

use crate::runtime::Mailbox;
use parking_lot::Mutex;
use splitmesh_protocol::store::{Change, Incoming};
use splitmesh_roster::OfficeId;
use splitmesh_store::{Commit, Locator, Opened, Part, Reader, Result, wait_for};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

pub struct PassedParcel {
    pub from: OfficeId,
    parcel: Incoming,
    locator: Locator,
}

/// Those of one batch, and the word that the office has heard of that batch.
pub type Passed = (Vec<PassedParcel>, oneshot::Receiver<()>);

impl PassedParcel {
    /// From the changes of the command in hand, where it has only its outline.
    pub fn take_from(changes: &mut Vec<Change>, commit: &Commit) -> Result<Option<Self>> {
        let taken = changes.extract_if(.., |change| matches!(change, Change::Parcel { .. })).next();
        let Some(Change::Parcel { from, parcel, content }) = taken else { return Ok(None) };
        Ok(Some(Self { from, parcel, locator: commit.locate_staged(&content.envelope)? }))
    }
}

/// Shows them to the office in the order of the log. It reads ahead of the word, since holders free a parcel once its entry
/// is matched. One that cannot be read is like one that a crash has lost, and is passed again.
pub async fn run(mut passed: mpsc::UnboundedReceiver<Passed>, reader: Arc<Mutex<Reader>>, driver: Mailbox) {
    while let Some((parcels, is_heard_of)) = passed.recv().await {
        let reader = reader.clone();
        let changes = tokio::task::spawn_blocking(move || read(parcels, &reader)).await.unwrap_or_default();
        if is_heard_of.await.is_ok() {
            driver.ask(|office, _, now| changes.into_iter().for_each(|change| office.on_change(now, change))).await;
        }
    }
}

fn read(parcels: Vec<PassedParcel>, reader: &Mutex<Reader>) -> Vec<Change> {
    let Some(copies) = reader.lock().copies().cloned() else { return Vec::new() };
    let locators: Vec<_> = parcels.iter().map(|it| it.locator.clone()).collect();
    let change = |(PassedParcel { from, parcel, .. }, read): (_, Result<Opened>)| {
        Some(Change::Parcel { from, parcel, content: read.and_then(Opened::into_content).ok()? })
    };
    parcels.into_iter().zip(wait_for(copies.read(&locators, Part::Whole))).filter_map(change).collect()
}
