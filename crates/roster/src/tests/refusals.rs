use super::*;
use crate::claims::Claim;
use crate::keys::signed::Signed;
use crate::list::delta::Ending;
use crate::update::Kind;

#[test]
fn an_old_roster_is_refused() {
    let mut net = network();
    let old = net.roster.updates_since(&Versions::default());
    let (_, old_relay) = net.enrol_relay(&relay_at(slot(0, 0))).unwrap();
    net.enrol_relay(&relay_at(slot(0, 0))).unwrap();
    let revocation = net.revoke(OfficeId(1)).unwrap();
    net.succeed(OfficeId(1)).unwrap();

    for update in [old_relay, revocation] {
        let error = refusal(&net.roster, &update);
        assert!(error.is_outdated() && error.to_string().contains("is old"), "{error}");
    }
    let mut copy = net.roster.clone();
    assert_eq!(copy.apply_all(&old).unwrap(), 0);
    assert_same(&copy, &net.roster);
}

#[test]
fn two_statements_with_one_version_both_count_and_a_slot_that_both_give_is_nobodys() {
    let (mut net, mut twin) = (network(), network());
    net.revoke(OfficeId(0)).unwrap();
    net.enrol_relay(&relay_at(slot(1, 0))).unwrap();
    twin.revoke(OfficeId(3)).unwrap();
    let rival = twin.roster.sign_relay(&twin.operators[1], enrolment(&twin.roster, &identity(9), slot(1, 0))).unwrap();
    twin.roster.apply(&rival).unwrap();
    catch_up(&mut net.roster, &twin.roster);
    catch_up(&mut twin.roster, &net.roster);
    assert_same(&twin.roster, &net.roster);
    assert_eq!([0, 3].map(|seized| net.roster.member(&net.offices[seized].public())), [None, None]);
    assert!(net.roster.relay(slot(1, 0)).is_none() && net.roster.disputes().eq([Member::Relay(slot(1, 0))]));

    net.enrol_relay(&relay_at(slot(1, 0))).unwrap();
    assert_eq!((net.roster.relays().count(), net.roster.disputes().count()), (12, 0));
}

#[test]
fn one_key_in_two_slots_is_not_signed_and_holds_neither() {
    let mut net = network();
    let second = enrolment(&net.roster, &net.relays[0], slot(0, 1));
    assert!(matches!(net.roster.sign_relay(&net.operators[0], second.clone()), Err(Error::KeyInTwoSlots { .. })));
    net.roster.apply(&listed(&net.roster, &net.operators[0], slot(0, 1), second)).unwrap();
    assert_eq!((net.roster.member(&net.relays[0].public()), net.roster.relays().count()), (None, 10));
}

#[test]
fn a_key_that_countersigns_for_two_operators_holds_neither_slot_in_either_order() {
    let mut net = network();
    let relay = identity(9);
    let claims = [0, 1].map(|operator| {
        let slot = slot(operator, 0);
        listed(&net.roster, &net.operators[usize::from(operator)], slot, enrolment(&net.roster, &relay, slot))
    });
    let mut other = net.roster.clone();
    net.roster.apply_all(&claims).unwrap();
    other.apply_all(&[claims[1].clone(), claims[0].clone()]).unwrap();

    assert_same(&net.roster, &other);
    assert_same(&Roster::trusted(&other.updates_since(&Versions::default())).unwrap(), &other);
    assert_eq!(other.contested_keys().collect::<Vec<_>>(), [relay.public()]);
    assert_eq!((other.member(&relay.public()), other.relay(slot(0, 0)), other.relays().count()), (None, None, 10));

    net.enrol_relay(&relay_at(slot(1, 0))).unwrap();
    assert_eq!(net.roster.member(&relay.public()), Some(Member::Relay(slot(0, 0))));
}

#[test]
fn a_relay_that_names_its_own_operator_is_refused() {
    let net = network();
    let (relay, slot) = (identity(9), slot(0, 0));
    let items = [(0, Some(enrolment(&net.roster, &relay, slot)))].into();
    let signer = Signer::Operator(slot.operator);
    let delta =
        net.roster.relays[0].pen(&relay, signer, net.roster.network()).sign(items, Ending::Open).unwrap().remove(0);
    let error = refusal(&net.roster, &Update::new(Kind::Relays(delta)));
    assert!(error.to_string().contains("not signed by operator 0"), "{error}");
}

