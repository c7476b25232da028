use super::*;
use crate::founding::OfficeSpec;
use crate::update::Kind;

fn enrol(net: &mut Founded, name: &str) -> Result<OfficeId, Error> {
    let id = net.roster.next_office_id();
    net.enrol_office(&OfficeSpec { name: name.into(), card: Card::default() }).map(|_| id)
}

/// As version 0.2.0 would sign it.
fn enrol_unchecked(net: &mut Founded, name: &str) -> OfficeId {
    let id = net.roster.next_office_id();
    let entry = OfficeEntry::new(name.into(), identity(100 + id.0 as u8).public(), Card::default());
    let deltas = net
        .roster
        .offices
        .pen(&net.delegate, Signer::Delegate, net.roster.network())
        .sign([(id.0, entry)].into(), delta::Ending::Open);
    net.roster.apply(&Update::new(Kind::Offices(deltas.unwrap().remove(0)))).unwrap();
    id
}

#[test]
fn any_ordinary_spelling_finds_the_office_and_cannot_be_enrolled_beside_it() {
    let spellings: [&[&str]; 9] = [
        &["Abéché", "Abe\u{301}che\u{301}", "ABÉCHÉ", "abeche"],
        &["Goma", "Go\u{200b}ma", "G\u{43e}ma", "Ｇｏｍａ", "Goma\u{3164}", "Go\u{ad}ma"],
        &["N'Djamena", "N’Djamena", "Nʼdjamena", "N`Djamena", "N´Djamena", "NDjamena", "N Djamena"],
        &["Cox's Bazar 2", "Coxs  Bazar\u{a0}2", "cox’s-bazar_2"],
        &["Łódź", "Lodz"],
        &["Weißenfels", "WEISSENFELS"],
        &["İdlib", "Idlib", "ıdlıb"],
        &["Вінниця", "ВІННИЦЯ", "вінниця"],
        &["كركوك", "کرکوک", "كَركوك"],
    ];
    let mut net = network();
    for names in spellings {
        let id = enrol(&mut net, names[0]).unwrap();
        for name in names {
            assert_eq!(net.roster.find_office(name), Ok(id), "{name}");
            assert!(enrol(&mut net, name).unwrap_err().to_string().contains("reads the same"), "{name}");
        }
    }
}

#[test]
fn a_look_alike_is_refused_but_never_taken_for_the_office() {
    let mut net = network();
    for (name, look_alike) in [("Burna", "Buma"), ("Ilo", "llo"), ("Beni", "\u{412}eni"), ("Camp 10", "Camp 1O")] {
        enrol(&mut net, name).unwrap();
        assert!(enrol(&mut net, look_alike).is_err(), "{look_alike}");
        assert_eq!(net.roster.office_named(look_alike), None);
    }
    assert!(enrol(&mut net, "\u{200b}-").unwrap_err().to_string().contains("no letter"));
}

#[test]
fn a_letter_never_finds_an_office_that_has_another_of_its_script() {
    let mut net = network();
    for (name, other) in
        [("Τομέας Σ", "Τομέας Θ"), ("Ζώνη Ο", "Ζώνη Σ"), ("ثمر", "پمر"), ("ハリ", "パリ"), ("각가", "가까")]
    {
        enrol(&mut net, name).unwrap();
        assert_eq!(net.roster.office_named(other), None, "{other}");
    }
    for alphabet in ['α'..='ω', 'а'..='џ', 'ա'..='ֆ', 'א'..='ת', 'ა'..='ჰ'] {
        let is_plain = |c: &char| unicode_normalization::is_nfkd(&c.to_string()) && *c != 'ς';
        let mut seen = std::collections::BTreeMap::new();
        for letter in alphabet.filter(is_plain) {
            assert_eq!(seen.insert(crate::names::spelling(&letter.to_string()), letter), None, "{letter}");
        }
    }
}

#[test]
fn names_that_read_differently_are_all_enrolled() {
    let mut net = network();
    for name in
        ["Camp 1-2", "Camp 12", "Block I", "Block L", "पटना", "पटनी", "北京", "南京", "حلب", "جلب", "Gao", "Goa"]
    {
        let id = enrol(&mut net, name).unwrap();
        assert_eq!(net.roster.find_office(name), Ok(id));
    }
}

#[test]
fn a_slip_gets_a_suggestion_and_no_office() {
    let mut net = network();
    for name in ["Goma", "Bukavu", "Juba North"] {
        enrol(&mut net, name).unwrap();
    }
    let error = |name: &str| net.roster.find_office(name).unwrap_err().to_string();
    assert_eq!(error("Gmoa"), r#"no office is named "Gmoa"; did you mean "Goma"?"#);
    assert_eq!(error("juba"), r#"no office is named "juba"; did you mean "Juba North"?"#);
    assert_eq!(error("Kabul"), r#"no office is named "Kabul""#);
    assert!(error(&"é".repeat(1 << 20)).len() < 1000);
}

#[test]
fn twins_in_an_old_roster_stay_enrolled_and_are_reported_and_never_guessed_between() {
    let mut net = network();
    let [real, twin] = ["Goma", "G\u{43e}ma"].map(|name| enrol_unchecked(&mut net, name));
    assert_eq!(net.roster.twins(), [[(real, "Goma"), (twin, "G\u{43e}ma")]]);
    assert_eq!(["goma", "G\u{43e}ma"].map(|name| net.roster.office_named(name)), [Some(real), Some(twin)]);
    let error = net.roster.find_office("Góma").unwrap_err();
    assert!(matches!(error, NameError::Ambiguous { .. }) && error.to_string().contains(r"G\u{43e}ma"), "{error}");

    net.revoke(twin).unwrap();
    net.rotate_delegate(ROUTINE).unwrap();
    let renamed = OfficeEntry { name: "Goma East".into(), ..net.roster.office(twin).unwrap().clone() };
    net.roster.apply_all(&net.roster.sign_offices(&net.delegate, [(twin, renamed)].into()).unwrap()).unwrap();
    assert!(net.roster.twins().is_empty());
    assert_eq!(["Góma", "goma east"].map(|name| net.roster.office_named(name)), [Some(real), Some(twin)]);
}

#[test]
fn no_digit_or_letter_is_dropped_or_taken_for_another() {
    let mut net = network();
    let apart = [
        ["مخيم ١", "مخيم ١٠"],
        ["اردوگاه ۵", "اردوگاه ۵۰۰"],
        ["Camp 8", "Camp ৪"],
        ["Лагерь 6", "Лагерь б"],
        ["חפה", "חיפה"],
        ["ナガ", "ナガノ"],
    ];
    for [name, other] in apart {
        let id = enrol(&mut net, name).unwrap();
        assert_eq!([name, other].map(|name| net.roster.office_named(name)), [Some(id), None], "{other}");
    }
    let tenth = enrol(&mut net, "مخيم ١٠").unwrap();
    assert_eq!(["مخيم ١٠", "مخيم ۱۰", "مخيم 10"].map(|name| net.roster.office_named(name)), [Some(tenth); 3]);
}

#[test]
fn enrolled_names_that_differ_only_in_the_script_of_a_digit_each_keep_their_office() {
    let mut net = network();
    let names = ["Camp 2", "Camp ٢"];
    let ids = names.map(|name| Some(enrol_unchecked(&mut net, name)));
    assert_eq!(names.map(|name| net.roster.office_named(name)), ids);
}
