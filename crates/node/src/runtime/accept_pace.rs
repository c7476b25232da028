//! Keeps accepting from crowding out sending, when both wait for one disk.
//!
//! A client that is offered more than the disk carries sends ever larger batches, and each holds up the keys of the
//! mail before it. So a large batch waits for that mail to be keyed, for a bounded time. Mail that waits for a thin link
//! or an absent recipient is keyed far more slowly than it comes, and holds up no batch.

use splitmesh_protocol::store::Command;
use std::time::{Duration, Instant};

/// A smaller request never waits.
const LARGE_BATCH: usize = 1 << 20;
/// How far accepting may run ahead of keying.
const LEAD: usize = 16 << 20;
/// Accepting keeps one part in so many of the store's time. Keying that is this much slower waits for something else.
const PARTS: u32 = 4;

#[derive(Default)]
pub(super) struct AcceptPace {
    unkeyed: usize,
    keyed_since_batch: usize,
    rest_until: Option<Instant>,
}

impl AcceptPace {
    pub fn is_large(command: &Command) -> bool {
        accepted_bytes(command) >= LARGE_BATCH
    }

    /// Large batches wait until then, unless keying catches up.
    pub fn held_until(&self, now: Instant) -> Option<Instant> {
        self.rest_until.filter(|until| now < *until && self.unkeyed > LEAD)
    }

    /// For a commit that began at `start`, with the bytes of mail that it accepted and keyed.
    pub fn on_commit(&mut self, (accepted, keyed): (usize, usize), start: Instant, took: Duration) {
        self.unkeyed = self.unkeyed.saturating_add(accepted).saturating_sub(keyed).min(2 * LEAD);
        self.keyed_since_batch = self.keyed_since_batch.saturating_add(keyed);
        if accepted >= LARGE_BATCH {
            let is_keying_near = std::mem::take(&mut self.keyed_since_batch) >= accepted / PARTS as usize;
            self.rest_until = is_keying_near.then(|| start + took * PARTS);
        }
    }
}

/// The bytes of mail that the commands accept, and that they key.
pub(super) fn mail_in<'a>(commands: impl Iterator<Item = &'a Command>) -> (usize, usize) {
    let keyed_bytes = |command: &Command| match command {
        Command::Key { keyings, .. } => {
            keyings.iter().map(|(_, keying)| usize::from(keying.shape.k) * keying.shape.share_len as usize).sum()
        }
        _ => 0,
    };
    commands.fold((0, 0), |(accepted, keyed), it| (accepted + accepted_bytes(it), keyed + keyed_bytes(it)))
}

fn accepted_bytes(command: &Command) -> usize {
    let Command::Accept(drafts) = command else { return 0 };
    drafts.iter().map(|draft| draft.content.body.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOOK: Duration = Duration::from_millis(100);

    /// After five batches of 16 MiB, each in a commit that also keyed so much.
    fn after_batches(keyed: usize, start: Instant) -> AcceptPace {
        let mut pace = AcceptPace::default();
        (0..5).for_each(|_| pace.on_commit((16 << 20, keyed), start, TOOK));
        pace
    }

    #[test]
    fn a_batch_waits_only_while_keying_is_behind_but_near_and_for_a_bounded_time() {
        let start = Instant::now();
        let held = |keyed| after_batches(keyed, start).held_until(start + TOOK);
        assert_eq!([0, 1 << 20, 8 << 20, 16 << 20].map(held), [None, None, Some(start + TOOK * 4), None]);

        let mut pace = after_batches(8 << 20, start);
        assert_eq!(pace.held_until(start + TOOK * 4), None);
        pace.on_commit((0, 16 << 20), start + TOOK, TOOK);
        assert_eq!(pace.held_until(start + TOOK * 2), None);
    }
}
