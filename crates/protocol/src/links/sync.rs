//! Asks a peer for the roster updates that this node lacks, and answers such asks, a page at a time.
//!
//! Several peers may be asked at once, since some may be jammers. First pages are small, and only the peer that
//! brings the news is asked for more.

use super::Links;
use super::ration::Ration;
use crate::tuning::Rate;
use crate::wire::Frame;
use crate::{LinkId, Time};
use splitmesh_roster::{Member, Update, Versions};

/// The page that is on its way here, in bytes.
#[derive(Clone, Copy)]
pub(super) struct Fetch {
    received: u64,
    news: u64,
    /// What all links had brought that was new, when it was asked for.
    all_news_before: u64,
}

pub(super) struct Ask {
    pub versions: Versions,
    pub mutual: bool,
    pub to_stranger: bool,
}

/// An answer whose asker may want its next page.
pub(super) struct Answer {
    versions: Versions,
    is_as_stranger: bool,
    /// Counts updates. If the roster changes meanwhile, one may be passed over, and the next pong shows that.
    sent: usize,
    page_bytes: u64,
    paused_at: Time,
}

impl Links {
    /// `their_digest` lets the request leave out what is the same on both sides.
    pub(super) fn sync(&mut self, now: Time, link: LinkId, member: Member, their_digest: Option<u64>, is_urgent: bool) {
        let burst = if is_urgent { self.urgent_asks() } else { 1 };
        if self.may_ask(now, burst) && self.allows(now, Ration::AskOf(member)) {
            [Ration::Ask, Ration::AskOf(member)].into_iter().for_each(|ration| self.charge(now, ration, 1));
            let versions =
                their_digest.map_or_else(|| self.roster.versions(), |theirs| self.roster.versions_for(theirs));
            self.ask(link, versions, true);
        }
    }

    /// So many at once that the jammers, who may each prompt one, cannot use them up.
    fn urgent_asks(&self) -> u32 {
        self.jammers() as u32 + 2
    }

    fn may_ask(&self, now: Time, burst: u32) -> bool {
        self.rations.get(&Ration::Ask).is_none_or(|limit| limit.allows(now, Rate { burst, ..self.rate(Ration::Ask) }))
    }

    pub(super) fn ask(&mut self, link: LinkId, versions: Versions, mutual: bool) {
        let to_stranger = self.unadmitted.contains_key(&link);
        self.ask_for_page(link, &Frame::Sync { versions, mutual, to_stranger });
    }

    fn ask_for_page(&mut self, link: LinkId, frame: &Frame) {
        if let Some(state) = self.table.get_mut(&link) {
            state.fetch = Some(Fetch { received: 0, news: 0, all_news_before: self.news_bytes });
            self.send_upkeep(link, frame);
        }
    }

    pub(super) fn note_fetched(&mut self, now: Time, link: LinkId, bytes: u64, is_news: bool) {
        let (news, page) = (if is_news { bytes } else { 0 }, self.tuning.relay.gossip.page_bytes[0]);
        if let Some(fetch) = self.table.get_mut(&link).and_then(|state| state.fetch.as_mut()) {
            (fetch.received, fetch.news) = (fetch.received + bytes, fetch.news + news);
        }
        // Each page of news does the work of one ask, so that a long answer is not fetched beside others.
        let pages = (self.news_bytes + news) / page - self.news_bytes / page;
        self.news_bytes += news;
        if pages > 0 && self.may_ask(now, self.urgent_asks() + 1) {
            self.charge(now, Ration::Ask, 1);
        }
    }

    /// A peer is left only for others who bring at least half as much as it sends, so no jammer can end the fetching.
    pub(super) fn on_page_end(&mut self, link: LinkId) {
        let Some(fetch) = self.table.get_mut(&link).and_then(|state| state.fetch.take()) else { return };
        let from_others = self.news_bytes - fetch.all_news_before - fetch.news;
        if fetch.received > 0 && (from_others <= fetch.news || from_others * 2 < fetch.received) {
            self.ask_for_page(link, &Frame::NextPage);
        }
    }

