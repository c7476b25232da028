use super::*;
use crate::quorum::{Lead, UNOPPOSED};
use crate::rotation::proof::Proof;
use crate::update::Kind;

const GOMA: OfficeId = OfficeId(1);

fn receipts(net: &Founded, relays: &[Identity], lead: Lead) -> Vec<Receipt> {
    let held = net.roster.revocations().unwrap();
    relays.iter().map(|relay| Receipt::new(relay, net.roster.network(), held, lead)).collect()
}

fn publish(net: &mut Founded) -> Update {
    let receipts = receipts(net, &net.relays, UNOPPOSED);
    net.roster.keep_receipts(net.roster.revocations().unwrap(), receipts).unwrap()
}

fn rotate(net: &Founded, file: &mut Roster, key: u8, undoing: Undoing) {
    file.apply_all(&rotation(net, file, (Signer::Delegate, &identity(key)), undoing).unwrap()).unwrap();
}

fn rotate_and_seal(net: &Founded, file: &mut Roster, key: u8, bring_back: &[String]) {
    rotate(net, file, key, ROUTINE);
    file.apply_all(&file.sign_closing(&identity(key), Choice { bring_back, ..Choice::default() }).unwrap()).unwrap();
}

#[test]
fn one_small_proof_passes_a_seal_and_ends_with_the_next_pin() {
    let mut net = Founded::new(&Blueprint::uniform(12, 600, 3_000), Keys::Seeded(1)).unwrap();
    (2..2_002).for_each(|id| _ = net.revoke(OfficeId(id)).unwrap());
    let mut other = net.roster.clone();
    net.revoke(GOMA).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let file = || OwnFile::new(dir.path().join("roster"), None);
    Recorder::new(file(), net.roster.clone()).record(&[publish(&mut net)]).unwrap();
    let mut holder = file().load().unwrap();

    rotate_and_seal(&net, &mut other, 1, &[]);
    catch_up(&mut holder, &other);
    let [proof] = &holder.proofs_due()[..] else { panic!("one revocation was missed") };
    let bytes = identity::encode(proof).len();
    println!("a proof takes {bytes} bytes");
    assert!(bytes < 8_000);
    holder.apply(proof).unwrap();
    catch_up(&mut other, &holder);
    assert!(other.is_void(net.offices[1].public()));
    assert_same(&Roster::verified(&everything(&other)).unwrap(), &holder);

    rotate_and_seal(&net, &mut other, 2, &[]);
    assert!(other.is_void(net.offices[1].public()) && other.proofs.is_empty());
    assert!(refusal(&other, proof).is_outdated());
}

#[test]
fn a_retired_key_proves_nothing_without_a_quorums_receipts_for_that_statement() {
    let mut net = network();
    net.revoke(OfficeId(2)).unwrap();
    let (mut other, earlier) = (net.roster.clone(), receipts(&net, &net.relays, UNOPPOSED));
    rotate_and_seal(&net, &mut other, 1, &[]);
    net.revoke(GOMA).unwrap();
    let too_few = [
        earlier,
        receipts(&net, &net.relays[..6], UNOPPOSED),
        receipts(&net, &[&net.relays[..6], &net.relays[..6]].concat(), UNOPPOSED),
        receipts(&net, &net.relays, -2),
        receipts(&net, &Vec::from_iter((10..30).map(identity)), UNOPPOSED),
    ];
    assert_eq!(other.apply(&publish(&mut net)).unwrap(), Applied::Known);
    catch_up(&mut net.roster, &other);
    let whole = net.roster.proofs_due().remove(0);
    let Kind::Proof(real) = &whole.kind else { unreachable!() };
    for receipts in too_few {
        let forged = Proof { statement: real.statement.clone(), path: real.path.clone(), receipts };
        refusal(&other, &Update::new(Kind::Proof(forged.into())));
    }
    assert_eq!(other.apply(&whole).unwrap(), Applied::New);
}

