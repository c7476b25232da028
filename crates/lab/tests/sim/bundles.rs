//! What a sharing of several messages costs the promises. Each case is played with one sharing each, and then without.

use crate::support::*;
use splitmesh_lab::sim::{Reader, Sim};
use splitmesh_lab::workload::Action;
use splitmesh_protocol::{Progress, Reason};
use std::cell::Cell;
use std::rc::Rc;

const MEMBERS: usize = 50;

/// Fifty messages are keyed, and none can be rebuilt yet.
fn in_flight(bundled: bool) -> (Sim, Vec<usize>) {
    let mut sim = network(2);
    sim.configure(SENDER, |config| (config.bundle_bytes, config.keys_late) = (u32::from(bundled) << 18, false));
    restart(&mut sim, SENDER);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    sim.ail(SENDER, |office| office.no_randomness = true);
    let rows = send_many(&mut sim, MEMBERS, 4_096);
    sim.run_for(ms(100));
    sim.ail(SENDER, |office| office.no_randomness = false);
    sim.run_for(seconds(5));
    (sim, rows)
}

fn failed(sim: &Sim, rows: &[usize]) -> usize {
    rows.iter().filter(|&&row| matches!(sim.progress(row), Some(Progress::Failed { .. }))).count()
}

#[test]
fn one_damaged_body_fails_its_neighbours() {
    for (bundled, expected) in [(false, 1), (true, MEMBERS)] {
        let (mut sim, rows) = in_flight(bundled);
        sim.damage(sim.id(rows[25]).unwrap());
        restart(&mut sim, SENDER);
        sim.set_sieve(None);
        assert!(sim.settle(minutes(5)));
        assert_eq!(failed(&sim, &rows), expected);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_cancelled_member_is_not_delivered_but_its_shares_go_on() {
    for bundled in [false, true] {
        let (mut sim, rows) = in_flight(bundled);
        let seq = sim.id(rows[25]).unwrap().seq;
        sim.cancel(rows[25]);
        sim.run_for(seconds(5));
        let (arrived, needed) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(usize::MAX)));
        let (count, threshold) = (arrived.clone(), needed.clone());
        sim.set_sieve(Some(Box::new(move |_, frame| {
            if let Some(share) = delivered_share(frame)
                && (share.seq + 1 - u64::from(share.members)..=share.seq).contains(&seq)
            {
                count.set(count.get() + 1);
                threshold.set(share.shape.needed());
            }
            true
        })));
        restart(&mut sim, RECIPIENT);
        assert!(sim.settle(minutes(5)));
        assert!(matches!(sim.progress(rows[25]), Some(Progress::Failed { reason: Reason::Cancelled, .. })));
        assert_eq!((failed(&sim, &rows), rows_read(&sim).contains(&rows[25])), (1, false));
        assert_eq!((arrived.get() > 0, arrived.get() >= needed.get()), (bundled, bundled));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_settled_body_stays_while_a_neighbour_is_uncollected() {
    for bundled in [false, true] {
        let (mut sim, rows) = in_flight(bundled);
        sim.ail(RECIPIENT, |office| office.reader = Reader::Away);
        sim.cancel(rows[25]);
        sim.run_for(seconds(5));
        sim.set_sieve(None);
        sim.run_for(minutes(60));
        assert_eq!(failed(&sim, &rows), 1);
        assert_eq!(sim.holds_body(rows[25]), bundled);

        // It is kept for this: the others can be sent again only as the same shares.
        act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
        sim.ail(RECIPIENT, |office| office.reader = Reader::Collects);
        assert!(sim.settle(minutes(30)));
        assert_eq!(count_of(&sim, "delivered again after a rollback"), MEMBERS as u64 - 1);
        assert!(rows.iter().all(|&row| !sim.holds_body(row)));
        assert_no_breach(&mut sim);
    }
}
