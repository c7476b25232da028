//! `load MEMBERS PER_SECOND ENTRY_BYTES SECONDS` runs a whole group in this process, with its files in `TMPDIR`.
//!
//! The members take turns to propose at a fixed rate, and then the leader is killed. The replicas store nothing, so
//! the times are those of the group alone.

#[path = "../tests/real/rig.rs"]
mod rig;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<usize> = std::env::args().skip(1).map(|number| number.parse().unwrap()).collect();
    let [count, rate, size, seconds] = arguments[..] else { panic!("load MEMBERS PER_SECOND ENTRY_BYTES SECONDS") };
    let mut machines = rig::grow(count).await;
    let body = Bytes::from(vec![1; size]);
    let before = machines[0].serves_among(count).await;

    let (start, processor, mut proposals) = (Instant::now(), processor_time(), Vec::new());
    for number in 0..rate * seconds {
        let due = start + Duration::from_secs_f64(number as f64 / rate as f64);
        if due > Instant::now() {
            tokio::time::sleep_until(due.into()).await;
        }
        let (proposed, outcome) = (Instant::now(), machines[number % count].group().propose(0, body.clone()));
        proposals.push(tokio::spawn(async move { outcome.await.map(|()| proposed.elapsed()) }));
    }
    tokio::time::sleep_until((start + Duration::from_secs(seconds as u64)).into()).await;
    let mut waits = Vec::new();
    for proposal in proposals {
        waits.extend(proposal.await.unwrap());
    }
    let cores = (processor_time() - processor).as_secs_f64() / start.elapsed().as_secs_f64() / count as f64;
    let after = machines[0].serves_among(count).await;
    waits.sort();
    let [median, p99, longest] = [500, 990, 1000]
        .map(|rank| waits.get(waits.len().saturating_sub(1) * rank / 1000).copied().unwrap_or_default());
    print!(
        "{} of {} applied; median {median:.1?}, p99 {p99:.1?}, longest {longest:.1?}; ",
        waits.len(),
        rate * seconds
    );
    print!("{cores:.4} cores a member; {} changes of view", after.view.number - before.view.number);

    if count > 2 {
        let (leader, start) = (usize::from(after.leader.unwrap()), Instant::now());
        machines.swap_remove(leader);
        machines[0].serves_among(count - 1).await;
        print!("; the dead leader was out after {:.2?}", start.elapsed());
    }
    println!();
}
