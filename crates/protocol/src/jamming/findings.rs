//! Carries each office's findings to the observers, and sums them there.

use super::JammerWatch;
use super::dossier::MEMORY;
use crate::conversation::{Intake, Keys};
use crate::link_manager::LinkManager;
use crate::wire::{Findings, RelayFinding, ShareFaults};
use crate::{MAX_MEMBERS, Time};
use splitmesh_flow::Slot;
use splitmesh_roster::{OfficeId, Roster};
use std::collections::{BTreeMap, BTreeSet};

/// Findings are repeated ever more seldom, since nothing acknowledges them.
const FIRST_PAUSE: Time = Time::from_secs(15);
const LONGEST_PAUSE: Time = Time::from_secs(240);
const LOOK_GAP: Time = Time::from_secs(1);
/// Among many offices a few may be wrong or stolen at once, so each so many that report call for one more witness.
const OFFICES_PER_WITNESS: usize = 200;

#[derive(Default)]
pub(crate) struct FindingsDesk {
    /// By office and member, with when each came.
    heard: BTreeMap<(OfficeId, Option<u16>), (Time, Findings)>,
    told: Vec<RelayFinding>,
    pause: Time,
    next_report: Time,
    next_look: Time,
}

impl FindingsDesk {
    /// What to tell the observers now. It needs no timer, since the watch has one while it holds anything.
    pub fn take_report(&mut self, now: Time, watch: &JammerWatch) -> Option<Vec<RelayFinding>> {
        if now < self.next_look {
            return None;
        }
        self.next_look = now + LOOK_GAP;
        let findings = watch.findings(now);
        let jammers = |findings: &[RelayFinding]| {
            let accused = findings.iter().filter(|it| it.jams || it.spoils_mail_of.is_some());
            BTreeSet::from_iter(accused.map(|it| (it.slot, it.jams)))
        };
        let named = jammers(&findings);
        let is_worth_telling = !named.is_empty() || findings.iter().any(|it| !self.told.contains(it));
        self.pause = match named == jammers(&self.told) {
            false => FIRST_PAUSE,
            true if now < self.next_report || !is_worth_telling => return None,
            true => (self.pause * 4).clamp(FIRST_PAUSE, LONGEST_PAUSE),
        };
        (self.next_report, self.told) = (now + self.pause, findings.clone());
        Some(findings)
    }

    pub fn receive(
        &mut self,
        now: Time,
        links: &LinkManager,
        from: OfficeId,
        findings: Findings,
        watch: &mut JammerWatch,
    ) -> Intake {
        let Some(time) = links.network_time(now) else { return Intake::Useless };
        let of_office = (from, None)..=(from, Some(u16::MAX));
        self.heard.extract_if(of_office.clone(), |_, (at, _)| now >= *at + MEMORY).for_each(drop);
        let is_news = match self.heard.get(&(from, findings.member)) {
            Some((_, held)) => held.sent_at < findings.sent_at,
            None => self.heard.range(of_office).count() < MAX_MEMBERS,
        };
        if !is_news || time.as_secs().abs_diff(findings.sent_at) > LONGEST_PAUSE.as_secs() {
            return Intake::Useless;
        }
        watch.doubt(now, links.roster(), findings.relays.iter().filter(|it| it.jams).map(|it| it.slot));
        self.heard.insert((from, findings.member), (now, findings));
        Intake::Taken
    }

    pub fn heard(&self, now: Time) -> impl Iterator<Item = (OfficeId, Vec<RelayFinding>)> {
        let fresh = self.heard.iter().filter(move |(_, (at, _))| now < *at + MEMORY);
        fresh.map(|((office, _), (_, findings))| (*office, findings.relays.clone()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelayVerdict {
    /// As the offices tell it, with no proof.
    pub faults: ShareFaults,
    /// The offices that say that it jams.
    pub witnesses: BTreeSet<OfficeId>,
    pub is_suspect: bool,
}

/// An observer believes itself, and otherwise no one office.
pub fn verdicts(
    roster: &Roster,
    observer: OfficeId,
    reports: impl IntoIterator<Item = (OfficeId, Vec<RelayFinding>)>,
) -> BTreeMap<Slot, RelayVerdict> {
    let (mut verdicts, mut reporters) = (BTreeMap::<Slot, RelayVerdict>::new(), BTreeSet::new());
    let mut first_accusers = BTreeMap::new();
    let is_of_holder = |it: &RelayFinding| {
        roster.relay(it.slot).is_some_and(|relay| RelayFinding::holder_with(relay.key) == it.holder)
    };
    for (office, findings) in reports.into_iter().filter(|(office, _)| Keys::in_force(roster, *office).is_some()) {
        reporters.insert(office);
        for finding in findings.into_iter().filter(is_of_holder) {
            let verdict = verdicts.entry(finding.slot).or_default();
            verdict.faults += finding.faults;
            let is_second = |sender| *first_accusers.entry((finding.slot, office)).or_insert(sender) != sender;
            verdict.witnesses.extend((finding.jams || finding.spoils_mail_of.is_some_and(is_second)).then_some(office));
        }
    }
    let needed = 2 + reporters.len() / OFFICES_PER_WITNESS;
    for verdict in verdicts.values_mut() {
        verdict.is_suspect = verdict.witnesses.contains(&observer) || verdict.witnesses.len() >= needed;
    }
    verdicts
}
