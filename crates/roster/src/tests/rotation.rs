use super::*;
use crate::Choice;
use crate::founding::OfficeSpec;
use crate::list::delta::Ending;
use crate::update::Kind;

const GOMA: OfficeId = OfficeId(1);
const OPERATOR: Signer = Signer::Operator(OperatorId(0));

fn vacate(net: &mut Founded) {
    net.roster.apply(&net.roster.sign_vacancy(&net.operators[0], slot(0, 1)).unwrap()).unwrap();
}

fn enrol(net: &mut Founded, name: &str) -> PublicKey {
    net.enrol_office(&OfficeSpec { name: name.into(), card: Card::default() }).unwrap().0.public()
}

fn observe(net: &mut Founded, observes: bool) {
    net.roster.apply_all(&net.roster.sign_observer(&net.delegate, GOMA, observes).unwrap()).unwrap();
}

/// The root drafts on `file`, and hands the result to the network. Returns what the new key's folder has.
fn rotate(net: &mut Founded, mut file: Roster, new: (Signer, &Identity), undoing: Undoing) -> Roster {
    let updates = rotation(net, &file, new, undoing).unwrap();
    file.apply_all(&updates).unwrap();
    net.roster.apply_all(&updates).unwrap();
    net.roster.apply_all(&net.roster.closings_due(&updates, &net.offices[0])).unwrap();
    file
}

fn sync_node(node: &mut Roster, peer: &Roster) {
    node.apply_all_but(&everything(peer), Roster::would_lose_by).unwrap();
}

fn take_over(roster: &mut Roster, key: &Identity, bring_back: &[String]) {
    roster.apply_all(&adopting_all(roster, key, bring_back).unwrap()).unwrap();
    roster.apply_all(&roster.sign_closing(key, Choice { bring_back, ..Choice::default() }).unwrap()).unwrap();
}

#[test]
fn a_grant_outside_the_pin_waits_until_it_is_chosen_or_dropped() {
    let (mut net, key) = (network(), identity(1));
    let (file, id) = (net.roster.clone(), net.roster.next_office_id());
    let (successor, yambio) = (net.succeed(GOMA).unwrap().0.public(), enrol(&mut net, "Yambio"));
    net.roster.apply_all(&net.roster.sign_observer(&net.delegate, OfficeId(2), true).unwrap()).unwrap();
    net.revoke(OfficeId(0)).unwrap();
    rotate(&mut net, file, (Signer::Delegate, &key), ROUTINE);
    let mut roster = net.roster;
    roster.apply_all(&roster.sign_adoptions(&key, Choice::default()).unwrap()).unwrap();
    assert!(roster.sign_closing(&key, Choice::default()).is_err());
    let grants = roster.grants(Signer::Delegate, &[]).unwrap();
    assert!(grants.iter().map(|it| it.key).eq([successor, yambio, net.offices[2].public()]));

    for chosen in 0..3 {
        let (mut roster, choice) =
            (roster.clone(), Choice { adopted: &grants[chosen..=chosen], drops_rest: true, bring_back: &[] });
        roster.apply_all(&roster.sign_adoptions(&key, choice).unwrap()).unwrap();
        roster.apply_all(&roster.sign_closing(&key, choice).unwrap()).unwrap();
        let [has_successor, has_yambio] = [successor, yambio].map(|key| roster.member(&key).is_some());
        assert_eq!([has_successor, has_yambio, roster.observers().next().is_some()], [0, 1, 2].map(|at| at == chosen));
        assert!(net.offices[..2].iter().all(|office| roster.is_void(office.public())));
        assert!(!roster.awaits_take_over(Signer::Delegate) && roster.next_office_id() > id);
    }
}

