//! Two copies of a memory image run jobs that differ in one thing, on kernels that give the same bytes.

use super::*;
use crate::Incarnation;
use crate::wire::Address;
use splitmesh_flow::{Lane, OperatorId, Slot};
use splitmesh_roster::{Identity, NetworkId};
use splitmesh_sharing::Shape;
use std::collections::HashMap;

struct Kernel(fastrand::Rng);

impl Entropy for Kernel {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.0.fill(bytes);
        Ok(())
    }
}

fn resumed() -> Kernel {
    Kernel(fastrand::Rng::with_seed(1))
}

fn through(slot: u16, peer: u32) -> Purpose {
    let lane = Lane { first: Slot { operator: OperatorId(0), index: slot }, second: None };
    purpose(OfficeId(peer), &Ledger::propose(2, 2, 1, vec![lane], |_| 9))
}

fn manifest(seq: u64) -> Manifest {
    let train = Train::new(vec![Shape::new(5, 2, 2, 8192).unwrap()]).unwrap();
    let (incarnation, sharing) = (Incarnation(1), Incarnation(1));
    Manifest { incarnation, sharing, rescue: 0, patches: None, seqs: vec![seq], train, waiver: None }
}

fn message(seq: u64, body: &'static str, stock_from: Option<u64>, purpose: Purpose) -> Work {
    let address = Address { from: OfficeId(0), to: OfficeId(1) };
    let author = Author { identity: Identity::from_seed([1; 32]), network: NetworkId([2; 32]), address };
    let (batch, _) = Batch::draw(0..200, 1, (5, 2), &mut resumed()).unwrap();
    let stock = stock_from.map(|start| Stock::cut([&batch], start..start + 100, vec![0]).unwrap());
    Work::Split(Box::new((manifest(seq), author, purpose)), vec![(Content::of_bytes(body), None)], stock)
}

fn patch(index: u16, purpose: Purpose) -> Work {
    let (of, train) = (manifest(0), manifest(0).train);
    let secrets = (Content::of_bytes("yes"), Key::draw(train.shape(), &mut resumed()).unwrap(), None);
    Work::SplitPatch(Box::new((Patch { of, shares: vec![(0, index)] }, train, secrets)), purpose)
}

fn batch(start: u64, purpose: Purpose) -> Work {
    Work::Draw { columns: start..start + 100, rows: 2, seed: (5, 2), purpose }
}

fn random_bytes_of(work: Work) -> Vec<u8> {
    match (Job { peer: OfficeId(1), ticket: 0, work }).run(&mut resumed()).output {
        Output::Split(Ok((keys, _, nonce))) => {
            let fragments = &keys.last().unwrap().as_bytes()[..manifest(0).train.shape().key_len()];
            fragments.iter().copied().chain(nonce.into_iter().flatten()).collect()
        }
        Output::Drawn(Ok((batch, seed_shares))) => [batch.bytes, seed_shares.concat()].concat(),
        _ => panic!("the job has failed"),
    }
}

#[test]
fn a_kernel_that_repeats_itself_gives_no_two_jobs_the_same_key() {
    let jobs = [
        ("a message", message(0, "yes", None, through(0, 1))),
        ("other words", message(0, "no!", None, through(0, 1))),
        ("another number", message(1, "yes", None, through(0, 1))),
        ("another ledger", message(0, "yes", None, through(1, 1))),
        ("another recipient", message(0, "yes", None, through(0, 2))),
        ("with stock", message(0, "yes", Some(0), through(0, 1))),
        ("other words with that stock", message(0, "no!", Some(0), through(0, 1))),
        ("with other stock", message(0, "yes", Some(1), through(0, 1))),
        ("a patch", patch(0, through(0, 1))),
        ("a patch of another share", patch(1, through(0, 1))),
        ("a patch under another ledger", patch(0, through(1, 1))),
        ("a batch", batch(0, through(0, 1))),
        ("a later batch", batch(100, through(0, 1))),
        ("a batch under another ledger", batch(0, through(1, 1))),
        ("a batch for another recipient", batch(0, through(0, 2))),
    ];
    let mut users: HashMap<[u8; 8], &str> = HashMap::new();
    for (name, work) in jobs {
        for run in random_bytes_of(work).array_windows() {
            assert_eq!(users.insert(*run, name), None, "{name} uses bytes that have served before");
        }
    }
}
