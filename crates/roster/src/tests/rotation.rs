//! The old key goes on signing while the charter that retires it is with the root.

use super::*;
use crate::founding::OfficeSpec;

const GOMA: OfficeId = OfficeId(2);
const DELEGATE: u8 = 1;
const OPERATOR: u8 = 2;

/// Returns the network after `meanwhile` and the rotation, and the roster that went to the root.
fn rotated(meanwhile: impl FnOnce(&mut Founded)) -> (Founded, Roster) {
    let mut net = network();
    let mut draft = net.roster.clone();
    meanwhile(&mut net);
    let charter = net.amend(|charter| {
        charter.delegate = charter.appoint(identity(DELEGATE).public());
        charter.operators[0].signer = charter.appoint(identity(OPERATOR).public());
    });
    draft.apply(&charter.unwrap()).unwrap();
    (net, draft)
}

fn vacate(net: &mut Founded) {
    net.roster.apply(&net.roster.sign_vacancy(&net.operators[0], slot(0, 1)).unwrap()).unwrap();
}

fn sign_again(roster: &mut Roster, signer: u8, terms: Reissue) -> Vec<String> {
    let reissued = roster.reissue(&identity(signer), terms).unwrap();
    roster.apply_all(&reissued.updates).unwrap();
    reissued.left_void
}

fn is_refused_as_stale(node: &Roster, signers: &Roster) -> bool {
    matches!(node.clone().apply_all(&signers.updates_since(&node.versions())), Err(Error::StaleReissue(_)))
}

#[test]
fn no_id_that_the_old_key_gave_is_given_again() {
    let spec = OfficeSpec { name: "Yambio".into(), card: Card::default() };
    let (mut net, mut draft) = rotated(|net| _ = net.enrol_office(&spec).unwrap());
    let given = net.roster.office_named("Yambio").unwrap();
    sign_again(&mut draft, DELEGATE, Reissue::default());
    assert!(is_refused_as_stale(&net.roster, &draft));
    // The enrolment may have reached too few relays for a check to find it.
    sign_again(&mut draft, DELEGATE, Reissue { is_checked: true, ..Reissue::default() });
    catch_up(&mut net.roster, &draft);

    let zinder = OfficeEntry::new("Zinder".into(), identity(9).public(), Card::default());
    let next = draft.next_office_id();
    let too_late = network().roster.offices.sign(
        (&net.delegate, Signer::Delegate),
        draft.network(),
        [(next.0, zinder.clone())].into(),
    );
    let too_late = Update::new(update::Kind::Offices(too_late.unwrap().remove(0)));
    assert!(refusal(&network().roster, &too_late).to_string().contains("no office id past"));

    net.roster.apply_all(&draft.sign_offices(&identity(DELEGATE), [(next, zinder)].into()).unwrap()).unwrap();
    assert_eq!((net.roster.office(given), net.roster.office_named("Zinder")), (None, Some(next)));
    assert_same(&file::decode_own(&file::export(&net.roster)).unwrap(), &net.roster);
}

#[test]
fn copies_that_differ_in_what_the_old_key_signed_tell_so_and_can_come_together() {
    let (net, mut behind) = rotated(|net| {
        net.revoke(GOMA).unwrap();
        vacate(net);
    });
    assert!(!behind.covers(net.roster.edition()) && net.roster.covers(behind.edition()));
    let lacking = net.roster.updates_since(&behind.versions());
    assert_eq!(lacking.len(), 2);
    for update in &lacking {
        assert!(!behind.has_same_lists(net.roster.digest()));
        assert!(behind.is_late(update) && refusal(&behind, update).is_outdated());
        assert_eq!(behind.apply_late(update).unwrap(), Applied::New);
    }
    assert_same(&behind, &net.roster);
    assert_same(&Roster::verified(&behind.updates_since(&Versions::default())).unwrap(), &behind);

    sign_again(&mut behind, DELEGATE, Reissue::default());
    let mut thief = network();
    thief.revoke(GOMA).unwrap();
    assert!(behind.apply_late(&thief.revoke(OfficeId(0)).unwrap()).unwrap_err().is_outdated());
}

