//! Has every member hold the outbox to the strictest of their settings, so that all answer a send alike.

use super::transfers::Transfers;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::store::Limits;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::timeout;

/// In case one has not answered.
const ASK_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OutboxSettings {
    pub limits: Limits,
    pub spares_give_way: bool,
}

/// A member's settings change only at its start, and so with the view. One that is silent keeps those that it last gave.
pub async fn run(transfers: Transfers) {
    let (shared, mut heard) = (&transfers.shared, BTreeMap::new());
    let mut statuses = transfers.group.status();
    loop {
        let view = statuses.borrow().view.clone();
        let answers = join_all(view.members.iter().map(|&member| transfers.settings_of(member))).await;
        heard.retain(|member, _| view.members.contains(member));
        heard.extend(view.members.iter().zip(answers).filter_map(|(&member, settings)| Some((member, settings?))));
        *shared.outbox.limits.lock() =
            heard.values().map(|it| &it.limits).fold(shared.outbox.own_settings.limits, smaller);
        // One that has been silent since this process started may forbid it.
        let do_all_agree = view.members.iter().all(|member| heard.get(member).is_some_and(|it| it.spares_give_way));
        shared.outbox.spares_give_way.store(do_all_agree && shared.outbox.own_settings.spares_give_way, Relaxed);
        let has_changed = async { statuses.wait_for(|status| status.view != view).await.is_ok() };
        if timeout(ASK_EVERY, has_changed).await == Ok(false) {
            return;
        }
    }
}

fn smaller(one: Limits, other: &Limits) -> Limits {
    Limits {
        messages: one.messages.min(other.messages),
        bytes: one.bytes.min(other.bytes),
        messages_per_recipient: one.messages_per_recipient.min(other.messages_per_recipient),
        bytes_per_recipient: one.bytes_per_recipient.min(other.bytes_per_recipient),
    }
}
