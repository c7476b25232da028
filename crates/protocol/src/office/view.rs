//! What an office knows of a peer's links, and how far it can rely on that.

use super::shared::Shared;
use crate::Time;
use crate::link_manager::site_number;
use crate::wire::LinkReport;
use splitmesh_roster::OfficeId;

/// A peer tells those that it has heard from this recently when it loses an operator.
pub(super) const REPORT_LIFE: Time = Time::from_secs(600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Basis {
    /// Enough to call the peer, but not to key a message.
    #[default]
    Guess,
    /// The peer's card says which operators it reaches.
    Card,
    /// The peer's own recent word.
    Report,
}

#[derive(Default)]
pub(super) struct View {
    /// Its version is zero if it is worked out from the roster.
    pub report: LinkReport,
    pub basis: Basis,
    /// The roster that it was worked out from.
    derived_from: Option<u64>,
}

impl View {
    /// Planning again is pointless until one of these changes.
    pub fn versions(&self, shared: &Shared) -> [u64; 3] {
        [self.report.version.into(), shared.links.report().version.into(), shared.links.roster().digest()]
    }

    pub fn take_report(&mut self, report: LinkReport) {
        if report.version > self.report.version {
            (self.report, self.derived_from) = (report, None);
        }
    }

    /// Without a report, works the peer's standing links out from the roster.
    pub fn derive(&mut self, shared: &Shared, peer: OfficeId) {
        let roster = shared.links.roster();
        let is_current = self.report.version > 0 || self.derived_from == Some(roster.digest());
        let Some(office) = roster.office(peer).filter(|_| !is_current) else { return };
        self.report = shared.links.fleet().standing(peer, &office.card);
        self.derived_from = Some(roster.digest());

        // Its delays are taken to be ours if it is at our site. Otherwise only its own site is taken to be near it.
        let (own, their_site) = (shared.links.report(), site_number(&office.card.site));
        let nearest = own.site_delays.iter().map(|(_, delay)| *delay).min().unwrap_or(0);
        let between = own.delay_to(their_site).unwrap_or(nearest);
        let guess = |&(site, delay): &(u16, u16)| match site {
            _ if their_site == shared.links.site() => (site, delay),
            _ if site == their_site => (site, nearest),
            _ => (site, delay.max(between)),
        };
        self.report.site_delays = own.site_delays.iter().map(guess).collect();
    }
}
