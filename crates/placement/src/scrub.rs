//! Reads a member's own copies: all of them before they count, and from then on a few at each step.

use crate::catalog::{Address, Report, Shelf};
use crate::members::{MemberId, Members, Session};
use crate::repair::{PAGE, Step};

/// What one step reads while the member's copies count, and while they do not.
const SAMPLE_BYTES: u64 = 64 << 10;
const VERIFYING_BYTES: u64 = 16 << 20;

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

    /// `session` is this process's own.
    pub fn step<S: Shelf>(&mut self, session: Session, members: &Members, shelf: &mut S) -> Result<Step, S::Error> {
        let verifying = Some(session).filter(|_| !members.is_verified(self.me));
        if std::mem::replace(&mut self.verifying, verifying) != verifying {
            (self.next, self.pass_ends_at) = (0, members.next_address());
        }
        let page = shelf.list(self.next, PAGE)?;
        // What has been listed since the pass began was written in this session, and need not be read.
        if page.is_empty() || verifying.is_some() && self.next >= self.pass_ends_at {
            self.next = 0;
            return Ok(self.verifying.take().map_or(Step::Idle, |it| Step::Report(Report::Verified(it), Vec::new())));
        }
        let (mut damaged, mut bytes) = (Vec::new(), 0);
        let most_bytes = if verifying.is_some() { VERIFYING_BYTES } else { SAMPLE_BYTES };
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
            self.next = address;
        }
    }

    /// Call if a step's report has failed, since a pass must not end with damage unreported.
    pub fn start_over(&mut self) {
        self.next = 0;
    }
}
