//! Finds out which relays jam. It only tells people: no plan, link or vote depends on it.
//!
//! [`samples`] of real mail raise doubts, each relay's [`dossier`] weighs them and has it tried with echoes,
//! [`queries`] rule out the senders' links, and [`findings`] go to the observers.
//! Only lanes of one relay count, since on any other either relay may be at fault.

mod dossier;
mod findings;
mod queries;
mod samples;
mod short_links;

pub(crate) use findings::FindingsDesk;
pub use findings::{RelayVerdict, verdicts};
pub(crate) use samples::Samples;

use crate::Time;
use crate::conversation::{Intake, Keys};
use crate::link_manager::{LinkManager, Purpose};
use crate::pacer::bytes_in;
use crate::wire::{Echo, Findings, Frame, Note, RelayFinding, Sealed, Sequel, Waybill};
use dossier::{Dossier, ECHOES, Outcome};
use queries::{Listing, Queries};
use samples::LONGEST_WAYBILL;
use splitmesh_flow::{Lane, Slot};
use splitmesh_roster::{OfficeId, Roster};
use splitmesh_sharing::TagKey;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Between rounds of trials.
const ROUND: Time = Time::from_secs(5);
/// Trials take at most one part in so many of the office's link, whoever raises doubts.
const LINK_PARTS: u32 = 100;
/// The echoes and the ping, with their headers.
const TRIAL_BYTES: usize = 700;
const MOST_TRIALS: usize = 24;

pub(crate) struct JammerWatch {
    pub samples: Samples,
    queries: Queries,
    /// Only for relays that something has lately been held against.
    dossiers: BTreeMap<Slot, Dossier>,
    /// This office's with itself, from its first trial on.
    keys: Option<Keys>,
    next_round: Time,
    next_review: Time,
    rng: fastrand::Rng,
}

impl JammerWatch {
    pub fn new(seed: u64) -> Self {
        let (samples, queries, dossiers, keys, next_round, next_review) = Default::default();
        Self { samples, queries, dossiers, keys, next_round, next_review, rng: fastrand::Rng::with_seed(seed) }
    }

    fn dossier(&mut self, roster: &Roster, slot: Slot) -> Option<&mut Dossier> {
        let holder = roster.relay(slot)?.key;
        Some(self.dossiers.entry(slot).or_insert_with(|| Dossier::new(holder))).filter(|it| it.holder == holder)
    }

    /// Has these relays tried. Anyone's word will do for that.
    pub fn doubt(&mut self, now: Time, roster: &Roster, slots: impl IntoIterator<Item = Slot>) {
        for slot in slots {
            self.dossier(roster, slot).into_iter().for_each(|dossier| dossier.doubt(now));
        }
    }

    pub fn on_bad_tag(&mut self, now: Time, links: &LinkManager, from: OfficeId, back: Lane) {
        let is_own = from == links.office();
        if back.second.is_none()
            && (is_own || links.knows_this_key(now, from))
            && let Some(dossier) = self.dossier(links.roster(), back.first)
        {
            if is_own { dossier.on_proof(now) } else { dossier.note(now, from, Outcome::Bad) }
        }
    }

    pub fn on_echo(
        &mut self,
        now: Time,
        links: &LinkManager,
        from: OfficeId,
        back: Lane,
        echo: Sealed<Echo>,
    ) -> Intake {
        let keys = self.keys.as_ref().filter(|_| from == links.office() && back.second.is_none());
        let Some(keys) = keys else { return Intake::Useless };
        let Some(Ok(echo)) = echo.open(keys.receiving()) else { return Intake::BadTag };
        let is_first = self.dossiers.get_mut(&back.first).is_some_and(|dossier| dossier.on_echo(now, echo));
        if is_first { Intake::Spare } else { Intake::Useless }
    }

    pub fn on_waybill(
        &mut self,
        now: Time,
        links: &mut LinkManager,
        from: OfficeId,
        back: Lane,
        sealed: Sealed<Waybill>,
    ) -> Intake {
        if !self.samples.admits(now, from, back, &sealed, links.jammers()) {
            return Intake::Useless;
        }
        let for_sequel = || Some(self.queries.awaits(now, from).then(|| keys_with(links, from))??.receiving().clone());
        let Some(key) = self.samples.key_of(from).cloned().or_else(for_sequel) else { return Intake::Spare };
        let Some(opened) = sealed.open(&key) else { return Intake::BadTag };
        let Ok(waybill) = opened else { return Intake::Useless };
        match waybill.sequel {
            None => {
                if let Some(mut missing) = self.samples.on_waybill(from, back.first, waybill) {
                    missing.slots.retain(|slot| self.dossiers.get(slot).is_some_and(|it| it.is_judged_by_mail(now)));
                    self.queries.unsent.extend(Some(missing).filter(|it| !it.slots.is_empty()));
                }
            }
            Some(Sequel::Query) => self.queries.on_query(now, links, from, back.first, &waybill),
            Some(Sequel::Answer) => {
                self.samples.on_answer(from, waybill.transfer, self.queries.on_answer(from, &waybill))
            }
        }
        Intake::Spare
    }

    fn judge_samples(&mut self, now: Time, links: &LinkManager) {
        for (from, slot, outcome, was_reached) in self.samples.judge(now, links) {
            if (outcome != Outcome::Prompt || self.dossiers.contains_key(&slot))
                && let Some(dossier) = self.dossier(links.roster(), slot)
            {
                dossier.note(now, from, outcome);
                if outcome == Outcome::Missing && was_reached {
                    dossier.count_share(now, from, true);
                }
            }
        }
    }

