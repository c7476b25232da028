//! Random histories with restored signers, rotations on old files and thieves. Any order gives one roster.

use super::*;
use crate::Choice;
use crate::list::delta::Ending;
use crate::update::Kind;
use std::collections::{BTreeMap, BTreeSet};

const SIGNERS: [Signer; 2] = [Signer::Delegate, Signer::Operator(OperatorId(0))];

/// A signing key with the roster that its holder has.
#[derive(Clone)]
struct Folder {
    key: Identity,
    roster: Roster,
    is_thiefs: bool,
}

struct History {
    rng: fastrand::Rng,
    /// Its roster is the one that is published.
    net: Founded,
    start: Roster,
    /// Backups and retired keys too.
    folders: Vec<Folder>,
    exports: Vec<Roster>,
    updates: Vec<Update>,
    /// Those whose voiding was published, and that the root has not brought back.
    void: BTreeSet<PublicKey>,
    reached: BTreeSet<&'static str>,
    /// Revocations of versions up to 0.5 have no stamp.
    is_stamping: bool,
}

fn in_force(roster: &Roster) -> BTreeSet<PublicKey> {
    let offices = roster.offices().filter(|(_, office)| !office.revoked).map(|(_, office)| office.key);
    offices.chain(roster.relays().map(|(_, relay)| relay.key)).collect()
}

impl History {
    /// Each seed with stamps and without.
    fn all(seeds: std::ops::Range<u64>, steps: usize) -> impl Iterator<Item = (u64, Self)> {
        seeds.flat_map(move |seed| [false, true].map(|is_stamping| (seed, Self::new(seed, steps, is_stamping))))
    }

    fn new(seed: u64, steps: usize, is_stamping: bool) -> Self {
        let net = Founded::new(&Blueprint::uniform(2, 6, 3), Keys::Seeded(seed)).unwrap();
        let start = net.roster.clone();
        let folder = |key: &Identity| Folder { key: key.clone(), roster: start.clone(), is_thiefs: false };
        let (folders, exports) = (vec![folder(&net.delegate), folder(&net.operators[0])], vec![start.clone()]);
        let (rng, void, reached) = (fastrand::Rng::with_seed(seed), BTreeSet::new(), BTreeSet::new());
        let mut history = Self { rng, net, start, folders, exports, updates: Vec::new(), void, reached, is_stamping };
        (0..steps).for_each(|_| history.step());
        history
    }

    fn new_key(&mut self) -> Identity {
        Identity::from_seed(std::array::from_fn(|_| self.rng.u8(..)))
    }

    fn step(&mut self) {
        // Mostly one of the latest.
        let at = self.rng.usize(..self.folders.len()).max(self.rng.usize(..self.folders.len()));
        match self.rng.u8(..20) {
            0 | 1 => self.folders.push(Folder { is_thiefs: self.rng.bool(), ..self.folders[at].clone() }),
            2 => self.exports.push(self.net.roster.clone()),
            3 | 4 => self.rotate(),
            5 | 6 => self.take_over(at),
            7 => _ = self.folders[at].roster.apply_all(&everything(&self.net.roster)),
            8 => {
                let (office, links) = (&self.net.offices[self.rng.usize(..3)], self.rng.u16(1..));
                self.publish(self.net.roster.sign_card(office, card_with(links)).into_iter().collect());
            }
            _ => self.sign(at),
        }
    }

    fn publish(&mut self, updates: Vec<Update>) {
        self.net.roster.apply_all(&updates).unwrap();
        self.updates.extend(updates);
        assert!(in_force(&self.net.roster).is_disjoint(&self.void), "a key is back");
    }

