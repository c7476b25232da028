//! The offices on a relay: which of an office's links gets its frames, and what it has asked not to get.
//!
//! An office has several links here while a copy of it runs, or while a link of its last start is dead and not yet
//! closed. The relay only lets them speak to each other. Which of them serves is their own word.
//! An office of several members has a link for each, and each member says which senders it serves.

use super::unsaved::Unsaved;
use crate::links::Links;
use crate::shard_map::{MAX_MEMBERS, shard_of};
use crate::wire::{Assignment, Frame, MuteTarget, StartRank};
use crate::{Incarnation, LinkId, Time};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitmesh_flow::Slot;
use splitmesh_roster::{OfficeId, PublicKey};
use std::collections::BTreeMap;

/// In rising order of its claim to the office's frames.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    StandsBy,
    Unspoken,
    Serves,
}

struct OfficeLink {
    id: LinkId,
    incarnation: Option<u64>,
    claim: Claim,
    assignment: Option<Assignment>,
}

#[derive(Default)]
struct LinkedOffice {
    /// By claim, and then by when that was made.
    links: Vec<OfficeLink>,
    /// The last of `links`, unless it stands by. Kept here, because every forwarded frame asks for it.
    route: Option<LinkId>,
    /// That link is a member's, so the sender decides which of its office's links a frame takes.
    has_members: bool,
    /// Asked for on a link that serves, each with its end.
    mutes: BTreeMap<MuteTarget, Time>,
}

impl LinkedOffice {
    /// Puts `claimant` in the place of the link with this id.
    fn replace(&mut self, id: LinkId, claimant: Option<OfficeLink>) {
        self.links.retain(|link| link.id != id);
        self.links.reserve_exact(claimant.iter().len());
        self.links.extend(claimant);
        self.links.sort_by_key(|link| link.claim);
        let last = self.links.last().filter(|link| link.claim != Claim::StandsBy);
        let route = last.map(|link| link.id);
        self.has_members = last.is_some_and(|link| link.assignment.is_some());
        if std::mem::replace(&mut self.route, route) != route {
            self.mutes.clear();
        }
    }

    /// The link that is the route, and those of the other members.
    fn serving(&self) -> impl Iterator<Item = &OfficeLink> {
        let last = self.links.last().filter(|_| self.route.is_some());
        let serves_with = move |link: &OfficeLink, last: &OfficeLink| {
            link.id == last.id || link.claim == Claim::Serves && link.incarnation == last.incarnation
        };
        self.links.iter().filter(move |link| last.is_some_and(|last| serves_with(link, last)))
    }

    fn route_from(&self, sender: OfficeId) -> Option<LinkId> {
        if !self.has_members {
            return self.route;
        }
        let assignments = self.serving().filter_map(|link| Some((link.assignment?, link.id)));
        let owners = assignments.filter(|(assignment, _)| assignment.shards >> shard_of(sender) & 1 == 1);
        owners.max_by_key(|(assignment, _)| assignment.map_version).map(|(_, link)| link)
    }

    fn others(&self, id: LinkId) -> impl Iterator<Item = &OfficeLink> {
        self.links.iter().filter(move |link| link.id != id)
    }
}

pub(super) enum NoRoute {
    NotLinked,
    Muted,
}

#[derive(Default)]
pub(super) struct Offices {
    linked: FxHashMap<OfficeId, LinkedOffice>,
    /// It outlasts the office's links, so that a store which has been rolled back hears of it.
    pub last_served: FxHashMap<OfficeId, Served>,
    pub unsaved: Unsaved,
}

/// An office's last start that served.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Served {
    key: PublicKey,
    incarnation: u64,
    start: StartRank,
}

impl Served {
    pub fn without_keyings(self) -> Self {
        Self { start: StartRank { keyings: None, ..self.start }, ..self }
    }
}

impl Offices {
    pub fn len(&self) -> usize {
        self.linked.len()
    }

    pub fn links_of(&self, id: OfficeId) -> impl Iterator<Item = LinkId> {
        self.linked.get(&id).into_iter().flat_map(|office| &office.links).map(|link| link.id)
    }

    /// The link for a frame that has come from an office, through the relay `via` if not directly.
    pub fn route(
        &self,
        now: Time,
        from: OfficeId,
        via: Option<Slot>,
        to: OfficeId,
        body: &[u8],
    ) -> Result<LinkId, NoRoute> {
        let office = self.linked.get(&to).ok_or(NoRoute::NotLinked)?;
        if MuteTarget::covering(from, via, body)
            .any(|target| office.mutes.get(&target).is_some_and(|until| now < *until))
        {
            return Err(NoRoute::Muted);
        }
        office.route_from(from).ok_or(NoRoute::NotLinked)
    }

    /// The incarnation that gets the office's frames, once it has told of its start. Members would take no early offer.
    pub fn serving(&self, id: OfficeId) -> Option<Incarnation> {
        let (office, last) = (self.linked.get(&id)?, self.last_served.get(&id)?);
        let route = office.route.filter(|_| !office.has_members)?;
        let is_last = |link: &OfficeLink| link.id == route && link.incarnation == Some(last.incarnation);
        last.start.incarnation.filter(|_| office.links.iter().any(is_last))
    }

