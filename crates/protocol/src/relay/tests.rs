use super::*;
use crate::wire::StartRank;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{Card, Enrolment, Epoch, RelayEntry};

const OFFICE: OfficeId = OfficeId(0);
const SECOND: Time = Time::from_secs(1);

fn start() -> (Founded, Relay) {
    let network = Founded::new(&Blueprint::uniform(12, 120, 3), Keys::Seeded(1)).unwrap();
    let relay = Relay::new(&network.relays[0], network.roster.clone(), 1, Time::ZERO).unwrap();
    (network, relay)
}

fn connect(relay: &mut Relay, identity: &Identity) -> LinkId {
    let link = relay.on_incoming(Time::ZERO).unwrap();
    relay.on_connected(Time::ZERO, link, identity.public());
    link
}

/// Returns whether the relay took it.
fn offer(relay: &mut Relay, now: Time, link: LinkId, update: &Update) -> bool {
    relay.on_frame(now, link, &Frame::Update(Box::new(update.clone())).encode());
    std::iter::from_fn(|| relay.poll_notice()).filter(|notice| matches!(notice, Notice::RosterUpdated(_))).count() > 0
}

fn sign_slot_again(network: &mut Founded, operator: u16, mbit_s: u32) -> Update {
    let (holder, slot) = (Identity::from_seed([operator as u8; 32]), Slot { operator: OperatorId(operator), index: 9 });
    let entry = RelayEntry { key: holder.public(), mbit_s, ..network.roster.relay(slot).unwrap().clone() };
    let enrolment = Enrolment::new(&holder, network.roster.network(), slot, entry);
    let update = network.roster.sign_relay(&network.operators[usize::from(operator)], enrolment).unwrap();
    network.roster.apply(&update).unwrap();
    update
}

#[test]
fn an_operator_that_signs_a_slot_5000_times_is_rationed_and_holds_up_no_other_signer() {
    let (mut network, mut relay) = start();
    let bearers = [1, 2, 3].map(|bearer| connect(&mut relay, &network.relays[bearer]));
    let updates: Vec<Update> = (1..=5000).map(|mbit_s| sign_slot_again(&mut network, 2, mbit_s)).collect();
    let offers = updates.iter().zip(bearers.iter().cycle());
    assert_eq!(offers.filter(|(update, link)| offer(&mut relay, SECOND, **link, update)).count(), 40);

    assert!(offer(&mut relay, SECOND, bearers[0], &sign_slot_again(&mut network, 3, 1)));
    assert!(offer(&mut relay, SECOND, bearers[0], &network.revoke(OFFICE).unwrap()));
    // One more turn brings the operator's last word.
    assert!(offer(&mut relay, SECOND * 31, bearers[0], &updates[4999]));
    assert_eq!(relay.roster().digest(), network.roster.digest());
}

#[test]
fn only_its_own_operator_gets_the_roll_and_the_roster_and_only_once_a_link() {
    let (network, mut relay) = start();
    let own = usize::from(relay.slot().operator.0);
    let callers = [&Identity::from_seed([9; 32]), &network.operators[own + 1], &network.operators[own]];
    let [stranger, rival, owner] = callers.map(|caller| connect(&mut relay, caller));
    let is_answered = |link| {
        while relay.poll_link().is_some() {}
        relay.on_frame(SECOND, link, &Frame::RollCall(Default::default()).encode());
        relay.poll_link().is_some()
    };
    assert_eq!([stranger, rival, owner, owner].map(is_answered), [false, false, true, false]);
}

#[test]
fn forgeries_spend_only_their_bearers_ration() {
    let (mut network, mut relay) = start();
    let [jammer, honest] = [1, 2].map(|bearer| connect(&mut relay, &network.relays[bearer]));
    let update = sign_slot_again(&mut network, 2, 1);
    let mut forged = Frame::Update(Box::new(update.clone())).encode();
    *forged.last_mut().unwrap() ^= 1;
    (0..1000).for_each(|_| relay.on_frame(SECOND, jammer, &forged));
    assert!(!offer(&mut relay, SECOND, jammer, &update));
    assert!(offer(&mut relay, SECOND, honest, &update));
}

#[test]
fn claims_of_an_epoch_pass_at_once_after_a_card_and_are_rationed_too() {
    let (Founded { mut roster, offices, .. }, mut relay) = start();
    let link = connect(&mut relay, &offices[0]);
    let card = roster.sign_card(&offices[0], Card { links: Some(99), ..Card::default() }).unwrap();
    assert!(offer(&mut relay, SECOND, link, &card));
    let taken = (1..=6).map(|number| {
        let claim = roster.sign_epoch(&offices[0], Epoch { number, id: 7 }).unwrap();
        roster.apply(&claim).unwrap();
        offer(&mut relay, SECOND, link, &claim)
    });
    assert_eq!(taken.collect::<Vec<_>>(), [true, true, true, true, false, false]);
}

