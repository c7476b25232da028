//! The poll's timer for long sleeps.

use splitmesh_node::net::{Tcp, Transport};
use std::time::{Duration, Instant};

/// Long enough that the timer takes it over from the poll.
const LONG_SLEEP: Duration = Duration::from_millis(100);

#[test]
fn every_long_sleep_ends_even_after_a_longer_one_was_cut_short() {
    let mut tcp = Tcp::new(None).unwrap();
    tcp.waker().wake();
    tcp.wait(Duration::from_secs(3600), &mut Vec::new()).unwrap();
    for _ in 0..2 {
        let began = Instant::now();
        tcp.wait(LONG_SLEEP, &mut Vec::new()).unwrap();
        assert!(began.elapsed() >= LONG_SLEEP);
    }
}
