//! The stateful fuzz targets, on seeded random scripts.

use crate::rig::{office_script, relay_script};

fn scripts(count: u64) -> impl Iterator<Item = Vec<u8>> {
    (0..count).map(|seed| {
        println!("seed {seed}");
        let mut script = vec![0; 3000];
        fastrand::Rng::with_seed(seed).fill(&mut script);
        script
    })
}

#[test]
fn an_office_outlasts_random_hostility() {
    let reached: Vec<_> = scripts(200).map(|script| office_script::play(&script)).collect();
    assert!(reached.iter().any(|reached| reached.delivered > 0));
    assert!(reached.iter().any(|reached| reached.repairs > 0));
    assert!(reached.iter().any(|reached| reached.evictions > 0));
}

#[test]
fn a_relay_outlasts_random_hostility() {
    let reached: Vec<_> = scripts(100).map(|script| relay_script::play(&script)).collect();
    assert!(reached.iter().any(|stats| stats.dropped_queue_full > 0));
    assert!(reached.iter().any(|stats| stats.refused_links > 0));
}
