//! Starts from a record that holds, and spoils it in one way at a time.

use super::*;
use crate::record::{Observed, Received, Sent, ShareBytes, Sharing, State};
use crate::tap::{Sample, SampleKind, Spending, StockEvent, StockRow};
use crate::workload::tests::parse;
use crate::workload::{Message, Priority};
use splitmesh_protocol::Incarnation;
use splitmesh_sharing::{Envelope, Key, Shape, TagKey, split};

const TRAFFIC: &str = "10000,a,b,100\n11000,a,b,100\n12000,a,b,100\n";

struct Case {
    workload: Workload,
    record: Record,
}

/// Six shares at each of 12 operators, with `z` at exactly the worst coalition.
fn sharing(row: usize, key: &str) -> Sharing {
    Sharing { id: format!("m{row}"), sharing: key.to_owned(), z: 32, k: 34, n: Some(72) }
}

impl Case {
    fn new(faults: &str) -> Self {
        let mut case = Self { workload: parse(120, TRAFFIC, faults).unwrap(), record: Record::default() };
        for row in 0..3 {
            let (id, sha256, at_ms) = (format!("m{row}"), [row as u8; 32], case.workload.traffic[row].at_ms);
            case.record.sent.push(Sent {
                row,
                id: id.clone(),
                sha256,
                accepted_ms: Some(at_ms),
                state: State::Collected,
                maybe_delivered: false,
            });
            case.record.received.push(Received {
                office: "b".into(),
                from: "a".into(),
                id,
                sha256,
                at_ms: at_ms + 90.0,
                redelivered: false,
            });
            case.spread(&sharing(row, "first"), 72);
        }
        case.record.run.observe = 1;
        case
    }

    fn see(&mut self, sharing: &Sharing, relay: &str, index: u16) {
        let observed = &mut self.record.observed;
        let (sharing, relay) = (observed.sharing(sharing), observed.relay(relay).unwrap());
        observed.see(sharing, relay, index);
    }

    fn spread(&mut self, sharing: &Sharing, shares: u16) {
        (0..shares).for_each(|index| self.see(sharing, &format!("r{index}"), index));
    }

    /// Leaves the taps with nothing but this one sharing.
    fn observe_only(&mut self, sharing: &Sharing, shares: u16) {
        (self.record.observed, self.record.run.observe) = (Observed::default(), 3);
        self.spread(sharing, shares);
    }

    fn read_again(&mut self, row: usize, at_ms: f64) {
        self.record.received.push(Received { at_ms, redelivered: true, ..self.record.received[row].clone() });
    }

    fn never_read_last(&mut self, state: State) {
        self.record.received.pop();
        self.record.sent[2].state = state;
    }
}

#[track_caller]
fn expect(broken: &[Promise], faults: &str, spoil: impl FnOnce(&mut Case)) -> Verdict {
    let mut case = Case::new(faults);
    spoil(&mut case);
    let dir = tempfile::tempdir().unwrap();
    case.record.write(dir.path()).unwrap();
    let verdict = check(&case.workload, &Record::read(dir.path()).unwrap());
    assert_eq!(verdict.breach_counts.keys().copied().collect::<Vec<_>>(), broken, "{:#?}", verdict.breaches);
    verdict
}

#[test]
fn a_faithful_record_holds() {
    let verdict = expect(&[], "", |_| {});
    assert_eq!(verdict.exposures, [Exposure { z: 32, worst_coalition: 32 }; 3]);
    assert_eq!(verdict.read_ms, [Some(10_090.0), Some(11_090.0), Some(12_090.0)]);
}

#[test]
fn a_loss_a_repeat_or_a_false_report_breaks_promise_1() {
    let broken = [Promise::ExactlyOnce];
    expect(&broken, "", |case| case.read_again(0, 30_000.0));
    for state in [State::Unknown, State::Delivered, State::Collected] {
        expect(&broken, "", |case| case.never_read_last(state));
    }
    expect(&broken, "", |case| case.record.sent[1].state = State::Failed);
    expect(&broken, "", |case| {
        let sent = &mut case.record.sent[2];
        (sent.id, sent.accepted_ms, sent.state) = (String::new(), None, State::Refused);
    });
}

