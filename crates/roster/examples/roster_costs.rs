//! Prints what a roster costs: `cargo run --release -p splitmesh-roster --example roster_costs`.

use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{Error, OfficeId, Roster, file};
use std::hint::black_box;
use std::time::{Duration, Instant};

/// The median of five runs.
fn time<T>(mut work: impl FnMut() -> T) -> Duration {
    let mut runs = [(); 5].map(|()| {
        let start = Instant::now();
        let result = black_box(work());
        let elapsed = start.elapsed();
        drop(result);
        elapsed
    });
    runs.sort();
    runs[2]
}

fn resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux");
    let line = status.lines().find(|line| line.starts_with("VmRSS:")).expect("a resident size");
    line.split_whitespace().nth(1).and_then(|kib| kib.parse().ok()).expect("a number")
}

fn size(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).expect("plain data").len()
}

/// As a relay takes in an import: the deltas come in any order, and after each it looks up who is on its links.
fn take_in_offices(blueprint: &Blueprint, network: &Founded) -> Result<Duration, Error> {
    let empty = Founded::new(&Blueprint { offices: Vec::new(), ..blueprint.clone() }, Keys::Seeded(1))?.roster;
    let mut updates = network.roster.updates_since(&empty.versions());
    fastrand::Rng::with_seed(1).shuffle(&mut updates);
    let linked = network.offices[0].public();
    Ok(time(|| {
        let mut roster = empty.clone();
        for update in &updates {
            roster.apply(update).expect("the delegate signed it");
            black_box(roster.member(&linked));
        }
    }))
}

fn main() -> Result<(), Error> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().join("roster");
    let mut kept: Vec<Roster> = Vec::new();
    for (relays, offices) in [(120, 3), (600, 3_000), (6_000, 30_000)] {
        let blueprint = Blueprint::uniform(12, relays, offices);
        let mut network = Founded::new(&blueprint, Keys::Seeded(1))?;
        file::save(&path, &network.roster)?;
        println!("{relays} relays, {offices} offices: file {} KiB", std::fs::metadata(&path)?.len() >> 10);

        // Many copies, all kept, so that memory freed earlier hardly counts.
        let before = resident_kib();
        for _ in 0..50 {
            let roster = file::load(&path)?;
            black_box((roster.member(&network.offices[0].public()), roster.office_named("office-0")));
            kept.push(roster);
        }
        println!("  memory with indexes  {} KiB", (resident_kib() - before) / 50);
        println!("  load                 {:.2?}", time(|| file::load(&path)));
        println!("  load and verify      {:.2?}", time(|| file::import(&path)));
        println!("  found                {:.2?}", time(|| Founded::new(&blueprint, Keys::Seeded(1))));

        println!("  take in every office {:.2?}", take_in_offices(&blueprint, &network)?);
        println!("  suggest a name       {:.2?}", time(|| network.roster.office_named("ofice-1")));

        let old = network.roster.clone();
        let (churn, revocation) = (network.enrol_relay(&blueprint.relays[0])?.1, network.revoke(OfficeId(0))?);
        println!("  replace a relay      {} B, applied in {:.2?}", size(&churn), time(|| old.clone().apply(&churn)));
        let applied = time(|| old.clone().apply(&revocation));
        println!("  revoke an office     {} B, applied in {applied:.2?}", size(&revocation));
        let rotation = network.rotate_delegate(Default::default())?;
        let applied = time(|| old.clone().apply_all(&rotation));
        println!("  rotate the delegate  {} KiB, applied in {applied:.2?}", size(&rotation) >> 10);
        println!("  versions             {} B", size(&old.versions()));
    }
    Ok(())
}