#[test]
fn a_routine_rotation_needs_no_signature_of_the_new_key_and_drops_no_member_at_any_step() {
    let mut net = Founded::new(&Blueprint::uniform(3, 12, 2_000), Keys::Seeded(1)).unwrap();
    let late = net.clone().revoke(GOMA).unwrap();
    for (signer, key) in [(Signer::Delegate, identity(1)), (OPERATOR, identity(2))] {
        let updates = rotation(&net, &net.roster, (signer, &key), ROUTINE).unwrap();
        for update in &updates {
            net.roster.apply(update).unwrap();
            assert_same(&Roster::verified(&everything(&net.roster)).unwrap(), &net.roster);
            assert_eq!(
                (net.roster.relays().count(), net.roster.offices().filter(|it| !it.1.revoked).count()),
                (12, 2_000)
            );
        }
        assert!(net.roster.awaits_take_over(signer), "the closing is held back");
        net.roster.apply_all(&net.roster.closings_due(&updates, &net.offices[0])).unwrap();
        assert!(!net.roster.awaits_take_over(signer));
    }
    assert_eq!((net.roster.relays().count(), net.roster.offices().count()), (12, 2_000));
    assert!(refusal(&net.roster, &late).is_outdated());
    assert_eq!(net.roster.next_office_id(), OfficeId(MAX_OFFICES));
}

#[test]
fn what_the_old_key_signs_after_the_draft_only_takes_away_until_it_is_adopted() {
    let mut net = network();
    observe(&mut net, true);
    let file = net.roster.clone();
    let (successor, late) = (net.succeed(OfficeId(0)).unwrap().0.public(), enrol(&mut net, "Yambio"));
    observe(&mut net, false);
    let signed = net.roster.clone();
    rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    assert_eq!([net.offices[0].public(), successor, late].map(|key| net.roster.member(&key)), [None; 3]);
    assert!(net.roster.observers().next().is_none() && net.roster.awaits_take_over(Signer::Delegate));
    assert!(net.roster.awaits_adoption(net.roster.office_named("Yambio").unwrap()));

    take_over(&mut net.roster, &identity(1), &[]);
    assert!(net.roster.offices().eq(signed.offices()) && net.roster.observers().next().is_none());
    assert!(!net.roster.awaits_take_over(Signer::Delegate));
}

#[test]
fn a_closing_takes_effect_only_after_what_was_adopted() {
    let mut net = network();
    let file = net.roster.clone();
    net.revoke(GOMA).unwrap();
    rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    let mut node = net.roster.clone();
    assert!(net.roster.sign_closing(&identity(1), Choice::default()).is_err());
    net.roster.apply_all(&adopting_all(&net.roster, &identity(1), &[]).unwrap()).unwrap();
    node.apply_all(&net.roster.sign_closing(&identity(1), Choice::default()).unwrap()).unwrap();
    assert!(node.office(GOMA).unwrap().revoked && node.awaits_take_over(Signer::Delegate));
}

#[test]
fn the_root_undoes_what_a_thief_gave_and_brings_back_only_whom_it_names() {
    let mut net = network();
    let good = net.roster.clone();
    let (planted, impostor) = (enrol(&mut net, "planted"), net.succeed(OfficeId(0)).unwrap().0.public());
    net.revoke(GOMA).unwrap();
    let file = net.roster.clone();
    let unseen = enrol(&mut net, "unseen");
    observe(&mut net, true);
    rotate(&mut net, file, (Signer::Delegate, &identity(1)), theft(&good, &["office-0".into()]));

    assert_eq!(net.roster.member(&net.offices[0].public()), Some(Member::Office(OfficeId(0))));
    assert_eq!([planted, impostor, unseen, net.offices[1].public()].map(|key| net.roster.member(&key)), [None; 4]);
    assert_eq!(net.roster.office(OfficeId(5)).unwrap().name, "disowned-5");
    assert!(net.roster.observers().next().is_none() && !net.roster.awaits_take_over(Signer::Delegate));
    let refused = rotation(&net, &net.roster, (Signer::Delegate, &identity(2)), theft(&good, &[]));
    assert!(refused.unwrap_err().to_string().contains("before an earlier theft"));

    let (file, named) = (net.roster.clone(), ["office-1".into(), "disowned-5".into()]);
    rotate(&mut net, file, (Signer::Delegate, &identity(2)), Undoing { named: &named, ..ROUTINE });
    assert_eq!([GOMA, OfficeId(5)].map(|id| net.roster.office(id).unwrap().revoked), [false, true]);
}

