//! Looks for damage in this member's database before a command meets it, while the others can still replace it.

use super::shared::Shared;
use crate::store::{self, Error, Reader};
use parking_lot::Mutex;
use splitmesh_group::Group;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(10);
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(50);
/// After each step it rests this many times as long as the step took.
const REST_FACTOR: u32 = 50;

pub async fn run(shared: Arc<Shared>, group: Group, reader: Arc<Mutex<Reader>>) {
    // The member does not serve while it copies.
    let can_be_spared = || group.status().borrow().failures_to_spare > 0;
    loop {
        sleep(LOOK_EVERY).await;
        let Some(began_in) = shared.own_session().filter(|_| can_be_spared()) else { continue };
        if let Err(error @ (Error::Damaged(_) | Error::Unreadable(_))) = check(&reader).await {
            if shared.own_session() != Some(began_in) || !can_be_spared() {
                continue;
            }
            tracing::error!(%error, "this member's database is damaged, so it copies it afresh");
            group.copy_afresh().await;
        }
        sleep(REST_BETWEEN_PASSES).await;
    }
}

async fn check(reader: &Arc<Mutex<Reader>>) -> store::Result<()> {
    let mut next = take_step(reader, |reader| reader.check_live_rows().map(|()| Some(0))).await?;
    while let Some(order) = next {
        next = take_step(reader, move |reader| reader.check_keys_after(order)).await?;
    }
    Ok(())
}

async fn take_step(
    reader: &Arc<Mutex<Reader>>,
    step: impl FnOnce(&Reader) -> store::Result<Option<u64>> + Send + 'static,
) -> store::Result<Option<u64>> {
    let (reader, began) = (reader.clone(), Instant::now());
    let next = tokio::task::spawn_blocking(move || step(&reader.lock())).await.map_err(std::io::Error::other)??;
    sleep(began.elapsed() * REST_FACTOR).await;
    Ok(next)
}
