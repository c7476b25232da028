use crate::*;
use splitmesh_roster::{Identity, NetworkId};
use std::collections::BTreeMap;

fn identity(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

fn card() -> Card {
    Card::of(&identity(0), NetworkId([9; 32]))
}

fn invitation(salt: u8) -> Invitation {
    Invitation::new(&identity(0), [salt; 16], card().pin(), "join.example.org:7380")
}

fn filed(invitation: &Invitation, office: u8) -> Filed {
    let application = Application::new(invitation, &identity(office));
    Filed { ticket: application.ticket(), sealed: application.seal(&card()).unwrap() }
}

fn reception(standing: Standing) -> Reception {
    let invitations = [(invitation(1).key(), standing)].into();
    Reception::new(Board { card: card(), invitations, sealed_roster: Vec::new() }, BTreeMap::new())
}

#[test]
fn a_line_survives_mail_programs_and_every_slip_is_caught() {
    let line = invitation(1).to_string();
    let wrapped = format!(" {}\r\n {}\n", line[..70].replace('-', "\u{2013}"), line[70..].to_uppercase());
    assert!(wrapped.parse() == Ok(invitation(1)));
    for at in "invite1-".len()..line.len() {
        let other = if &line[at..=at] == "0" { "1" } else { "0" };
        for damaged in [&line[..at], &format!("{}{other}{}", &line[..at], &line[at + 1..])] {
            assert_eq!(damaged.parse::<Invitation>().err(), Some(BadLine::Damaged));
        }
    }
    assert_eq!("join1-00".parse::<Invitation>().err(), Some(BadLine::NoInvitation));
}

#[test]
fn a_line_is_found_in_what_people_paste_unless_there_are_two() {
    let line = invitation(1).to_string();
    let (head, tail) = line.split_at(72);
    let pasted = [
        format!("> {head}\n> {tail}\n"),
        format!("{head}=\r\n{tail}"),
        format!("`{line}`"),
        format!("\u{201c}{line}\u{201d}."),
        format!("\u{202a}{line}\u{202c} \u{2067}شكرا\u{2069}"),
        format!("[10:32, 1/10/2027] HQ: we invite 1 office: {line} before Friday"),
        format!("Goma,{line},2027-01-24T10:00:00Z"),
        format!("{line} <http://{line}>"),
    ];
    for text in pasted {
        assert!(text.parse() == Ok(invitation(1)), "{text}");
    }
    assert_eq!(format!("{line}\n{}", invitation(2)).parse::<Invitation>().err(), Some(BadLine::Several));
}

#[test]
fn a_code_binds_the_key_the_recovery_key_and_the_invitation() {
    let application = Application::new(&invitation(1), &identity(1));
    let code = Code::of(&application);
    // Offices and delegates of different releases must agree.
    assert_eq!(code.to_string(), "NH2J-TVCG-HWSM");
    assert_eq!(code.to_string().to_lowercase().replace('0', "o").replace('-', " ").parse::<Code>().unwrap(), code);
    assert!(code.may_be_for(invitation(1).key()) && !code.may_be_for(invitation(2).key()));
    let [mut other_key, mut other_recovery_key] = [application.clone(), Application::new(&invitation(1), &identity(2))];
    (other_key.key, other_recovery_key.key) = (identity(2).public(), application.key);
    for other in [other_key, other_recovery_key, Application::new(&invitation(2), &identity(1))] {
        assert_ne!(Code::of(&other), code);
    }
    assert!(["", "7KQ2-M9XD", "7KQ2-M9XD-40TU", "7KQ2-M9XD-40TB-7KQ2"].iter().all(|it| it.parse::<Code>().is_err()));
}

#[test]
fn only_the_delegate_opens_an_application_and_only_for_its_invitation() {
    let (sealed, key) = (filed(&invitation(1), 1).sealed, invitation(1).key());
    assert_eq!(Application::open(&sealed, &identity(0), key).unwrap().key, identity(1).public());
    assert!(Application::open(&sealed, &identity(5), key).is_none());
    // A reception that has one invitation cannot file under another, which may be preapproved.
    assert!(Application::open(&sealed, &identity(0), invitation(2).key()).is_none());
    assert!(encode(&Request::Apply(filed(&invitation(1), 1))).len() as u64 <= LONGEST_REQUEST);
}

#[test]
fn another_holder_of_the_invitation_cannot_open_the_welcome() {
    let [own, other] = [1, 2].map(|office| Application::new(&invitation(1), &identity(office)));
    let sealed = Welcome { roster_key: [7; 32], mailbox: None }.seal(&own);
    assert_eq!(Welcome::open(&sealed, &own).unwrap().roster_key, [7; 32]);
    assert!(Welcome::open(&sealed, &other).is_none());
}

#[test]
fn a_reception_holds_few_applications_and_none_that_it_could_not_store() {
    let (mut reception, own) = (reception(Standing::Open { expires: 10 }), invitation(1));
    let mut apply = |key, office, kept| reception.answer(key, Request::Apply(filed(&own, office)), 0, |_| kept);
    assert_eq!(apply(invitation(2).key(), 1, Ok(())), Err(Refusal::Unknown));
    assert_eq!(apply(own.key(), 9, Err(Refusal::Failed)), Err(Refusal::Failed));
    for office in [1, 1, 2, 3, 4, 1] {
        assert_eq!(apply(own.key(), office, Ok(())), Ok(Answer::Waiting));
    }
    assert_eq!(apply(own.key(), 5, Ok(())), Err(Refusal::Crowded));
    assert_eq!(reception.applications().values().flatten().count(), MOST_APPLICATIONS);
}

#[test]
fn each_refusal_says_which() {
    let ticket = |office| filed(&invitation(1), office).ticket;
    let admitted = || Standing::Admitted { ticket: ticket(1), welcome: vec![1] };
    let ask = |standing, shown| reception(standing).answer(invitation(1).key(), Request::Ask(shown), 10, |_| Ok(()));
    assert_eq!(ask(Standing::Open { expires: 11 }, None), Ok(Answer::ApplyTo(card())));
    assert_eq!(ask(Standing::Open { expires: 10 }, None), Err(Refusal::Expired));
    assert_eq!(ask(Standing::Withdrawn, None), Err(Refusal::Withdrawn));
    assert_eq!(ask(Standing::Spent, Some(ticket(1))), Err(Refusal::Used));
    assert_eq!(ask(admitted(), None), Err(Refusal::Used));
    assert_eq!(ask(admitted(), Some(ticket(2))), Err(Refusal::Used));
    assert_eq!(ask(admitted(), Some(ticket(1))), Ok(Answer::Welcome(vec![1])));
}