#[test]
fn a_late_or_failed_message_breaks_nothing() {
    for state in [State::Waiting, State::Sending, State::Overdue, State::Failed] {
        assert_eq!(expect(&[], "", |case| case.never_read_last(state)).read_ms[2], None);
    }
    expect(&[], "12050,kill,b,\n", |case| case.never_read_last(State::Delivered));
}

#[test]
fn only_the_recipients_lost_disk_excuses_a_repeat_and_only_once() {
    let again = |case: &mut Case| case.read_again(0, 30_000.0);
    assert_eq!(expect(&[], "20000,wipe,b,\n", again).excused.repeated, 1);
    expect(&[], "0,snapshot,b,\n20000,restore,b,\n", again);
    for faults in [
        "20000,kill,b,\n21000,start,b,\n",
        "20000,wipe,a,\n",
        "20000,wipe,c,\n",
        "1000,wipe,b,\n",
        "40000,snapshot,b,\n50000,restore,b,\n",
    ] {
        expect(&[Promise::ExactlyOnce], faults, again);
    }
    expect(&[Promise::ExactlyOnce], "20000,wipe,b,\n", |case| (0..2).for_each(|_| again(case)));
}

#[test]
fn only_a_senders_disk_that_alone_held_a_message_excuses_its_loss() {
    let lose = |case: &mut Case| case.never_read_last(State::Unknown);
    assert_eq!(expect(&[], "20000,wipe,a,\n", lose).excused.lost, 1);
    expect(&[], "5000,snapshot,a,\n20000,restore,a,\n", lose);
    for faults in ["20000,wipe,b,\n", "1000,wipe,a,\n", "18000,snapshot,a,\n20000,restore,a,\n"] {
        expect(&[Promise::ExactlyOnce], faults, lose);
    }
}

#[test]
fn a_failed_message_may_have_been_read_only_if_an_office_forgot_that_and_the_doubt_is_admitted() {
    let fail = |maybe_delivered| {
        move |case: &mut Case| {
            (case.record.sent[1].state, case.record.sent[1].maybe_delivered) = (State::Failed, maybe_delivered);
        }
    };
    let verdict = expect(&[], "20000,wipe,b,\n", fail(true));
    assert_eq!((verdict.excused.failed_yet_read, verdict.marks.maybe_delivered), (1, 1));
    expect(&[], "11001,snapshot,a,\n20000,wipe,b,\n20000,restore,a,\n", fail(false));
    expect(&[Promise::ExactlyOnce], "20000,wipe,b,\n", fail(false));
    let fail_before = |pieces: usize, maybe_delivered| {
        move |case: &mut Case| {
            case.workload.traffic[2].bytes = pieces * splitmesh_sharing::Piece::LEN as usize;
            fail(maybe_delivered)(case)
        }
    };
    expect(&[], "11001,snapshot,a,\n20000,restore,a,\n", fail_before(64, true));
    expect(&[Promise::ExactlyOnce], "11001,snapshot,a,\n20000,restore,a,\n", fail_before(63, true));
    expect(&[Promise::ExactlyOnce], "11001,snapshot,a,\n20000,restore,a,\n", fail_before(64, false));
    expect(&[Promise::ExactlyOnce], "18000,snapshot,a,\n20000,restore,a,\n", fail_before(64, true));
    for faults in ["20000,wipe,a,\n", "20000,kill,b,\n21000,start,b,\n", "18000,snapshot,b,\n20000,restore,b,\n"] {
        expect(&[Promise::ExactlyOnce], faults, fail(true));
    }
}

#[test]
fn a_repeat_may_lack_its_mark_only_if_both_disks_went_back() {
    let unmarked = |case: &mut Case| {
        case.read_again(0, 30_000.0);
        case.record.received[3].redelivered = false;
    };
    expect(&[Promise::ExactlyOnce], "20000,wipe,b,\n", unmarked);
    expect(&[], "10001,snapshot,a,\n20000,wipe,b,\n20000,restore,a,\n", unmarked);
}

