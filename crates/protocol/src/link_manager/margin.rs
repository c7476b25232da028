//! How much more of the fleet can fail before this office's mail stops, as far as its own links tell, and what is
//! missing once it has.

use super::LinkManager;
use serde::{Deserialize, Serialize};
use splitmesh_flow::{End, OperatorId};
use splitmesh_roster::OfficeId;
use splitmesh_roster::electorate::STATE_VOTERS;
use splitmesh_roster::quorum::Lead;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Margin {
    /// How many more operators can fail, whichever they are. `None` while mail is stopped.
    pub operators: Option<u16>,
    /// The same, were the anchor to fail too. `None` if the relays in this office's reach make no quorum.
    pub operators_without_anchor: Option<u16>,
    pub anchor: Option<String>,
    /// By its own word, or by that of more relays than there are jammers.
    pub anchor_vouches: bool,
}

impl Margin {
    /// For whoever starts the anchor, and wants it on duty before anything fails.
    pub fn awaits_anchor(&self) -> bool {
        self.anchor.is_some() && !self.anchor_vouches && self.operators_without_anchor.is_some()
    }
}

struct Reach {
    operator: OperatorId,
    relays: usize,
    /// Those that the office has not tried are taken to fare as the others do.
    live: usize,
    hearing_anchor: usize,
}

/// How many can be lost, from the first on, while those that are left suffice.
fn to_spare(operators: &[&Reach], suffice: impl Fn(&[&Reach]) -> bool) -> Option<u16> {
    (0..operators.len()).take_while(|lost| suffice(&operators[*lost..])).last().map(|lost| lost as u16)
}

impl LinkManager {
    /// The operators with most live relays come first.
    fn reach(&self) -> Vec<Reach> {
        let mut reach = Vec::from_iter(self.fleet.by_operator().map(|ends| {
            let operator = ends[0].slot.operator;
            let (up, down) = (self.table.operator(operator).live, ends.iter().filter(|it| self.is_known_dead(it.slot)));
            let live = ends.len() * up / (up + down.count()).max(1);
            Reach { operator, relays: ends.len(), live, hearing_anchor: self.count_hearing_anchor(ends) }
        }));
        reach.sort_by_key(|it| std::cmp::Reverse(it.live));
        reach
    }

    /// Among one operator's relays. It takes minutes to ask them all, so the last two answers speak for the rest.
    fn count_hearing_anchor(&self, relays: &[End]) -> usize {
        let live = relays.iter().filter(|it| self.table.live_link(it.slot).is_some());
        let mut words = Vec::from_iter(live.clone().filter_map(|it| self.links.witnesses().word_on_anchor(it.slot)));
        words.sort_unstable();
        let is_in_reach = words.iter().rev().take(2).any(|(_, hears)| *hears);
        if is_in_reach { live.count() - words.iter().filter(|(_, hears)| !hears).count() } else { 0 }
    }

    /// With no quorum, more relays than there are jammers must hear both the anchor and this office.
    fn spare_for_anchor(&self, reach: &[Reach]) -> Option<u16> {
        let mut operators = Vec::from_iter(reach);
        operators.sort_by_key(|it| std::cmp::Reverse(it.hearing_anchor));
        to_spare(&operators, |left| left.iter().map(|it| it.hearing_anchor).sum::<usize>() > self.jammers())
    }

    /// A plan needs enough relays outside each owner's, so the worst losses are the largest of the others.
    fn spare_for_plan(&self, reach: &[Reach]) -> Option<u16> {
        let spare_beside = |kept: &Reach| {
            let owner = self.rules.owner(kept.operator);
            let others = Vec::from_iter(reach.iter().filter(|it| self.rules.owner(it.operator) != owner));
            to_spare(&others, |left| left.iter().map(|it| it.live).sum::<usize>() >= self.rules.policy.lanes_needed())
        };
        reach.iter().map(spare_beside).min()?
    }

