//! What an office knows of a peer's links, and how far it can rely on that.

use super::context::Context;
use crate::link_manager::{LinkManager, site_number};
use crate::wire::LinkReport;
use splitmesh_flow::SharingKind;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::OfficeId;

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
pub(super) struct PeerLinks {
    /// Its version is zero if it is worked out from the roster.
    pub report: LinkReport,
    pub basis: Basis,
    /// From the peer's last frame. A crowd that has written together is likely to do so again.
    pub crowded_window: Option<u32>,
    /// From its newest frame, which counts before its profile: a machine can go back to an older version.
    pub reads_short: Option<bool>,
    /// The roster that it was worked out from.
    derived_from: Option<u64>,
}

impl PeerLinks {
    /// Planning again is pointless until one of these changes.
    pub fn versions(&self, links: &LinkManager) -> [u64; 3] {
        [self.report.version.into(), links.report().version.into(), links.roster().digest()]
    }

    /// For a new sharing.
    pub fn kind(&self, cx: &Context) -> SharingKind {
        let roster = cx.links.roster();
        let is_short = roster.rules().sharing == SharingKind::Short
            && self.reads_short.unwrap_or_else(|| roster.reads_short(cx.peer));
        if is_short { SharingKind::Short } else { SharingKind::Full }
    }

    /// Whether a sharing that has been made may send any more.
    pub fn allows(&self, cx: &Context, kind: SharingKind) -> bool {
        kind == SharingKind::Full
            || cx.links.roster().rules().sharing == SharingKind::Short && self.reads_short != Some(false)
            || is_planted(Bug::ShortOutlivesPolicy)
    }

    /// Returns whether it is news.
    pub fn take_report(&mut self, report: LinkReport) -> bool {
        let is_news = report.version > self.report.version;
        if is_news {
            (self.report, self.derived_from) = (report, None);
        }
        is_news
    }

    /// Without a report, works the peer's standing links out from the roster.
    pub fn derive(&mut self, links: &LinkManager, peer: OfficeId) {
        let roster = links.roster();
        let is_current = self.report.version > 0 || self.derived_from == Some(roster.digest());
        let Some(office) = roster.office(peer).filter(|_| !is_current) else { return };
        self.report = links.fleet().standing(peer, &office.card);
        self.derived_from = Some(roster.digest());

        // Its delays are taken to be ours if it is at our site. Otherwise only its own site is taken to be near it.
        let (own, their_site) = (links.report(), site_number(&office.card.site));
        let nearest = own.site_delays.iter().map(|(_, delay)| *delay).min().unwrap_or(0);
        let between = own.delay_to(their_site).unwrap_or(nearest);
        let guess = |&(site, delay): &(u16, u16)| match site {
            _ if their_site == links.site() => (site, delay),
            _ if site == their_site => (site, nearest),
            _ => (site, delay.max(between)),
        };
        self.report.site_delays = own.site_delays.iter().map(guess).collect();
    }
}
