//! Fetches the old history that this member's snapshot left out, and keeps count of the members that have all of it.

use super::store_thread::Work;
use super::transfers::Transfers;
use futures_util::future::join_all;
use parking_lot::Mutex;
use splitmesh_group::Holdings;
use splitmesh_placement::{Members, Session};
use splitmesh_store::{self as store, Offer, Reader};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_secs(1);

type SharedReader = Arc<Mutex<Reader>>;

pub async fn fetch(transfers: Transfers, reader: SharedReader, to_store: mpsc::Sender<Work>) {
    let mut is_fetching = false;
    loop {
        let spans = read(&transfers, &reader, |reader| reader.history_to_fetch()).await;
        match spans.as_ref().map(|spans| (std::mem::replace(&mut is_fetching, spans.is_some()), is_fetching)) {
            Some((false, true)) => tracing::info!("this member serves, and copies the older history meanwhile"),
            Some((true, false)) => tracing::info!("this member now has all of the history"),
            _ => {}
        }
        let mut rest = LOOK_EVERY;
        if let Some(spans) = spans.flatten()
            && let Some(offer) = gather(&transfers, spans.clone()).await
        {
            let ((done, taken), began) = (oneshot::channel(), Instant::now());
            let _ = to_store.send(Work::TakeHistory { spans, offer, done });
            // Mail keeps half of the store's thread.
            rest = taken.await.map_or(rest, |()| began.elapsed());
        }
        sleep(rest).await;
    }
}

/// A span is given up only if a member says that it is lost, or all say that they lack it.
async fn gather(transfers: &Transfers, spans: Range<u64>) -> Option<Offer> {
    let mut members = Vec::from_iter(transfers.shared.copies.placement.lock().members.ids());
    // Its own former database comes last, since that may have been outvoted.
    members.sort_by_key(|&member| (member == transfers.shared.member, !transfers.group.hears(member)));
    let (mut best, mut have_all_answered) = (Offer::default(), !members.is_empty());
    for member in members {
        match transfers.history_of(member, spans.clone()).await {
            Some(offer) => best.add(offer),
            None if member == transfers.shared.member => return None,
            None => have_all_answered = false,
        }
        if best.speaks_for(spans.clone()) && !best.has_loss() {
            break;
        }
    }
    (have_all_answered || best.speaks_for(spans)).then_some(best)
}

/// A member that has all keeps it to the end of its session, since only a snapshot takes any away.
pub async fn count_holders(transfers: Transfers, reader: SharedReader) {
    let (shared, mut holders) = (&transfers.shared, Vec::<Session>::new());
    let mut views = shared.to_office.view_state.subscribe();
    loop {
        if let Some(has_old) = read(&transfers, &reader, |reader| reader.has_old_history()).await {
            let mut others = Vec::from_iter(shared.copies.placement.lock().members.sessions().filter(|_| has_old));
            holders = others.extract_if(.., |session| holders.contains(session)).collect();
            let answers = join_all(others.iter().map(|session| transfers.has_all_history(session.member))).await;
            holders.extend(others.into_iter().zip(answers).filter_map(|(session, has)| has.then_some(session)));
            *shared.hearsay.history_holders.lock() = has_old.then(|| holders.clone());
        }
        let _ = timeout(LOOK_EVERY, views.changed()).await;
    }
}

/// Old history counts as any other data does, and no living member leaves while one that stays lacks some.
pub fn count_in(holdings: &mut Holdings, members: &Members, holders: &[Session]) {
    let (whole, lacking): (Vec<_>, Vec<_>) = members.sessions().partition(|session| holders.contains(session));
    if lacking.is_empty() {
        return;
    }
    holdings.fewest_copies = whole.len().max(1).min(holdings.fewest_copies.into()) as u8;
    holdings.fewest_zones = holdings.fewest_zones.min(1);
    if lacking.iter().any(|session| !members.is_leaving(session.member)) {
        holdings.needed = members.ids().filter(|id| members.is_leaving(*id)).collect();
    }
}

/// `None` outside the view, or after an error, which others report.
async fn read<T: Send + 'static>(
    transfers: &Transfers,
    reader: &SharedReader,
    step: fn(&Reader) -> store::Result<T>,
) -> Option<T> {
    let (_, reader) = (transfers.shared.own_session()?, reader.clone());
    tokio::task::spawn_blocking(move || step(&reader.lock()).ok()).await.ok()?
}
