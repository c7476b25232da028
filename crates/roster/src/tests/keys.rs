use super::*;
use crate::founding::OfficeSpec;

#[test]
fn an_office_keeps_its_id_and_name_through_revocation_and_succession() {
    let mut net = network();
    let (id, seized) = (OfficeId(2), net.offices[2].public());
    assert_eq!((net.roster.member(&seized), net.roster.was_revoked(&seized)), (Some(Member::Office(id)), false));
    net.revoke(id).unwrap();
    assert_eq!((net.roster.member(&seized), net.roster.was_revoked(&seized)), (None, true));
    assert_eq!(net.roster.office_named("Office-2"), Some(id));

    let (successor, _) = net.succeed(id).unwrap();
    assert_eq!(net.roster.member(&successor.public()), Some(Member::Office(id)));
    assert_eq!((net.roster.member(&seized), net.roster.was_revoked(&seized)), (None, true));
    assert_eq!(net.roster.office_named("office-2"), Some(id));
    assert!(!net.roster.was_revoked(&identity(9).public()));
}

#[test]
fn rotating_a_signer_drops_no_member_at_any_step() {
    let mut net = Founded::new(&Blueprint::uniform(3, 12, 100), Keys::Seeded(1)).unwrap();
    let (delegate, operator) = (identity(1), identity(2));
    net.amend(|charter| {
        charter.delegate = charter.appoint(delegate.public());
        charter.operators[0].signer = charter.appoint(operator.public());
    })
    .unwrap();
    assert!(matches!(net.roster.sign_vacancy(&operator, slot(0, 0)), Err(Error::NeedsReissue(_))));

    let updates = [&delegate, &operator].map(|signer| reissue(&net.roster, signer)).concat();
    for update in &updates {
        assert!(net.roster.awaits_reissue(update.signer()));
        let newcomer = Roster::verified(&net.roster.updates_since(&Versions::default())).unwrap();
        assert_same(&newcomer, &net.roster);
        net.roster.apply(update).unwrap();
        assert_eq!((net.roster.relays().count(), net.roster.offices().count()), (12, 100));
    }
    assert!(updates.iter().all(|update| !net.roster.awaits_reissue(update.signer())));
}

#[test]
fn what_a_stolen_key_signed_is_undone_on_every_node() {
    let mut net = network();
    let (good, mut thief) = (net.roster.clone(), net.clone());
    let planted = |name: &str| OfficeSpec { name: name.into(), card: Card::default() };
    let (seen, _) = thief.enrol_office(&planted("seen")).unwrap();
    thief.succeed(OfficeId(0)).unwrap();
    catch_up(&mut net.roster, &thief.roster);
    thief.enrol_office(&planted("unseen")).unwrap();
    let too_late = thief.clone().revoke(OfficeId(1)).unwrap();

    let delegate = identity(1);
    net.amend(|charter| charter.delegate = charter.appoint(delegate.public())).unwrap();
    assert!(refusal(&net.roster, &too_late).is_outdated());
    let terms = Reissue { as_in: Some(&good), bring_back: &["office-0".into()], ..Reissue::default() };
    net.roster.apply_all(&net.roster.reissue(&delegate, terms).unwrap().updates).unwrap();
    // Only the relays can tell the thief's entry from a real one that the signer has missed.
    let unchecked = thief.roster.clone().apply_all(&net.roster.updates_since(&thief.roster.versions()));
    assert!(matches!(unchecked, Err(Error::StaleReissue(_))));
    let terms = Reissue { is_checked: true, ..terms };
    net.roster.apply_all(&net.roster.reissue(&delegate, terms).unwrap().updates).unwrap();
    catch_up(&mut thief.roster, &net.roster);

    assert_same(&thief.roster, &net.roster);
    assert_eq!(net.roster.member(&net.offices[0].public()), Some(Member::Office(OfficeId(0))));
    assert!(net.roster.was_revoked(&seen.public()));
    assert_eq!(net.roster.next_office_id(), OfficeId(MAX_OFFICES));
}