#[test]
fn only_a_crash_while_a_message_was_under_way_excuses_marking_it() {
    let mark = |row: usize| move |case: &mut Case| case.record.received[row].redelivered = true;
    let (crash, clean_stop) = ("1000,kill,b,\n5000,start,b,\n", "1000,kill,b,clean\n5000,start,b,\n");
    // The sender may have keyed the first before it met the new start, and had met it by the time that was read.
    assert_eq!(expect(&[], crash, mark(0)).marks.redelivered_unseen, 1);
    expect(&[Promise::ExactlyOnce], crash, mark(2));
    expect(&[], "10020,kill,a,\n10050,start,a,\n", mark(0));
    for faults in [
        "",
        clean_stop,
        "20000,kill,b,\n21000,start,b,\n",
        "1000,kill,a,\n5000,start,a,\n",
        "10020,kill,a,clean\n10050,start,a,\n",
    ] {
        expect(&[Promise::ExactlyOnce], faults, mark(0));
    }
    // It can have been in the inbox at the start.
    expect(&[], "10050,kill,b,clean\n10060,start,b,\n", mark(0));
    expect(&[], "", |case| {
        mark(0)(case);
        case.record.run.unplanned_starts.push(("b".into(), 5_000.0));
    });
}

#[test]
fn maybe_delivered_needs_a_crash_as_well() {
    let doubt = |case: &mut Case| {
        case.never_read_last(State::Failed);
        case.record.sent[2].maybe_delivered = true;
    };
    assert_eq!(expect(&[], "20000,kill,b,\n21000,start,b,\n", doubt).marks.maybe_delivered_unseen, 1);
    for faults in ["", "20000,kill,b,clean\n21000,start,b,\n", "1000,kill,b,\n5000,start,b,\n"] {
        expect(&[Promise::ExactlyOnce], faults, doubt);
    }
}

#[test]
fn a_client_that_retried_across_a_wipe_may_be_read_under_two_ids() {
    let twin = |case: &mut Case| {
        case.read_again(2, 13_000.0);
        case.record.received[3].redelivered = false;
        case.record.received[2].id = "unanswered".into();
        case.spread(&Sharing { id: "unanswered".into(), ..sharing(2, "first") }, 72);
    };
    expect(&[], "12000,wipe,a,\n", twin);
    expect(&[Promise::ExactlyOnce], "12000,kill,a,\n12100,start,a,\n", twin);
}

#[test]
fn other_bytes_or_other_names_break_promise_2() {
    expect(&[Promise::SameBytes], "", |case| case.record.received[1].sha256[31] ^= 1);
    expect(&[Promise::ExactlyOnce, Promise::SameBytes], "", |case| case.record.received[2].office = "c".into());
    expect(&[Promise::ExactlyOnce, Promise::SameBytes], "", |case| case.record.received[2].from = "c".into());
    expect(&[Promise::SameBytes, Promise::WholeRecord], "", |case| {
        let forged = Received { id: "forged".into(), sha256: [9; 32], ..case.record.received[0].clone() };
        case.record.received.push(forged);
    });
}

#[test]
fn one_share_too_many_for_a_coalition_breaks_promise_3() {
    let first = sharing(0, "first");
    // A seventh share at op0, and then a second share at one relay of it.
    expect(&[Promise::Secrecy], "", |case| case.see(&first, "r72", 1));
    expect(&[Promise::Secrecy], "", |case| case.see(&first, "r0", 1));
    // No operator has more than six, and one relay brings two to any coalition.
    expect(&[Promise::Secrecy], "", |case| case.see(&first, "r0", 12));
    expect(&[Promise::Secrecy], "", |case| case.workload.operators[1].owner = 0);
    expect(&[Promise::Secrecy], "1,leave,r0,\n2,join,next,op0 north 1\n", |case| case.see(&first, "next", 1));
}

