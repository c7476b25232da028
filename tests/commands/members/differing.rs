//! A member whose database has come to differ from the others' (R25).

use super::*;

/// Gives each page of a stopped member's database a good checksum, as if a bug had written it.
fn rewrite_database(member: &Office, change: impl FnOnce(&mut [u8])) {
    let path = member.dir.join("data/store.db");
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    let key = u32::from_be_bytes(bytes[68..72].try_into().unwrap());
    for (number, page) in (1u32..).zip(bytes.chunks_mut(4096)) {
        let (content, trailer) = page.split_at_mut(4096 - 12);
        let mut sum = crc32fast::Hasher::new_with_initial(key);
        [&number.to_be_bytes(), &*content].into_iter().for_each(|bytes| sum.update(bytes));
        trailer[..4].copy_from_slice(&sum.finalize().to_be_bytes());
    }
    fs::write(&path, bytes).unwrap();
    // By these a start would find the change, or undo it.
    for file in ["redo", "parity"] {
        let _ = fs::remove_file(member.dir.join("data").join(file));
    }
}

/// Flips a bit of the one entry in the index of idempotency keys, so that the key is not found.
fn flip_a_bit_in_the_index_of_keys(member: &Office) {
    let db = rusqlite::Connection::open(member.dir.join("data/store.db")).unwrap();
    let sql = "SELECT pgoffset FROM dbstat WHERE name = 'keys_by_prefix'";
    let page = db.query_row(sql, [], |row| row.get::<_, i64>(0)).unwrap() as usize;
    db.close().unwrap();
    rewrite_database(member, |bytes| {
        // A leaf's first cell: its length, a header of three bytes, and then the key's prefix.
        let cell = page + usize::from(u16::from_be_bytes([bytes[page + 8], bytes[page + 9]]));
        bytes[cell + 5] ^= 1;
    });
}

#[test]
fn two_members_that_differ_stop_and_say_which_is_damaged_until_the_third_decides() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let sent = send(&members[2..], &field, 0);
    members[2].wait_for_state(&sent, "delivered");
    group.stop(2, Signal::TERM);
    flip_a_bit_in_the_index_of_keys(&members[2]);
    group.start(2);
    wait_until_serving(&members[2], 3);
    group.stop(0, Signal::KILL);
    let repeat = || members[2].http("POST", "/v1/messages?to=office-2", &[("Idempotency-Key", "0")], &body(0)).status;
    eventually("the two left say which is damaged", || {
        assert_eq!(repeat(), 503);
        let said = members[1].run(&["member", "list"]).stdout();
        let says = |member, what| said.lines().any(|line| line.contains(member) && line.contains(what));
        (says("member 3 has", "it is damaged") && says("member 2 has", "passes its own check")).then_some(())
    });
    group.start(0);
    assert_eq!(send(&members[2..], &field, 0), sent);
}

#[test]
fn a_member_with_a_flipped_bit_confirms_nothing_wrong_and_copies_its_database_afresh() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let mut sent = vec![send(&members[2..], &field, 0)];
    members[2].wait_for_state(&sent[0], "delivered");
    group.stop(2, Signal::TERM);
    flip_a_bit_in_the_index_of_keys(&members[2]);
    group.start(2);
    wait_until_serving(&members[2], 3);

    assert_eq!(send(&members[2..], &field, 0), sent[0]);
    assert!(findings(&members[0]).contains("member_differed"));
    sent.extend((1..4).map(|number| send(&members[2..], &field, number)));
    group.stop(2, Signal::KILL);
    sent.push(send(&members, &field, 4));
    assert_inbox(&[field], &sent);
}

#[test]
fn a_member_finds_damage_that_no_command_has_touched_and_copies_its_database_afresh() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let sent = send(&members[2..], &field, 0);
    members[2].wait_for_state(&sent, "delivered");
    group.stop(2, Signal::TERM);
    flip_a_bit_in_the_index_of_keys(&members[2]);
    group.start(2);
    eventually("it has found the damage", || findings(&members[0]).contains("member_differed").then_some(()));
    eventually("one more can fail", || (list(&members[2])["failures_to_spare"] == 1).then_some(()));
    // Two that differed would now stop.
    group.stop(0, Signal::KILL);
    assert_eq!(send(&members[2..], &field, 0), sent);
}

#[test]
fn of_two_members_that_differ_the_damaged_one_gives_way_when_the_third_has_lost_its_disk() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let sent = send(&members[2..], &field, 0);
    members[2].wait_for_state(&sent, "delivered");
    group.stop(2, Signal::TERM);
    flip_a_bit_in_the_index_of_keys(&members[2]);
    group.start(2);
    wait_until_serving(&members[2], 3);
    group.stop(0, Signal::KILL);
    fs::remove_dir_all(members[0].dir.join("data")).unwrap();
    eventually("it says that it is damaged", || {
        assert_eq!(
            members[2].http("POST", "/v1/messages?to=office-2", &[("Idempotency-Key", "0")], &body(0)).status,
            503
        );
        members[1].run(&["member", "list"]).stdout().contains("it is damaged").then_some(())
    });
    group.start(0);
    assert_eq!(send(&members[2..], &field, 0), sent);
}

#[test]
fn a_member_finds_a_damaged_block_of_its_history_that_nobody_has_read_and_copies_it_afresh() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let sent: Vec<_> = (0..140).map(|number| send(&members, &field, number * 7)).collect();
    // Collecting gives 204 also for what has yet to arrive.
    members[2].wait_for_state(&sent[139], "delivered");
    for id in &sent {
        assert_eq!(field.http("DELETE", &format!("/v1/inbox/{id}"), &[], b"").status, 204);
    }
    members[2].wait_for_state(&sent[139], "collected");
    eventually("it has packed a block, which is then spoilt", || {
        group.stop(2, Signal::TERM);
        let database = rusqlite::Connection::open(members[2].dir.join("data/store.db")).unwrap();
        let spoilt = database.execute("UPDATE history SET row = CAST(row || x'00' AS BLOB)", []).unwrap();
        database.close().unwrap();
        rewrite_database(&members[2], |_| {});
        group.start(2);
        wait_until_serving(&members[2], 3);
        (spoilt > 0).then_some(())
    });
    eventually("it has found the damage", || findings(&members[0]).contains("member_differed").then_some(()));
    assert_eq!(
        insist(&members[2..], "GET", &format!("/v1/messages/{}", sent[3]), &[], b"").json()["state"],
        "collected"
    );
}