#[test]
fn two_offices_agree_on_a_secret_but_never_with_a_weak_key() {
    let net = network();
    let entry = |id| net.roster.office(OfficeId(id)).unwrap();
    let secret = net.offices[0].agree(entry(1).key).unwrap();
    assert_eq!(net.offices[1].agree(entry(0).key), Some(secret));
    assert_ne!(net.offices[2].agree(entry(0).key), Some(secret));
    let weak = OfficeEntry { key: PublicKey([0; 32]), ..entry(1).clone() };
    assert_eq!(net.offices[0].agree(weak.key), None);
    assert!(weak.key.to_string().parse::<PublicKey>().is_err());
}

#[test]
fn a_secret_key_stays_out_of_debug_output() {
    let shown = format!("{:?}", identity(0xab));
    assert!(shown.contains(&identity(0xab).public().to_string()) && !shown.contains("abab") && !shown.contains("171"));
}

#[test]
fn every_mistyped_digit_of_a_printed_key_is_caught_and_bare_hex_still_reads() {
    let key = identity(1).public();
    let printed = key.to_string();
    for same in [printed.clone(), printed.to_uppercase(), printed.replace('-', " \u{2013}\n"), hex::encode(key.0)] {
        assert_eq!(same.parse::<PublicKey>().unwrap(), key);
    }
    for (at, digit) in (0..printed.len()).flat_map(|at| "0123456789abcdef".chars().map(move |digit| (at, digit))) {
        let (before, after) = (&printed[..at], &printed[at + 1..]);
        let mistyped = format!("{before}{digit}{after}");
        assert!(mistyped == printed || mistyped.parse::<PublicKey>().is_err(), "{mistyped}");
        assert!(at == 64 || format!("{before}{after}").parse::<PublicKey>().is_err());
    }
}

#[test]
fn an_observer_that_a_thief_named_ends_with_a_checked_reissue_that_never_knew_of_it() {
    let mut net = network();
    let mut victim = net.roster.clone();
    assert!(net.roster.sign_observer(&net.offices[3], OfficeId(3), true).is_err());
    victim.apply_all(&net.roster.sign_observer(&net.delegate, OfficeId(3), true).unwrap()).unwrap();
    assert!(victim.observers().eq([OfficeId(3)]));

    net.amend(|charter| charter.delegate = charter.appoint(identity(9).public())).unwrap();
    catch_up(&mut victim, &net.roster);
    let unchecked = reissue(&net.roster, &identity(9));
    assert!(matches!(victim.clone().apply_all(&unchecked), Err(Error::StaleReissue(_))), "it may be the agency's own");
    let checked = net.roster.reissue(&identity(9), Reissue { is_checked: true, ..Reissue::default() }).unwrap();
    net.roster.apply_all(&checked.updates).unwrap();
    catch_up(&mut victim, &net.roster);
    assert_eq!(victim.observers().count(), 0);
    assert_same(&victim, &net.roster);
}

#[test]
fn an_offices_site_is_the_delegates_word_whatever_its_card_says() {
    let mut net = network();
    let card = Card { links: Some(7), ..card_at("Kivu") };
    net.roster.apply(&net.roster.sign_card(&net.offices[0], card).unwrap()).unwrap();
    assert_eq!(net.roster.office(OfficeId(0)).unwrap().card, card_with(7));

    let moved = OfficeEntry { card: card_at("Ituri"), ..net.roster.enrolled_office(OfficeId(0)).unwrap().clone() };
    net.roster.apply_all(&net.roster.sign_offices(&net.delegate, [(OfficeId(0), moved)].into()).unwrap()).unwrap();
    assert_eq!(net.roster.office(OfficeId(0)).unwrap().card, Card { links: Some(7), ..card_at("Ituri") });
}
