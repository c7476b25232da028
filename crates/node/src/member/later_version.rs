//! What the next version is taken to add, in a build for the tests: a kind of entry that this one cannot read.

use super::transfers::Transfers;
use splitmesh_group::LATEST_EDITION;
use splitmesh_placement::{Job, Kind};
use splitmesh_planted::{Bug, is_later_version, is_planted};
use std::time::Duration;

const ENTRY: &[u8] = &[0xff; 32];
const EVERY: Duration = Duration::from_millis(200);

pub fn is_its_kind(entry: &[u8]) -> bool {
    let is_known = is_later_version() && entry == ENTRY;
    if is_known {
        tracing::info!("an entry of the later kind");
    }
    is_known
}

pub async fn propose_its_kind(Transfers { group, shared, .. }: Transfers) {
    while is_later_version() {
        let edition = group.status().borrow().view.edition;
        if edition > LATEST_EDITION || is_planted(Bug::LaterKindUsedEarly) {
            shared.writing.submit(Job::new(shared.waiters.ticket(None), Kind::Request, ENTRY.into(), Vec::new()));
        }
        tokio::time::sleep(EVERY).await;
    }
}
