//! The first windows: what a sender may have on its way that no grant covers.

use crate::wire::Token;
use crate::{OfficeTuning, Time};
use splitmesh_sharing::Priority;

#[derive(Clone, Copy, Default)]
enum Basis {
    /// A backlog goes by grants, or all who come back together would bury their recipient.
    #[default]
    Backlog,
    /// Mail came then, after a time with none. The size follows from the path.
    Assumed(Time),
    /// The same, but the office has been offline since, and none of the mail has left.
    Delayed(Time),
    /// When the recipient last named the size.
    Told(Time),
}

#[derive(Default)]
pub(super) struct FirstWindow {
    basis: Basis,
    size: usize,
    /// What no ack has covered yet: of all mail, and of urgent mail.
    spent: usize,
    urgent_spent: usize,
    /// For shares to repeat, and the transfers that began before the first.
    token: Token,
    blind_transfers: u16,
}

impl FirstWindow {
    /// Urgent mail has a window of its own as well, which no other mail and no ack can close.
    pub fn left(&self, priority: Priority, tuning: &OfficeTuning) -> usize {
        let own =
            if priority == Priority::Urgent { tuning.urgent_window().saturating_sub(self.urgent_spent) } else { 0 };
        self.size.saturating_sub(self.spent).max(own)
    }

    pub fn token(&self) -> Token {
        self.token
    }

    pub fn has_token(&self) -> bool {
        self.token != Token::default()
    }

    pub fn set_token(&mut self, token: Token) {
        self.token = token;
    }

    /// It was an earlier incarnation's.
    pub fn forget_token(&mut self) {
        self.token = Token::default();
    }

    /// More transfers with no token would be proof of a flood.
    pub fn may_begin(&self, priority: Priority, tuning: &OfficeTuning) -> bool {
        self.has_token() || usize::from(self.blind_transfers) < tuning.first_transfers_for(priority)
    }

    pub fn on_begin(&mut self) {
        self.blind_transfers += u16::from(!self.has_token());
    }

    pub fn spend(&mut self, priority: Priority, bytes: usize) {
        self.spent += bytes;
        self.urgent_spent += if priority == Priority::Urgent { bytes } else { 0 };
    }

    /// `uncovered` gives each transfer's priority, and its bytes that are neither granted nor known to have come.
    pub fn on_ack(&mut self, now: Time, size: Option<u32>, uncovered: impl Iterator<Item = (Priority, usize)>) {
        if let Some(size) = size {
            (self.size, self.basis) = (size as usize, Basis::Told(now));
        }
        (self.spent, self.urgent_spent) = (0, 0);
        uncovered.for_each(|(priority, bytes)| self.spend(priority, bytes));
    }

    /// All mail goes back to the disk. It is a backlog, unless it is new and none of it has left.
    pub fn suspend(&mut self) {
        match self.basis {
            Basis::Assumed(since) | Basis::Delayed(since) if self.spent == 0 => self.basis = Basis::Delayed(since),
            _ => (self.size, self.basis) = (0, Basis::Backlog),
        }
    }

    /// New mail follows a time with none. The recipient's word still stands if it is recent.
    pub fn reopen(&mut self, now: Time, tuning: &OfficeTuning) {
        if !matches!(self.basis, Basis::Told(at) if now < at + tuning.window_life()) {
            self.basis = Basis::Assumed(now);
        }
        (self.spent, self.urgent_spent) = (0, 0);
    }

    /// Takes the size that `assumed` gives, unless the recipient has named one or the mail has become a backlog.
    pub fn assume(&mut self, now: Time, tuning: &OfficeTuning, assumed: impl FnOnce() -> usize) {
        match self.basis {
            Basis::Delayed(since) if now >= since + tuning.window_life() => {
                (self.size, self.basis) = (0, Basis::Backlog)
            }
            Basis::Assumed(since) | Basis::Delayed(since) => {
                (self.size, self.basis) = (assumed(), Basis::Assumed(since))
            }
            Basis::Backlog | Basis::Told(_) => {}
        }
    }
}