#[test]
fn copies_and_retries_within_an_operator_expose_nothing() {
    let first = sharing(0, "first");
    expect(&[], "1,leave,r0,\n2,join,next,op0 north 1\n", |case| {
        ["r0", "r0", "r72", "r84", "next"].iter().for_each(|relay| case.see(&first, relay, 0));
    });
}

#[test]
fn only_a_senders_restore_excuses_a_second_sharing() {
    let again = |case: &mut Case| case.spread(&sharing(0, "second"), 72);
    assert_eq!(expect(&[], "10001,snapshot,a,\n20000,restore,a,\n", again).excused.shared_again, 1);
    for faults in ["", "20000,wipe,a,\n", "0,snapshot,a,\n20000,restore,a,\n", "10001,snapshot,b,\n20000,restore,b,\n"]
    {
        expect(&[Promise::Secrecy], faults, again);
    }
    expect(&[Promise::Secrecy], "", |case| case.see(&Sharing { z: 31, ..sharing(0, "first") }, "r0", 0));
}

#[test]
fn short_shares_that_the_root_has_not_chosen_break_promise_5() {
    for (allows_short, broken) in [(true, &[][..]), (false, &[Promise::NeverWeaker])] {
        expect(broken, "", |case| {
            case.record.observed.note_short("m0", "first");
            case.record.run.allows_short = allows_short;
        });
    }
}

/// The taps see too little of the first sharing to rebuild the message, and so many shares of its rescue.
fn rescue(case: &mut Case, shares: u16) -> Sharing {
    let rescue = Sharing { id: "m0-r1".into(), ..sharing(0, "first") };
    case.observe_only(&sharing(0, "first"), 48);
    case.record.observed.note_rescue(&rescue.id, "m0");
    (0..shares).for_each(|index| case.see(&rescue, &format!("r{}", index + 1), index));
    rescue
}

#[test]
fn a_rescue_is_judged_as_a_sharing_of_its_own() {
    const OUTAGE: &str = "10000,cut,op0,\n10000,cut,op1,\n";
    assert_eq!(expect(&[], OUTAGE, |case| _ = rescue(case, 72)).exposures.len(), 2);
    expect(&[Promise::WholeRecord], OUTAGE, |case| _ = rescue(case, 48));
    let spoil = |promise, fault: fn(&mut Case, Sharing)| {
        expect(&[promise], OUTAGE, |case| {
            let rescue = rescue(case, 72);
            fault(case, rescue);
        })
    };
    spoil(Promise::Secrecy, |case, rescue| case.see(&rescue, "r1", 1));
    spoil(Promise::Secrecy, |case, rescue| case.spread(&Sharing { sharing: "second".into(), ..rescue }, 72));
    spoil(Promise::Secrecy, |case, _| {
        (2..30).for_each(|nth| case.record.observed.note_rescue(&format!("m0-r{nth}"), "m0"))
    });
    spoil(Promise::WholeRecord, |case, rescue| case.record.observed.note_rescue("child", &rescue.id));
}

#[test]
fn a_rescue_with_no_fault_but_the_policys_jammers_breaks_promise_3() {
    for (jammers, broken) in [(0, &[Promise::Secrecy][..]), (6, &[Promise::Secrecy]), (7, &[])] {
        let faults: String = (0..jammers).map(|relay| format!("0,alter,r{relay},\n")).collect();
        expect(broken, &faults, |case| _ = rescue(case, 72));
    }
}

/// Shows the taps the first shares of `row`, as the real code makes them from the key that `key_seed` gives.
fn share_out(case: &mut Case, row: usize, n: u16, key_seed: u64) {
    let (shape, mut body) = (Shape::new(n, 32, 34, 5000).unwrap(), [0; 4000]);
    let mut key = vec![0; 32 * shape.share_len as usize];
    fastrand::Rng::with_seed(key_seed).fill(&mut key);
    fastrand::Rng::with_seed(row as u64 + 100).fill(&mut body);
    let shares = split(&shape, &Key::from_bytes(key), &Envelope::default(), &body).unwrap();
    let sharing = case.record.observed.sharing(&sharing(row, "first"));
    for index in 0..4 {
        let head = shares.get(index).first_chunk().copied();
        case.record.observed.see_bytes(ShareBytes {
            sharing,
            index,
            stripe: 0,
            stocked: 0,
            digest: key_seed as u32,
            head,
        });
    }
}