#[test]
fn a_relay_signs_nothing_for_a_retired_key() {
    let mut net = network();
    let mut file = net.roster.clone();
    rotate(&net, &mut file, 1, ROUTINE);
    net.revoke(GOMA).unwrap();
    catch_up(&mut net.roster, &file);
    assert!(net.roster.office(GOMA).unwrap().revoked && net.roster.revocations().is_none());
}

#[test]
fn no_proof_revokes_an_office_that_was_brought_back() {
    for is_by_root in [false, true] {
        let mut net = network();
        let (before, mut other) = (net.roster.clone(), net.roster.clone());
        net.revoke(GOMA).unwrap();
        publish(&mut net);
        let goma = before.office(GOMA).unwrap();
        match is_by_root {
            true => rotate(&net, &mut other, 1, Undoing { is_all_but_named: true, ..theft(&before, &[]) }),
            false => rotate_and_seal(&net, &mut other, 1, std::slice::from_ref(&goma.name)),
        }
        let renamed = OfficeEntry { name: "Renamed".into(), ..goma.clone() };
        other.apply_all(&other.sign_offices(&identity(1), [(GOMA, renamed)].into()).unwrap()).unwrap();
        for key in 2..5 {
            catch_up(&mut net.roster, &other);
            net.roster.apply_all(&net.roster.proofs_due()).unwrap();
            assert!(!net.roster.office(GOMA).unwrap().revoked);
            rotate_and_seal(&net, &mut other, key, &[]);
        }
    }
}

#[test]
fn receipts_of_relays_that_have_left_still_prove_to_a_pin_that_lists_them() {
    let mut net = network();
    let mut other = net.roster.clone();
    net.revoke(GOMA).unwrap();
    publish(&mut net);
    net.relays = (0..12).map(|nth| net.enrol_relay(&relay_at(slot(nth % 3, nth / 3))).unwrap().0).collect();
    publish(&mut net);
    rotate_and_seal(&net, &mut other, 1, &[]);
    catch_up(&mut net.roster, &other);
    assert_eq!(other.apply_all(&net.roster.proofs_due()).unwrap(), 1);
}

/// An open bug. No node can tell it from a revocation that was published while the draft was with the root.
#[test]
#[should_panic(expected = "the retired key has revoked")]
fn a_retired_key_revokes_nobody_while_its_handover_is_open() {
    let mut net = network();
    let mut rotated = net.roster.clone();
    rotate(&net, &mut rotated, 1, ROUTINE);
    net.revoke(GOMA).unwrap();
    catch_up(&mut rotated, &net.roster);
    assert!(!rotated.office(GOMA).unwrap().revoked, "the retired key has revoked");
}

/// It can sign the very bytes of a revocation that was published before the rotation.
#[test]
#[should_panic(expected = "the thief has revoked")]
fn a_thief_of_a_retired_key_and_of_a_quorum_of_its_relays_revokes_nobody() {
    let mut thief = network();
    let mut honest = thief.roster.clone();
    rotate_and_seal(&thief, &mut honest, 1, &[]);
    thief.revoke(GOMA).unwrap();
    publish(&mut thief);
    catch_up(&mut thief.roster, &honest);
    honest.apply_all(&thief.roster.proofs_due()).unwrap();
    assert!(!honest.office(GOMA).unwrap().revoked, "the thief has revoked");
}

/// Nothing guards the keys of relays that have left, so a thief of the retired key could show the same.
#[test]
#[should_panic(expected = "the key is in force")]
fn a_revocation_whose_relays_were_all_replaced_before_the_pin_passes_a_seal() {
    let mut holder = network();
    let mut others = holder.clone();
    holder.revoke(GOMA).unwrap();
    publish(&mut holder);
    holder.roster.relays().for_each(|(slot, _)| _ = others.enrol_relay(&relay_at(slot)).unwrap());
    let mut other = others.roster.clone();
    rotate_and_seal(&others, &mut other, 1, &[]);
    catch_up(&mut holder.roster, &other);
    other.apply_all(&holder.roster.proofs_due()).unwrap();
    assert!(other.office(GOMA).unwrap().revoked, "the key is in force");
}
