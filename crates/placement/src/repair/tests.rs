use super::*;
use crate::{Location, View};
use bytes::Bytes;
use std::convert::Infallible;

/// Blobs of which only members 1 and 2 have copies, and the two's repairers.
struct Office {
    members: Members,
    repairers: [Repairer; 2],
    shelf: Blobs,
}

#[derive(Default)]
struct Blobs(Vec<Blob>);

impl Shelf for Blobs {
    type Error = Infallible;

    fn list(&mut self, from: Address, limit: usize) -> Result<Vec<Blob>, Infallible> {
        Ok(self.0.iter().filter(|blob| blob.address >= from).take(limit).cloned().collect())
    }

    fn end(&mut self) -> Result<Address, Infallible> {
        Ok(self.0.last().map_or(0, |blob| blob.address + 1))
    }

    fn read(&mut self, _: &Blob, _: u64) -> Result<Reading, Infallible> {
        Ok(Reading::Sound(Bytes::new()))
    }
}

impl Office {
    fn new(serving: &[(MemberId, u32)]) -> Self {
        let mut office =
            Self { members: Members::default(), repairers: [1, 2].map(Repairer::new), shelf: Blobs::default() };
        office.on_view(1, serving);
        office.copied_at(0);
        office
    }

    fn on_view(&mut self, number: u32, serving: &[(MemberId, u32)]) {
        self.members.on_view(View {
            number,
            incarnation: 0,
            serving,
            members: &[1, 2, 3],
            copies: 2,
            ..View::default()
        });
    }

    fn add(&mut self) -> Address {
        let address = self.members.take_address(BLOCK);
        let copies = [1, 2].map(|member| Location { member, offset: address }).into();
        self.shelf.0.push(Blob { address, len: BLOCK, is_outgoing: true, label: Vec::new(), copies });
        address
    }

    /// What they try to copy in that second. No try succeeds.
    fn copied_at(&mut self, second: u64) -> Vec<Address> {
        let (mut census, mut copied, now) = (Census::default(), Vec::new(), Duration::from_secs(second));
        self.shelf.0.iter().for_each(|blob| census.add(&blob.copies));
        for repairer in &mut self.repairers {
            loop {
                match repairer.step(now, &self.members, &census, &mut self.shelf) {
                    Ok(Step::Report(Report::Copied(addresses), _)) => copied.extend(addresses),
                    Ok(Step::Idle) => break,
                    _ => {}
                }
            }
        }
        copied
    }
}

#[test]
fn mail_that_stays_for_some_seconds_gets_a_third_copy_and_one_that_failed_is_tried_again_each_minute() {
    let mut office = Office::new(&[(1, 1), (2, 1), (3, 1)]);
    let address = office.add();
    let tries: Vec<_> = (1..=100).filter(|second| office.copied_at(*second) == [address]).collect();
    assert_eq!(tries, [4, 61]);
}

#[test]
fn a_member_that_returns_gets_third_copies_at_once() {
    let mut office = Office::new(&[(1, 1), (2, 1)]);
    let address = office.add();
    assert!((1..=10).all(|second| office.copied_at(second).is_empty()));
    office.on_view(2, &[(1, 1), (2, 1), (3, 2)]);
    assert_eq!(office.copied_at(10), [address]);
}
