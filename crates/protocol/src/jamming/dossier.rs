//! What one office holds against one relay, and whether that proves anything.
//!
//! A fault in mail may be the sender's, or a link's. So it leads to a trial: the office sends itself echoes through the
//! relay, and a ping behind them. If the pong is prompt the link is sound, and only the relay can have kept the echoes.

use crate::link_manager::LinkManager;
use crate::wire::{Echo, ShareFaults};
use crate::{LinkId, Time};
use splitmesh_flow::Slot;
use splitmesh_roster::{OfficeId, PublicKey};
use std::collections::VecDeque;

/// In one trial. A relay that spoils a third of its frames fails four trials in five.
pub const ECHOES: usize = 4;
const ECHOES_REMEMBERED: usize = 8 * ECHOES;
const PONG_WITHIN: Time = Time::from_secs(2);
const ECHOES_WITHIN: Time = Time::from_secs(4);
/// By how many the failed trials must outnumber the passed ones.
const STRIKES: u8 = 3;
/// A relay that has passed is left alone for so long, and a doubt lapses in as long.
const REST: Time = Time::from_secs(60);
/// How long a fault or a proof is held against a relay.
pub const MEMORY: Time = Time::from_secs(600);

/// A relay may spare echoes and jam mail. It is then judged by its last spells of mail.
const SPELL: Time = Time::from_secs(10);
const SPELLS: usize = 18;
const BAD_SPELLS: usize = 6;
/// Longer than an honest relay sheds frames for a link that is blocked.
const BAD_FOR: Time = Time::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Prompt,
    Late,
    Missing,
    Bad,
}

struct Trial {
    link: LinkId,
    has_pong: bool,
}

struct Spell {
    begun_at: Time,
    shares: u32,
    spoilt: u32,
    /// The first two whose shares were spoilt.
    senders: Vec<OfficeId>,
}

pub struct Dossier {
    pub holder: PublicKey,
    pub faults: ShareFaults,
    doubted_at: Time,
    tried_at: Option<Time>,
    trial: Option<Trial>,
    /// With whether each has come back. The newest are last.
    echoes: VecDeque<(Echo, bool)>,
    strikes: u8,
    proved_at: Option<Time>,
    /// `None` unless the last trial showed that the link is sound.
    spells: Option<VecDeque<Spell>>,
}

impl Dossier {
    pub fn new(holder: PublicKey) -> Self {
        let (faults, doubted_at, tried_at, trial, echoes, strikes, proved_at, spells) = Default::default();
        Self { holder, faults, doubted_at, tried_at, trial, echoes, strikes, proved_at, spells }
    }

    pub fn doubt(&mut self, now: Time) {
        self.doubted_at = now;
    }

    pub fn note(&mut self, now: Time, sender: OfficeId, outcome: Outcome) {
        let [missing, late, bad] = [Outcome::Missing, Outcome::Late, Outcome::Bad].map(|it| u32::from(it == outcome));
        self.faults += ShareFaults { missing, late, bad };
        if outcome != Outcome::Prompt {
            self.doubt(now);
        }
        // A link that loses packets makes shares late, but never changes one. A missing one waits for its sender's answer.
        if outcome != Outcome::Missing {
            self.count_share(now, sender, outcome == Outcome::Bad);
        }
    }

    pub fn is_judged_by_mail(&self, now: Time) -> bool {
        self.spells.is_some() && !self.is_proved(now)
    }

    pub fn count_share(&mut self, now: Time, sender: OfficeId, is_spoilt: bool) {
        let Some(spells) = &mut self.spells else { return };
        let running = spells.pop_back_if(|spell| now < spell.begun_at + SPELL);
        let mut spell = running.unwrap_or(Spell { begun_at: now, shares: 0, spoilt: 0, senders: Vec::new() });
        (spell.shares, spell.spoilt) = (spell.shares.saturating_add(1), spell.spoilt.saturating_add(is_spoilt.into()));
        if is_spoilt && spell.senders.len() < 2 && !spell.senders.contains(&sender) {
            spell.senders.push(sender);
        }
        spells.push_back(spell);
        spells.drain(..spells.len().saturating_sub(SPELLS));
    }

    /// It has forged, altered or repeated a frame of this office to itself.
    pub fn on_proof(&mut self, now: Time) {
        self.faults += ShareFaults { bad: 1, ..ShareFaults::default() };
        self.proved_at = Some(now);
    }

