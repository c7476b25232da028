//! Carries health reports to the fleet's observers. A report needs no session and gets no answer: the next one
//! makes up for one that is lost.

use crate::Time;
use crate::conversation::{Intake, Keys};
use crate::link_manager::LinkManager;
use crate::wire::{Frame, Health, Note, RelayFinding, Sealed};
use splitmesh_flow::{Lane, Slot};
use splitmesh_roster::{Identity, OfficeId, Roster};
use std::collections::BTreeMap;
use std::time::Duration;

/// Drawn afresh for each report, so jammers can hide an office only by luck.
const LANES: usize = 2;
/// A report from later than this would hide all true ones until then.
const MOST_AHEAD: Duration = Duration::from_secs(3600);

pub(crate) struct HealthReports {
    identity: Identity,
    id: OfficeId,
    latest: BTreeMap<OfficeId, Health>,
    /// Kept for each office that has reported, so that a forged report costs no key agreement.
    keys: BTreeMap<OfficeId, Keys>,
    /// What the driver's own clock read at a moment, for when too few relays tell the time.
    local_clock: Option<(Time, Duration)>,
    rng: fastrand::Rng,
}

impl HealthReports {
    pub fn new(identity: &Identity, id: OfficeId, seed: u64) -> Self {
        let (latest, keys, rng) = (BTreeMap::new(), BTreeMap::new(), fastrand::Rng::with_seed(seed));
        Self { identity: identity.clone(), id, latest, keys, local_clock: None, rng }
    }

    pub fn latest(&self) -> &BTreeMap<OfficeId, Health> {
        &self.latest
    }

    /// Returns whether it is from a later second than the one held. Any of the present key is later than a former key's.
    pub fn keep(&mut self, roster: &Roster, office: OfficeId, health: Health) -> bool {
        let rank = |it: &Health| (roster.office(office).is_some_and(|entry| it.is_of(entry)), it.sent_at);
        let (held, offered) = (self.latest.get(&office).map(rank), Some(rank(&health)));
        if held <= offered {
            self.latest.insert(office, health);
        }
        held < offered
    }

    /// Returns its cost on the uplink.
    pub fn send(&mut self, now: Time, links: &mut LinkManager, mut health: Health) -> usize {
        self.local_clock = Some((now, Duration::from_secs(health.sent_at)));
        health.sent_at = links.network_time(now).map_or(health.sent_at, |time| time.as_secs());
        health.reporter = Some(RelayFinding::holder_with(self.identity.public()));
        if links.roster().observers().any(|observer| observer == self.id) {
            self.latest.insert(self.id, health.clone());
        }
        self.tell_observers(now, links, &health)
    }

    /// All but this office. Returns the cost on the uplink.
    pub fn tell_observers(&mut self, now: Time, links: &mut LinkManager, note: &impl Note) -> usize {
        let mut cost = 0;
        for to in Vec::from_iter(links.roster().observers().filter(|observer| *observer != self.id)) {
            let Some(keys) = Keys::agree(&self.identity, links.roster(), self.id, to) else { continue };
            let body = note.seal(keys.sending());
            for lane in self.lanes_to(links, to) {
                cost += links.send(now, lane.first, to, Frame::Forward { to, via: lane.second, body: &body }.encode());
            }
        }
        cost
    }

    /// Through relays that the observer's card links it to: directly if this office has them too.
    fn lanes_to(&mut self, links: &LinkManager, observer: OfficeId) -> Vec<Lane> {
        let Some(entry) = links.roster().office(observer) else { return Vec::new() };
        let standing = links.fleet().standing(observer, &entry.card);
        let theirs = || links.fleet().ends().iter().map(|end| end.slot).filter(|slot| standing.has(*slot));
        let mut lanes = self.rng.choose_multiple(theirs().filter(|slot| links.is_live(*slot)).map(direct), LANES);
        for second in self.rng.choose_multiple(theirs().filter(|slot| !links.is_live(*slot)), LANES - lanes.len()) {
            lanes.extend(self.rng.choice(links.ends()).map(|end| Lane { first: end.slot, second: Some(second) }));
        }
        lanes
    }

