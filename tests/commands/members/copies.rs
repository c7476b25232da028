//! Each body lies with two of three members, soon with all, and stays so.

use super::*;

const SIZE: usize = 1 << 20;
const PARITY: usize = 4096;

fn copies_at(member: &Office) -> usize {
    stored_bytes(&member.dir.join("data/bodies")).div_ceil(SIZE + PARITY)
}

/// Three members with three large messages in the inbox, whose ids it gives.
fn filled() -> (Group, Vec<String>) {
    let group = Group::up();
    let send = |seed| group.field.send(&group.members[0], &seeded_bytes(seed, SIZE), &["--wait"]);
    let ids = (0..3).map(send).collect();
    (group, ids)
}

#[track_caller]
fn assert_readable(member: &Office, ids: &[String]) {
    for (seed, id) in (0..).zip(ids) {
        let answer = insist(std::slice::from_ref(member), "GET", &format!("/v1/inbox/{id}"), &[], b"");
        assert!(answer.body == seeded_bytes(seed, SIZE), "{id} differs");
    }
}

#[test]
fn a_zeroed_file_of_bodies_heals_unaided_and_each_disk_can_then_be_lost_in_turn() {
    let (mut group, ids) = filled();
    let members = group.members.clone();
    let all_copies = || members.iter().map(copies_at).sum::<usize>();
    eventually("each body has three copies", || (all_copies() == 9).then_some(()));
    let fullest = members.iter().max_by_key(|member| copies_at(member)).unwrap();
    let file = fs::File::options().write(true).open(fullest.dir.join("data/bodies")).unwrap();
    splitmesh_durable::erase(&file).unwrap();
    eventually("each has three again, though nobody has read it", || (all_copies() == 9).then_some(()));

    (0..3).for_each(|place| group.lose_disk(place));
    members.iter().for_each(|member| assert_readable(member, &ids));
}

#[test]
fn members_that_are_removed_hand_over_their_copies_first() {
    let (group, ids) = filled();
    let members = &group.members;
    let emptiest = members.iter().min_by_key(|member| copies_at(member)).unwrap();
    for (id, _) in (1..).zip(members).filter(|(_, member)| member.dir != emptiest.dir) {
        emptiest.run(&["member", "remove", &format!("{id}")]).ok();
    }
    assert_readable(emptiest, &ids);
}

#[test]
fn a_member_that_is_short_of_disk_gives_up_its_conversations_and_all_say_so() {
    let mut group = Group::of(Network::with(&["--offices", "7", "--relays", "48", "--members", "3"]));
    let (members, fields) = (group.members.clone(), group.network.offices[1..].to_vec());
    group.stop(1, Signal::TERM);
    let _running = members[1].start_on_a_small_disk(160, 128);
    wait_until_serving(&members[1], 3);
    for member in &members {
        let says_so = || member.get("/v1/status")["group"]["members"][1]["disk_full"] == true;
        eventually("it says which member is full", || says_so().then_some(()));
        assert!(findings(member).contains("member_disk_full"));
    }
    for field in &fields {
        field.send(&members[0], &seeded_bytes(1, SIZE), &["--wait"]);
    }
    fields[0].assert_delivered(&fields[0].send(&members[0], b"and back", &[]));
    members[1].assert_delivered(&members[1].send(&fields[0], &seeded_bytes(2, SIZE), &[]));
}

#[test]
fn a_bulletin_goes_out_whole_whichever_member_sends_it_on() {
    let group = Group::of(Network::with(&["--offices", "7", "--relays", "48", "--members", "3"]));
    let body = seeded_bytes(1, SIZE / 4);
    assert_eq!(insist(&group.members, "POST", "/v1/bulletins?filename=news", &[], &body).status, 202);
    for field in &group.network.offices[1..] {
        let entry = eventually("the bulletin has come", || field.inbox().pop());
        assert_eq!(entry["filename"], "news");
        assert!(field.http("GET", &format!("/v1/inbox/{}", entry["id"].as_str().unwrap()), &[], b"").body == body);
    }
}

#[test]
fn mail_of_which_no_member_has_a_copy_is_fetched_again_from_its_sender() {
    let (group, ids) = filled();
    for member in &group.members {
        let file = fs::File::options().write(true).open(member.dir.join("data/bodies")).unwrap();
        splitmesh_durable::erase(&file).unwrap();
    }
    assert_readable(&group.members[1], &ids);
}