    pub(super) fn answer_sync(&mut self, now: Time, link: LinkId, member: Member, ask: Ask) {
        let Ask { versions, mutual, to_stranger: is_as_stranger } = ask;
        if !self.allows(now, Ration::AnswerTo(member)) {
            return;
        }
        let own = mutual.then(|| self.roster.versions_answering(&versions));
        let page_bytes = self.tuning.relay.gossip.page_bytes[0];
        self.send_page(now, link, member, Answer { versions, is_as_stranger, sent: 0, page_bytes, paused_at: now });
        if let Some(own) = own {
            let before = self.counters.upkeep_bytes;
            self.ask(link, own, false);
            self.charge_for_answer(now, member, self.counters.upkeep_bytes - before);
        }
    }

    /// For a relay whose caller knows it as little as it knows the caller, as a new office that has dialled a seed. Neither
    /// tells a stranger its roster, so this shows only its own enrolment, and then asks again.
    pub(super) fn introduce_self(&mut self, link: LinkId) {
        let (Some(Member::Relay(slot)), Some(state)) = (self.own, self.table.get_mut(&link)) else { return };
        if !state.dialled
            && !std::mem::replace(&mut state.is_answered, true)
            && let Some(enrolment) = self.roster.enrolment_in(slot)
        {
            self.send_upkeep(link, &Frame::Update(Box::new(enrolment)));
            self.ask(link, self.roster.versions(), false);
        }
    }

    pub(super) fn send_next_page(&mut self, now: Time, link: LinkId, member: Member) {
        if let Some(answer) = self.answers.remove(&link) {
            let page_bytes = answer.page_bytes.saturating_mul(2).min(self.tuning.relay.gossip.page_bytes[1]);
            self.send_page(now, link, member, Answer { page_bytes, ..answer });
        }
    }

    fn send_page(&mut self, now: Time, link: LinkId, member: Member, mut answer: Answer) {
        self.answers.remove(&link);
        let (mut updates, before) =
            (self.updates_for(&answer).into_iter().skip(answer.sent), self.counters.upkeep_bytes);
        while self.counters.upkeep_bytes - before < answer.page_bytes
            && let Some(update) = updates.next()
        {
            self.send_upkeep(link, &Frame::Update(Box::new(update)));
            answer.sent += 1;
        }
        self.charge_for_answer(now, member, self.counters.upkeep_bytes - before);
        if updates.len() > 0 && self.may_keep_answering(now) {
            self.answers.insert(link, Answer { paused_at: now, ..answer });
            self.send_upkeep(link, &Frame::MoreUpdates);
        }
    }

    /// This node's own enrolment comes as early as it applies, since a stranger has little time.
    fn updates_for(&self, answer: &Answer) -> Vec<Update> {
        let mut updates = self.roster.updates_since(&answer.versions);
        // An asker that is ahead may lack it too. That shows only once both are level, and a stranger cannot catch up.
        if answer.is_as_stranger && !updates.iter().any(|update| update.enrols(self.identity.public())) {
            let all = self.roster.updates_since(&Versions::default());
            updates.extend(all.into_iter().rfind(|update| update.enrols(self.identity.public())));
        }
        let after_charters = updates.iter().rposition(|update| update.as_proposal().is_some()).map_or(0, |at| at + 1);
        let rest = &mut updates[after_charters..];
        if let Some(at) = rest.iter().position(|update| update.enrols(self.identity.public())) {
            rest[..=at].rotate_right(1);
        }
        updates
    }

    /// An office's uplink is thin. It answers at length only until relays have each other to learn from, and only so
    /// many of them at once that two are honest.
    fn may_keep_answering(&mut self, now: Time) -> bool {
        let patience = self.tuning.relay.timeout;
        self.is_relay() || {
            self.answers.retain(|_, answer| now < answer.paused_at + patience);
            !self.witnesses.have_shown_lists() && self.answers.len() < self.jammers() + 2
        }
    }

    fn is_relay(&self) -> bool {
        matches!(self.own, Some(Member::Relay(_)))
    }

    fn charge_for_answer(&mut self, now: Time, member: Member, bytes: u64) {
        let seconds = bytes.div_ceil(self.tuning.relay.gossip.sync_bytes_a_second).max(1);
        self.charge(now, Ration::AnswerTo(member), seconds as u32);
    }
}