    /// The worst losses are of those with most votes, which a large operator that is half down is not.
    fn spare_for_quorum(&self, reach: &[Reach]) -> Option<u16> {
        if self.links.witnesses().say_voters_are_lost(self.roster()) {
            return None;
        }
        let quorum = self.links.witnesses().quorum();
        let lead = |it: &Reach| (2 * it.live) as Lead - it.relays as Lead;
        let mut voters = Vec::from_iter(reach);
        voters.sort_by_key(|it| std::cmp::Reverse(quorum.votes_on_side(it.operator, lead(it)).min(it.live)));
        to_spare(&voters, |left| {
            quorum.is_met_by(left.iter().flat_map(|it| std::iter::repeat_n((it.operator, lead(it)), it.live)))
        })
    }

    fn anchor_name(&self) -> Option<&str> {
        let roster = self.roster();
        // A former one may act too, or alone.
        let acting = roster.acting_anchors().max_by_key(|id| roster.named_anchors().any(|named| named == *id));
        Some(&roster.office(acting.or_else(|| roster.named_anchors().next())?)?.name)
    }

    pub fn margin(&self, mail_moves: bool) -> Margin {
        let (reach, anchor_vouches) = (
            self.reach(),
            self.is_on_duty() || !self.is_named_anchor() && self.links.witnesses().say_anchor_vouches(self.roster()),
        );
        let for_plan = self.spare_for_plan(&reach);
        let operators_without_anchor = for_plan.min(self.spare_for_quorum(&reach));
        let by_anchor = if self.is_on_duty() { for_plan } else { for_plan.min(self.spare_for_anchor(&reach)) };
        let operators = operators_without_anchor.max(by_anchor.filter(|_| anchor_vouches));
        Margin {
            operators: mail_moves.then(|| operators.unwrap_or(0)),
            operators_without_anchor,
            anchor: self.anchor_name().map(str::to_owned),
            anchor_vouches,
        }
    }

    fn why_no_quorum(&self) -> String {
        let reach = self.reach();
        let lost = reach.iter().filter(|it| 2 * it.live <= it.relays).count();
        let (live, relays) = reach.iter().fold((0, 0), |(live, relays), it| (live + it.live, relays + it.relays));
        let fleet = format!(
            "about {live} of {relays} relays are in reach, and {lost} of {} operators have half or more out",
            reach.len()
        );
        match self.links.witnesses().say_voters_are_unsettled(self.roster()) {
            true => format!("relays have been changed, and no quorum of the earlier ones has shown that ({fleet})"),
            false => fleet,
        }
    }

    fn why_no_voters(&self) -> Option<String> {
        let why =
            || format!("the delegate has never stated which relays vote, or that has not reached them. {STATE_VOTERS}");
        self.links.witnesses().await_first_voters(self.roster()).then(why)
    }

    pub fn why_unconfirmed(&self) -> String {
        if let Some(why) = self.why_no_voters() {
            return why;
        }
        let anchor = match self.anchor_name() {
            Some(name) => format!("the anchor {name} is out of their reach or has seen no quorum since it started"),
            None => "the network has no anchor".to_owned(),
        };
        let quorum = self.why_no_quorum();
        format!(
            "too few relays have confirmed that this office has the newest rules. They need a quorum or the anchor: {quorum}; {anchor}"
        )
    }

    pub fn why_unpublished(&self) -> Option<String> {
        let (roster, witnesses) = (self.roster(), self.links.witnesses());
        let name = |id: OfficeId| roster.office(id).map_or_else(|| format!("#{}", id.0), |office| office.name.clone());
        let acting = Vec::from_iter(roster.acting_anchors().map(name));
        let unlisted = Vec::from_iter(witnesses.anchors.unlisted().iter().map(|term| name(term.office)));
        Some(match self.relays_of_other_versions() {
            Some(relays) => format!("{relays} relays run another version"),
            None if self.links.is_published() => return None,
            None if witnesses.is_published() => "too few relays have signed for its revocations".into(),
            None if witnesses.has_quorum_shown_lists() && !unlisted.is_empty() => format!(
                "a quorum of relays shows it, but not yet the anchor ({}), whose role or key is no longer in force. If that \
                 office is stopped, say so with `delegate anchor NAME --office DIR --former-is-stopped`",
                unlisted.join(" and ")
            ),
            None if witnesses.has_quorum_shown_lists() => {
                format!("a quorum of relays shows it, but not yet the anchor ({})", acting.join(" and "))
            }
            None => self.why_no_voters().unwrap_or_else(|| format!("too few relays show it: {}", self.why_no_quorum())),
        })
    }
}