#[test]
fn a_thief_cannot_void_every_office_for_good_whenever_it_signs() {
    for is_after_the_draft in [false, true] {
        let mut net = Founded::new(&Blueprint::uniform(3, 12, 3_000), Keys::Seeded(1)).unwrap();
        let good = net.roster.clone();
        let revoked = good.offices().map(|(id, office)| (id, OfficeEntry { revoked: true, ..office.clone() }));
        net.roster.apply_all(&good.sign_offices(&net.delegate, revoked.collect()).unwrap()).unwrap();
        let file = if is_after_the_draft { good.clone() } else { net.roster.clone() };
        let seized = [good.office(GOMA).unwrap().name.clone()];
        let undoing = Undoing { is_all_but_named: true, ..theft(&good, &seized[..usize::from(!is_after_the_draft)]) };
        rotate(&mut net, file, (Signer::Delegate, &identity(1)), undoing);
        let void: Vec<_> = net.roster.offices().filter(|it| it.1.revoked).map(|it| it.0).collect();
        assert_eq!(void, [GOMA][..usize::from(!is_after_the_draft)]);
    }
}

#[test]
fn a_revocation_after_the_draft_outlasts_a_disowning_unless_the_new_key_names_it() {
    let mut net = network();
    let good = net.roster.clone();
    [0, 1].into_iter().for_each(|id| _ = net.revoke(OfficeId(id)).unwrap());
    rotate(&mut net, good.clone(), (Signer::Delegate, &identity(1)), theft(&good, &[]));
    take_over(&mut net.roster, &identity(1), &["office-0".into()]);
    assert_eq!([0, 1].map(|id| net.roster.office(OfficeId(id)).unwrap().revoked), [false, true]);
}

#[test]
fn an_earlier_roster_keeps_no_relay_that_a_thief_brought_back() {
    for is_after_the_draft in [false, true] {
        let mut net = network();
        observe(&mut net, true);
        let good = net.roster.clone();
        let relay = good.relays[0].view.get(1).unwrap().clone().unwrap();
        vacate(&mut net);
        net.roster.apply(&listed(&net.roster, &net.operators[0], slot(0, 1), relay.clone())).unwrap();
        [false, true].into_iter().for_each(|observes| observe(&mut net, observes));
        let mut file = if is_after_the_draft { good.clone() } else { net.roster.clone() };
        for (signer, key) in [(OPERATOR, identity(1)), (Signer::Delegate, identity(2))] {
            file = rotate(&mut net, file, (signer, &key), theft(&good, &[]));
            take_over(&mut net.roster, &key, &[]);
        }
        assert!(net.roster.member(&relay.entry.key).is_none() && net.roster.observers().next().is_none());
        assert_eq!(net.roster.relays().count(), 11);
    }
}

#[test]
fn a_third_key_that_starts_from_a_refused_reissue_brings_no_relay_back() {
    let mut net = network();
    let file = net.roster.clone();
    let voided = net.enrol_relay(&relay_at(slot(0, 1))).unwrap().0.public();
    let stale = net.roster.clone();
    vacate(&mut net);
    let mut folder = rotate(&mut net, file, (OPERATOR, &identity(1)), ROUTINE);
    catch_up(&mut folder, &stale);
    folder.apply_all(&adopting_all(&folder, &identity(1), &[]).unwrap()).unwrap();
    assert!(folder.member(&voided).is_some(), "this copy cannot know better");
    let mut third = rotate(&mut net, folder, (OPERATOR, &identity(2)), ROUTINE);
    third.apply_all(&adopting_all(&third, &identity(2), &[]).unwrap()).unwrap();
    net.roster.apply_all(&everything(&third)).unwrap();
    assert!(net.roster.member(&voided).is_none());
    take_over(&mut net.roster, &identity(2), &[]);
    assert!(net.roster.relay(slot(0, 1)).is_none());
}

#[test]
fn a_backup_of_an_operators_folder_brings_no_replaced_relay_back() {
    let mut net = network();
    let good = net.roster.clone();
    vacate(&mut net);
    let (file, name) = (net.roster.clone(), [good.relay(slot(0, 1)).unwrap().name.clone()]);
    let mut backup = rotate(&mut net, file, (OPERATOR, &identity(1)), theft(&good, &name));
    let returned = net.roster.relay(slot(0, 1)).unwrap().key;
    net.operators[0] = identity(1);
    net.enrol_relay(&relay_at(slot(0, 1))).unwrap();
    take_over(&mut backup, &identity(1), &name);
    net.roster.apply_all(&everything(&backup)).unwrap();
    assert!(net.roster.member(&returned).is_none());
}

