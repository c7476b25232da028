use super::*;

fn ban(roster: &mut Roster, delegate: &Identity, operator: u16) -> Update {
    let keys = roster.banned_keys().chain([roster.relay(slot(operator, 0)).unwrap().key]).collect();
    let update = roster.sign_bans(delegate, keys).unwrap();
    roster.apply(&update).unwrap();
    update
}

/// Also in a copy that was away, and in one from a file.
#[track_caller]
fn assert_banned(roster: &Roster, away: &Roster, operators: &[u16]) {
    let mut away = away.clone();
    catch_up(&mut away, roster);
    for copy in [roster, &away, &Roster::verified(&everything(roster)).unwrap()] {
        assert_same(copy, roster);
        assert_eq!(Vec::from_iter(copy.banned().iter().map(|slot| slot.operator.0)), operators);
    }
}

#[test]
fn bans_outlast_rotations_unless_a_thief_signed_them() {
    for (is_theft, has_late_ban) in [(false, false), (false, true), (true, false), (true, true)] {
        let net = Founded::new(&Blueprint::uniform(12, 60, 1), Keys::Seeded(1)).unwrap();
        let mut roster = net.roster.clone();
        ban(&mut roster, &net.delegate, 0);
        let before_theft = roster.clone();
        ban(&mut roster, &net.delegate, 1);
        let undoing = if is_theft { theft(&before_theft, &[]) } else { ROUTINE };
        let file = rotation(&net, &roster, (Signer::Delegate, &identity(1)), undoing).unwrap();
        if has_late_ban {
            ban(&mut roster, &net.delegate, 2);
        }
        let away = roster.clone();
        let expected = &[0, 1, 2][..if is_theft { 1 } else { 2 + usize::from(has_late_ban) }];

        roster.apply_all(&file).unwrap();
        roster.apply_all(&roster.closings_due(&file, &net.offices[0])).unwrap();
        assert_eq!(roster.awaits_take_over(Signer::Delegate), has_late_ban && !is_theft);
        assert_banned(&roster, &away, expected);
        roster.apply_all(&roster.sign_adoptions(&identity(1), Choice::default()).unwrap()).unwrap();
        roster.apply_all(&roster.sign_closing(&identity(1), Choice::default()).unwrap()).unwrap();
        assert!(refusal(&roster, &ban(&mut away.clone(), &net.delegate, 3)).is_outdated());
        assert_banned(&roster, &away, expected);

        roster.apply_all(&rotation(&net, &roster, (Signer::Delegate, &identity(2)), ROUTINE).unwrap()).unwrap();
        assert_banned(&roster, &away, expected);
        roster.apply(&roster.sign_bans(&identity(2), Vec::new()).unwrap()).unwrap();
        assert_banned(&roster, &away, &[]);
    }
}

#[test]
fn a_retired_key_lifts_no_ban_by_a_shorter_list_or_a_longer() {
    let net = Founded::new(&Blueprint::uniform(12, 60, 1), Keys::Seeded(1)).unwrap();
    let mut old = net.roster.clone();
    ban(&mut old, &net.delegate, 11);
    let mut node = old.clone();
    node.apply_all(&rotation(&net, &net.roster, (Signer::Delegate, &identity(1)), ROUTINE).unwrap()).unwrap();
    for keys in [Vec::new(), old.relays().map(|(_, relay)| relay.key).collect()] {
        assert!(node.would_lose_by(&old.sign_bans(&net.delegate, keys).unwrap()));
    }
    assert!(!node.would_lose_by(&ban(&mut old, &net.delegate, 0)));
}

#[test]
fn a_node_that_missed_a_rotation_takes_the_bans_that_came_before_it() {
    let net = Founded::new(&Blueprint::uniform(12, 60, 1), Keys::Seeded(1)).unwrap();
    let file = rotation(&net, &net.roster, (Signer::Delegate, &identity(1)), ROUTINE).unwrap();
    let mut roster = net.roster.clone();
    ban(&mut roster, &net.delegate, 0);
    let mut away = roster.clone();
    roster.apply(&roster.sign_bans(&net.delegate, Vec::new()).unwrap()).unwrap();
    ban(&mut roster, &net.delegate, 1);
    roster.apply_all(&file).unwrap();
    away.apply_all_but(&roster.updates_since(&away.versions()), Roster::would_lose_by).unwrap();
    assert_eq!(away.banned(), [slot(1, 0)].into());
    assert_same(&away, &roster);
}