    /// The least goes first. `None` if it needs no trial.
    pub fn place_in_line(&self, now: Time) -> Option<(bool, Option<Time>)> {
        let is_resting =
            self.tried_at.is_some_and(|at| now < at + REST) || self.proved_at.is_some_and(|at| now < at + MEMORY / 2);
        let is_wanted = self.strikes > 0 || now < self.doubted_at + REST && !is_resting;
        (is_wanted && self.trial.is_none()).then_some((self.strikes == 0, self.tried_at))
    }

    pub fn begin_trial(&mut self, now: Time, link: LinkId, echoes: [Echo; ECHOES]) {
        (self.tried_at, self.trial) = (Some(now), Some(Trial { link, has_pong: false }));
        self.echoes.extend(echoes.map(|echo| (echo, false)));
        self.echoes.drain(..self.echoes.len().saturating_sub(ECHOES_REMEMBERED));
    }

    /// Returns whether it was awaited.
    pub fn on_echo(&mut self, now: Time, echo: Echo) -> bool {
        let Some((_, is_back)) = self.echoes.iter_mut().find(|(sent, _)| *sent == echo) else { return false };
        let is_repeat = std::mem::replace(is_back, true);
        if is_repeat {
            self.on_proof(now);
        }
        !is_repeat
    }

    pub fn due(&self) -> Time {
        let running = self.trial.as_ref().zip(self.tried_at);
        running.map_or(Time::MAX, |(trial, at)| at + if trial.has_pong { ECHOES_WITHIN } else { PONG_WITHIN })
    }

    /// Returns whether it is still worth keeping.
    pub fn review(&mut self, now: Time, slot: Slot, links: &LinkManager) -> bool {
        let is_due = now >= self.due();
        if let Some(trial) = self.trial.take_if(|_| is_due) {
            let is_link_sound = trial.has_pong || links.calm_link(slot) == Some(trial.link);
            if !is_link_sound || links.downlink_queue(now) > PONG_WITHIN / 2 {
                (self.strikes, self.spells) = (0, None);
            } else if trial.has_pong {
                self.end_trial(now);
            } else {
                self.trial = Some(Trial { has_pong: true, ..trial });
            }
        }
        let is_held = links.roster().relay(slot).is_some_and(|relay| relay.key == self.holder);
        is_held && now < self.doubted_at.max(self.proved_at.unwrap_or_default()) + MEMORY
    }

    fn end_trial(&mut self, now: Time) {
        self.spells.get_or_insert_default();
        let has_passed = self.echoes.iter().rev().take(ECHOES).all(|(_, is_back)| *is_back);
        self.strikes = if has_passed { self.strikes.saturating_sub(1) } else { self.strikes + 1 };
        if self.strikes == STRIKES {
            (self.strikes, self.proved_at) = (0, Some(now));
        }
    }

    pub fn jams(&self, now: Time) -> bool {
        self.is_proved(now) || self.spoils_mail(now)
    }

    fn is_proved(&self, now: Time) -> bool {
        self.proved_at.is_some_and(|at| now < at + MEMORY)
    }

    fn bad_spells(&self, now: Time) -> impl Iterator<Item = &Spell> {
        let is_bad = move |spell: &&Spell| spell.spoilt >= spell.shares.div_ceil(2) && now < spell.begun_at + MEMORY;
        self.spells.iter().flatten().filter(is_bad)
    }

    fn accusers(&self, now: Time) -> impl Iterator<Item = OfficeId> {
        self.bad_spells(now).flat_map(|spell| spell.senders.iter().copied())
    }

    fn is_convicted_by(&self, now: Time, counts: impl Fn(&OfficeId) -> bool) -> bool {
        let spells = self.bad_spells(now).filter(|spell| spell.senders.iter().any(&counts));
        let times = Vec::from_iter(spells.map(|spell| spell.begun_at));
        times.len() >= BAD_SPELLS && times[times.len() - 1] >= times[0] + BAD_FOR
    }

    /// Whichever one sender is left out.
    fn spoils_mail(&self, now: Time) -> bool {
        self.accusers(now).next().is_some()
            && self.accusers(now).all(|liar| self.is_convicted_by(now, |sender| *sender != liar))
    }

    pub fn spoils_mail_of(&self, now: Time) -> Option<OfficeId> {
        self.accusers(now).filter(|only| self.is_convicted_by(now, |sender| sender == only)).min()
    }
}
