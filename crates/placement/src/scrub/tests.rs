use super::*;
use crate::{Blob, Location, View};
use bytes::Bytes;
use std::convert::Infallible;

const BLOB_BYTES: u64 = 1 << 20;

/// Member 1's copies, which lie at their addresses.
struct Copies {
    blobs: Vec<Blob>,
    damaged: Option<Address>,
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

    fn read(&mut self, blob: &Blob, _: u64) -> Result<Option<Bytes>, Infallible> {
        Ok((self.damaged != Some(blob.address)).then(Bytes::new))
    }
}

#[test]
fn damage_to_old_mail_is_found_within_a_pass_while_new_mail_pours_in() {
    let (mut members, mut copies) = (Members::default(), Copies { blobs: Vec::new(), damaged: None });
    members.on_view(View { number: 1, incarnation: 0, serving: &[(1, 1)], members: &[1], leaving: &[], copies: 2 });
    members.set_verified(1, true);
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
