//! Recipients that are short of memory or of time.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Priority};
use splitmesh_protocol::wire::{Body, Frame};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const HUB: usize = 0;

/// Asks arrive after the shares that they were for. Grants for those used to lie idle while the rest waited.
#[test]
fn a_crowded_hub_works_off_its_backlog_within_twelve_seconds() {
    let (senders, per_frame) = (200, Duration::from_micros(100));
    let mut sim = Sim::new(&uniform_workload(12, 72, 1 + senders), Options::new(1)).unwrap();
    sim.configure(HUB, |config| config.memory_bytes = 2 << 20);
    sim.bring_up();
    sim.slow_down(HUB, per_frame);
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..800 {
        sim.send(random.usize(1..=senders), HUB, 10_000);
        sim.run_for(ms(3));
    }
    assert_all_delivered(&mut sim, minutes(10));
    let (_, finished) = sim.readings().nth(790).unwrap();
    let counters = sim.status(HUB).unwrap().counters;
    let work = per_frame * (counters.received_frames + counters.sent_frames) as u32;
    assert!(work > ms(3) * 800 * 2, "it was never crowded");
    // Twice the work of taking each message in frames of its own is 13 s.
    assert!(finished < seconds(12), "{finished:?} for {work:?} of work");
}

/// One by one, each note would cost over 60 frames.
#[test]
fn notes_for_a_hub_that_is_offered_five_times_its_limit_travel_together() {
    let (senders, notes) = (40, 1200);
    let mut sim = up(&uniform_workload(12, 72, 1 + senders));
    sim.slow_down(HUB, ms(1));
    for note in 0..notes {
        sim.send(1 + note % senders, HUB, 4096);
        sim.run_for(ms(13));
    }
    assert_all_delivered(&mut sim, minutes(3));
    let frames = sim.status(HUB).unwrap().counters.received_frames as usize;
    assert!(frames < 20 * notes, "{frames} frames");
}

/// Its link could carry all that is offered, and its processor a fifth.
#[test]
fn an_overloaded_hub_keeps_its_rate_lets_urgent_mail_pass_and_is_then_as_before() {
    let (friend, senders, per_frame) = (1, 100, Duration::from_micros(600));
    let mut workload = uniform_workload(12, 72, 2 + senders);
    (workload.offices[HUB].up_mbit_s, workload.offices[HUB].down_mbit_s) = (1000.0, 1000.0);
    let mut sim = up(&workload);
    sim.slow_down(HUB, per_frame);
    let calm_wait = |sim: &mut Sim| {
        let row = sim.send(friend, HUB, 4096);
        assert_all_delivered(sim, minutes(1));
        sim.wait_of(row).unwrap()
    };
    let [_, before] = [(); 2].map(|()| calm_wait(&mut sim));
    // In 4 s. A note that travels alone has a frame on nearly every lane.
    let best = seconds(4).div_duration_f64(per_frame * 72) as usize;
    let mut random = fastrand::Rng::with_seed(1);
    let overload = |_| {
        let read = sim.readings().len();
        let urgent = sim.send_as(friend, HUB, 4096, Mail { priority: Priority::Urgent, ..Mail::default() });
        for _ in 0..5 * best {
            sim.send(2 + random.usize(..senders), HUB, 4096);
            sim.run_for(seconds(4) / (5 * best) as u32);
        }
        (urgent, sim.readings().len() - read)
    };
    let steps: Vec<_> = (0..10).map(overload).collect();
    assert_all_delivered(&mut sim, minutes(1));
    let steps: Vec<_> = steps.into_iter().map(|(urgent, read)| (sim.wait_of(urgent).unwrap(), read)).collect();
    // The first half has the crowd's first contacts. Left to queue, one frame a lane from each sender takes over 4 s.
    assert!(steps[5..].iter().all(|(urgent, read)| *urgent < seconds(2) && *read >= best * 9 / 10), "{steps:?}");
    sim.run_for(seconds(10));
    let after = calm_wait(&mut sim);
    assert!(after < before * 5 / 4, "{after:?}, and {before:?} before");
}

