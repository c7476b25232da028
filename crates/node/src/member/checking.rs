//! Looks for damage in this member's database before a command meets it, while the others can still replace it.

use super::transfers::Transfers;
use parking_lot::Mutex;
use splitmesh_group::{Role, Status};
use splitmesh_store::{self as store, Error, Reader, Scrub};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A start has just read the live rows, and has other work.
const FIRST_PASS_AFTER: Duration = Duration::from_secs(10);
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(60);
/// The rest after a copy that fails doubles, up to this.
const LONGEST_REST: Duration = Duration::from_secs(60);
const REST_FACTOR: u32 = 50;
/// A step also takes long if the machine stalls or is paused, which must not put off the checks for hours.
const LONGEST_REST_AFTER_STEP: Duration = Duration::from_secs(10);

pub type SharedReader = Arc<Mutex<Reader>>;

/// Reads the database in steps. After each it rests `rest_factor` times as long as that took.
#[derive(Clone, Copy)]
struct Pace<'a> {
    reader: &'a SharedReader,
    rest_factor: u32,
}

pub async fn copy_when_flawed(Transfers { group, shared, .. }: Transfers) {
    let mut rest = LOOK_EVERY;
    loop {
        sleep(LOOK_EVERY).await;
        let Some(session) = shared.own_session() else { continue };
        // Any read can meet a bad page: a client's, a load's or a snapshot's.
        let has_met_damage = shared.files.backups.lock().has_met_damage();
        let has_flaw = &shared.store.has_flaw;
        has_flaw.fetch_or(has_met_damage && shared.own_session() == Some(session), Relaxed);
        if has_flaw.load(Relaxed) && is_time_to_copy(&group.status().borrow()) {
            tracing::error!("this member's database is damaged, so it copies it afresh");
            group.copy_afresh().await;
            rest = if has_flaw.load(Relaxed) { LONGEST_REST.min(rest * 2) } else { LOOK_EVERY };
            sleep(rest).await;
        }
    }
}

/// The member does not serve while it copies, but keeps its bodies. So only votes count: the damage may be what keeps it
/// from verifying its copies. If the office would stop meanwhile, it waits for those that are away.
fn is_time_to_copy(status: &Status) -> bool {
    let voters = || status.members.iter().filter(|member| member.role != Role::Learner);
    let others_serving = voters().filter(|voter| voter.is_serving && voter.id != status.member).count();
    others_serving > voters().count() / 2 || others_serving > 0 && voters().all(|voter| voter.is_serving)
}

pub async fn watch_live_rows(transfers: Transfers, reader: SharedReader) {
    watch(&transfers, || check_live_rows(Pace { reader: &reader, rest_factor: REST_FACTOR })).await;
}

/// On its own, since a pass over a long history takes hours.
pub async fn watch_pages_and_history(transfers: Transfers, reader: SharedReader) {
    let (pace, lost) = (Pace { reader: &reader, rest_factor: REST_FACTOR }, Mutex::default());
    watch(&transfers, || check_pages_and_history(pace, &transfers, &lost)).await;
}

async fn watch<F: Future<Output = store::Result<()>>>(transfers: &Transfers, check: impl Fn() -> F) {
    sleep(FIRST_PASS_AFTER).await;
    loop {
        sleep(LOOK_EVERY).await;
        let has_company = transfers.group.status().borrow().view.serving.len() > 1;
        if has_company && passes(transfers, check()).await.is_some() {
            sleep(REST_BETWEEN_PASSES).await;
        }
    }
}

/// Makes every check at once, with no rest.
pub async fn is_all_sound(transfers: &Transfers, reader: &SharedReader) -> bool {
    let pace = Pace { reader, rest_factor: 0 };
    let check = async {
        check_live_rows(pace).await?;
        check_pages_and_history(pace, transfers, &Mutex::default()).await
    };
    passes(transfers, check).await == Some(true)
}

/// Notes any damage that `check` finds. `None` if the database is to be replaced, or may have been meanwhile.
async fn passes(Transfers { shared, .. }: &Transfers, check: impl Future<Output = store::Result<()>>) -> Option<bool> {
    let began_in = shared.own_session().filter(|_| !shared.store.has_flaw.load(Relaxed))?;
    let outcome = check.await;
    (shared.own_session() == Some(began_in)).then_some(())?;
    if let Some(error) = outcome.as_ref().err().filter(|error| error.is_lasting()) {
        tracing::error!(%error, "a check has found damage in this member's database");
        shared.store.has_flaw.store(true, Relaxed);
    }
    Some(outcome.is_ok())
}

/// A page with a good checksum can still be wrong, if a write was lost or a bug made it.
async fn check_live_rows(pace: Pace<'_>) -> store::Result<()> {
    let mut next = take_step(pace, |reader| reader.check_live_rows().map(|()| Some(0))).await?;
    while let Some(order) = next {
        next = take_step(pace, move |reader| reader.check_keys_after(order)).await?;
    }
    Ok(())
}

/// `lost` has the blocks that no member had whole. A copy would not mend those.
async fn check_pages_and_history(
    pace: Pace<'_>,
    transfers: &Transfers,
    lost: &Mutex<BTreeSet<u64>>,
) -> store::Result<()> {
    let mut next = Some(Scrub::default());
    while let Some(scrub) = next {
        next = take_step(pace, move |reader| reader.check_pages(scrub)).await?;
    }
    let mut from = 0;
    while let Some((next, damaged)) = take_step(pace, move |reader| reader.check_history_from(from)).await? {
        for span in damaged {
            let is_sound_elsewhere = transfers.is_history_sound_elsewhere(span).await;
            if is_sound_elsewhere.ok_or_else(|| Error::Unavailable("a block of settled messages".into()))? {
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
    Pace { reader, rest_factor }: Pace<'_>,
    step: impl FnOnce(&Reader) -> store::Result<T> + Send + 'static,
) -> store::Result<T> {
    let (reader, began) = (reader.clone(), Instant::now());
    let next = tokio::task::spawn_blocking(move || step(&reader.lock())).await.map_err(std::io::Error::other)??;
    sleep(LONGEST_REST_AFTER_STEP.min(began.elapsed() * rest_factor)).await;
    Ok(next)
}