    fn sign(&mut self, at: usize) {
        let Folder { key, roster, is_thiefs } = self.folders[at].clone();
        let (new_key, slot) = (self.new_key(), slot(0, self.rng.u16(..3)));
        let id = self.rng.choice(Vec::from_iter(roster.offices().map(|(id, _)| id))).unwrap();
        let office = roster.enrolled_office(id).unwrap().clone();
        let name = format!("name-{}", self.rng.u32(..));
        let stamp = Stamp(*new_key.public().0.first_chunk().unwrap());
        let one = |id, entry| roster.sign_offices(&key, [(id, entry)].into());
        let signed = match (roster.signer_with(key.public()), self.rng.u8(..6)) {
            (None, _) => return,
            (Some(Signer::Delegate), _) if is_thiefs => Ok(self.forge(&key, &roster)),
            (Some(Signer::Delegate), 0) if self.is_stamping => one(id, roster.revocation_of(id, stamp).unwrap()),
            (Some(Signer::Delegate), 0) => one(id, roster.entry_for(id, None).unwrap()),
            (Some(Signer::Delegate), 1 | 2) => one(id, roster.entry_for(id, Some(new_key.public())).unwrap()),
            (Some(Signer::Delegate), 3) => one(id, OfficeEntry { name, ..office }),
            (Some(Signer::Delegate), 4) => roster.sign_observer(&key, id, self.rng.bool()),
            (Some(Signer::Delegate), _) => {
                one(roster.next_office_id(), OfficeEntry::new(name, new_key.public(), office.card))
            }
            (_, 0 | 1) => roster.sign_vacancy(&key, slot).map(|update| vec![update]),
            (_, _) => roster.sign_relay(&key, enrolment(&roster, &new_key, slot)).map(|update| vec![update]),
        };
        let updates = signed.unwrap();
        self.folders[at].roster.apply_all(&updates).unwrap();
        if self.rng.u8(..4) == 0 {
            return self.updates.extend(updates);
        }
        let before = self.net.roster.clone();
        self.publish(updates.clone());
        if !is_thiefs {
            let is_taken = |key: &PublicKey| self.net.roster.is_void(*key) && !before.is_void(*key);
            self.void.extend(self.net.roster.void_keys().filter(is_taken));
            let replaced = before.relay(slot).filter(|was| self.net.roster.relay(slot) != Some(*was));
            self.void.extend(replaced.filter(|was| roster.relay(slot) == Some(*was)).map(|was| was.key));
        }
    }

    /// Any keys that have been seen, in any entries, with none of the signing tool's checks.
    fn forge(&mut self, key: &Identity, roster: &Roster) -> Vec<Update> {
        let mut keys =
            Vec::from_iter(in_force(&self.start).into_iter().filter(|key| self.start.slots_of(*key).count() == 0));
        keys.extend(self.void.iter().filter(|key| self.net.roster.is_void(**key)));
        keys.push(self.new_key().public());
        let mut entries = BTreeMap::new();
        for _ in 0..self.rng.u8(1..4) {
            let former_keys = (0..self.rng.u8(..3)).map(|_| *self.rng.choice(&keys).unwrap()).collect();
            let entry = OfficeEntry::new(
                format!("forged-{}", self.rng.u32(..)),
                *self.rng.choice(&keys).unwrap(),
                Card::default(),
            );
            entries.insert(self.rng.u32(..6), OfficeEntry { revoked: self.rng.u8(..4) == 0, former_keys, ..entry });
        }
        let deltas = roster.pen(&roster.offices, key, Signer::Delegate).unwrap().sign(entries, Ending::Open).unwrap();
        deltas.into_iter().map(Kind::Offices).map(Update::new).collect()
    }