#[test]
fn a_mute_also_drops_what_waits_for_a_slow_link() {
    let (network, mut relay) = start();
    let [victim, friend, thief] = [0, 1, 2].map(|office| connect(&mut relay, &network.offices[office]));
    relay.on_pressure(SECOND, victim, true);
    for link in [thief, friend, thief] {
        relay.on_frame(SECOND, link, &Frame::Forward { to: OFFICE, via: None, body: b"body" }.encode());
    }
    relay.on_frame(SECOND, victim, &Frame::Mute { target: MuteTarget::Office(OfficeId(2)), seconds: 5 }.encode());
    relay.on_pressure(SECOND, victim, false);
    relay.advance(SECOND);
    let sent: Vec<_> =
        std::iter::from_fn(|| relay.poll_link()).filter(|action| matches!(action, LinkAction::Send { .. })).collect();
    let frame = Frame::Deliver { from: OfficeId(1), via: None, body: b"body" }.encode();
    assert_eq!(sent, [LinkAction::Send { link: victim, frame }]);
}

#[test]
fn a_revoked_office_gets_nothing_that_was_held_back_for_it() {
    let (mut network, mut relay) = start();
    let [revoked, friend] = [0, 1].map(|office| connect(&mut relay, &network.offices[office]));
    relay.on_frame(SECOND, revoked, &Frame::Space { millis: 20 }.encode());
    let frame = Frame::Deliver { from: OfficeId(1), via: None, body: b"body" }.encode();
    let delivery = LinkAction::Send { link: revoked, frame };
    let count = |relay: &mut Relay| std::iter::from_fn(|| relay.poll_link()).filter(|it| *it == delivery).count();
    for passes in [1, 0] {
        relay.on_frame(SECOND, friend, &Frame::Forward { to: OFFICE, via: None, body: b"body" }.encode());
        relay.advance(SECOND);
        assert_eq!(count(&mut relay), passes);
    }
    assert!(offer(&mut relay, SECOND, friend, &network.revoke(OFFICE).unwrap()));
    relay.advance(SECOND * 2);
    assert_eq!(count(&mut relay), 0);
}

#[test]
fn a_hello_that_comes_before_its_office_is_enrolled_is_answered_afterwards() {
    let (mut network, mut relay) = start();
    let (newcomer, enrolment) = network.succeed(OFFICE).unwrap();
    let link = connect(&mut relay, &newcomer);
    relay.on_frame(
        SECOND,
        link,
        &Frame::Hello {
            incarnation: 1,
            serves: false,
            nonce: Some(1),
            assignment: None,
            start: None,
            may_wait_ms: None,
        }
        .encode(),
    );
    assert!(offer(&mut relay, SECOND, link, &enrolment));
    let vacancy = LinkAction::Send {
        link,
        frame: Frame::Vacancy { after_ms: 0, has_missed_a_start: None, last_start: None }.encode(),
    };
    assert!(std::iter::from_fn(|| relay.poll_link()).any(|action| action == vacancy));
}

#[test]
fn only_a_member_of_another_version_is_reported_and_by_name() {
    let (network, mut relay) = start();
    relay.on_other_version(SECOND, Identity::from_seed([9; 32]).public());
    relay.on_other_version(SECOND, network.offices[1].public());
    let notices: Vec<Notice> = std::iter::from_fn(|| relay.poll_notice()).collect();
    assert!(matches!(&notices[..], [Notice::Warning(Warning::OtherVersion(who))] if who == "office-1"), "{notices:?}");
}

fn tell_news(relay: &mut Relay, now: Time, link: LinkId, incarnation: u64, received: u64, may_wait_ms: Option<u16>) {
    let start =
        StartRank { epoch: 0, number: 1, received: (0, received), accepted: None, incarnation: None, keyings: None };
    let hello =
        Frame::Hello { incarnation, serves: true, nonce: None, assignment: None, start: Some(start), may_wait_ms };
    relay.on_frame(now, link, &hello.encode());
}

/// How many offices' entries the driver is given.
fn saved_at(relay: &mut Relay, now: Time) -> usize {
    relay.advance(now);
    std::iter::from_fn(|| relay.poll_served()).count()
}