#[test]
fn an_operator_cannot_list_a_key_that_did_not_ask_for_that_slot() {
    let net = network();
    let theirs = enrolment(&net.roster, &net.relays[0], slot(0, 0));
    let mut moved = theirs.clone();
    moved.slot = slot(1, 0);
    let mut borrowed = enrolment(&net.roster, &identity(9), slot(1, 0));
    borrowed.entry.key = net.offices[0].public();
    for claim in [theirs, moved, borrowed] {
        let update = listed(&net.roster, &net.operators[1], slot(1, 0), claim);
        assert!(matches!(refusal(&net.roster, &update), Error::NotCountersigned(_)));
    }
    assert!(matches!(net.roster.sign_vacancy(&net.operators[1], slot(0, 0)), Err(Error::NotASigner(_))));
}

#[test]
fn an_office_signs_only_its_own_card_and_only_until_it_is_revoked() {
    let mut net = network();
    let (thief, network) = (net.offices[0].clone(), net.roster.network());
    for key in [thief.public(), net.offices[1].public()] {
        let claim = Claim { office: OfficeId(1), key, version: 1, content: card_at("nowhere") };
        refusal(&net.roster, &Update::new(Kind::Card(Signed::new(&thief, network, claim))));
    }

    let own = net.roster.sign_card(&thief, card_with(7)).unwrap();
    net.roster.apply(&own).unwrap();
    assert_eq!(net.roster.office(OfficeId(0)).unwrap().card.links, Some(7));
    let (successor, _) = net.succeed(OfficeId(0)).unwrap();
    assert_eq!(net.roster.office(OfficeId(0)).unwrap().card.links, Some(240));
    assert!(refusal(&net.roster, &own).is_outdated());
    net.roster.apply(&net.roster.sign_card(&successor, card_with(9)).unwrap()).unwrap();
    assert_eq!(net.roster.office(OfficeId(0)).unwrap().card.links, Some(9));
}

#[test]
fn another_networks_updates_are_refused() {
    let net = network();
    let other = Founded::new(&Blueprint::uniform(3, 15, 60), Keys::Seeded(2)).unwrap();
    for update in other.roster.updates_since(&Versions::default()) {
        refusal(&net.roster, &update);
    }
}

#[test]
fn no_change_to_a_byte_of_an_update_passes() {
    let mut net = network();
    let before = net.roster.clone();
    let updates = [
        net.roster.sign_card(&net.offices[0], card_at("Goma")).unwrap(),
        net.roster.sign_epoch(&net.offices[0], Epoch { number: 1, id: 2 }).unwrap(),
        net.enrol_relay(&relay_at(slot(2, 3))).unwrap().1,
        net.revoke(OfficeId(4)).unwrap(),
        net.merge_owners(OperatorId(0), OperatorId(1)).unwrap(),
    ];
    for update in updates {
        assert_eq!(before.clone().apply(&update).unwrap(), Applied::New);
        let bytes = postcard::to_stdvec(&update).unwrap();
        for (at, mask) in (0..bytes.len()).flat_map(|at| [(at, 1), (at, 0x82)]) {
            let mut altered = bytes.clone();
            altered[at] ^= mask;
            if let Ok(altered) = postcard::from_bytes::<Update>(&altered) {
                refusal(&before, &altered);
            }
        }
    }
}

#[test]
fn offices_cannot_share_a_name_or_a_key() {
    let net = network();
    let enrol = |name: &str, key: &Identity| {
        let entry = OfficeEntry::new(name.into(), key.public(), Card::default());
        net.roster.sign_offices(&net.delegate, [(net.roster.next_office_id(), entry)].into())
    };
    assert!(enrol("Goma", &identity(9)).is_ok());
    for (name, key) in [("OFFICE-1", &identity(9)), ("Goma", &net.offices[1]), ("Goma", &net.relays[1])] {
        assert!(enrol(name, key).is_err(), "{name}");
    }
    for name in ["", " Goma", "Go\u{1b}ma", &"x".repeat(101)] {
        assert!(enrol(name, &identity(9)).is_err(), "{name:?}");
    }
}