    /// The root drafts on any export that has its last charter.
    fn rotate(&mut self) {
        let (signer, key) = (SIGNERS[self.rng.usize(..2)], self.new_key());
        let is_current = |export: &&Roster| export.charter() == self.net.roster.charter();
        let file = self.rng.choice(Vec::from_iter(self.exports.iter().filter(is_current))).unwrap().clone();
        let trusted = self.rng.choice(&self.exports).unwrap().clone();
        let named = trusted.offices().take(usize::from(signer == Signer::Delegate && self.rng.bool())).map(|it| it.1);
        let (names, named_keys): (Vec<_>, Vec<_>) = named.map(|office| (office.name.clone(), office.key)).unzip();
        let is_theft = self.rng.bool();
        let undoing = if is_theft { theft(&trusted, &names) } else { ROUTINE };
        let Ok(updates) = rotation(&self.net, &file, (signer, &key), undoing) else { return };
        self.void.retain(|key| !is_theft || !named_keys.contains(key));
        self.reached.insert(if is_theft { "theft" } else { "rotation" });
        let mut roster = file;
        roster.apply_all(&updates).unwrap();
        self.exports.push(roster.clone());
        self.folders.push(Folder { key, roster, is_thiefs: false });
        self.publish(updates.clone());
        let closings = self.net.roster.closings_due(&updates, &self.net.offices[0]);
        self.reached.insert(if closings.is_empty() { "open" } else { "closed by the root" });
        self.publish(closings);
    }

    fn take_over(&mut self, at: usize) {
        let (Folder { key, mut roster, is_thiefs }, has_office) = (self.folders[at].clone(), self.rng.bool());
        if has_office {
            roster.apply_all(&everything(&self.net.roster)).unwrap();
        }
        let (Ok(adoptions), false) = (adopting_all(&roster, &key, &[]), is_thiefs) else { return };
        self.reached.extend((!adoptions.is_empty()).then_some("adopted"));
        roster.apply_all(&adoptions).unwrap();
        assert_eq!(adopting_all(&roster, &key, &[]).unwrap(), [], "one round adopts all");
        self.updates.extend(adoptions);
        if has_office {
            let closing = roster.sign_closing(&key, Choice::default()).unwrap();
            self.reached.extend((!closing.is_empty()).then_some("closed by the new key"));
            roster.apply_all(&closing).unwrap();
            self.publish(everything(&roster));
        }
        self.folders[at].roster = roster;
    }

    fn distinct_updates(&self) -> Vec<Update> {
        let (mut seen, known) = (BTreeSet::new(), everything(&self.start));
        let is_first = |update: &&Update| !known.contains(update) && seen.insert(identity::encode(update));
        self.updates.iter().filter(is_first).cloned().collect()
    }
}

/// As a node does, which fetches again what came too early.
fn offered(mut node: Roster, mut waiting: Vec<Update>) -> Roster {
    loop {
        let before = waiting.len();
        waiting.retain(|update| match node.apply(update) {
            Err(error) if !error.is_outdated() => error.is_gap() || panic!("{error}"),
            _ => false,
        });
        if waiting.len() == before {
            return node;
        }
    }
}

/// A card ends whenever its key is out of force, and is fetched again.
fn with_cards_last(start: &Roster, updates: &[Update]) -> Roster {
    let cards = updates.iter().filter(|update| matches!(update.signer(), Signer::Office(_)));
    offered(offered(start.clone(), updates.to_vec()), cards.cloned().collect())
}

#[test]
fn any_order_of_the_same_statements_gives_one_roster_and_no_key_back() {
    let mut reached = BTreeSet::new();
    for (seed, mut history) in History::all(0..150, 60) {
        let mut updates = history.distinct_updates();
        let whole = with_cards_last(&history.start, &updates);
        assert!(in_force(&whole).is_disjoint(&history.void), "seed {seed}");
        assert_same(&file::decode_own(&file::export(&whole)).unwrap(), &whole);
        for _ in 0..3 {
            history.rng.shuffle(&mut updates);
            let node = with_cards_last(&history.start, &updates);
            assert_same(&node, &whole);
            assert!(file::export(&node) == file::export(&whole), "seed {seed}");
        }
        reached.extend(history.reached.into_iter().chain(whole.disputes().map(|_| "dispute")));
    }
    assert_eq!(reached.len(), 7, "{reached:?}");
}

