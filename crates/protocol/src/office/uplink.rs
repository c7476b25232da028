//! Whose shares go next. Priorities share the uplink by weight, and within one the earliest turn goes first.

use super::line::Line;
use crate::Time;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

#[derive(Default)]
pub(super) struct Turns {
    lines: [Line<Time>; 3],
    /// What each priority has had, weighted. The one that has had least goes next.
    served: [u64; 3],
    /// What the last one to be served had had. One that was idle starts from there, and has saved nothing up.
    level: u64,
}

impl Turns {
    pub fn set(&mut self, peer: OfficeId, turns: [Option<Time>; 3]) {
        self.lines.iter_mut().zip(turns).for_each(|(line, turn)| line.set(peer, turn));
    }

    /// With whether another priority waits too.
    pub fn next(&self) -> Option<(Priority, OfficeId, bool)> {
        let waiting = || Priority::ALL.into_iter().filter(|priority| !self.lines[*priority as usize].is_empty());
        let priority = waiting().min_by_key(|priority| self.served[*priority as usize].max(self.level))?;
        Some((priority, self.lines[priority as usize].first()?.1, waiting().count() > 1))
    }

    pub fn charge(&mut self, priority: Priority, cost: u64) {
        self.level = self.served[priority as usize].max(self.level);
        self.served[priority as usize] = self.level + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_mail_goes_at_once_after_any_amount_of_bulk_and_bulk_never_starves() {
        let (mut turns, costs) = (Turns::default(), crate::OfficeTuning::default().turn_costs);
        let mut serve = |waiting, frames| {
            turns.set(OfficeId(0), waiting);
            let mut next = || {
                let (priority, ..) = turns.next().unwrap();
                turns.charge(priority, costs[priority as usize]);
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