#[test]
fn a_key_used_twice_or_a_share_that_changes_breaks_promise_3_in_either_codec() {
    for n in [72, 300] {
        let share = |keys: [(usize, u64); 2]| {
            move |case: &mut Case| keys.into_iter().for_each(|(row, key)| share_out(case, row, n, key))
        };
        expect(&[], "", share([(0, 1), (1, 2)]));
        expect(&[], "", share([(0, 1), (0, 1)]));
        assert!(expect(&[Promise::Secrecy], "", share([(0, 1), (1, 1)])).breaches[0].detail.contains("uses key"));
        assert!(expect(&[Promise::Secrecy], "", share([(0, 1), (0, 2)])).breaches[0].detail.contains("changed"));
    }
}

/// A message whose first 32 shares are all stock, so that their relays see no frame of it.
fn spend(case: &mut Case, seq: u64, start: u64) -> Spending {
    let (id, sharing) = (format!("0-1-0000000000000007-{seq}").parse().unwrap(), Incarnation(7));
    let spending = Spending { id, sharing, n: 72, z: 32, k: 34, start, columns: 100, rows: (1..=32).collect() };
    let seen = Sharing { id: spending.id.to_string(), ..self::sharing(0, "0000000000000007") };
    (32..72).for_each(|index| case.see(&seen, &format!("r{index}"), index));
    let relay = case.record.observed.relay("r32").unwrap();
    case.record.observed.note_stock(relay, StockEvent::Spent(spending.clone()));
    spending
}

/// Two messages spend columns from 950 and from `second`. Row `i + 1` went to relay `i`, and `stray` adds a sighting.
fn with_stock(second: u64, stray: Option<(&str, u64, u16)>) -> impl FnOnce(&mut Case) {
    move |case| {
        let [spending, _] = [spend(case, 0, 950), spend(case, 1, second)];
        let batches =
            [0, 1000].into_iter().flat_map(|start| (1..=32).map(move |row| (format!("r{}", row - 1), start, row)));
        for (relay, start, row) in batches.chain(stray.map(|(relay, start, row)| (relay.to_owned(), start, row))) {
            let head = Some((start % 3000 + u64::from(row)).to_le_bytes());
            let (seen, relay) = (
                StockRow { stock: spending.stock(), start, columns: 1000, row, head },
                case.record.observed.relay(&relay).unwrap(),
            );
            case.record.observed.note_stock(relay, StockEvent::Seen(seen));
        }
        case.record.observed.sort();
    }
}

#[test]
fn stock_counts_against_each_message_that_spends_any_of_it_and_serves_once() {
    let verdict = expect(&[], "", with_stock(1050, None));
    assert_eq!((verdict.exposures, verdict.attempts), (vec![Exposure { z: 32, worst_coalition: 32 }; 5], vec![1; 5]));
    let breaches = |second, stray| expect(&[Promise::Secrecy], "", with_stock(second, stray)).breaches.len();
    assert_eq!(breaches(1049, None), 1);
    // A seventh share at op0: of the first message alone, and of both.
    assert_eq!([0, 1000].map(|start| breaches(1050, Some(("r72", start, 2)))), [1, 2]);
    // Neither a row nor columns that nobody spent, unless they repeat others' bytes.
    expect(&[], "", with_stock(1050, Some(("r72", 0, 0))));
    expect(&[], "", with_stock(1050, Some(("r72", 2000, 2))));
    assert_eq!(breaches(1050, Some(("r72", 3000, 2))), 1);
}