#[test]
fn every_order_of_a_short_history_gives_one_roster() {
    fn each_order(node: &Roster, early: Vec<Update>, rest: &[Update], whole: &Roster) {
        if rest.is_empty() {
            assert_same(&offered(node.clone(), early.clone()), whole);
        }
        for (at, update) in rest.iter().enumerate() {
            let (mut node, mut early) = (node.clone(), early.clone());
            early.extend(node.apply(update).is_err_and(|error| error.is_gap()).then(|| update.clone()));
            each_order(&node, early, &[&rest[..at], &rest[at + 1..]].concat(), whole);
        }
    }
    for (_, history) in History::all(1_000..1_030, 12) {
        let is_listed = |it: &Update| !matches!(it.kind, Kind::Card(_) | Kind::HeldBack(_));
        let updates: Vec<_> = history.distinct_updates().into_iter().filter(is_listed).collect();
        let (earlier, last) = updates.split_at(updates.len().saturating_sub(5));
        let start = offered(history.start, earlier.to_vec());
        each_order(&start, Vec::new(), last, &offered(start.clone(), last.to_vec()));
    }
}

#[test]
fn two_copies_that_hold_any_parts_come_level_by_exchanging_versions() {
    for (seed, mut history) in History::all(2_000..2_100, 60) {
        let updates = history.distinct_updates();
        let [mut a, mut b] = [(); 2].map(|()| {
            offered(history.start.clone(), updates.iter().filter(|_| history.rng.u8(..5) > 0).cloned().collect())
        });
        let whole = with_cards_last(&a, &[everything(&b), everything(&a)].concat());
        for _ in 0..4 {
            a = offered(a.clone(), b.updates_since(&a.versions()));
            b = offered(b.clone(), a.updates_since(&b.versions()));
        }
        assert_same(&a, &b);
        assert!(a.has_same_lists(whole.digest()) && a.updates_since(&b.versions()).is_empty(), "seed {seed}");
    }
}

#[test]
fn an_update_changes_no_key_that_it_says_it_cannot() {
    let (mut changed, mut spared) = (0, 0);
    for (seed, mut history) in History::all(200..220, 60) {
        let (mut updates, net, mut node) = (history.distinct_updates(), &history.net, history.start.clone());
        // A key that is listed already, as another operator's relay or as an office.
        let taken = if seed % 2 == 0 { &net.relays[0] } else { &net.offices[0] };
        updates.push(listed(&net.roster, &net.operators[1], slot(1, 0), enrolment(&net.roster, taken, slot(1, 0))));
        history.rng.shuffle(&mut updates);
        for update in updates.iter().cycle().take(3 * updates.len()) {
            let before = node.clone();
            let _ = node.apply(update);
            let offices = before.offices().map(|(_, office)| office.key);
            for key in offices.chain(before.relays().map(|(_, relay)| relay.key)) {
                let (was, is) = (before.member(&key), node.member(&key));
                assert!(was == is || update.may_change(key, was), "seed {seed}");
                changed += usize::from(was != is);
                spared += usize::from(!update.may_change(key, was));
            }
        }
    }
    assert!(changed > 0 && spared > changed);
}

#[test]
fn a_withheld_revocation_cannot_hide_behind_later_versions() {
    let mut net = network();
    let mut node = net.roster.clone();
    let revocation = net.revoke(OfficeId(0)).unwrap();
    node.apply(&net.succeed(OfficeId(1)).unwrap().1).unwrap();
    assert!(!node.covers(net.roster.edition()));
    assert!(net.roster.updates_since(&node.versions()).contains(&revocation));
}

#[test]
fn nor_behind_another_statement_with_its_version() {
    let (mut net, mut twin) = (network(), network());
    let earlier = net.roster.edition();
    let revocation = net.revoke(OfficeId(0)).unwrap();
    twin.revoke(OfficeId(1)).unwrap();
    assert!(!twin.roster.covers(net.roster.edition()) && twin.roster.covers(earlier));
    assert!(net.roster.updates_since(&twin.roster.versions()).contains(&revocation));
}