#[test]
fn a_revocation_from_an_old_roster_makes_no_node_forget_a_seized_successor() {
    let mut net = network();
    let file = net.roster.clone();
    let seized = net.succeed(GOMA).unwrap().0.public();
    net.revoke(GOMA).unwrap();
    let folder = rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    let revocation = folder.sign_offices(&identity(1), [(GOMA, folder.entry_for(GOMA, None).unwrap())].into()).unwrap();
    net.roster.apply_all(&revocation).unwrap();
    take_over(&mut net.roster, &identity(1), &[]);
    assert!(net.roster.was_revoked(&seized) && net.roster.is_void(seized));
}

#[test]
fn a_take_over_adopts_no_successor_of_an_office_that_the_new_key_has_revoked() {
    for (knows_the_successor, was_revoked_before) in [(false, false), (true, false), (true, true)] {
        let mut net = network();
        if was_revoked_before {
            net.revoke(GOMA).unwrap();
        }
        let file = net.roster.clone();
        let seized = net.succeed(GOMA).unwrap().0.public();
        let folder = rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
        let folder = if knows_the_successor { net.roster.clone() } else { folder };
        let revoked = [(GOMA, folder.entry_for(GOMA, None).unwrap())];
        net.roster.apply_all(&folder.sign_offices(&identity(1), revoked.into()).unwrap()).unwrap();
        take_over(&mut net.roster, &identity(1), &[]);
        assert_eq!((net.roster.member(&seized), net.roster.is_void(seized)), (None, knows_the_successor));
    }
}

#[test]
fn an_old_word_that_the_anchor_is_stopped_ends_no_later_term() {
    let mut net = network();
    let serve = |net: &mut Founded| {
        net.name_anchor(GOMA).unwrap();
        assert_eq!(net.roster.acting_terms().count(), 0);
        net.roster.apply(&net.roster.sign_acting(&net.offices[1], true).unwrap()).unwrap();
        net.roster.acting_terms().next().unwrap()
    };
    let first = serve(&mut net);
    net.roster.apply_all(&net.roster.sign_anchor(&net.delegate, OfficeId(0), Some(&[])).unwrap()).unwrap();
    let (file, second) = (net.roster.clone(), serve(&mut net));
    assert!(file.has_ended(first));
    let undoing = Undoing { is_all_but_named: true, ..theft(&file, &[]) };
    rotate(&mut net, file.clone(), (Signer::Delegate, &identity(1)), undoing);
    assert!(net.roster.role_bits(GOMA) == file.role_bits(GOMA) && !net.roster.has_ended(second));
    net.roster.apply(&net.roster.sign_acting(&net.offices[1], false).unwrap()).unwrap();
    assert!(net.roster.has_ended(second));
}

#[test]
fn whoever_holds_the_roots_file_drops_no_revocation_by_closing_early() {
    let mut net = network();
    let mut holder = net.roster.clone();
    let updates = rotation(&net, &holder, (Signer::Delegate, &identity(1)), ROUTINE).unwrap();
    net.revoke(GOMA).unwrap();
    for roster in [&mut holder, &mut net.roster] {
        roster.apply_all(&updates).unwrap();
    }
    assert!(net.roster.closings_due(&updates, &net.offices[0]).is_empty(), "an honest command closes nothing");
    let closings = holder.closings_due(&updates, &net.offices[0]);
    assert_eq!(closings.len(), 2);
    for key in net.offices[1..].iter().chain([&net.delegate, &net.operators[0], &net.relays[0]]) {
        for closing in &closings {
            let Kind::Closing(closing) = &closing.kind else { unreachable!() };
            let forged = crate::keys::signed::Signed::new(key, holder.network(), closing.body.clone());
            assert!(matches!(net.roster.apply(&Update::new(Kind::Closing(forged))), Err(Error::BadSignature(_))));
        }
    }
    assert!(net.roster.office(GOMA).unwrap().revoked, "the seized key is in force again");
}

