//! The offices on a relay: which of an office's links gets its frames, and what it has asked not to get.
//!
//! An office has several links here while a copy of it runs, or while a link of its last start is dead and not yet
//! closed. The relay only lets them speak to each other. Which of them serves is their own word.

use crate::links::Links;
use crate::wire::{Frame, MuteTarget};
use crate::{LinkId, Time};
use rustc_hash::FxHashMap;
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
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
}

#[derive(Default)]
struct LinkedOffice {
    /// By claim, and then by when that was made.
    links: Vec<OfficeLink>,
    /// The last of `links`, unless it stands by. Kept here, because every forwarded frame asks for it.
    route: Option<LinkId>,
    /// Asked for on `route`, each with its end.
    mutes: BTreeMap<MuteTarget, Time>,
}

impl LinkedOffice {
    /// Puts `claimant` in the place of the link with this id.
    fn replace(&mut self, id: LinkId, claimant: Option<OfficeLink>) {
        self.links.retain(|link| link.id != id);
        self.links.reserve_exact(claimant.iter().len());
        self.links.extend(claimant);
        self.links.sort_by_key(|link| link.claim);
        let route = self.links.last().filter(|link| link.claim != Claim::StandsBy).map(|link| link.id);
        if std::mem::replace(&mut self.route, route) != route {
            self.mutes.clear();
        }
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
}

impl Offices {
    pub fn len(&self) -> usize {
        self.linked.len()
    }

    /// The link for a frame that has come from an office, through the relay `via` if not directly.
    pub fn route(&self, now: Time, (from, via): (OfficeId, Option<Slot>), to: OfficeId, body: &[u8]) -> Result<LinkId, NoRoute> {
        let office = self.linked.get(&to).ok_or(NoRoute::NotLinked)?;
        if MuteTarget::covering(from, via, body).any(|target| office.mutes.get(&target).is_some_and(|until| now < *until)) {
            return Err(NoRoute::Muted);
        }
        office.route.ok_or(NoRoute::NotLinked)
    }

    pub fn on_up(&mut self, links: &mut Links, id: OfficeId, link: LinkId) {
        let office = self.linked.entry(id).or_default();
        if office.links.len() >= links.tuning().twins.links_an_office {
            let spare = office.links.iter().map(|link| link.id).filter(|id| Some(*id) != office.route).min();
            spare.into_iter().for_each(|oldest| links.close(oldest));
        }
        office.replace(link, Some(OfficeLink { id: link, incarnation: None, claim: Claim::Unspoken }));
    }

    pub fn on_down(&mut self, links: &mut Links, id: OfficeId, link: LinkId) {
        let Some(office) = self.linked.get_mut(&id) else { return };
        let had_route = office.route.is_some();
        office.replace(link, None);
        if office.links.is_empty() {
            self.linked.remove(&id);
        } else if had_route && office.route.is_none() {
            office.links.iter().for_each(|waiting| links.send_upkeep(waiting.id, &Frame::Vacancy { after_ms: 0 }));
        }
    }

    pub fn on_hello(
        &mut self,
        now: Time,
        links: &mut Links,
        (id, link): (OfficeId, LinkId),
        incarnation: u64,
        serves: bool,
        nonce: Option<u64>,
    ) {
        let Some(office) = self.linked.get_mut(&id) else { return };
        let (incarnation, claim) = (Some(incarnation), if serves { Claim::Serves } else { Claim::StandsBy });
        office.replace(link, Some(OfficeLink { id: link, incarnation, claim }));

        let mut wait = Time::ZERO;
        for other in office.others(link) {
            if other.incarnation == incarnation {
                // An office dials again only when it has given a link up.
                links.close(other.id.min(link));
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
            links.send_upkeep(link, &Frame::Vacancy { after_ms: wait.as_millis().try_into().unwrap_or(u16::MAX) });
        }
    }

    pub fn pass_to_twins(&self, links: &mut Links, id: OfficeId, link: LinkId, frame: &Frame) {
        for other in self.linked.get(&id).into_iter().flat_map(|office| office.others(link)) {
            links.send_upkeep(other.id, frame);
        }
    }

    /// Returns whether it is kept, which it is only from the link that serves.
    pub fn mute(&mut self, links: &Links, now: Time, (id, link): (OfficeId, LinkId), mute: (MuteTarget, Time)) -> bool {
        let Some(office) = self.linked.get_mut(&id).filter(|office| office.route == Some(link)) else { return false };
        let ((target, length), tuning) = (mute, &links.tuning().floods);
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
    let (tuning, (handshake_time, heard_at)) = (&links.tuning().twins, links.timing(link));
    let when_idle = (handshake_time * 2 + tuning.answer_margin).min(tuning.longest_wait);
    when_idle.max((heard_at + tuning.proof_life).saturating_sub(now))
}
