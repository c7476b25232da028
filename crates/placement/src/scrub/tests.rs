use super::*;
use crate::{Catalog, Location, Manifest, Turn, View};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::convert::Infallible;

const BLOB_BYTES: u64 = 1 << 20;

/// Member 1's copies, which lie at their addresses.
#[derive(Default)]
struct Copies {
    blobs: Vec<Blob>,
    damaged: Option<Address>,
    unreadable: Option<Address>,
    is_sound_elsewhere: bool,
}

impl Copies {
    fn add(&mut self, members: &mut Members, count: usize) {
        for address in (0..count).map(|_| members.take_address(BLOB_BYTES)) {
            let copies = vec![Location { member: 1, offset: address }];
            self.blobs.push(Blob { address, len: BLOB_BYTES, is_outgoing: true, label: Vec::new(), copies });
        }
    }
}

impl Shelf for Copies {
    type Error = Infallible;

    fn list(&mut self, from: Address, limit: usize) -> Result<Vec<Blob>, Infallible> {
        let first = self.blobs.partition_point(|blob| blob.address < from);
        Ok(self.blobs[first..].iter().take(limit).cloned().collect())
    }

    fn end(&mut self) -> Result<Address, Infallible> {
        Ok(self.blobs.last().map_or(0, |blob| blob.address + 1))
    }

    fn read(&mut self, blob: &Blob, _: u64) -> Result<Reading, Infallible> {
        Ok(match Some(blob.address) {
            it if it == self.damaged => Reading::Damaged,
            it if it == self.unreadable => Reading::Unreadable { is_sound_elsewhere: self.is_sound_elsewhere },
            _ => Reading::Sound(Bytes::new()),
        })
    }
}

/// Two that serve, and whose copies count.
fn verified_members() -> Members {
    let (mut members, serving) = (Members::default(), &[(1, 1), (2, 1)]);
    members.on_view(View { number: 1, incarnation: 0, serving, members: &[1, 2], copies: 2, ..View::default() });
    [1, 2].into_iter().for_each(|id| members.set_verified(id, true));
    members
}

/// Member 1's first report within so many steps.
fn first_report(scrubber: &mut Scrubber, members: &Members, copies: &mut Copies, steps: usize) -> Option<Report> {
    (0..steps).find_map(|_| match scrubber.step(members.session_of(1).unwrap(), members, 0, copies) {
        Ok(Step::Report(report, _)) => Some(report),
        _ => None,
    })
}

#[test]
fn damage_to_mail_that_came_since_the_members_last_changed_is_found() {
    let (members, mut copies) = (verified_members(), Copies::default());
    copies.add(&mut members.clone(), 10);
    copies.damaged = Some(copies.blobs[9].address);
    assert!(matches!(first_report(&mut Scrubber::new(1), &members, &mut copies, 12), Some(Report::Damaged(_))));
}

#[test]
fn false_suspicions_hold_up_no_pass() {
    let (mut members, mut copies, mut scrubber) = (verified_members(), Copies::default(), Scrubber::new(1));
    copies.add(&mut members, 10);
    copies.damaged = Some(copies.blobs[9].address);
    assert!((0..12).any(|_| {
        scrubber.suspect(copies.blobs[0].address);
        first_report(&mut scrubber, &members, &mut copies, 1).is_some()
    }));
}

#[test]
fn an_unreadable_copy_stops_counting_and_is_given_up_only_for_a_sound_one() {
    let (mut members, mut copies, mut scrubber) = (verified_members(), Copies::default(), Scrubber::new(1));
    copies.add(&mut members, 3);
    copies.blobs[1].copies.push(Location { member: 2, offset: 0 });
    copies.unreadable = Some(copies.blobs[1].address);
    assert!(matches!(first_report(&mut scrubber, &members, &mut copies, 5), Some(Report::Unreadable(None))));
    members.set_verified(1, false);
    assert!(first_report(&mut scrubber, &members, &mut copies, 20).is_none());
    copies.is_sound_elsewhere = true;
    assert!(matches!(first_report(&mut scrubber, &members, &mut copies, 1), Some(Report::Unreadable(Some(_)))));
    copies.unreadable = None;
    assert!(matches!(first_report(&mut scrubber, &members, &mut copies, 5), Some(Report::Verified(_))));
}

#[test]
fn two_holders_that_cannot_read_a_blob_at_the_same_moment_keep_one_copy() {
    let (mut members, copies) = (verified_members(), [1, 2].map(|member| Location { member, offset: 0 }));
    let blob = Blob { address: 7, len: 1, is_outgoing: true, label: Vec::new(), copies: copies.into() };
    let mut table = BTreeMap::from([(7, blob)]);
    for writer in members.sessions().collect::<Vec<_>>() {
        let manifest = Manifest { writer, job: 0, passed_below: 0, turn: Turn::Repair, blobs: Vec::new() };
        let mut catalog = Catalog { table: &mut table, members: &mut members, events: &mut Vec::new() };
        let Ok(()) = catalog.take_report(&manifest, &Report::Unreadable(Some((7, 0))));
    }
    assert_eq!(table[&7].copies, copies[1..]);
}

#[test]
fn damage_to_old_mail_is_found_within_a_pass_while_new_mail_pours_in() {
    let (mut members, mut copies) = (verified_members(), Copies::default());
    copies.add(&mut members, 4096);
    let (session, mut scrubber) = (members.session_of(1).unwrap(), Scrubber::new(1));
    let found_in = (0..STEPS_A_PASS + 10).find(|&step| {
        copies.damaged = (step > 5).then(|| copies.blobs[0].address);
        copies.blobs.truncate(4096);
        copies.add(&mut members, 20);
        matches!(scrubber.step(session, &members, 4096 * BLOB_BYTES, &mut copies), Ok(Step::Report(..)))
    });
    assert!(found_in.is_some());
}