#[test]
fn a_node_takes_no_closing_that_costs_it_a_revocation() {
    let mut net = network();
    assert_eq!(net.roster.named_anchors().count(), 0);
    let mut thief = net.roster.clone();
    let updates = rotation(&net, &thief, (Signer::Delegate, &identity(1)), ROUTINE).unwrap();
    net.revoke(GOMA).unwrap();
    for roster in [&mut thief, &mut net.roster] {
        roster.apply_all(&updates).unwrap();
    }
    assert!(net.roster.office(GOMA).unwrap().revoked, "the rotation alone undid the revocation");
    let closings = thief.closings_due(&updates, &net.offices[0]);
    assert!(closings.iter().map(|it| net.roster.would_lose_by(it)).eq([true, false]));
    assert!(!closings.iter().any(|it| thief.would_lose_by(it)));
    thief.apply_all(&closings).unwrap();
    sync_node(&mut net.roster, &thief);
    assert!(net.roster.office(GOMA).unwrap().revoked && !thief.covers(net.roster.edition()));
}

#[test]
fn an_attestation_reopens_what_an_office_has_closed_and_nothing_that_a_key_has_sealed() {
    let mut net = network();
    let (file, by_first_key) = (net.roster.clone(), net.clone().revoke(OfficeId(2)).unwrap());
    net.roster = rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    take_over(&mut net.roster, &identity(1), &[]);
    net.delegate = identity(1);
    let (file, by_second_key) = (net.roster.clone(), net.clone().revoke(GOMA).unwrap());
    rotate(&mut net, file, (Signer::Delegate, &identity(2)), ROUTINE);
    let closed = net.roster.clone();
    assert!(refusal(&closed, &by_second_key).is_outdated());

    net.roster.apply(&closed.sign_attestation(&identity(2)).unwrap()).unwrap();
    for mut node in [file::decode_own(&file::export(&net.roster)).unwrap(), net.roster] {
        sync_node(&mut node, &closed);
        assert_eq!(node.apply(&by_second_key).unwrap(), Applied::New);
        assert!(refusal(&node, &by_first_key).is_outdated());
    }
}

#[test]
fn a_seal_drops_a_revocation_that_an_office_saw_published_only_by_name() {
    for (is_published, is_named) in [(true, false), (true, true), (false, false)] {
        let mut net = network();
        let file = net.roster.clone();
        let named = Vec::from_iter(is_named.then(|| file.office(GOMA).unwrap().name.clone()));
        net.revoke(GOMA).unwrap();
        let anothers_note = net.roster.clone().note_published().unwrap();
        assert_eq!(net.roster.apply(&anothers_note).unwrap(), Applied::Known);
        if is_published {
            net.roster.note_published();
        }
        let mut signer = rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
        take_over(&mut signer, &identity(1), &named);
        sync_node(&mut net.roster, &signer);
        assert_eq!(net.roster.office(GOMA).unwrap().revoked, is_published && !is_named);
    }
}

#[test]
fn a_retired_key_drops_no_revocation_of_the_key_before_it_by_sealing() {
    let mut net = network();
    let file = net.roster.clone();
    net.revoke(GOMA).unwrap();
    let mut thief = rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    rotate(&mut net, thief.clone(), (Signer::Delegate, &identity(2)), ROUTINE);
    take_over(&mut thief, &identity(1), &[]);
    sync_node(&mut net.roster, &thief);
    assert!(net.roster.office(GOMA).unwrap().revoked);
}

#[test]
fn a_retired_key_brings_no_successor_back_by_answering_its_stamp() {
    let mut net = network();
    let sign = |roster: &Roster, entry| roster.sign_offices(&network().delegate, [(GOMA, entry)].into()).unwrap();
    let restored = net.roster.clone();
    let seized = net.succeed(GOMA).unwrap().0.public();
    let file = net.roster.clone();
    net.roster.apply_all(&sign(&restored, restored.revocation_of(GOMA, Stamp([1; 8])).unwrap())).unwrap();
    let answer = OfficeEntry { former_keys: Vec::new(), ..net.roster.entry_for(GOMA, Some(seized)).unwrap() };
    let answer = sign(&net.roster, answer);
    rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    let mut misled = net.roster.clone();
    misled.apply_all(&answer).unwrap();
    assert!(misled.member(&seized).is_some());

    sync_node(&mut net.roster, &misled);
    assert!(net.roster.member(&seized).is_none());
    assert_ne!(misled.edition(), net.roster.edition());
}

