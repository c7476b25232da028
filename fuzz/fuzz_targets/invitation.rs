//! Any text is an invitation, a code or refused. No bytes from a caller or a reception open, or make either hold more.
#![no_main]

use splitmesh_invitation::{
    Answer, Application, Board, Card, Code, DelegateRequest, Invitation, MOST_APPLICATIONS, Reception, Refusal,
    Request, Standing, Welcome,
};
use splitmesh_roster::{Identity, NetworkId};
use std::collections::BTreeMap;
use std::sync::LazyLock;

static DELEGATE: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([0; 32]));
static CARD: LazyLock<Card> = LazyLock::new(|| Card::of(&DELEGATE, NetworkId([1; 32])));
static INVITATION: LazyLock<Invitation> = LazyLock::new(|| Invitation::new(&DELEGATE, [2; 16], CARD.pin(), "a:1"));
static APPLICATION: LazyLock<Application> =
    LazyLock::new(|| Application::new(&INVITATION, &Identity::from_seed([3; 32])));

fn read_text(text: &str) {
    if let Ok(code) = text.parse::<Code>() {
        assert_eq!(code.to_string().parse::<Code>().unwrap(), code);
    }
    // With any address, which the checksum would otherwise keep the fuzzer from.
    let whole = Invitation::new(&DELEGATE, [2; 16], CARD.pin(), text).to_string();
    for text in [text, &format!("invite1-{text}"), &whole] {
        if let Ok(invitation) = text.parse::<Invitation>() {
            assert!(splitmesh_roster::check_address(&invitation.address).is_ok());
            assert!(invitation.to_string().parse() == Ok(invitation));
        }
    }
}

fn call_reception(mut bytes: &[u8]) {
    let invitations = [(INVITATION.key(), Standing::Open { expires: 1 })].into();
    let board = Board { card: CARD.clone(), invitations, sealed_roster: Vec::new() };
    let mut reception = Reception::new(board, BTreeMap::new());
    while let Ok(((is_invited, request), rest)) = postcard::take_from_bytes::<(bool, Request)>(bytes) {
        let caller = if is_invited { INVITATION.key() } else { DELEGATE.public() };
        let answer = reception.answer(caller, request, 0, |_| Ok(()));
        assert!(is_invited || answer == Err(Refusal::Unknown));
        assert!(reception.applications().values().flatten().count() <= MOST_APPLICATIONS);
        bytes = rest;
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    read_text(&String::from_utf8_lossy(bytes));
    call_reception(bytes);
    let _ = postcard::from_bytes::<DelegateRequest>(bytes);
    if let Ok(Ok(Answer::ApplyTo(card))) = postcard::from_bytes::<Result<Answer, Refusal>>(bytes) {
        assert_eq!(card.pin() == CARD.pin(), card == *CARD);
        let _ = APPLICATION.seal(&card);
    }
    assert!(Application::open(bytes, &DELEGATE, INVITATION.key()).is_none());
    assert!(Welcome::open(bytes, &APPLICATION).is_none());
});