/// Calm, they exchange about ten.
#[test]
fn a_first_contact_whose_answers_are_seconds_late_costs_few_control_frames() {
    let mut sim = network(2);
    let frames = Arc::new(AtomicUsize::new(0));
    let counted = frames.clone();
    sim.set_filter(Some(Box::new(move |_, frame| {
        let is_control =
            matches!(frame, Frame::Deliver { body, .. } if matches!(Body::parse(body), Ok(Body::Control(_))));
        counted.fetch_add(is_control.into(), Relaxed);
        true
    })));
    sim.slow_down(RECIPIENT, ms(80));
    sim.send(SENDER, RECIPIENT, 100_000);
    assert_all_delivered(&mut sim, minutes(1));
    assert!(sim.wait_of(0) > Some(seconds(5)), "it was never late");
    assert!(frames.load(Relaxed) <= 24, "{frames:?}");
}

/// The hub is slower than its link, and the offices' and one operator's processors are full for many seconds.
#[test]
fn a_roll_call_on_shared_processors_drains_and_leaves_the_hub_as_it_was() {
    let (senders, micros) = (60, Duration::from_micros);
    let mut sim = up(&uniform_workload(12, 120, 1 + senders));
    sim.slow_down(HUB, micros(1_000));
    sim.share_processor((1..=senders).map(Node::Office), micros(250));
    sim.share_processor((0..120).step_by(12).map(Node::Relay), micros(4_000));
    let frames = |sim: &Sim| (0..=senders).map(|office| sim.status(office).unwrap().counters.sent_frames).sum::<u64>();
    let before = frames(&sim);
    (1..=senders).for_each(|sender| _ = sim.send(sender, HUB, 200_000));
    assert_all_delivered(&mut sim, minutes(2));
    let (last, sent) = (sim.readings().last().unwrap().1, frames(&sim) - before);
    let later = sim.send(1, HUB, 2_000_000);
    assert_all_delivered(&mut sim, minutes(2));
    assert!(last < seconds(12) && sent < 16_000, "{last:?}, with {sent} frames");
    assert!(sim.wait_of(later) < Some(seconds(5)), "{:?}", sim.wait_of(later));
}

/// The sender links to 48 relays of 240, which makes the largest message about 60 MB.
fn narrow_sender(recipients_memory: usize) -> Sim {
    let mut workload = uniform_workload(12, 240, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (1000.0, 1000.0));
    let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
    sim.configure(SENDER, |config| config.links = Some(48));
    sim.configure(RECIPIENT, |config| config.memory_bytes = recipients_memory);
    sim.bring_up();
    sim
}