#[test]
fn a_revocation_holds_for_every_successor_whose_signer_did_not_know_it() {
    let (mut net, mut stamps) = (network(), (0u64..).map(|it| Stamp(it.to_le_bytes())));
    let sign = |roster: &mut Roster, entry: Option<OfficeEntry>| {
        roster.apply_all(&roster.sign_offices(&net.delegate, [(GOMA, entry.unwrap())].into()).unwrap()).unwrap();
    };
    let mut revoke = |roster: &mut Roster| sign(roster, roster.revocation_of(GOMA, stamps.next().unwrap()));
    let (mut backups, mut good) = (vec![net.roster.clone()], net.roster.clone());
    for turn in 0..20 {
        revoke(&mut net.roster);
        backups.push(net.roster.clone());
        let successor = identity(100 + turn).public();
        let entry = net.roster.entry_for(GOMA, Some(successor));
        sign(&mut net.roster, entry);
        backups.iter().for_each(|backup| _ = net.roster.apply_all(&everything(backup)).unwrap());
        assert!(net.roster.member(&successor).is_some(), "an old revocation holds for a later successor");

        good = net.roster.clone();
        let restored = &mut backups[usize::from(turn / 2)];
        revoke(restored);
        net.roster.apply_all(&everything(restored)).unwrap();
        assert!(net.roster.member(&successor).is_none(), "the seized successor is in force");
    }
    let file = net.roster.clone();
    rotate(&mut net, file, (Signer::Delegate, &identity(1)), theft(&good, &[]));
    assert!(net.roster.office(GOMA).unwrap().revoked && !net.roster.awaits_take_over(Signer::Delegate));
}

#[test]
fn a_restored_signer_undoes_no_revocation_of_an_office_with_many_former_keys() {
    let mut net = network();
    (0..crate::list::entry::FORMER_KEYS_KEPT).for_each(|_| _ = net.succeed(GOMA).unwrap());
    let mut restored = net.roster.clone();
    net.revoke(GOMA).unwrap();
    for name in ["Goma East", "Goma West"] {
        let entry = OfficeEntry { name: name.into(), ..restored.office(GOMA).unwrap().clone() };
        restored.apply_all(&restored.sign_offices(&net.delegate, [(GOMA, entry)].into()).unwrap()).unwrap();
    }
    net.roster.apply_all(&everything(&restored)).unwrap();
    assert!(net.roster.enrolled_office(GOMA).unwrap().revoked);
}

#[test]
fn no_number_of_successors_and_rotations_forgets_a_void_key() {
    let mut net = network();
    let file = net.roster.clone();
    let keys: Vec<_> = (0..30).map(|_| net.succeed(GOMA).unwrap().0.public()).collect();
    rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    take_over(&mut net.roster, &identity(1), &[]);
    let file = net.roster.clone();
    rotate(&mut net, file, (Signer::Delegate, &identity(2)), ROUTINE);
    assert!(keys[..29].iter().chain([&net.offices[1].public()]).all(|key| net.roster.is_void(*key)));
    assert_eq!(net.roster.member(&keys[29]), Some(Member::Office(GOMA)));
}

#[test]
fn an_id_that_was_given_twice_is_nobodys_until_the_delegate_chooses() {
    let (mut net, mut restored) = (network(), network());
    let (id, yambio) = (net.roster.next_office_id(), enrol(&mut net, "Yambio"));
    let entry = OfficeEntry::new("Zinder".into(), identity(9).public(), Card::default());
    net.roster.apply_all(&restored.roster.sign_offices(&net.delegate, [(id, entry)].into()).unwrap()).unwrap();
    assert_eq!([yambio, identity(9).public()].map(|key| net.roster.member(&key)), [None; 2]);
    assert!(net.roster.disputes().eq([Member::Office(id)]));

    let chosen = net.roster.entry_for(id, Some(yambio)).unwrap();
    net.roster.apply_all(&net.roster.sign_offices(&net.delegate, [(id, chosen)].into()).unwrap()).unwrap();
    catch_up(&mut restored.roster, &net.roster);
    assert_eq!((restored.roster.office_named("Yambio"), restored.roster.disputes().count()), (Some(id), 0));
    assert!(restored.roster.member(&yambio).is_some() && restored.roster.is_void(identity(9).public()));
}

