//! The store's small tables, at their limits.

use super::*;
use crate::{Incarnation, Stream, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;

#[test]
fn a_start_without_mail_is_remembered_for_256_more_and_one_with_mail_for_good() {
    let limits = Limits { messages: 8, bytes: 8, messages_per_recipient: 8, bytes_per_recipient: 8 };
    let content = Content { envelope: Envelope::default(), body: Default::default() };
    let draft = Draft { to: OfficeId(1), content, deadline: Time::ZERO, retry: None, payer: Payer::default() };
    let mut tables = MemoryTables::default();
    for number in 0..300 {
        let (office, incarnation) = (OfficeId(0), Incarnation(number));
        let context = Context { office, incarnation, now: Time::ZERO, wall_clock: Time::ZERO, limits };
        apply(&mut tables, &context, &Command::Start { key: 0 }).unwrap();
        if number == 3 {
            apply(&mut tables, &context, &Command::Accept(vec![draft.clone()])).unwrap();
        }
    }
    let kept: Vec<_> = tables.stored().starts.iter().map(|start| start.number).collect();
    assert_eq!(kept, Vec::from_iter([3].into_iter().chain(44..299)));
}

fn deliver_next(cursor: &mut Cursor) {
    cursor.deliver(Stream::DEFAULT, cursor.next, cursor.next, 1, Era::default());
}

#[test]
fn a_cursor_with_too_many_skips_says_below_which_position_it_has_forgotten_them() {
    let mut cursor = Cursor::default();
    for _ in 0..2050 {
        cursor.skip_to(cursor.next + 1);
        deliver_next(&mut cursor);
    }
    assert_eq!((cursor.skipped.range_count(), cursor.skipped.first()), (2048, Some(4)));
    assert!((3..=4).contains(&cursor.known_from));
}

#[test]
fn a_cursor_keeps_all_its_losses_and_reopens_none() {
    let mut cursor = Cursor::default();
    for _ in 0..33 {
        (0..2).for_each(|_| deliver_next(&mut cursor));
        cursor.lose(cursor.next - 1);
    }
    assert!(cursor.lost.range_count() == 33 && cursor.lost.contains(1) && cursor.skipped.contains(1));
    cursor.skip_to(68);
    assert_eq!(
        [1, 65, 66, 67, 68, 69].map(|position| cursor.can_deliver(position)),
        [false, false, true, true, true, false]
    );
}