    /// Returns the bytes that it has sent.
    fn exchange_waybills(&mut self, now: Time, links: &mut LinkManager, may_send: bool) -> usize {
        self.judge_samples(now, links);
        let queries = std::mem::take(&mut self.queries.unsent).into_iter().map(|it| (it, Sequel::Query));
        self.samples.short_links.follow(now, links);
        let answers = self
            .queries
            .take_answers(now, links, &mut self.samples.short_links)
            .into_iter()
            .map(|it| (it, Sequel::Answer));
        let mut sent = 0;
        if let Some((listing, key)) = self.samples.take_waybill(now, links, &mut self.rng).filter(|_| may_send) {
            sent += self.send_waybill(now, links, listing, None, &key);
        }
        for (listing, sequel) in queries.chain(answers).filter(|_| may_send) {
            if let Some(keys) = keys_with(links, listing.peer) {
                sent += self.send_waybill(now, links, listing, Some(sequel), keys.sending());
            }
        }
        sent
    }

    fn send_waybill(
        &mut self,
        now: Time,
        links: &mut LinkManager,
        listing: Listing,
        sequel: Option<Sequel>,
        key: &TagKey,
    ) -> usize {
        let body = Waybill::new(listing.transfer, &listing.slots, sequel).seal(key);
        let may_go = body.len() <= LONGEST_WAYBILL && links.affords(now, Purpose::Surveying, 1);
        let sent = if may_go { send(now, links, listing.through, listing.peer, &body) } else { 0 };
        if sequel != Some(Sequel::Answer) {
            self.queries.on_sent(now, listing, sequel.is_some());
        }
        sent
    }

    /// Returns the bytes that it has sent.
    pub fn advance(&mut self, now: Time, links: &mut LinkManager, may_send: bool) -> usize {
        let repeaters = self.samples.take_repeaters();
        self.doubt(now, links.roster(), repeaters);
        let mut sent = self.exchange_waybills(now, links, may_send);
        if now >= self.next_review && !self.dossiers.is_empty() {
            self.dossiers.retain(|slot, dossier| dossier.review(now, *slot, links));
            if now >= self.next_round {
                self.next_round = now + ROUND;
                sent += if may_send { self.begin_trials(now, links) } else { 0 };
            }
            self.next_review = self.dossiers.values().map(Dossier::due).fold(self.next_round, Time::min);
        }
        sent
    }

    pub fn due(&self) -> Time {
        self.samples.due().min(self.queries.due()).min(if self.dossiers.is_empty() {
            Time::MAX
        } else {
            self.next_review
        })
    }

    fn begin_trials(&mut self, now: Time, links: &mut LinkManager) -> usize {
        let waiting = self.dossiers.iter_mut();
        let waiting =
            waiting.filter_map(|(slot, it)| Some((it.place_in_line(now)?, *slot, links.calm_link(*slot)?, it)));
        let mut waiting = Vec::from_iter(waiting);
        waiting.sort_by_key(|(place, ..)| *place);
        let rate = links.uplink().kbit_s().into_iter().chain(links.downlink_kbit_s()).min();
        let affordable = rate.map_or(MOST_TRIALS, |kbit_s| bytes_in(ROUND / LINK_PARTS, kbit_s) / TRIAL_BYTES);
        let (own, mut sent) = (links.office(), 0);
        for (_, slot, link, dossier) in waiting.into_iter().take(affordable.clamp(1, MOST_TRIALS)) {
            if !links.affords(now, Purpose::Surveying, ECHOES + 1) {
                break;
            }
            self.keys = self.keys.take().or_else(|| keys_with(links, own));
            let Some(keys) = &self.keys else { break };
            let echoes: [Echo; ECHOES] = std::array::from_fn(|_| Echo(self.rng.u64(..)));
            sent += echoes.iter().map(|echo| send(now, links, slot, own, &echo.seal(keys.sending()))).sum::<usize>();
            links.ping(now, slot);
            dossier.begin_trial(now, link, echoes);
        }
        sent
    }

    pub fn jammers(&self, now: Time) -> impl Iterator<Item = Slot> {
        self.dossiers.iter().filter(move |(_, dossier)| dossier.jams(now)).map(|(slot, _)| *slot)
    }

    /// The worst first.
    pub fn findings(&self, now: Time) -> Vec<RelayFinding> {
        let all = self.dossiers.iter().map(|(&slot, dossier)| RelayFinding {
            slot,
            holder: RelayFinding::holder_with(dossier.holder),
            faults: dossier.faults,
            jams: dossier.jams(now),
            spoils_mail_of: dossier.spoils_mail_of(now).map(|sender| sender.0),
        });
        let mut findings = Vec::from_iter(all.filter(|it| it.jams || it.faults.total() > 0));
        findings.sort_by_key(|it| Reverse((it.jams, it.spoils_mail_of.is_some(), it.faults.total())));
        findings.truncate(Findings::MAX_RELAYS);
        findings
    }
}

fn keys_with(links: &LinkManager, peer: OfficeId) -> Option<Keys> {
    Keys::agree(links.identity(), links.roster(), links.office(), peer)
}

fn send(now: Time, links: &mut LinkManager, slot: Slot, to: OfficeId, body: &[u8]) -> usize {
    links.send(now, slot, to, Frame::Forward { to, via: None, body }.encode())
}