#[test]
fn an_office_that_two_keys_enrolled_keeps_its_first_id_and_a_voiding_under_either_stands() {
    let mut net = network();
    let (file, id) = (net.roster.clone(), net.roster.next_office_id());
    let key = enrol(&mut net, "Yambio");
    let entry = net.roster.office(id).unwrap().clone();
    let mut folder = rotate(&mut net, file, (Signer::Delegate, &identity(1)), ROUTINE);
    let second = folder.next_office_id();
    folder.apply_all(&folder.sign_offices(&identity(1), [(second, entry)].into()).unwrap()).unwrap();
    catch_up(&mut net.roster, &folder);
    take_over(&mut net.roster, &identity(1), &[]);
    assert_eq!((net.roster.member(&key), net.roster.office_named("Yambio")), (Some(Member::Office(id)), Some(id)));

    let revoked = [(second, folder.entry_for(second, None).unwrap())];
    net.roster.apply_all(&folder.sign_offices(&identity(1), revoked.into()).unwrap()).unwrap();
    assert_eq!(net.roster.member(&key), None);
}

#[test]
fn a_thief_fills_no_node_and_the_root_clears_what_it_has_left() {
    let mut net = network();
    let good = net.roster.clone();
    let mut pen = good.pen(&good.offices, &net.delegate, Signer::Delegate).unwrap();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut flood = |roster: &mut Roster, ids: std::ops::Range<u32>| {
        let card = Card { blocked: Some(vec![OperatorId(255); 256]), ..Card::default() };
        let mut key = || PublicKey(std::array::from_fn(|_| rng.u8(..)));
        let entries = ids.map(|id| (id, OfficeEntry::new("x".repeat(100), key(), card.clone()))).collect();
        roster.apply(&Update::new(Kind::Offices(pen.sign(entries, Ending::Open).unwrap().remove(0))))
    };
    let at_one_id = (0..100).map(|_| flood(&mut net.roster, 9..10)).find_map(Result::err);
    let at_many = (1..2_000).map(|turn| flood(&mut net.roster, turn * 48..(turn + 1) * 48)).find_map(Result::err);
    assert!(matches!([at_one_id, at_many], [Some(Error::Excessive(_)), Some(Error::Excessive(_))]));
    assert!(file::export(&net.roster).len() < 32 << 20);

    let undoing = Undoing { is_all_but_named: true, ..theft(&good, &[]) };
    let file = net.roster.clone();
    rotate(&mut net, file, (Signer::Delegate, &identity(1)), undoing);
    assert!(net.roster.offices().eq(good.offices()) && file::export(&net.roster).len() < 8 << 10);
}

#[test]
fn only_the_roots_own_pages_and_closing_are_taken() {
    let mut net = network();
    let updates = rotation(&net, &net.roster, (Signer::Delegate, &identity(1)), ROUTINE).unwrap();
    let mut whole = net.roster.clone();
    whole.apply_all(&updates).unwrap();
    net.roster.apply(&updates[0]).unwrap();
    assert!(net.roster.partial_lists().eq([Signer::Delegate]) && !net.roster.covers(whole.edition()));
    let pages = updates.iter().filter(|update| matches!(update.kind, Kind::Page(_)));
    for update in pages.chain(&whole.closings_due(&updates, &net.offices[0])) {
        let bytes = identity::encode(update);
        for at in 0..bytes.len() {
            let altered = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
            let (mut node, altered) = (net.roster.clone(), postcard::from_bytes::<Update>(&altered));
            assert!(!altered.is_ok_and(|altered| node.apply(&altered).is_ok_and(|it| it == Applied::New)), "byte {at}");
        }
    }
}
