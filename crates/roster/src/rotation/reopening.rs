//! An office's closing that has crossed a revocation by the old key.
//!
//! Whoever holds the revocation refuses the closing, and whoever holds the closing refuses the revocation. Only the second
//! can give way with no leak.

use crate::list::Reading;
use crate::list::delta::ListId;
use crate::update::Kind;
use crate::{Applied, Roster, Update};

impl Roster {
    /// Whether a closing of the delegate's handover would undo a revocation.
    pub fn refuses_closing(&self) -> bool {
        let rests_on_old_key = |id| {
            let [open, closed] = [Reading::AsItIs, Reading::Closed].map(|it| self.offices.lasting(id, it).void_keys);
            !open.is_subset(&closed)
        };
        self.offices.is_open() && self.offices.view.iter().any(|(id, office)| office.revoked && rests_on_old_key(id))
    }

    /// Drops the office's closing, if this is a revocation that only it shuts out. Returns the note to save.
    pub fn reopen_for(&mut self, update: &Update) -> Option<Update> {
        let Kind::Offices(signed) = &update.kind else { return None };
        let is_shut_out =
            (self.offices.sealed_before()..self.offices.basis().closed_before).contains(&signed.body.epoch);
        let closing = self.pins.get(&ListId::Offices).filter(|_| is_shut_out)?.closing()?;
        let (closing, note) = (Update::new(Kind::Closing(closing.clone())), Update::new(Kind::Reopening));
        let mut open = self.clone();
        open.admit(&note);
        let mut holder = open.clone();
        let is_cause = matches!(holder.apply(update), Ok(Applied::New)) && holder.would_lose_by(&closing);
        is_cause.then(|| {
            *self = open;
            note
        })
    }
}
