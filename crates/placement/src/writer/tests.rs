use super::*;
use crate::View;

const MS: Duration = Duration::from_millis(1);

/// Member 1 of three that serve.
fn writer() -> Writer {
    let (mut members, mut writer) = (Members::default(), Writer::new(1));
    let serving = &[(1, 1), (2, 1), (3, 1)];
    members.on_view(View { number: 1, incarnation: 0, serving, members: &[1, 2, 3], copies: 2, ..View::default() });
    writer.on_members(Duration::ZERO, &members, true);
    writer
}

/// A message that member 2 is to send on.
fn submit(writer: &mut Writer, now: Duration, bytes: usize) {
    let writes = vec![Write { bytes: vec![0; bytes].into(), reader: Some(2), ..Write::default() }];
    writer.submit(now, Job::new(0, Kind::Request, Bytes::new(), writes));
}

/// Member 1 stores at once. Gives the puts that go to the others, each with its holder.
fn puts(writer: &mut Writer, now: Duration) -> Vec<(MemberId, u64)> {
    let mut puts = Vec::new();
    while let Some(action) = writer.poll(now) {
        match action {
            Action::Put { id, put, .. } if put.holder.member == 1 => writer.on_stored(now, id, Ok(vec![0])),
            Action::Put { id, put, .. } => puts.push((put.holder.member, id)),
            _ => {}
        }
    }
    puts
}

#[test]
fn a_silent_holder_is_passed_over_until_it_answers() {
    let mut writer = writer();
    submit(&mut writer, Duration::ZERO, 1000);
    let [(2, first)] = puts(&mut writer, Duration::ZERO)[..] else { panic!("its reader holds it") };
    assert_eq!(writer.due_at(), Some(100 * MS));
    assert!(matches!(puts(&mut writer, 100 * MS)[..], [(3, _)]));
    submit(&mut writer, 101 * MS, 1000);
    assert!(matches!(puts(&mut writer, 101 * MS)[..], [(3, _)]));
    writer.on_stored(102 * MS, first, Ok(vec![0]));
    submit(&mut writer, 102 * MS, 1000);
    assert!(matches!(puts(&mut writer, 102 * MS)[..], [(2, _)]));
}

#[test]
fn what_waits_while_all_holders_are_late_goes_as_soon_as_one_answers() {
    let mut writer = writer();
    submit(&mut writer, Duration::ZERO, 1000);
    let [(2, first)] = puts(&mut writer, Duration::ZERO)[..] else { panic!("its reader holds it") };
    assert!(matches!(puts(&mut writer, 100 * MS)[..], [(3, _)]));
    submit(&mut writer, 200 * MS, 1000);
    assert_eq!(puts(&mut writer, 200 * MS), []);
    writer.on_stored(201 * MS, first, Ok(vec![0]));
    assert!(matches!(puts(&mut writer, 201 * MS)[..], [(2, _)]));
}

#[test]
fn a_request_fails_only_once_its_bytes_have_stopped_moving() {
    let fails_at = |moves_until: Duration| {
        let mut writer = writer();
        submit(&mut writer, Duration::ZERO, 8 << 20);
        puts(&mut writer, Duration::ZERO);
        loop {
            let now = writer.due_at().unwrap();
            writer.note_progress(|holder| (holder == 2).then_some(now.min(moves_until)));
            if std::iter::from_fn(|| writer.poll(now)).any(|action| matches!(action, Action::Fail { .. })) {
                return now.as_secs();
            }
        }
    };
    assert_eq!([0, 60].map(Duration::from_secs).map(fails_at), [6, 65]);
}

#[test]
fn a_busy_holder_has_one_window_under_way_and_nothing_is_written_twice() {
    let mut writer = writer();
    (0..64).for_each(|_| submit(&mut writer, Duration::ZERO, 256 << 10));
    let mut under_way = VecDeque::from(puts(&mut writer, Duration::ZERO));
    assert_eq!(under_way.len(), 32);
    for turn in 1..=64 {
        let (now, (holder, id)) = (turn * 80 * MS, under_way.pop_front().unwrap());
        assert_eq!(holder, 2);
        under_way.extend(puts(&mut writer, now));
        writer.on_stored(now, id, Ok(vec![0]));
    }
    assert!(under_way.is_empty() && !writer.is_placing());
}

#[test]
fn new_mail_gives_way_to_the_offices_commands_on_a_line_that_queues() {
    let mut writer = writer();
    submit(&mut writer, Duration::ZERO, 1000);
    puts(&mut writer, Duration::ZERO).into_iter().for_each(|(_, id)| writer.on_stored(MS, id, Ok(vec![0])));
    (0..200).for_each(|_| submit(&mut writer, MS, 256 << 10));
    let (mut under_way, mut now) = (VecDeque::from(puts(&mut writer, MS)), MS);
    for _ in 0..80 {
        now += 20 * MS;
        writer.on_stored(now, under_way.pop_front().unwrap().1, Ok(vec![0]));
        under_way.extend(puts(&mut writer, now));
    }
    assert_eq!(under_way.len(), 8);
    let writes = vec![Write { bytes: vec![0; 1000].into(), reader: Some(2), ..Write::default() }];
    writer.submit(now, Job::new(0, Kind::Commands, Bytes::new(), writes));
    assert!(matches!(puts(&mut writer, now)[..], [(2, _)]));
}

#[test]
fn a_request_passes_the_commands_that_wait_for_the_window() {
    let (mut writer, now) = (writer(), Duration::ZERO);
    (0..3).for_each(|ticket| writer.submit(now, Job::new(ticket, Kind::Commands, vec![0; 1 << 20].into(), Vec::new())));
    writer.submit(now, Job::new(3, Kind::Request, Bytes::new(), Vec::new()));
    let proposed = |writer: &mut Writer| {
        let ticket = |action| if let Action::Propose { ticket, .. } = action { ticket } else { None };
        Vec::from_iter(std::iter::from_fn(|| writer.poll(now)).filter_map(ticket))
    };
    assert_eq!(proposed(&mut writer), [0, 3]);
    writer.on_outcome(now, 0, Outcome::Done);
    assert_eq!(proposed(&mut writer), [1]);
}

#[test]
fn commands_that_find_no_room_give_their_turn_to_their_stand_in_and_hold_up_no_others() {
    let (mut writer, now) = (writer(), Duration::ZERO);
    let writes = vec![Write { bytes: vec![0; 1000].into(), ..Write::default() }];
    let without_room = Some(("refusal".into(), Vec::new()));
    writer.submit(now, Job { ticket: 0, kind: Kind::Commands, entry: "key".into(), writes, without_room });
    writer.submit(now, Job::new(1, Kind::Commands, "receipt".into(), Vec::new()));
    let mut proposed = Vec::new();
    while let Some(action) = writer.poll(now) {
        match action {
            Action::Put { id, .. } => writer.on_stored(now, id, Err(Refusal::NoRoom)),
            Action::Propose { manifest, entry, .. } => proposed.push((manifest.turn, entry)),
            Action::Fail { .. } => panic!("the office's commands never fail"),
        }
    }
    assert_eq!(proposed, [(Turn::InOrder(0), "refusal".into()), (Turn::InOrder(1), "receipt".into())]);
}
