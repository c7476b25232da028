//! Has every member hold the outbox to the strictest of their settings, so that all answer a send alike.

use super::transfers::Transfers;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use splitmesh_group::MemberId;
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

/// A member's own settings, and the limits that it knows of each member, for one that has started while that one is away.
pub type Answer = (OutboxSettings, BTreeMap<MemberId, Limits>);

/// A member's settings change only at its start, and so with the view. One that is silent keeps those that it last gave.
pub async fn run(transfers: Transfers) {
    let (shared, mut heard) = (&transfers.shared, BTreeMap::<_, OutboxSettings>::new());
    let mut statuses = transfers.group.status();
    loop {
        let view = statuses.borrow().view.clone();
        let ask = async |member| (member, transfers.settings_of(member).await);
        let mut answers: FuturesUnordered<_> = view.members.iter().copied().map(ask).collect();
        while let Some((member, answer)) = answers.next().await {
            let Some((settings, hearsay)) = answer else { continue };
            heard.insert(member, settings);
            let mut known = shared.outbox.members_limits.lock();
            hearsay.into_iter().for_each(|(member, limits)| _ = known.entry(member).or_insert(limits));
            known.insert(member, settings.limits);
            known.retain(|member, _| view.members.contains(member));
            *shared.outbox.limits.lock() = known.values().fold(shared.outbox.own_settings.limits, smaller);
        }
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
