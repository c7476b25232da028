//! Replaces a replica that is damaged. Damage is never an outcome: that replica applies nothing and testifies to nothing,
//! and its member goes on keeping the log and voting.

use crate::agreed::entry::MemberId;
use crate::member::process::Process;
use std::sync::Arc;

/// A copy of its own rows comes last, since it mends only what can be built from them or is history.
const TRIES_BEFORE_OWN_COPY: u32 = 4;

/// While no replica can be copied, it waits, and erases nothing.
pub async fn run(process: Arc<Process>) {
    let (mut tries, mut stopped_at) = (0u32, None);
    loop {
        process.damage_found.notified().await;
        if !process.replica.is_damaged() {
            continue;
        }
        let applied = process.applied().applied;
        tries = if std::mem::replace(&mut stopped_at, applied) == applied { tries.saturating_add(1) } else { 1 };
        if tries >= TRIES_BEFORE_OWN_COPY && tries.is_power_of_two() {
            process.copy_from(process.me).await;
        } else {
            process.copy_afresh().await;
        }
    }
}

impl Process {
    /// Leaves the view, and tries once to take a snapshot. It does nothing if no other member could give one.
    pub async fn copy_afresh(&self) {
        if let Some(source) = self.best_source() {
            self.copy_from(source).await;
        }
    }

    async fn copy_from(&self, source: MemberId) {
        // A replica with no checkpoint gets a snapshot from the leader, or from a member that it has polled.
        let Some(last) = self.applied().applied else { return };
        // A copy must not cost it what only its log has.
        let last = self.log.kept_from_upgrade().map_or(last, |logged| logged.max(last));
        self.damage.lock().is_being_replaced = true;
        self.wanted_snapshot.send_replace(Some((source, last)));
        _ = self.wanted_snapshot.subscribe().wait_for(Option::is_none).await;
        self.damage.lock().is_being_replaced = false;
    }

    fn best_source(&self) -> Option<MemberId> {
        let health = self.health.lock();
        let pulses = health.contacts.keys().filter_map(|&member| Some((health.pulse(member)?, member)));
        pulses
            .filter(|(pulse, _)| pulse.is_whole)
            .max_by_key(|(pulse, _)| (pulse.flaw.is_none(), pulse.applied))
            .map(|(_, member)| member)
    }
}
