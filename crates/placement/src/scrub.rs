//! Reads a member's own copies: all of them before they count, and from then on round and round.

use crate::catalog::{Address, Report, Shelf};
use crate::members::{MemberId, Members, Session};
use crate::repair::{PAGE, Step};

/// While the member's copies count, a step a second reads them all in ten minutes, within these bounds on a step.
const STEPS_A_PASS: u64 = 600;
const LEAST_STEP_BYTES: u64 = 64 << 10;
const MOST_STEP_BYTES: u64 = 16 << 20;

pub struct Scrubber {
    me: MemberId,
    /// The session that the pass under way is to verify.
    verifying: Option<Session>,
    next: Address,
    pass_ends_at: Address,
}

impl Scrubber {
    pub fn new(me: MemberId) -> Self {
        Self { me, verifying: None, next: 0, pass_ends_at: 0 }
    }

    /// `session` is this process's own, and its copies have `held_bytes`.
    pub fn step<S: Shelf>(
        &mut self,
        session: Session,
        members: &Members,
        held_bytes: u64,
        shelf: &mut S,
    ) -> Result<Step, S::Error> {
        let verifying = Some(session).filter(|_| !members.is_verified(self.me));
        if std::mem::replace(&mut self.verifying, verifying) != verifying {
            (self.next, self.pass_ends_at) = (0, members.next_address());
        }
        let page = shelf.list(self.next, PAGE)?;
        // What has been listed since the pass began is new. Under load there is always more of it.
        if page.is_empty() || self.next >= self.pass_ends_at {
            (self.next, self.pass_ends_at) = (0, members.next_address());
            return Ok(self.verifying.take().map_or(Step::Idle, |it| Step::Report(Report::Verified(it), Vec::new())));
        }
        let (mut damaged, mut bytes) = (Vec::new(), 0);
        let share = if verifying.is_some() { u64::MAX } else { held_bytes / STEPS_A_PASS };
        let most_bytes = share.clamp(LEAST_STEP_BYTES, MOST_STEP_BYTES);
        for blob in page {
            if bytes >= most_bytes {
                break;
            }
            if let Some(offset) = blob.offset_at(self.me) {
                bytes += blob.len;
                damaged.extend(shelf.read(&blob, offset)?.is_none().then_some((blob.address, offset)));
            }
            self.next = blob.address + 1;
        }
        Ok(match damaged.is_empty() {
            false => Step::Report(Report::Damaged(damaged), Vec::new()),
            true if verifying.is_some() => Step::Again,
            true => Step::Idle,
        })
    }

    /// A reader has found this member's copy damaged, so the next sample begins with it.
    pub fn suspect(&mut self, address: Address) {
        if self.verifying.is_none() {
            (self.next, self.pass_ends_at) = (address, self.pass_ends_at.max(address + 1));
        }
    }

    /// Call if a step's report has failed, since a pass must not end with damage unreported.
    pub fn start_over(&mut self) {
        self.next = 0;
    }
}

#[cfg(test)]
mod tests;
