use super::*;
use crate::founding::OfficeSpec;

/// Makes one change of any kind, as its signer would.
fn change(net: &mut Founded, rng: &mut fastrand::Rng) -> Vec<Update> {
    let (office, operator) = (rng.usize(..net.offices.len()), rng.u16(..2));
    let (id, slot) = (net.roster.offices().nth(office).unwrap().0, slot(operator, rng.u16(..4)));
    let new_key = Identity::from_seed(std::array::from_fn(|_| rng.u8(..)));
    let (mut updates, before) = (Vec::new(), net.roster.clone());
    match rng.u8(..15) {
        0 => updates.push(net.revoke(id).unwrap()),
        1 => {
            let (key, update) = net.succeed(id).unwrap();
            net.offices[office] = key;
            updates.push(update);
        }
        2 => {
            let spec = OfficeSpec { name: new_key.public().to_string(), card: Card::default() };
            let (key, update) = net.enrol_office(&spec).unwrap();
            net.offices.push(key);
            updates.push(update);
        }
        3 | 4 => updates.extend(before.sign_card(&net.offices[office], card_with(rng.u16(1..)))),
        5 => updates.push(before.sign_vacancy(&net.operators[usize::from(operator)], slot).unwrap()),
        6 => {
            updates.push(net.amend(|charter| charter.delegate = charter.appoint(new_key.public())).unwrap());
            updates.extend(reissue(&net.roster, &new_key));
            net.delegate = new_key;
        }
        7 => {
            let at = usize::from(operator);
            updates
                .push(net.amend(|charter| charter.operators[at].signer = charter.appoint(new_key.public())).unwrap());
            updates.extend(reissue(&net.roster, &new_key));
            net.operators[at] = new_key;
        }
        8 => updates.push(net.amend(|charter| charter.operators[2].removed = true).unwrap()),
        9 | 10 => {
            updates.extend(before.sign_epoch(&net.offices[office], Epoch { number: rng.u32(..3), id: rng.u64(..) }))
        }
        11 => updates.extend(before.sign_observer(&net.delegate, id, rng.bool()).unwrap()),
        _ => updates.push(net.enrol_relay(&relay_at(slot)).unwrap().1),
    }
    net.roster.apply_all(&updates).unwrap();
    updates
}

/// A network after 50 changes, its roster at the start, and every update between, shuffled.
fn history(seed: u64) -> (Founded, Roster, Vec<Update>) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut net = Founded::new(&Blueprint::uniform(3, 12, rng.u32(3..60)), Keys::Seeded(seed)).unwrap();
    let start = net.roster.clone();
    let mut updates: Vec<_> = (0..50).flat_map(|_| change(&mut net, &mut rng)).collect();
    rng.shuffle(&mut updates);
    (net, start, updates)
}

#[test]
fn any_order_of_updates_ends_in_the_same_roster() {
    let mut gaps = 0;
    for seed in 0..60 {
        let (net, mut node, mut waiting) = history(seed);
        loop {
            let before = waiting.len();
            waiting.retain(|update| match node.apply(update) {
                Err(error) if !error.is_outdated() => error.is_gap() || panic!("seed {seed}: {error}"),
                _ => false,
            });
            gaps += waiting.len();
            if waiting.len() == before {
                break;
            }
        }
        assert_same(&node, &net.roster);
        assert_eq!(node.versions(), net.roster.versions(), "seed {seed}");
    }
    assert!(gaps > 0);
}

#[test]
fn an_update_changes_no_key_that_it_says_it_cannot() {
    let (mut changed, mut spared) = (0, 0);
    for seed in 200..220 {
        let (net, mut node, mut updates) = history(seed);
        // A key that is listed already, as another operator's relay or as an office.
        let taken = if seed % 2 == 0 { &net.relays[0] } else { &net.offices[0] };
        updates.push(listed(&net.roster, &net.operators[1], slot(1, 0), enrolment(&net.roster, taken, slot(1, 0))));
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
fn one_exchange_with_an_honest_peer_repairs_whatever_was_withheld() {
    for seed in 100..160 {
        let (net, mut node, updates) = history(seed);
        for update in updates.iter().cycle().take(3 * updates.len()).filter(|update| !updates[..9].contains(update)) {
            let _ = node.apply(update);
        }
        assert_same(&Roster::trusted(&node.updates_since(&Versions::default())).unwrap(), &node);
        for update in net.roster.updates_since(&node.versions()) {
            node.apply(&update).unwrap();
        }
        assert_same(&node, &net.roster);
        assert!(net.roster.updates_since(&node.versions()).is_empty());
    }
}

#[test]
fn a_withheld_revocation_cannot_hide_behind_later_versions() {
    let mut net = network();
    let mut node = net.roster.clone();
    let revocation = net.revoke(OfficeId(0)).unwrap();
    node.apply(&net.succeed(OfficeId(1)).unwrap().1).unwrap();
    assert_ne!(node.digest(), net.roster.digest());
    assert!(net.roster.updates_since(&node.versions()).contains(&revocation));
    assert!(node.reissue(&net.delegate, Reissue::default()).unwrap_err().is_gap());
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
