//! A member that is removed erases its database. So first one that stays reads all of its own, and finds it sound.

use super::checking::{self, SharedReader};
use super::shared::Shared;
use super::transfers::Transfers;
use futures_util::future::join_all;
use splitmesh_group::{MemberId, View};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub async fn check_for_leavers(transfers: Transfers, reader: SharedReader) {
    let shared = &transfers.shared;
    while let Some(View { leaving, .. }) = view_with_leavers(&transfers).await {
        let is_due = !leaving.contains(&shared.member) && checked_for(shared) != leaving;
        if is_due && checking::is_all_sound(&transfers, &reader).await {
            *shared.store.checked_for.lock() = leaving;
        }
    }
}

pub fn checked_for(Shared { store, .. }: &Shared) -> Vec<MemberId> {
    let is_sound = !store.has_flaw.load(Relaxed) && !store.is_damaged.load(Relaxed);
    if is_sound { store.checked_for.lock().clone() } else { Vec::new() }
}

pub async fn gather_word(transfers: Transfers) {
    while let Some(View { serving, leaving, .. }) = view_with_leavers(&transfers).await {
        let staying = serving.into_iter().map(|(member, _)| member).filter(|member| !leaving.contains(member));
        let answers = join_all(staying.map(|member| transfers.checked_for(member))).await;
        *transfers.shared.hearsay.may_go.lock() = answers.into_iter().flatten().flatten().collect();
    }
}

async fn view_with_leavers(transfers: &Transfers) -> Option<View> {
    sleep(LOOK_EVERY).await;
    let mut status = transfers.group.status();
    status.wait_for(|status| !status.view.leaving.is_empty()).await.ok().map(|status| status.view.clone())
}