#[test]
fn a_reissue_from_an_old_roster_undoes_no_revocation_and_the_next_one_keeps_it() {
    let (mut net, mut draft) = rotated(|net| {
        net.revoke(GOMA).unwrap();
        vacate(net);
    });
    for signer in [DELEGATE, OPERATOR] {
        sign_again(&mut draft, signer, Reissue::default());
        assert!(is_refused_as_stale(&net.roster, &draft));
        sign_again(&mut draft, signer, Reissue { office: Some(&net.roster), ..Reissue::default() });
        catch_up(&mut net.roster, &draft);
    }
    assert_same(&net.roster, &draft);
    assert!(draft.was_revoked(&net.offices[2].public()) && draft.relay(slot(0, 1)).is_none());
}

#[test]
fn a_later_change_to_an_entry_of_such_a_reissue_undoes_none_either() {
    let (net, mut draft) = rotated(|net| _ = net.revoke(GOMA).unwrap());
    sign_again(&mut draft, DELEGATE, Reissue::default());
    let moved = OfficeEntry { card: card_at("Kivu"), ..draft.office(GOMA).unwrap().clone() };
    let update = draft.sign_offices(&identity(DELEGATE), [(GOMA, moved)].into()).unwrap().remove(0);
    assert!(matches!(refusal(&net.roster, &update), Error::StaleReissue(Signer::Delegate)));
}

#[test]
fn a_reissue_from_an_old_roster_undoes_no_succession() {
    let mut before = network();
    before.revoke(GOMA).unwrap();
    let (net, _) = rotated(|net| {
        net.revoke(GOMA).unwrap();
        net.succeed(GOMA).unwrap();
    });
    catch_up(&mut before.roster, &net.roster.charters_alone());
    sign_again(&mut before.roster, DELEGATE, Reissue::default());
    assert!(is_refused_as_stale(&net.roster, &before.roster));
}

#[test]
fn a_new_key_that_never_had_the_list_drops_none_of_it() {
    let (net, _) = rotated(|_| {});
    let (mut enrols, mut reissues) = (net.roster.charters_alone(), net.roster.charters_alone());
    let juba = OfficeEntry::new("Juba".into(), identity(9).public(), Card::default());
    let updates = enrols.sign_offices(&identity(DELEGATE), [(enrols.next_office_id(), juba)].into()).unwrap();
    enrols.apply_all(&updates).unwrap();
    sign_again(&mut reissues, OPERATOR, Reissue::default());
    assert!(is_refused_as_stale(&net.roster, &enrols) && is_refused_as_stale(&net.roster, &reissues));
}

#[test]
fn a_node_that_refuses_a_reissue_does_not_vouch_for_one_that_took_it() {
    let (mut net, mut draft) = rotated(|net| _ = net.revoke(GOMA).unwrap());
    assert_eq!(net.roster.edition().offices, 0, "version 0.4 would take it for the new key's");
    sign_again(&mut draft, DELEGATE, Reissue::default());
    let juba = OfficeEntry::new("Juba".into(), identity(9).public(), Card::default());
    let enrolment = draft.sign_offices(&identity(DELEGATE), [(draft.next_office_id(), juba)].into()).unwrap();
    draft.apply_all(&enrolment).unwrap();
    assert!(!draft.covers(net.roster.edition()));
    assert!(matches!(refusal(&net.roster, &enrolment[0]), Error::StaleReissue(Signer::Delegate)));
    let revoked = OfficeEntry { revoked: true, ..draft.office(OfficeId(0)).unwrap().clone() };
    let revocation = draft.sign_offices(&identity(DELEGATE), [(OfficeId(0), revoked)].into()).unwrap();
    draft.apply_all(&revocation).unwrap();
    net.roster.apply_all(&revocation).unwrap();
    assert!(!draft.covers(net.roster.edition()) && net.roster.covers(net.roster.edition()));
}

