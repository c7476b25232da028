use super::*;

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
fn an_offices_site_is_the_delegates_word_whatever_its_card_says() {
    let mut net = network();
    let card = Card { links: Some(7), ..card_at("Kivu") };
    net.roster.apply(&net.roster.sign_card(&net.offices[0], card).unwrap()).unwrap();
    assert_eq!(net.roster.office(OfficeId(0)).unwrap().card, card_with(7));

    let moved = OfficeEntry { card: card_at("Ituri"), ..net.roster.enrolled_office(OfficeId(0)).unwrap().clone() };
    net.roster.apply_all(&net.roster.sign_offices(&net.delegate, [(OfficeId(0), moved)].into()).unwrap()).unwrap();
    assert_eq!(net.roster.office(OfficeId(0)).unwrap().card, Card { links: Some(7), ..card_at("Ituri") });
}

#[test]
fn a_train_of_signatures_passes_only_if_each_does() {
    let (network, author, other) = (NetworkId([7; 32]), identity(1), identity(2));
    for count in [1, 2, 5] {
        let sound = Vec::from_iter((0..count).map(|words: usize| (words, author.sign_mail(network, &words))));
        let passes = |all: &[_]| author.public().signed_all_mail(network, all);
        assert!(passes(&sound) && !other.public().signed_all_mail(network, &sound));
        assert!(!PublicKey([0; 32]).signed_all_mail(network, &vec![(0, [0; 64]); count]));
        for at in 0..count {
            let flipped = |byte| std::array::from_fn(|nth| sound[at].1[nth] ^ u8::from(nth == byte));
            for forged in [other.sign_mail(network, &at), author.sign_mail(network, &(at + 1)), flipped(0), flipped(32)]
            {
                let mut all = sound.clone();
                all[at].1 = forged;
                assert!(!passes(&all), "{at} of {count}");
            }
        }
    }
}