#[test]
fn a_channel_name_or_a_length_in_the_clear_breaks_promise_3() {
    /// Control frames that are sealed as real ones are, after `leak` has had its way with each.
    fn sampled(kind: SampleKind, frames: u32, leak: impl Fn(&mut Vec<u8>, u32)) -> impl FnOnce(&mut Case) {
        move |case| {
            (case.workload.channels, case.workload.traffic[0].channel) = (vec!["payroll".into()], Some(0));
            for count in 0..frames {
                let mut bytes = [&[1][..], &count.to_be_bytes(), &vec![0; 28 + 32 * (count as usize % 3)]].concat();
                TagKey::derive(&[7; 32], &[]).seal(&[1], &mut bytes, 1);
                leak(&mut bytes, 4096 + count * 977);
                case.record.observed.add_sample(Sample { kind, bytes });
            }
        }
    }
    let (broken, control) = ([Promise::Secrecy], SampleKind::Control);
    expect(&[], "", sampled(control, 20_000, |_, _| {}));
    for kind in [control, SampleKind::ShareHeader] {
        expect(&broken, "", sampled(kind, 1, |bytes, _| bytes.extend(b"payroll")));
    }
    expect(&broken, "", sampled(control, 20, |bytes, length| bytes[9..13].copy_from_slice(&length.to_be_bytes())));
    expect(&broken, "", sampled(control, 20, |bytes, length| bytes.extend(length.to_le_bytes())));
}

#[test]
fn overtaking_breaks_promise_4() {
    expect(&[Promise::Order], "", |case| case.record.received.swap(0, 1));
    expect(&[Promise::Order], "20000,wipe,b,\n", |case| case.record.received.swap(1, 2));
    expect(&[Promise::Order], "", |case| {
        case.record.received.remove(1);
        case.record.sent[1].state = State::Sending;
    });
}

#[test]
fn only_another_channel_or_priority_may_overtake() {
    let overtake = |change: fn(&mut [Message])| {
        move |case: &mut Case| {
            case.workload.channels = vec!["payroll".into()];
            change(&mut case.workload.traffic);
            case.record.received.swap(0, 1);
        }
    };
    expect(&[], "", overtake(|rows| rows[1].channel = Some(0)));
    expect(&[], "", overtake(|rows| rows[0].priority = Priority::Urgent));
    expect(&[Promise::Order], "", overtake(|rows| rows[2].channel = Some(0)));
    expect(
        &[Promise::Order],
        "",
        overtake(|rows| (0..2).for_each(|row| (rows[row].channel, rows[row].priority) = (Some(0), Priority::Bulk))),
    );
}

#[test]
fn repeats_from_one_disk_must_keep_send_order_too() {
    let repeat = |rows: [usize; 2]| {
        move |case: &mut Case| {
            case.read_again(rows[0], 30_000.0);
            case.read_again(rows[1], 50_000.0);
        }
    };
    expect(&[], "20000,wipe,b,\n", repeat([1, 2]));
    expect(&[Promise::Order], "20000,wipe,b,\n", repeat([2, 1]));
    expect(&[], "20000,wipe,b,\n40000,wipe,b,\n", repeat([2, 1]));
}

#[test]
fn a_plan_that_six_jammers_could_stop_breaks_promise_5() {
    let broken = [Promise::NeverWeaker];
    expect(&broken, "", |case| case.observe_only(&Sharing { k: 35, ..sharing(0, "first") }, 72));
    expect(&broken, "", |case| case.observe_only(&Sharing { n: None, ..sharing(0, "first") }, 71));
    expect(&[], "", |case| case.observe_only(&Sharing { n: None, ..sharing(0, "first") }, 72));
    expect(&[], "", |case| case.observe_only(&sharing(0, "first"), 66));
    expect(&broken, "", |case| case.observe_only(&Sharing { k: 0, ..sharing(0, "first") }, 72));
    expect(&broken, "", |case| case.workload.offices[0].blocked_operators = (0..8).collect());
}

#[test]
fn a_record_with_holes_proves_nothing() {
    let broken = [Promise::WholeRecord];
    expect(&broken, "", |case| drop(case.record.sent.pop()));
    expect(&broken, "", |case| case.record.observed = Observed::default());
    expect(&broken, "", |case| case.observe_only(&sharing(0, "first"), 65));
    expect(&broken, "", |case| case.see(&sharing(0, "first"), "stranger", 0));
}