#[test]
fn news_is_saved_together_and_no_later_than_any_of_it_allows() {
    let (network, mut relay) = start();
    let [first, second] = [0, 1].map(|office| connect(&mut relay, &network.offices[office]));
    [first, second].into_iter().for_each(|link| tell_news(&mut relay, SECOND, link, 1, 0, Some(3000)));
    assert_eq!(saved_at(&mut relay, SECOND), 2, "a start never waits");

    tell_news(&mut relay, SECOND, first, 1, 1, Some(3000));
    tell_news(&mut relay, SECOND, second, 1, 1, Some(700));
    let due = SECOND + Time::from_millis(700);
    assert_eq!(saved_at(&mut relay, due - Time::from_millis(1)), 0);
    assert!(relay.advance(due - Time::from_millis(1)) <= due);
    assert_eq!(saved_at(&mut relay, due), 2);

    tell_news(&mut relay, SECOND * 2, first, 1, 2, Some(u16::MAX));
    assert_eq!([6, 7].map(|seconds| saved_at(&mut relay, SECOND * seconds)), [0, 1]);
}

#[test]
fn news_that_waits_is_saved_once_it_is_pressed_or_its_office_leaves_or_the_relay_stops() {
    let endings: [fn(&mut Relay, LinkId); 3] = [
        |relay, link| tell_news(relay, SECOND, link, 1, 1, None),
        |relay, link| relay.on_closed(SECOND, link),
        |relay, _| relay.release_served(),
    ];
    for end in endings {
        let (network, mut relay) = start();
        let link = connect(&mut relay, &network.offices[0]);
        tell_news(&mut relay, SECOND, link, 1, 0, None);
        assert_eq!(saved_at(&mut relay, SECOND), 1);
        tell_news(&mut relay, SECOND, link, 1, 1, Some(3000));
        assert_eq!(saved_at(&mut relay, SECOND), 0);
        end(&mut relay, link);
        assert_eq!(saved_at(&mut relay, SECOND), 1);
    }
}

/// Links the relay to all others, and runs it for ten minutes. `delay` is given the time, the neighbour and the number of
/// each ping, and `None` is no pong. Returns the pings, and when the relay last had a quorum.
fn run_among_all(delay: impl Fn(Time, Slot, usize) -> Option<Time>) -> (usize, Time) {
    let (network, mut relay) = start();
    network.relays[1..].iter().for_each(|other| _ = connect(&mut relay, other));
    let pong = Frame::Pong {
        roster_digest: network.roster.digest(),
        clock_ms: None,
        edition: network.roster.edition(),
        is_unconfirmed: None,
        lead: None,
        lead_showing: None,
        caveats: None,
        unlisted_anchors: None,
    };
    let (mut pings, mut had_quorum_at, mut pongs) = (0, Time::ZERO, Vec::new());
    for now in (0..6000).map(|step| SECOND * step / 10) {
        for (_, link) in pongs.extract_if(.., |(at, _)| *at <= now) {
            relay.on_frame(now, link, &pong.encode());
        }
        relay.advance(now);
        while let Some(action) = relay.poll_link() {
            if let LinkAction::Send { link, frame } = action
                && frame == Frame::Ping.encode()
            {
                pings += 1;
                pongs.extend(delay(now, relay.neighbour_on[&link], pings).map(|delay| (now + delay, link)));
            }
        }
        had_quorum_at = if relay.standing(now).has_quorum { now } else { had_quorum_at };
    }
    (pings, had_quorum_at)
}

#[test]
fn a_few_late_pongs_do_not_keep_a_relay_asking_everybody() {
    let (calm, _) = run_among_all(|_, _, _| Some(Time::ZERO));
    let (pings, had_quorum_at) = run_among_all(|_, _, ping| Some(if ping % 29 == 0 { SECOND * 9 } else { Time::ZERO }));
    assert!(pings < calm * 5 / 2 && had_quorum_at > SECOND * 599, "{pings} pings against {calm}; {had_quorum_at:?}");
}

#[test]
fn a_relay_that_has_no_quorum_leaves_alone_those_who_have_voted() {
    let (calm, _) = run_among_all(|_, _, _| Some(Time::ZERO));
    let cut_at = SECOND * 30;
    let (pings, had_quorum_at) =
        run_among_all(|now, slot, _| (now < cut_at || slot.operator.0 < 6).then_some(Time::ZERO));
    assert!((cut_at..cut_at + SECOND * 35).contains(&had_quorum_at), "{had_quorum_at:?}");
    assert!(pings < calm * 6, "{pings} pings against {calm}");
}
