//! Stock that is unwanted, wrong, jammed or interrupted.

use crate::stock::{earn_stock, stock_up, thin_network};
use crate::support::*;
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::wire::{Body, Frame, StockFrame};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

fn repairs(sim: &Sim) -> u64 {
    sim.status(SENDER).unwrap().counters.repairs
}

/// The last of these earns the first batch.
fn send_six(sim: &mut Sim) {
    for _ in 0..6 {
        sim.send(SENDER, RECIPIENT, 200_000);
        assert!(sim.settle(minutes(1)));
    }
}

#[test]
fn an_office_that_does_without_key_ahead_is_sent_none() {
    let mut sim = thin_network(72);
    sim.configure(RECIPIENT, |config| config.key_ahead = false);
    restart(&mut sim, RECIPIENT);
    earn_stock(&mut sim);
    assert_eq!(count_of(&sim, "row of stock sent"), 0);
}

/// Two copies of a memory image give the same columns to different batches. The recipient holds the other copy's.
#[test]
fn another_copys_stock_costs_a_message_one_repair() {
    let mut sim = thin_network(72);
    let (key, others) = (sim.key_between(SENDER, RECIPIENT).unwrap(), Arc::new(Mutex::new(Vec::new())));
    let noted = others.clone();
    sim.set_filter(Some(Box::new(move |_, frame| {
        let &Frame::Deliver { from, body, .. } = frame else { return true };
        let Ok(Body::Stock(stock)) = Body::parse(body) else { return true };
        let row = vec![7; stock.data.len()];
        if stock.data != row {
            let body = &StockFrame::seal(&stock.header, &row, &key);
            noted.lock().unwrap().push(Frame::Deliver { from, via: None, body }.encode());
        }
        stock.data == row
    })));
    send_six(&mut sim);
    for _ in 0..100 {
        sim.run_for(ms(50));
        let frames = std::mem::take(&mut *others.lock().unwrap());
        frames.iter().enumerate().for_each(|(relay, frame)| sim.deliver_as(relay, RECIPIENT, frame));
    }
    sim.send(SENDER, RECIPIENT, 10_000);
    assert_all_delivered(&mut sim, minutes(1));
    assert_eq!((repairs(&sim), count_of(&sim, "rescue")), (1, 0));
}

#[test]
fn jammers_that_drop_the_frames_which_name_stock_cause_no_repair() {
    let mut sim = thin_network(120);
    stock_up(&mut sim);
    for bytes in [100, 100_000, 3_000_000] {
        let named = AtomicUsize::new(0);
        sim.set_filter(Some(Box::new(move |_, frame| {
            let Frame::Deliver { body, .. } = frame else { return true };
            let names_stock = matches!(Body::parse(body), Ok(Body::Shares(it)) if it.spend.is_some());
            !names_stock || named.fetch_add(1, Ordering::Relaxed) >= 6
        })));
        sim.send(SENDER, RECIPIENT, bytes);
        sim.run_for(seconds(15));
    }
    assert_all_delivered(&mut sim, minutes(1));
    assert_eq!((count_of(&sim, "message keyed with stock"), repairs(&sim)), (3, 0));
}

#[test]
fn a_batch_that_sleep_interrupts_does_not_go_on_under_old_rules() {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices[RECIPIENT].down_mbit_s = 0.512;
    let mut sim = up(&workload);
    send_six(&mut sim);
    assert!(sim.run_until(minutes(1), |sim| count_of(sim, "row of stock sent") > 0));
    act(&mut sim, [Action::Pause(office(SENDER))]);
    let merger = sim.merge_owners(0, 1).unwrap();
    assert!(sim.hand_over(Node::Relay(5), &merger));
    sim.run_for(minutes(5));
    let before = count_of(&sim, "row of stock sent");
    assert!(before < 30, "the batch had left");
    act(&mut sim, [Action::Resume(office(SENDER))]);
    let rules_of = |sim: &Sim, node| sim.roster_of(node).unwrap().rules().clone();
    assert!(sim.run_until(minutes(1), |sim| rules_of(sim, Node::Office(SENDER)) == rules_of(sim, Node::Relay(5))));
    assert_eq!(count_of(&sim, "row of stock sent"), before);
}
