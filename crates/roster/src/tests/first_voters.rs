use super::*;
use crate::voting::electorate::Electorate;

/// With no pin, as 0.5 signs it.
fn rotate(net: &mut Founded) {
    net.amend(|charter| charter.set_signing_key(Signer::Delegate, identity(1).public())).unwrap();
    net.delegate = identity(1);
}

#[test]
fn a_retired_keys_statement_settles_nothing_but_every_copy_shows_that_there_were_voters() {
    let mut net = network();
    let mut synced = Roster::verified(&everything(&net.roster)[..1]).unwrap();
    rotate(&mut net);
    catch_up(&mut synced, &net.roster);
    let stored = file::decode_own(&file::export(&net.roster)).unwrap();
    for copy in [synced, stored, Roster::verified(&everything(&net.roster)).unwrap()] {
        assert_same(&copy, &net.roster);
        assert!(!copy.awaits_first_voters() && copy.sign_first_voters(&net.delegate).unwrap().is_none());
        assert!(Electorate::new(&copy, None).is_new());
    }
}

#[test]
fn a_node_takes_no_second_first_statement_and_believes_its_holders_only_after_an_attestation() {
    for rotates in ["never", "between", "afterwards"] {
        let mut net = network();
        if rotates == "between" {
            rotate(&mut net);
        }
        net.enrol_relay(&relay_at(slot(0, 1))).unwrap();
        let mut rival = Roster { attestation: None, ..net.roster.clone() };
        let second = rival.sign_first_voters(&net.delegate).unwrap().unwrap();
        rival.apply(&second).unwrap();
        if rotates == "afterwards" {
            rotate(&mut net);
        }
        assert!(refusal(&net.roster, &second).is_outdated(), "{rotates}");
        rival.apply_all(&everything(&net.roster)).unwrap();
        assert!(!net.roster.covers(rival.edition()), "{rotates}");

        let lagging = net.roster.edition();
        net.roster.apply(&net.roster.sign_attestation(&net.delegate).unwrap()).unwrap();
        assert!(net.roster.covers(lagging) && !net.roster.covers(rival.edition()), "{rotates}");
        catch_up(&mut rival, &net.roster);
        assert_same(&rival, &net.roster);
        assert!(net.roster.covers(rival.edition()), "{rotates}");
    }
}

#[test]
fn a_pin_carries_the_attestation_of_the_roots_file_and_no_thiefs() {
    let net = network();
    let mut stolen = net.roster.clone();
    stolen.apply(&stolen.sign_attestation(&net.delegate).unwrap()).unwrap();
    let mut honest = net.roster.clone();
    for key in 1..3 {
        let undoing = if key == 1 { theft(&net.roster, &[]) } else { ROUTINE };
        let updates = rotation(&net, &honest, (Signer::Delegate, &identity(key)), undoing).unwrap();
        [&mut honest, &mut stolen].into_iter().for_each(|copy| _ = copy.apply_all(&updates).unwrap());
        assert!(!Electorate::new(&honest, None).is_new() && Electorate::new(&stolen, None).is_new());
    }
}

/// The delegate says so, or its whole disk is from before its first enrolment.
/// That side takes the offices that were enrolled meanwhile, and later revocations do not reach it.
#[test]
#[should_panic(expected = "it has a quorum of its own")]
fn first_voters_that_are_stated_again_give_a_rebuilt_side_no_quorum() {
    let mut net = network();
    let whole = everything(&net.roster);
    (0..12).for_each(|nth| _ = net.enrol_relay(&relay_at(slot(nth % 3, nth / 3))).unwrap());
    assert!(!Electorate::new(&net.roster, None).is_settled());
    let mut side = Roster { attestation: None, ..net.roster.clone() };
    side.apply(&side.sign_first_voters(&net.delegate).unwrap().unwrap()).unwrap();
    side.apply_all(&whole).unwrap();
    assert!(!Electorate::new(&side, None).is_settled(), "it has a quorum of its own");
}