#[test]
fn churn_sends_a_peer_only_the_new_relay() {
    let mut net = network();
    for turn in 0..100 {
        let versions = net.roster.versions();
        let mut behind = net.roster.clone();
        let update = net.enrol_relay(&relay_at(slot(turn % 3, turn % 4))).unwrap().1;
        assert_eq!(net.roster.updates_since(&versions), std::slice::from_ref(&update));
        assert_eq!(behind.updates_since(&net.roster.versions()), []);
        behind.apply(&update).unwrap();
    }
}

#[test]
fn two_cards_with_one_version_settle_on_the_same_one() {
    let net = network();
    let [mut a, mut b] = [1, 2].map(|links| {
        let mut roster = net.roster.clone();
        roster.apply(&roster.sign_card(&net.offices[0], card_with(links)).unwrap()).unwrap();
        roster
    });
    assert_ne!(a.digest(), b.digest());
    catch_up(&mut a, &b);
    catch_up(&mut b, &a);
    assert_same(&a, &b);
}

#[test]
fn the_fullest_entries_fit_in_an_update_and_keep_their_groups() {
    let mut net = Founded::new(&Blueprint::uniform(3, 3, 48), Keys::Seeded(1)).unwrap();
    let blocked = Some((0..crate::MAX_OPERATORS as u16).map(splitmesh_flow::OperatorId).collect());
    let card = crate::Card { site: "s".repeat(100), links: Some(u16::MAX), blocked };
    let groups = vec!["g".repeat(64), "h".repeat(63)];
    let fill = |(id, office): (OfficeId, &OfficeEntry)| {
        let (name, former_keys) = (format!("{:x>100}", id.0), (1..=8).map(|n| PublicKey([n; 32])).collect());
        let stamps = (1..=5).map(|n| crate::Stamp([n; 8])).collect();
        (id, OfficeEntry { name, card: card.clone(), former_keys, stamps, groups: groups.clone(), ..office.clone() })
    };
    let entries: std::collections::BTreeMap<_, _> = net.roster.offices().map(fill).collect();
    net.roster.apply_all(&net.roster.sign_offices(&net.delegate, entries).unwrap()).unwrap();
    let bytes = postcard::to_stdvec(&net.roster.updates_since(&Versions::default())).unwrap();
    let copy = Roster::verified(&postcard::from_bytes::<Vec<Update>>(&bytes).unwrap()).unwrap();
    assert_eq!(copy.offices().filter(|(_, office)| office.groups == groups && office.name.len() == 100).count(), 48);
}

#[test]
fn thirty_thousand_offices_and_six_thousand_relays_fit_in_frames() {
    let mut net = Founded::new(&Blueprint::uniform(12, 6_000, 30_000), Keys::Seeded(1)).unwrap();
    for office in &net.offices[..1_500] {
        net.roster.apply(&net.roster.sign_card(office, card_at("Goma")).unwrap()).unwrap();
    }
    let updates = net.roster.updates_since(&Versions::default());
    assert!(updates.iter().all(|update| postcard::to_stdvec(update).unwrap().len() <= MAX_UPDATE));
    assert!(postcard::to_stdvec(&net.roster.versions()).unwrap().len() < 8 << 10);

    let copy = Roster::verified(&updates).unwrap();
    assert_same(&copy, &net.roster);
    assert_eq!(copy.member(&net.offices[29_999].public()), Some(Member::Office(OfficeId(29_999))));
    assert_eq!(copy.member(&net.relays[5_999].public()), Some(Member::Relay(slot(11, 499))));
}

#[test]
fn the_largest_entries_still_fit_one_update() {
    let mut net = network();
    let card = Card { site: "s".repeat(100), links: Some(u16::MAX), blocked: Some(vec![OperatorId(255); 256]) };
    let entries = (5..60).map(|id| {
        let entry = OfficeEntry::new(format!("{id:0100}"), identity(id).public(), card.clone());
        (OfficeId(id.into()), (0..20).fold(entry, |entry, _| entry.succeeded_by(entry.key)))
    });
    let updates = net.roster.sign_offices(&net.delegate, entries.collect()).unwrap();
    assert_eq!(net.roster.apply_all(&updates).unwrap(), 2);
}
