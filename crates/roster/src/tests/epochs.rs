use super::*;
use crate::claims::Claim;
use crate::claims::profile::{EncodedProfile, MAX_PROFILE};
use crate::keys::signed::Signed;
use crate::update::Kind;

const FIRST: OfficeId = OfficeId(0);

fn claim(roster: &mut Roster, office: &Identity, number: u32, id: u64) -> Applied {
    roster.apply(&roster.sign_epoch(office, Epoch { number, id }).unwrap()).unwrap()
}

/// A profile as a later version might sign it: epoch 4, and a field that this version does not know.
fn later_profile(net: &Founded, unknown: &str) -> Update {
    let mut fields = minicbor::Encoder::new(Vec::new());
    fields.map(2).unwrap().u8(0).unwrap().encode(Epoch { number: 4, id: 1 }).unwrap();
    fields.u8(9).unwrap().str(unknown).unwrap();
    let (key, content) = (net.offices[0].public(), EncodedProfile(fields.into_writer()));
    let claim = Claim { office: FIRST, key, version: 1, content };
    Update::new(Kind::Profile(Signed::new(&net.offices[0], net.roster.network(), claim)))
}

#[test]
fn the_highest_epoch_wins_however_often_an_older_store_signs() {
    let net = network();
    let (mut old, mut new) = (net.roster.clone(), net.roster.clone());
    assert_eq!(old.epoch(FIRST), None);
    for id in 10..20 {
        assert_eq!(claim(&mut old, &net.offices[0], 1, id), Applied::New);
    }
    claim(&mut new, &net.offices[0], 2, 0);
    catch_up(&mut new, &old);
    catch_up(&mut old, &new);
    assert_same(&old, &new);
    assert_eq!(old.epoch(FIRST), Some(Epoch { number: 2, id: 0 }));
    assert_eq!(claim(&mut old, &net.offices[0], 1, 99), Applied::Known);
    assert_eq!(claim(&mut old, &net.offices[0], 2, 0), Applied::Known);
}

#[test]
fn an_epoch_outlasts_cards_and_a_restart_but_not_its_key() {
    let mut net = network();
    claim(&mut net.roster, &net.offices[0], 7, 7);
    net.roster.apply(&net.roster.sign_card(&net.offices[0], card_at("Goma")).unwrap()).unwrap();
    let loaded = file::decode_own(&file::export(&net.roster)).unwrap();
    assert_eq!(loaded.epoch(FIRST), Some(Epoch { number: 7, id: 7 }));

    let late = net.roster.sign_epoch(&net.offices[0], Epoch { number: 8, id: 0 }).unwrap();
    let (successor, _) = net.succeed(FIRST).unwrap();
    assert_eq!(net.roster.epoch(FIRST), None);
    assert!(refusal(&net.roster, &late).is_outdated());
    assert_eq!(claim(&mut net.roster, &successor, 1, 1), Applied::New);
}

#[test]
fn unknown_fields_are_skipped_and_passed_on_up_to_a_limit() {
    let mut net = network();
    let update = later_profile(&net, "a mailbox");
    net.roster.apply(&update).unwrap();
    assert_eq!(net.roster.epoch(FIRST), Some(Epoch { number: 4, id: 1 }));
    assert!(net.roster.updates_since(&Versions::default()).contains(&update));
    let error = refusal(&net.roster, &later_profile(&net, &"x".repeat(MAX_PROFILE)));
    assert!(error.to_string().contains("at most 2048 bytes"), "{error}");
}

#[test]
fn churn_is_fetched_without_comparing_claims() {
    let mut net = Founded::new(&Blueprint::uniform(3, 12, 300), Keys::Seeded(1)).unwrap();
    for office in &net.offices {
        claim(&mut net.roster, office, 1, 1);
    }
    let mut node = net.roster.clone();
    let churn = net.enrol_relay(&relay_at(slot(0, 0))).unwrap().1;
    let versions = node.versions_for(net.roster.digest());
    let bytes = identity::encode(&(&versions, net.roster.versions_answering(&versions))).len();
    assert!(bytes < 132, "{bytes}, where the claims alone would take 3,600");
    assert_eq!(net.roster.updates_since(&versions), [churn]);

    claim(&mut net.roster, &net.offices[0], 2, 1);
    node.apply_all(&net.roster.updates_since(&node.versions_for(net.roster.digest()))).unwrap();
    assert_same(&node, &net.roster);
}
