//! Whole offices on a disk whose reads, writes, syncs and renames fail.

mod cases;
mod disk;
#[path = "../harness/mod.rs"]
mod harness;
#[path = "../released/mod.rs"]
mod released;
mod sweep;
mod upgrade;

use disk::Disk;
use harness::{Network, Office};

fn on_faulty_disk(network: &Network, n: usize) -> (Office, Disk) {
    let mut office = network.office(n);
    office.stop();
    let disk = Disk::beneath(&office.data());
    office.start().unwrap();
    (office, disk)
}