#[test]
fn a_checked_reissue_ends_what_a_thief_signed_for_one_node_alone() {
    let (mut victim, mut draft) = rotated(|net| _ = net.revoke(GOMA).unwrap());
    let office = draft.clone();
    sign_again(&mut draft, DELEGATE, Reissue { office: Some(&office), is_checked: true, ..Reissue::default() });
    catch_up(&mut victim.roster, &draft);
    assert_same(&victim.roster, &draft);
}

#[test]
fn an_earlier_roster_brings_a_voided_key_back_only_by_name() {
    let good = network().roster;
    let (mut net, _) = rotated(|net| {
        net.revoke(GOMA).unwrap();
        net.succeed(OfficeId(3)).unwrap();
        net.enrol_relay(&relay_at(slot(0, 2))).unwrap();
        vacate(net);
    });
    let relay = |index| good.relay(slot(0, index)).unwrap();
    let terms = Reissue { as_in: Some(&good), ..Reissue::default() };
    assert_eq!(sign_again(&mut net.roster, DELEGATE, terms), ["office-2", "office-3"]);
    assert_eq!(sign_again(&mut net.roster, OPERATOR, terms), [1, 2].map(|index| relay(index).name.clone()));
    let voided = [net.offices[2].public(), net.offices[3].public(), relay(1).key, relay(2).key];
    assert_eq!(voided.map(|key| net.roster.member(&key).is_some()), [false; 4]);

    sign_again(&mut net.roster, DELEGATE, Reissue { bring_back: &["Office 3".into()], ..terms });
    sign_again(&mut net.roster, OPERATOR, Reissue { bring_back: &[relay(2).name.clone()], ..terms });
    assert_eq!(voided.map(|key| net.roster.member(&key).is_some()), [false, true, false, true]);
    assert!(net.roster.reissue(&identity(DELEGATE), Reissue { bring_back: &["Kabul".into()], ..terms }).is_err());
}

#[test]
fn a_signer_that_never_knew_of_a_voiding_undoes_none_and_one_that_names_it_does() {
    for is_succeeded in [false, true] {
        let mut net = network();
        let delegate = net.delegate.clone();
        for _ in 0..2 {
            let (good, mut restored) = (net.roster.clone(), net.roster.clone());
            if is_succeeded {
                _ = net.succeed(GOMA).unwrap()
            } else {
                _ = net.revoke(GOMA).unwrap()
            }
            let mut rename = |name: &str| {
                let entry = OfficeEntry { name: name.into(), ..restored.office(GOMA).unwrap().clone() };
                let updates = restored.sign_offices(&delegate, [(GOMA, entry)].into()).unwrap();
                restored.apply_all(&updates).unwrap();
                updates[0].clone()
            };
            rename("Goma East");
            assert!(matches!(refusal(&net.roster, &rename("Goma West")), Error::Fork { .. }));

            // A node that misses the reissue itself still takes what follows it.
            let mut behind = net.roster.clone();
            for as_in in [Some(&good), Some(&good), None] {
                let terms = Reissue { as_in, bring_back: &["office-2".to_owned()], ..Reissue::default() };
                net.roster.apply_all(&net.roster.reissue(&delegate, terms).unwrap().updates).unwrap();
            }
            catch_up(&mut behind, &net.roster);
            assert_eq!(behind.member(&net.offices[2].public()), Some(Member::Office(GOMA)));
        }
    }
}

#[test]
fn an_earlier_roster_brings_no_role_back_with_a_key() {
    let mut net = network();
    let delegate = net.delegate.clone();
    net.roster.apply_all(&net.roster.sign_observer(&delegate, GOMA, true).unwrap()).unwrap();
    let good = net.roster.clone();
    net.roster.apply_all(&net.roster.sign_observer(&delegate, GOMA, false).unwrap()).unwrap();
    net.revoke(GOMA).unwrap();
    for bring_back in [&[][..], &["office-2".to_owned()]] {
        let reissued = net.roster.reissue(&delegate, Reissue { as_in: Some(&good), bring_back, ..Reissue::default() });
        let reissued = reissued.unwrap();
        net.roster.apply_all(&reissued.updates).unwrap();
        assert_eq!(net.roster.observers().count(), 0);
        assert_eq!(reissued.lost_roles, ["office-2"]);
    }
    assert_eq!(net.roster.member(&net.offices[2].public()), Some(Member::Office(GOMA)));
}

