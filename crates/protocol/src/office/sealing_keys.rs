//! Carries out the steps of an office's [`Keyring`](crate::mailbox::Keyring).

use super::Office;
use crate::job::{Job, Work};
use crate::links::backoff;
use crate::mailbox::{Review, Step};
use crate::store::{Command, SealingKeys};
use crate::{Task, Time};
use splitmesh_roster::OfficeId;

#[derive(Default)]
pub(super) struct KeyUpkeep {
    /// While a step is under way. One that fails is taken again.
    paused_until: Time,
    last_command: u64,
    ask_mailbox_at: Time,
    /// Since the keys last changed.
    asks: u32,
    /// When the mailbox was last asked, in network time, and the count of the last frame to it before that.
    asked: Option<(Time, u64)>,
    /// See [`Review::told_at`].
    told_at: Time,
    held_keys: Vec<u64>,
    may_renew_until: Time,
}

impl Office {
    /// Among members it falls to the one that hears from the mailbox.
    fn key_review(&self) -> Option<Review<'_>> {
        let (roster, network_time) = (self.roster(), self.links.network_time(self.now)?);
        let published = roster.named_mailbox(self.id());
        let is_own = published.map_or(self.owned.keeper_since().is_some(), |named| self.owned.holds(named.office()));
        (is_own && !self.is_stopping && !self.links.is_standing_down()).then_some(Review {
            roster,
            published,
            wants_mailbox: self.mailroom.wants_mailbox(),
            network_time,
            told_at: if published.is_some() { self.key_upkeep.told_at } else { network_time },
            held_keys: if published.is_some() { &self.key_upkeep.held_keys } else { &[] },
            may_renew: self.now < self.key_upkeep.may_renew_until,
            tuning: &self.tuning.office,
        })
    }

    /// It needs no timer of its own, since pings wake the office.
    pub(super) fn tend_sealing_keys(&mut self) {
        if self.now < self.key_upkeep.paused_until || self.lineage.highest_epoch.is_none() {
            return;
        }
        let Some(review) = self.key_review() else { return };
        let network_time = review.network_time;
        match self.mailroom.keyring().next_step(&review) {
            Some(Step::Draw) => self.tasks.push(Task::Work(Job { peer: self.id(), ticket: 0, work: Work::DrawSeed })),
            Some(Step::Store(keys)) if self.links.roster_is_confirmed() => self.store_sealing_keys(keys),
            Some(Step::Store(_)) => self.links.confirm_roster(self.now),
            Some(Step::AskMailbox) if self.now >= self.key_upkeep.ask_mailbox_at => {
                let (tuning, upkeep) = (&self.tuning.office, &mut self.key_upkeep);
                // A session's first ask is answered only by a challenge, and a shift may be short.
                upkeep.ask_mailbox_at = self.now + backoff(tuning.retry_pause, upkeep.asks, tuning.inquiry_pauses[0]);
                upkeep.asks += 1;
                if let Some(mailbox) = self.own_mailbox().filter(|mailbox| self.owned.holds(*mailbox)) {
                    self.key_upkeep.asked = Some((network_time, self.call(mailbox, |it, _| it.frames_sent())));
                }
                self.greet_mailbox();
            }
            Some(Step::AskMailbox) | None => {}
        }
        self.key_upkeep.paused_until = self.now + self.tuning.office.retry_pause;
    }

    pub(super) fn on_seed_drawn(&mut self, seed: [u8; 32]) {
        if let Some(review) = self.key_review()
            && matches!(self.mailroom.keyring().next_step(&review), Some(Step::Draw))
        {
            self.store_sealing_keys(self.mailroom.keyring().with_drawn(seed, &review));
        }
    }

    /// One at a time, or a disk that is stuck would gather them without end.
    fn store_sealing_keys(&mut self, keys: SealingKeys) {
        if self.key_upkeep.last_command <= self.tasks.durable() {
            self.events.apply(Command::SetSealingKeys(keys));
            self.handle_events(self.id());
            self.key_upkeep.last_command = self.tasks.issued();
            (self.key_upkeep.ask_mailbox_at, self.key_upkeep.asks) = (Time::ZERO, 0);
        }
    }

    /// A jammer can hold the mailbox's word back, so it is dated by the question that it answers.
    pub(super) fn on_held_keys(&mut self, held_keys: Vec<u64>, echoed: u64) {
        if let Some((asked_at, _)) = self.key_upkeep.asked.filter(|(_, count_before)| echoed > *count_before) {
            (self.key_upkeep.told_at, self.key_upkeep.held_keys) = (asked_at, held_keys);
        }
    }

    pub(super) fn on_no_parcel_awaited(&mut self, peer: OfficeId) {
        if self.own_mailbox() == Some(peer) {
            self.key_upkeep.may_renew_until = self.now + self.tuning.office.sealing_key_grace;
        }
    }
}