    pub fn on_up(&mut self, links: &mut Links, id: OfficeId, link: LinkId) {
        let office = self.linked.entry(id).or_default();
        let members = office.links.iter().filter(|link| link.assignment.is_some()).count().min(MAX_MEMBERS);
        if office.links.len() >= links.tuning().table.links_an_office + members {
            let serves = |id: LinkId| office.serving().any(|link| link.id == id);
            let spare = office.links.iter().map(|link| link.id).min_by_key(|id| (serves(*id), *id));
            spare.into_iter().for_each(|oldest| links.close(oldest));
        }
        office
            .replace(link, Some(OfficeLink { id: link, incarnation: None, claim: Claim::Unspoken, assignment: None }));
    }

    pub fn on_down(&mut self, links: &mut Links, id: OfficeId, link: LinkId) {
        // It may have stopped, and its last word is the one that its next start is judged by.
        self.unsaved.require_by(id, Time::ZERO);
        let Some(office) = self.linked.get_mut(&id) else { return };
        let had_route = office.route.is_some();
        office.replace(link, None);
        if office.links.is_empty() {
            self.linked.remove(&id);
        } else if had_route && office.route.is_none() {
            office.links.iter().for_each(|waiting| {
                links.send_upkeep(
                    waiting.id,
                    &Frame::Vacancy { after_ms: 0, has_missed_a_start: None, last_start: None },
                )
            });
        }
    }

    pub fn on_hello(&mut self, now: Time, links: &mut Links, id: OfficeId, link: LinkId, hello: &Frame) {
        let &Frame::Hello { incarnation, serves, nonce, assignment, start, may_wait_ms } = hello else { return };
        let Some(office) = self.linked.get_mut(&id) else { return };
        let has_senders = assignment.is_none_or(|assignment| assignment.shards != 0);
        let own =
            links.roster().office(id).zip(start).map(|(entry, start)| Served { key: entry.key, incarnation, start });
        let last = self.last_served.get(&id).filter(|last| own.is_some_and(|own| last.key == own.key));
        let has_missed_a_start =
            start.zip(last).is_some_and(|(start, last)| last.incarnation != incarnation && !start.follows(last.start));
        let last_start = last.map(|last| last.start);
        if let Some(mut own) = own.filter(|_| serves && has_senders) {
            // A member may be behind the others.
            let same_start = self.last_served.get(&id).filter(|last| last.incarnation == incarnation);
            own.start.keyings = own.start.keyings.max(same_start.and_then(|last| last.start.keyings));
            let may_wait = same_start.and(may_wait_ms).map_or(Time::ZERO, |ms| Time::from_millis(ms.into()));
            if self.last_served.insert(id, own) != Some(own) {
                self.unsaved.add(id);
            }
            self.unsaved.require_by(id, now + may_wait.min(links.tuning().longest_unsaved));
        }
        let (incarnation, claim) =
            (Some(incarnation), if serves && has_senders { Claim::Serves } else { Claim::StandsBy });
        let is_known = |it: &OfficeLink| {
            (it.id, it.incarnation, it.claim, it.assignment) == (link, incarnation, claim, assignment)
        };
        // It only tells of deliveries, and must not move the route.
        if claim == Claim::Serves && nonce.is_none() && office.links.iter().any(is_known) {
            return;
        }
        office.replace(link, Some(OfficeLink { id: link, incarnation, claim, assignment }));

        let mut wait = Time::ZERO;
        for other in office.others(link) {
            if other.incarnation == incarnation {
                // An office or a member dials again only when it has given a link up.
                if other.assignment.map(|assignment| assignment.member)
                    == assignment.map(|assignment| assignment.member)
                {
                    links.close(other.id.min(link));
                }
                continue;
            }
            if nonce.is_some() {
                links.send_upkeep(other.id, &Frame::Twin { nonce, proof: None });
            }
            if other.claim == Claim::Serves {
                wait = wait.max(time_to_answer(now, links, other.id));
            }
        }
        if !serves {
            let after_ms = wait.as_millis().try_into().unwrap_or(u16::MAX);
            links.send_upkeep(
                link,
                &Frame::Vacancy {
                    after_ms,
                    has_missed_a_start: has_missed_a_start.then_some(true),
                    last_start: last_start.filter(|_| !has_missed_a_start),
                },
            );
        }
    }

    pub fn pass_to_twins(&self, links: &mut Links, id: OfficeId, link: LinkId, frame: &Frame) {
        for other in self.linked.get(&id).into_iter().flat_map(|office| office.others(link)) {
            links.send_upkeep(other.id, frame);
        }
    }

    /// Returns whether it is kept, which it is only from a link that serves.
    pub fn mute(
        &mut self,
        links: &Links,
        now: Time,
        id: OfficeId,
        link: LinkId,
        target: MuteTarget,
        length: Time,
    ) -> bool {
        let serves = |office: &&mut LinkedOffice| office.serving().any(|serving| serving.id == link);
        let Some(office) = self.linked.get_mut(&id).filter(serves) else { return false };
        let tuning = &links.tuning().floods;
        office.mutes.retain(|_, until| now < *until);
        office.mutes.insert(target, now + length.min(tuning.longest_mute));
        if office.mutes.len() > tuning.mutes_an_office {
            office.mutes.pop_last();
        }
        true
    }
}

/// How long a link must yet stay silent to count as dead. One that has spoken lately may have a long queue before it.
fn time_to_answer(now: Time, links: &Links, link: LinkId) -> Time {
    let (tuning, (handshake_time, heard_at)) = (links.link_tuning(), links.timing(link));
    let when_idle = (handshake_time * 2 + tuning.ping_grace).min(tuning.timeout);
    when_idle.max((heard_at + links.tuning().proof_life).saturating_sub(now))
}
