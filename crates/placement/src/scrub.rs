//! Reads a member's own copies: all of them before they count, and from then on round and round.

use crate::catalog::{Address, Blob, Reading, Report, Shelf};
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
    suspect: Option<Address>,
}

/// What is wrong with a copy, which lies at this offset.
enum Flaw {
    Damaged(u64),
    /// With no offset if it must be kept for now.
    Unreadable(Option<u64>),
}

impl Scrubber {
    pub fn new(me: MemberId) -> Self {
        Self { me, verifying: None, next: 0, pass_ends_at: 0, suspect: None }
    }

    /// `session` is this process's own, and its copies have `held_bytes`.
    ///
    /// A step that finds a flaw does not move on, so a report that fails is made again.
    pub fn step<S: Shelf>(
        &mut self,
        session: Session,
        members: &Members,
        held_bytes: u64,
        shelf: &mut S,
    ) -> Result<Step, S::Error> {
        let verifying = Some(session).filter(|_| !members.is_verified(self.me));
        if self.verifying != verifying || self.next == 0 {
            (self.verifying, self.next, self.pass_ends_at) = (verifying, 0, shelf.end()?);
        }
        // A pass that verifies must skip nothing. Any other ends with the report, and one that verifies follows.
        if let Some(address) = self.suspect.take().filter(|address| verifying.is_none() || *address < self.next)
            && let Some(blob) = shelf.list(address, 1)?.pop()
            && self.flaw(&blob, members, shelf)?.is_some()
        {
            (self.next, self.pass_ends_at) = (blob.address, self.pass_ends_at.max(blob.address + 1));
        }
        let page = shelf.list(self.next, PAGE)?;
        // What has been listed since the pass began is new. Under load there is always more of it.
        if page.is_empty() || self.next >= self.pass_ends_at {
            self.next = 0;
            return Ok(verifying.map_or(Step::Idle, |it| Step::Report(Report::Verified(it), Vec::new())));
        }
        let (mut damaged, mut bytes) = (Vec::new(), 0);
        let share = if verifying.is_some() { u64::MAX } else { held_bytes / STEPS_A_PASS };
        let most_bytes = share.clamp(LEAST_STEP_BYTES, MOST_STEP_BYTES);
        for blob in page {
            if bytes >= most_bytes {
                break;
            }
            bytes += blob.offset_at(self.me).map_or(0, |_| blob.len);
            match self.flaw(&blob, members, shelf)? {
                None if damaged.is_empty() => self.next = blob.address + 1,
                None => {}
                Some(Flaw::Damaged(offset)) => damaged.push((blob.address, offset)),
                Some(Flaw::Unreadable(_)) if !damaged.is_empty() => break,
                Some(Flaw::Unreadable(None)) if verifying.is_some() => return Ok(Step::Idle),
                Some(Flaw::Unreadable(offset)) => {
                    return Ok(Step::Report(Report::Unreadable(offset.map(|at| (blob.address, at))), Vec::new()));
                }
            }
        }
        Ok(match damaged.is_empty() {
            false => Step::Report(Report::Damaged(damaged), Vec::new()),
            true if verifying.is_some() => Step::Again,
            true => Step::Idle,
        })
    }

    /// A reader has found this member's copy damaged, so the next step looks at it first.
    pub fn suspect(&mut self, address: Address) {
        self.suspect = Some(address);
    }

    fn flaw<S: Shelf>(&self, blob: &Blob, members: &Members, shelf: &mut S) -> Result<Option<Flaw>, S::Error> {
        let Some(offset) = blob.offset_at(self.me) else { return Ok(None) };
        Ok(match shelf.read(blob, offset)? {
            Reading::Sound(_) => None,
            Reading::Damaged => Some(Flaw::Damaged(offset)),
            // With one copy listed, no loss can be spared as it is.
            Reading::Unreadable { .. } if !blob.has_other_holder(self.me, members) => None,
            Reading::Unreadable { is_sound_elsewhere } => Some(Flaw::Unreadable(is_sound_elsewhere.then_some(offset))),
        })
    }
}

#[cfg(test)]
mod tests;
