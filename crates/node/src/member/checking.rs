//! Looks for damage in this member's database before a command meets it, while the others can still replace it.

use super::transfers::Transfers;
use parking_lot::Mutex;
use splitmesh_group::{Role, Status};
use splitmesh_store::{self as store, Error, Reader, Scrub};
use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A start has just read the live rows, and has other work.
const FIRST_PASS_AFTER: Duration = Duration::from_secs(10);
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(60);
/// After each step it rests this many times as long as the step took.
const REST_FACTOR: u32 = 50;

type SharedReader = Arc<Mutex<Reader>>;

/// Any read can meet a bad page: a client's, a load's or a snapshot's.
pub async fn watch_reads(transfers: Transfers) {
    let check = || {
        let has_met_damage = transfers.shared.files.backups.lock().has_met_damage();
        ready(if has_met_damage { Err(Error::Damaged("a read has met a bad page".into())) } else { Ok(()) })
    };
    watch(&transfers, Duration::ZERO, check).await;
}

pub async fn watch_live_rows(transfers: Transfers, reader: SharedReader) {
    sleep(FIRST_PASS_AFTER).await;
    watch(&transfers, REST_BETWEEN_PASSES, || check_live_rows(&reader)).await;
}

/// On its own, since a pass over a long history takes hours.
pub async fn watch_pages_and_history(transfers: Transfers, reader: SharedReader) {
    sleep(FIRST_PASS_AFTER).await;
    let lost = Mutex::default();
    watch(&transfers, REST_BETWEEN_PASSES, || check_pages_and_history(&reader, &transfers, &lost)).await;
}

async fn watch<F: Future<Output = store::Result<()>>>(transfers: &Transfers, rest: Duration, check: impl Fn() -> F) {
    let session_if_spare =
        || transfers.shared.own_session().filter(|_| can_be_spared(&transfers.group.status().borrow()));
    loop {
        sleep(LOOK_EVERY).await;
        let Some(began_in) = session_if_spare() else { continue };
        match check().await.err().filter(Error::is_lasting) {
            None => sleep(rest).await,
            Some(_) if session_if_spare() != Some(began_in) => {}
            Some(error) => {
                tracing::error!(%error, "this member's database is damaged, so it copies it afresh");
                transfers.group.copy_afresh().await;
                let has_failed = transfers.shared.files.backups.lock().has_met_damage();
                sleep(if has_failed { REST_BETWEEN_PASSES } else { rest }).await;
            }
        }
    }
}

/// The member does not serve while it copies, but keeps its bodies. So only votes count: the damage may be what keeps it
/// from verifying its copies.
fn can_be_spared(status: &Status) -> bool {
    let voters = || status.members.iter().filter(|member| member.role != Role::Learner);
    voters().filter(|voter| voter.is_serving && voter.id != status.member).count() > voters().count() / 2
}

/// A page with a good checksum can still be wrong, if a write was lost or a bug made it.
async fn check_live_rows(reader: &SharedReader) -> store::Result<()> {
    let mut next = take_step(reader, |reader| reader.check_live_rows().map(|()| Some(0))).await?;
    while let Some(order) = next {
        next = take_step(reader, move |reader| reader.check_keys_after(order)).await?;
    }
    Ok(())
}

/// `lost` has the blocks that no member had whole. A copy would not mend those.
async fn check_pages_and_history(
    reader: &SharedReader,
    transfers: &Transfers,
    lost: &Mutex<BTreeSet<u64>>,
) -> store::Result<()> {
    let mut next = Some(Scrub::default());
    while let Some(scrub) = next {
        next = take_step(reader, move |reader| reader.check_pages(scrub)).await?;
    }
    let mut from = 0;
    while let Some((next, damaged)) = take_step(reader, move |reader| reader.check_history_from(from)).await? {
        for span in damaged {
            if transfers.is_history_sound_elsewhere(span).await {
                return Err(Error::Damaged("a block of settled messages fails its checksum".into()));
            }
            if lost.lock().insert(span) {
                tracing::warn!(span, "a block of settled messages is damaged at every member that answers");
            }
        }
        from = next;
    }
    Ok(())
}

async fn take_step<T: Send + 'static>(
    reader: &SharedReader,
    step: impl FnOnce(&Reader) -> store::Result<T> + Send + 'static,
) -> store::Result<T> {
    let (reader, began) = (reader.clone(), Instant::now());
    let next = tokio::task::spawn_blocking(move || step(&reader.lock())).await.map_err(std::io::Error::other)??;
    sleep(began.elapsed() * REST_FACTOR).await;
    Ok(next)
}
