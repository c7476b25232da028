use super::*;

fn signed(charter: &Charter, roots: &[&Identity]) -> Update {
    let mut proposal = Proposal::new(charter.clone());
    roots.iter().for_each(|root| proposal.sign(root));
    proposal.into_update()
}

#[test]
fn a_quorum_of_the_old_roots_appoints_the_new_and_the_network_keeps_its_id() {
    let mut net = network();
    let (id, [a, b, c]) = (net.roster.network(), [1, 2, 3].map(identity));
    let mut rotation = net.roster.charter().next();
    rotation.roots = Roots { keys: vec![a.public(), b.public(), c.public()], quorum: 2 };
    assert!(matches!(refusal(&net.roster, &signed(&rotation, &[&a, &b])), Error::NoQuorum { have: 0, need: 1 }));
    net.roster.apply(&signed(&rotation, &[&net.root])).unwrap();

    let mut next = net.roster.charter().next();
    next.policy.spies = 25;
    for too_few in [[&net.root, &a], [&a, &a]] {
        assert!(matches!(refusal(&net.roster, &signed(&next, &too_few)), Error::NoQuorum { have: 1, need: 2 }));
    }
    assert!(matches!(refusal(&net.roster, &signed(&next, &[&a, &b, &net.root])), Error::BadSignature(_)));
    assert_eq!(net.roster.apply(&signed(&next, &[&c, &a])).unwrap(), Applied::New);
    assert_eq!(net.roster.apply(&signed(&next, &[&a, &b])).unwrap(), Applied::Known);

    let newcomer = Roster::verified(&net.roster.updates_since(&Versions::default())).unwrap();
    assert_eq!((newcomer.network(), newcomer.rules().policy.spies), (id, 25));
}

#[test]
fn charters_apply_only_in_one_chain() {
    let (mut net, mut twin) = (network(), network());
    twin.amend(|charter| charter.policy.spies = 1).unwrap();
    let third = twin.amend(|charter| charter.policy.spies = 2).unwrap();
    assert!(refusal(&net.roster, &third).is_gap());
    let second = net.amend(|charter| charter.policy.spies = 30).unwrap();
    assert!(matches!(refusal(&twin.roster, &second), Error::Fork(2)));
    assert!(refusal(&net.roster, &third).to_string().contains("does not follow"));
}

#[test]
fn a_charter_cannot_undo_what_ledgers_rely_on() {
    let mut net = network();
    net.amend(|charter| charter.operators[2].removed = true).unwrap();
    let changes: [fn(&mut Charter); 7] = [
        |charter| charter.operators[0].slots -= 1,
        |charter| charter.operators.truncate(2),
        |charter| charter.operators[2].removed = false,
        |charter| charter.operators[0].owner = OperatorId(7),
        |charter| charter.operators[0].signer.key = identity(9).public(),
        |charter| charter.delegate = charter.appoint(charter.roots.keys[0]),
        |charter| charter.roots.quorum = 0,
    ];
    for (number, change) in changes.into_iter().enumerate() {
        assert!(matches!(net.amend(change), Err(Error::Invalid(_))), "change {number}");
    }
}

#[test]
fn owners_merge_through_one_another() {
    let mut net = network();
    net.merge_owners(OperatorId(2), OperatorId(1)).unwrap();
    net.merge_owners(OperatorId(2), OperatorId(0)).unwrap();
    assert!(net.roster.rules().operators.values().all(|operator| operator.owner == OperatorId(0)));
}

#[test]
fn a_removed_operator_loses_its_relays_and_its_voice_but_stays_in_the_rules() {
    let mut net = network();
    net.amend(|charter| charter.operators[0].seeds = vec!["seed.invalid:443".into()]).unwrap();
    assert_eq!(net.roster.seeds().collect::<Vec<_>>(), ["seed.invalid:443"]);
    let late = net.clone().enrol_relay(&relay_at(slot(0, 0))).unwrap().1;
    net.amend(|charter| charter.operators[0].removed = true).unwrap();

    assert!(refusal(&net.roster, &late).is_outdated());
    assert_eq!((net.roster.relays().count(), net.roster.seeds().count()), (8, 0));
    assert_eq!(net.roster.member(&net.relays[0].public()), None);
    assert_eq!(net.roster.rules().operators[&OperatorId(0)].slots, 4);
}

#[test]
fn the_choice_of_short_shares_lasts_until_it_is_undone_and_fits_any_name() {
    use splitmesh_flow::SharingKind::{Full, Short};
    let mut net = network();
    assert!(!net.roster.has_allowed_short());
    for (kind, then) in [(Some(Short), Short), (None, Short), (Some(Short), Short), (Some(Full), Full)] {
        net.amend(|charter| kind.into_iter().for_each(|kind| charter.set_sharing(kind))).unwrap();
        let copy = Roster::verified(&net.roster.updates_since(&Versions::default())).unwrap();
        assert_eq!((copy.rules().sharing, copy.charter().name(), copy.has_allowed_short()), (then, "local", true));
    }
    let old = net.roster.charter();
    let mut long = Charter::first("é".repeat(50), old.roots.clone(), old.policy, old.delegate.key);
    long.set_sharing(Short);
    assert!(long.validate(None).is_ok() && long.sharing() == Short && long.name() == "é".repeat(41));
}