#[test]
fn a_third_key_that_starts_from_a_refused_reissue_undoes_no_revocation() {
    let (mut net, mut draft) = rotated(|net| _ = net.revoke(GOMA).unwrap());
    sign_again(&mut draft, DELEGATE, Reissue::default());
    draft.apply(&net.amend(|charter| charter.delegate = charter.appoint(identity(3).public())).unwrap()).unwrap();
    let reissued = draft.reissue(&identity(3), Reissue::default()).unwrap();
    assert!(matches!(refusal(&net.roster, reissued.updates.last().unwrap()), Error::StaleReissue(_)));
}

#[test]
fn a_node_that_refuses_a_reissue_takes_a_revocation_that_follows_it() {
    let (mut net, mut draft) = rotated(|net| _ = net.revoke(GOMA).unwrap());
    sign_again(&mut draft, DELEGATE, Reissue::default());
    let seized = OfficeEntry { revoked: true, ..draft.office(OfficeId(1)).unwrap().clone() };
    net.roster.apply_all(&draft.sign_offices(&identity(DELEGATE), [(OfficeId(1), seized)].into()).unwrap()).unwrap();
    assert_eq!([1, 2].map(|office| net.roster.member(&net.offices[office].public())), [None, None]);
}

#[test]
fn a_key_that_was_brought_back_and_then_seized_stays_void_whatever_is_named() {
    let good = network().roster;
    let (mut net, _) = rotated(|net| _ = net.revoke(GOMA).unwrap());
    let terms = Reissue { as_in: Some(&good), bring_back: &["office-2".into()], ..Reissue::default() };
    assert!(sign_again(&mut net.roster, DELEGATE, terms).is_empty());
    net.delegate = identity(DELEGATE);
    net.revoke(GOMA).unwrap();
    for is_repeat in [true, false] {
        assert_eq!(sign_again(&mut net.roster, DELEGATE, Reissue { is_repeat, ..terms }), ["office-2"]);
        assert!(net.roster.was_revoked(&net.offices[2].public()));
    }
}

#[test]
fn an_earlier_roster_forgets_no_successor_that_was_revoked() {
    let good = network().roster;
    let (first, mut seized) = (good.office(GOMA).unwrap().key, None);
    let (mut net, _) = rotated(|net| {
        net.succeed(GOMA).unwrap();
        seized = net.roster.office(GOMA).map(|office| office.key);
        net.revoke(GOMA).unwrap();
    });
    let named = &["office-2".to_owned()][..];
    for bring_back in [&[], &[], named, &[], named] {
        sign_again(&mut net.roster, DELEGATE, Reissue { as_in: Some(&good), bring_back, ..Reissue::default() });
        assert_eq!(net.roster.office(GOMA).unwrap().former_keys, [first, seized.unwrap()]);
        assert_eq!(net.roster.member(&first).is_some(), bring_back == named);
    }
}

/// A key is voided in earnest, a thief brings it back, and the next signer goes by a roster from before both.
fn stays_void_though_a_thief_brought_it_back(signer: u8, void: fn(&mut Founded), name: &str, key: PublicKey) -> bool {
    let good = network().roster;
    let terms = Reissue { as_in: Some(&good), ..Reissue::default() };
    let (mut net, _) = rotated(|net| {
        void(net);
        let thief = if signer == DELEGATE { &net.delegate } else { &net.operators[0] };
        let planted = net.roster.reissue(thief, Reissue { bring_back: &[name.into()], ..terms }).unwrap();
        net.roster.apply_all(&planted.updates).unwrap();
        assert!(net.roster.member(&key).is_some());
    });
    sign_again(&mut net.roster, signer, Reissue::default());
    sign_again(&mut net.roster, signer, terms) == [name] && net.roster.member(&key).is_none()
}

