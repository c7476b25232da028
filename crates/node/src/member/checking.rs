//! Looks for damage in this member's database before a command meets it, while the others can still replace it.

use super::transfers::Transfers;
use parking_lot::Mutex;
use splitmesh_placement::Session;
use splitmesh_store::{self as store, Error, Reader};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(10);
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(50);
/// After each step it rests this many times as long as the step took.
const REST_FACTOR: u32 = 50;

type SharedReader = Arc<Mutex<Reader>>;

pub async fn watch_live_rows(transfers: Transfers, reader: SharedReader) {
    let watch = Watch::new(transfers);
    loop {
        let Some(began_in) = watch.next_look().await else { continue };
        watch.judge(began_in, check_live_rows(&reader).await).await;
    }
}

/// On its own, since a pass over a long history takes hours.
pub async fn watch_history(transfers: Transfers, reader: SharedReader) {
    let (watch, mut lost) = (Watch::new(transfers), BTreeSet::new());
    loop {
        let Some(began_in) = watch.next_look().await else { continue };
        let checked = check_history(&reader, &watch.transfers, &mut lost).await;
        watch.judge(began_in, checked).await;
    }
}

struct Watch {
    transfers: Transfers,
}

impl Watch {
    fn new(transfers: Transfers) -> Self {
        Self { transfers }
    }

    /// The member does not serve while it copies.
    fn session_if_spare(&self) -> Option<Session> {
        let can_be_spared = self.transfers.group.status().borrow().failures_to_spare > 0;
        self.transfers.shared.own_session().filter(|_| can_be_spared)
    }

    async fn next_look(&self) -> Option<Session> {
        sleep(LOOK_EVERY).await;
        self.session_if_spare()
    }

    async fn judge(&self, began_in: Session, checked: store::Result<()>) {
        if let Some(error) = checked.err().filter(Error::is_lasting) {
            if self.session_if_spare() != Some(began_in) {
                return;
            }
            tracing::error!(%error, "this member's database is damaged, so it copies it afresh");
            self.transfers.group.copy_afresh().await;
        }
        sleep(REST_BETWEEN_PASSES).await;
    }
}

async fn check_live_rows(reader: &SharedReader) -> store::Result<()> {
    let mut next = take_step(reader, |reader| reader.check_live_rows().map(|()| Some(0))).await?;
    while let Some(order) = next {
        next = take_step(reader, move |reader| reader.check_keys_after(order)).await?;
    }
    Ok(())
}

/// `lost` has the blocks that no member had whole. A copy would not mend those.
async fn check_history(reader: &SharedReader, transfers: &Transfers, lost: &mut BTreeSet<u64>) -> store::Result<()> {
    take_step(reader, Reader::check_history_tables).await?;
    let mut from = 0;
    while let Some((next, damaged)) = take_step(reader, move |reader| reader.check_history_from(from)).await? {
        for span in damaged {
            if transfers.is_history_sound_elsewhere(span).await {
                return Err(Error::Damaged("a block of settled messages fails its checksum".into()));
            }
            if lost.insert(span) {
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