    /// Opens a note that only an observer is sent.
    pub fn open<T: Note>(&mut self, links: &LinkManager, from: OfficeId, sealed: Sealed<T>) -> Result<T, Intake> {
        let roster = links.roster();
        if !roster.observers().any(|observer| observer == self.id) {
            return Err(Intake::Useless);
        }
        if self.keys.get(&from).is_none_or(|keys| Some(keys.theirs) != Keys::in_force(roster, from)) {
            self.keys.insert(from, Keys::agree(&self.identity, roster, self.id, from).ok_or(Intake::Useless)?);
        }
        sealed.open(self.keys[&from].receiving()).ok_or(Intake::BadTag)?.map_err(|_| Intake::Useless)
    }

    pub fn receive(&mut self, now: Time, links: &LinkManager, from: OfficeId, sealed: Sealed<Health>) -> Intake {
        let health = match self.open(links, from, sealed) {
            Ok(health) => Health { reporter: Some(RelayFinding::holder_with(self.keys[&from].theirs)), ..health },
            Err(intake) => return intake,
        };
        let local_time = self.local_clock.map(|(at, time)| time + now.saturating_sub(at));
        let latest_allowed = links.network_time(now).or(local_time).map_or(0, |time| (time + MOST_AHEAD).as_secs());
        let is_news = health.sent_at <= latest_allowed && self.keep(links.roster(), from, health);
        if is_news { Intake::Taken } else { Intake::Useless }
    }
}

fn direct(first: Slot) -> Lane {
    Lane { first, second: None }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link_manager::LinkConfig;
    use crate::wire::{Body, tag_key};
    use splitmesh_roster::founding::{self, Blueprint, Founded};
    use std::sync::Arc;

    const OBSERVER: OfficeId = OfficeId(0);
    const FIELD: OfficeId = OfficeId(1);
    const NOW_S: u64 = 1_800_000_000;

    fn health(sent_at: u64) -> Health {
        let (version, undelivered, uncollected, disk_free_bytes) = ("0.3.0".into(), 100_000, 100_000, 1 << 40);
        Health {
            sent_at,
            version,
            undelivered,
            oldest_waiting_s: 86_400,
            uncollected,
            safe_plan: true,
            disk_free_bytes,
            disk_full: false,
            disk_failing: false,
            budget_spent: Some(false),
            operators_to_spare: Some(4),
            waits: None,
            backlogs: None,
            settings: None,
            reporter: None,
        }
    }

    /// Which report an office holds of `FIELD` after these arrive in its name, each sealed by the office with it.
    fn kept(network: &Founded, arrivals: &[(OfficeId, Health)]) -> Option<u64> {
        let (identity, roster, now) = (&network.offices[0], &network.roster, Time::ZERO);
        let mut links =
            LinkManager::new(now, OBSERVER, identity, roster.clone(), LinkConfig::default(), Arc::default(), 1);
        let mut reports = HealthReports::new(identity, OBSERVER, 1);
        reports.send(now, &mut links, health(NOW_S));
        for (sealer, health) in arrivals {
            let secret = network.offices[sealer.0 as usize].agree(roster.office(OBSERVER).unwrap().key).unwrap();
            let body = health.seal(&tag_key(&secret, roster.network(), FIELD, OBSERVER));
            assert!(body.len() < 100, "{}", body.len());
            let Ok(Body::Health(sealed)) = Body::parse(&body) else { panic!("it is another kind of body") };
            reports.receive(now, &links, FIELD, sealed);
        }
        reports.latest().get(&FIELD).map(|health| health.sent_at)
    }

    #[test]
    fn only_an_observer_keeps_a_report_and_only_an_offices_own_latest() {
        let mut network = Founded::new(&Blueprint::uniform(3, 3, 3), founding::Keys::Seeded(1)).unwrap();
        let (old, new) = ((FIELD, health(NOW_S - 900)), (FIELD, health(NOW_S)));
        assert_eq!(kept(&network, std::slice::from_ref(&new)), None);
        network.roster.apply_all(&network.roster.sign_observer(&network.delegate, OBSERVER, true).unwrap()).unwrap();

        assert_eq!(kept(&network, &[old.clone(), new.clone(), old.clone()]), Some(NOW_S));
        let forged = (OfficeId(2), health(NOW_S));
        let from_the_future = (FIELD, health(NOW_S + 86_400));
        let with_escapes = (FIELD, Health { version: "\u{1b}[2J".into(), ..health(NOW_S) });
        assert_eq!(kept(&network, &[old, forged, from_the_future, with_escapes]), Some(NOW_S - 900));
        network.revoke(FIELD).unwrap();
        assert_eq!(kept(&network, &[new]), None);
    }
}