#[test]
fn an_earlier_roster_keeps_no_office_that_a_thief_brought_back() {
    let (revoke, key) = (|net: &mut Founded| _ = net.revoke(GOMA).unwrap(), network().offices[2].public());
    assert!(stays_void_though_a_thief_brought_it_back(DELEGATE, revoke, "office-2", key));
}

/// An open bug: a slot keeps no list of its former keys.
#[test]
#[should_panic(expected = "the relay stays")]
fn an_earlier_roster_keeps_no_relay_that_a_thief_brought_back() {
    let relay = network().roster.relay(slot(0, 1)).unwrap().clone();
    assert!(stays_void_though_a_thief_brought_it_back(OPERATOR, vacate, &relay.name, relay.key), "the relay stays");
}

#[test]
fn of_an_office_that_both_keys_enrolled_only_the_old_keys_entry_stands() {
    let good = network().roster;
    for (is_revoked, as_in) in [(false, None), (true, None), (true, Some(&good))] {
        let mut first = OfficeId(0);
        let (mut net, mut draft) = rotated(|net| {
            first = net.roster.next_office_id();
            net.enrol_office(&OfficeSpec { name: "Yambio".into(), card: Card::default() }).unwrap();
            is_revoked.then(|| net.revoke(first).unwrap());
        });
        let again = OfficeEntry { revoked: false, ..net.roster.office(first).unwrap().clone() };
        let (key, terms) = (again.key, Reissue { as_in, ..Reissue::default() });
        sign_again(&mut draft, DELEGATE, terms);
        let enrolment = draft.sign_offices(&identity(DELEGATE), [(draft.next_office_id(), again)].into()).unwrap();
        draft.apply_all(&enrolment).unwrap();
        assert!(matches!(refusal(&net.roster, &enrolment[0]), Error::StaleReissue(Signer::Delegate)));

        let office = net.roster.clone();
        sign_again(
            &mut draft,
            DELEGATE,
            Reissue { office: Some(&office), is_checked: true, is_repeat: as_in.is_some(), ..terms },
        );
        catch_up(&mut net.roster, &draft);
        assert_same(&net.roster, &draft);
        assert_eq!(draft.member(&key), (!is_revoked).then_some(Member::Office(first)));
    }
}

#[test]
fn what_the_new_key_voids_in_an_office_that_both_enrolled_stays_void() {
    for (successor, is_carried) in [(None, false), (None, true), (Some(identity(9).public()), false)] {
        let first = network().roster.next_office_id();
        let spec = OfficeSpec { name: "Yambio".into(), card: Card::default() };
        let (mut net, mut draft) = rotated(|net| _ = net.enrol_office(&spec).unwrap());
        let again = net.roster.office(first).unwrap().clone();
        sign_again(&mut draft, DELEGATE, Reissue::default());
        let (seized, second) = (again.key, draft.next_office_id());
        let voided = successor.map_or(OfficeEntry { revoked: true, ..again.clone() }, |key| again.succeeded_by(key));
        for entry in [again, voided] {
            let updates = draft.sign_offices(&identity(DELEGATE), [(second, entry)].into()).unwrap();
            draft.apply_all(&updates).unwrap();
            is_carried.then(|| net.roster.apply_all(&updates));
        }
        let office = net.roster.clone();
        sign_again(&mut draft, DELEGATE, Reissue { office: Some(&office), is_checked: true, ..Reissue::default() });
        catch_up(&mut net.roster, &draft);
        // A further reissue must change nothing.
        for _ in 0..2 {
            assert!(draft.was_revoked(&seized) && net.roster.was_revoked(&seized));
            assert!(successor.is_none_or(|key| draft.member(&key) == Some(Member::Office(first))));
            sign_again(&mut draft, DELEGATE, Reissue::default());
        }
    }
}

