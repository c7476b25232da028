//! Whose shares go next. Priorities share the uplink by weight, and within one the earliest turn goes first.
//!
//! A long transfer whose turn has come would keep the uplink to its end, so notes to other peers get half of it meanwhile.

use super::line::Line;
use crate::{OfficeTuning, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

/// The peers that wait with mail of one priority.
#[derive(Default)]
struct Waiting {
    all: Line<Time>,
    /// Those whose next transfer is a small one.
    notes: Line<Time>,
    /// How many more bytes larger mail has sent than notes, since none waited.
    lead: usize,
    notes_go_next: bool,
}

impl Waiting {
    fn set(&mut self, peer: OfficeId, turn: Option<Time>, is_note: bool) {
        self.all.set(peer, turn);
        self.notes.set(peer, turn.filter(|_| is_note));
        if self.notes.is_empty() {
            (self.lead, self.notes_go_next) = (0, false);
        }
    }

    fn next(&self) -> Option<OfficeId> {
        let line = if self.notes_go_next { &self.notes } else { &self.all };
        line.first().map(|(_, peer)| peer)
    }

    fn charge(&mut self, bytes: usize, tuning: &OfficeTuning) {
        let kept_notes_waiting =
            !self.notes.is_empty() && self.next().is_some_and(|peer| self.notes.key(peer).is_none());
        self.lead = if kept_notes_waiting { self.lead + bytes } else { self.lead.saturating_sub(bytes) };
        self.notes_go_next = self.lead > tuning.small_message;
    }
}

#[derive(Default)]
pub(super) struct Turns {
    lines: [Waiting; 3],
    /// What each priority has had, weighted. The one that has had least goes next.
    served: [u64; 3],
    /// What the last one to be served had had. One that was idle starts from there, and has saved nothing up.
    level: u64,
}

impl Turns {
    pub fn set(&mut self, peer: OfficeId, turns: [Option<Time>; 3], notes: [bool; 3]) {
        self.lines.iter_mut().zip(turns).zip(notes).for_each(|((line, turn), is_note)| line.set(peer, turn, is_note));
    }

    pub fn trim(&mut self) {
        self.lines.iter_mut().flat_map(|it| [&mut it.all, &mut it.notes]).for_each(Line::trim);
    }

    /// With whether another priority waits too.
    pub fn next(&self) -> Option<(Priority, OfficeId, bool)> {
        let waiting = || Priority::ALL.into_iter().filter(|priority| !self.lines[*priority as usize].all.is_empty());
        let priority = waiting().min_by_key(|priority| self.served[*priority as usize].max(self.level))?;
        Some((priority, self.lines[priority as usize].next()?, waiting().count() > 1))
    }

    /// For what the peer that `next` named has sent.
    pub fn charge(&mut self, priority: Priority, bytes: usize, tuning: &OfficeTuning) {
        self.lines[priority as usize].charge(bytes, tuning);
        self.level = self.served[priority as usize].max(self.level);
        self.served[priority as usize] = self.level + bytes as u64 * tuning.turn_costs[priority as usize];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_mail_goes_at_once_after_any_amount_of_bulk_and_bulk_never_starves() {
        let (mut turns, tuning) = (Turns::default(), OfficeTuning::default());
        let mut serve = |waiting, frames| {
            turns.set(OfficeId(0), waiting, [false; 3]);
            let mut next = || {
                let (priority, ..) = turns.next().unwrap();
                turns.charge(priority, 1, &tuning);
                priority
            };
            (0..frames).map(|_| next()).collect::<Vec<_>>()
        };
        serve([None, None, Some(Time::ZERO)], 1000);
        let served = serve([Some(Time::MAX), None, Some(Time::ZERO)], 651);
        assert_eq!(
            (served[0], served.iter().filter(|priority| **priority == Priority::Bulk).count()),
            (Priority::Urgent, 10)
        );
    }
}
