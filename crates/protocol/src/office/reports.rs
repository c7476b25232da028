//! Tells peers of lost links, as fast as the budget allows. A round that is unfinished gives way to the next.

use super::Office;
use crate::Time;
use crate::link_manager::Purpose;
use splitmesh_roster::OfficeId;

/// The next is last. Each comes with whether it awaited an answer, and when it was last heard.
#[derive(Default)]
pub(super) struct UntoldPeers(Vec<(bool, Time, OfficeId)>);

impl Office {
    /// Peers that were heard last are the likeliest to have mail under way.
    pub(super) fn begin_round_of_reports(&mut self) {
        let place = |peer| {
            let (is_asked, heard_at) = self.conversations.get(peer)?.need_of_report(self.now, &self.tuning.office)?;
            Some((is_asked, heard_at, peer))
        };
        self.untold_peers.0 = self.conversations.peers().into_iter().filter_map(place).collect();
        self.untold_peers.0.sort_unstable();
    }

    /// Returns when the next may go.
    pub(super) fn send_reports(&mut self) -> Time {
        while let Some(&(is_asked, heard_at, peer)) = self.untold_peers.0.last() {
            let is_busy = is_asked || self.now < heard_at + self.tuning.office.heartbeat;
            let at = self.links.affords_at(self.now, if is_busy { Purpose::Rerouting } else { Purpose::Warning });
            if at > self.now {
                // Mail may earn it sooner.
                return at.min(self.now + self.tuning.office.heartbeat);
            }
            self.untold_peers.0.pop();
            if self.conversations.get(peer).is_some() && self.wake(peer, |it, cx| it.on_links_lost(cx)) {
                self.links.charge(self.now, self.tuning.office.few_lanes.into());
            }
        }
        Time::MAX
    }
}