#[test]
fn a_successor_of_a_disowned_duplicate_does_not_become_the_real_offices() {
    let first = network().roster.next_office_id();
    let spec = OfficeSpec { name: "Yambio".into(), card: Card::default() };
    let (mut net, mut draft) = rotated(|net| _ = net.enrol_office(&spec).unwrap());
    let (mut third, real) = (draft.clone(), net.roster.office(first).unwrap().clone());
    let sign = |draft: &mut Roster, id, entry| {
        draft.apply_all(&draft.sign_offices(&identity(DELEGATE), [(id, entry)].into()).unwrap()).unwrap();
    };
    sign_again(&mut draft, DELEGATE, Reissue::default());
    let second = draft.next_office_id();
    sign(&mut draft, second, real.clone());
    sign_again(&mut draft, DELEGATE, Reissue { office: Some(&net.roster), is_checked: true, ..Reissue::default() });
    let other = draft.enrolled_office(second).unwrap().succeeded_by(identity(9).public());
    sign(&mut draft, second, OfficeEntry { name: "Yei".into(), ..other });
    catch_up(&mut net.roster, &draft);

    third.apply(&net.amend(|charter| charter.delegate = charter.appoint(identity(8).public())).unwrap()).unwrap();
    sign_again(&mut third, 8, Reissue { office: Some(&net.roster), is_checked: true, ..Reissue::default() });
    assert_eq!(third.member(&real.key), Some(Member::Office(first)));
    assert_eq!(third.member(&identity(9).public()), Some(Member::Office(second)));
}

/// An open bug: a slot keeps no list of its former keys.
#[test]
#[should_panic(expected = "the relay is back")]
fn a_third_key_that_starts_from_a_refused_reissue_brings_no_relay_back() {
    let voided = network().roster.relay(slot(0, 1)).unwrap().key;
    let (mut net, mut draft) = rotated(vacate);
    sign_again(&mut draft, OPERATOR, Reissue::default());
    assert!(is_refused_as_stale(&net.roster, &draft));
    let charter = net.amend(|charter| charter.operators[0].signer = charter.appoint(identity(8).public()));
    draft.apply(&charter.unwrap()).unwrap();
    sign_again(&mut draft, 8, Reissue::default());
    _ = net.roster.apply_all(&draft.updates_since(&net.roster.versions()));
    assert!(net.roster.member(&voided).is_none(), "the relay is back");
}

/// An open bug: no node may refuse a revocation, and it takes the place of the whole entry.
#[test]
#[should_panic(expected = "the successor is forgotten")]
fn a_revocation_from_an_old_roster_makes_no_node_forget_a_seized_successor() {
    let mut seized = None;
    let (mut net, mut draft) = rotated(|net| {
        net.succeed(GOMA).unwrap();
        seized = net.roster.office(GOMA).map(|office| office.key);
        net.revoke(GOMA).unwrap();
    });
    sign_again(&mut draft, DELEGATE, Reissue::default());
    let revoked = OfficeEntry { revoked: true, ..draft.office(GOMA).unwrap().clone() };
    let revocation = draft.sign_offices(&identity(DELEGATE), [(GOMA, revoked)].into()).unwrap();
    draft.apply_all(&revocation).unwrap();
    net.roster.apply_all(&revocation).unwrap();
    sign_again(&mut draft, DELEGATE, Reissue { office: Some(&net.roster), is_checked: true, ..Reissue::default() });
    assert!(draft.was_revoked(&seized.unwrap()), "the successor is forgotten");
}

/// An open bug: a full list of former keys may have dropped a voiding, so it proves nothing.
#[test]
#[should_panic(expected = "the key is back")]
fn a_restored_signer_undoes_no_revocation_of_an_office_with_many_former_keys() {
    let mut net = network();
    (0..crate::entry::FORMER_KEYS_KEPT).for_each(|_| _ = net.succeed(GOMA).unwrap());
    let mut restored = net.roster.clone();
    net.revoke(GOMA).unwrap();
    for name in ["Goma East", "Goma West"] {
        let entry = OfficeEntry { name: name.into(), ..restored.office(GOMA).unwrap().clone() };
        restored.apply_all(&restored.sign_offices(&net.delegate, [(GOMA, entry)].into()).unwrap()).unwrap();
    }
    _ = net.roster.apply_all(&restored.updates_since(&net.roster.versions()));
    assert!(net.roster.enrolled_office(GOMA).unwrap().revoked, "the key is back");
}