#[test]
fn a_message_whose_shares_exceed_its_recipients_memory_is_delivered() {
    let mut sim = narrow_sender(40 << 20);
    let row = sim.send(SENDER, RECIPIENT, 8 << 20);
    let is_read = |sim: &Sim| {
        assert!(sim.status(RECIPIENT).unwrap().memory_bytes <= 40 << 20);
        sim.wait_of(row).is_some()
    };
    assert!(sim.run_until(minutes(1), is_read));
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_message_keyed_on_few_relays_outlives_a_restart_of_its_recipient_with_less_memory() {
    for bytes in [2_000_000, 8 << 20] {
        let mut sim = narrow_sender(256 << 20);
        sim.send(SENDER, RECIPIENT, bytes);
        assert!(sim.run_until(minutes(1), |sim| sim.unsettled(SENDER).any(|message| message.keyed)));
        sim.configure(RECIPIENT, |config| config.memory_bytes = 40 << 20);
        restart(&mut sim, RECIPIENT);
        sim.send(SENDER, RECIPIENT, 10);
        assert_all_delivered(&mut sim, minutes(1));
    }
}

#[test]
fn a_recipient_with_few_links_of_its_own_takes_the_largest_message() {
    let mut sim = narrow_sender(40 << 20);
    sim.configure(RECIPIENT, |config| config.links = Some(48));
    restart(&mut sim, RECIPIENT);
    sim.send(SENDER, RECIPIENT, 8 << 20);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn messages_keyed_on_a_grant_during_an_outage_are_all_taken_after_it() {
    let mut sim = Sim::new(&uniform_workload(12, 240, 2), Options::new(1)).unwrap();
    sim.configure(SENDER, |config| (config.memory_bytes, config.uplink_kbit_s) = (2 << 30, None));
    sim.configure(RECIPIENT, |config| (config.memory_bytes, config.downlink_kbit_s) = (40 << 20, None));
    sim.bring_up();
    (48..240).for_each(|relay| sim.hide_from_offices(relay, true));
    sim.run_for(minutes(1));
    send_many(&mut sim, 2, 8 << 20);
    assert!(sim.run_until(minutes(2), |sim| sim.unsettled(SENDER).any(|message| message.keyed)));
    (48..240).for_each(|relay| sim.hide_from_offices(relay, false));
    assert_all_delivered(&mut sim, minutes(15));
}

/// The first windows are eight times what the hub can hold, and arrive far faster than its downlink carries them.
#[test]
fn first_windows_that_a_crowded_hub_would_refuse_do_not_take_up_its_downlink() {
    let (senders, bytes) = (100, 150_000);
    let mut workload = uniform_workload(12, 120, 1 + senders);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (5.0, 100.0));
    let frames_received = |memory_bytes| {
        let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
        sim.configure(HUB, |config| config.memory_bytes = memory_bytes);
        sim.bring_up();
        (1..=senders).for_each(|sender| _ = sim.send(sender, HUB, bytes));
        assert_all_delivered(&mut sim, minutes(1));
        sim.status(HUB).unwrap().counters.received_frames
    };
    let (roomy, crowded) = (frames_received(256 << 20), frames_received(12 << 20));
    assert!(crowded < roomy * 3 / 2, "{crowded} frames came, where {roomy} would do");
}

/// The hub's guess at its downlink is over three times too high.
#[test]
fn urgent_mail_passes_when_many_offices_first_write_to_a_thin_link_of_unknown_rate() {
    let findings = splitmesh_lab::sim::explore_wide_seed(8_026_077, false, &[]).unwrap();
    assert!(findings.breaches.is_empty(), "{:#?}", findings.breaches);
}

/// Thirty offices have backlogs for a thin one, or it for them, and all come online at once.
#[test]
fn urgent_notes_pass_while_many_offices_come_online_with_backlogs() {
    for (mbit_s, is_inbound) in [(1.0, true), (1.0, false), (0.384, true), (0.384, false)] {
        let (friend, crowd) = (1, 2..32);
        let mut workload = uniform_workload(12, 72, crowd.end);
        (workload.offices[HUB].up_mbit_s, workload.offices[HUB].down_mbit_s) = (mbit_s, mbit_s);
        let mut sim = up(&workload);
        let between = |other| if is_inbound { (other, HUB) } else { (HUB, other) };
        let (from, to) = between(friend);
        sim.send(from, to, 10);
        assert!(sim.settle(minutes(1)));
        act(&mut sim, crowd.clone().map(office).map(Action::Cut));
        sim.run_for(minutes(1));
        for (from, to) in crowd.clone().map(between) {
            (0..3).for_each(|_| _ = sim.send(from, to, 100_000));
        }
        sim.run_for(minutes(2));
        act(&mut sim, crowd.map(office).map(Action::Heal));
        let mut send_note = |_| {
            sim.run_for(seconds(3));
            sim.send_as(from, to, 1_000, Mail { priority: Priority::Urgent, ..Mail::default() })
        };
        let notes: Vec<usize> = (0..20).map(&mut send_note).collect();
        // A note's own frames take 30 KB of the link.
        let own = Duration::from_secs_f64(0.24 / mbit_s);
        notes.into_iter().for_each(|row| assert_read_within(&mut sim, row, own * 5 + seconds(1)));
        assert!(sim.readings().len() > 22, "the backlogs never moved");
    }
}
