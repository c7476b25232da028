//! Three writers with commands without end, and appliers that take time. Each applies all that is committed as one batch.

use crate::{Action, Job, Kind, MemberId, Members, Outcome, View, Writer};
use splitmesh_planted::{Bug, plant};
use std::collections::VecDeque;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_micros(100);
const WARM_UP: Duration = Duration::from_secs(2);
const MEASURED: Duration = Duration::from_secs(3);
/// The deliveries of some fifty notes, which a quick member applies in a millisecond.
const ENTRY: &[u8] = &[0; 8000];
const COMMIT: Duration = Duration::from_micros(300);

struct Entry {
    committed_at: Duration,
    writer: usize,
    job: u64,
}

struct Member {
    writer: Writer,
    entry_time: Duration,
    applied: usize,
    /// Its end in the log, when it will be applied, and the backlog that it makes.
    batch: Option<(usize, Duration, Duration)>,
    resting_since: Duration,
    /// Each with when the others hear of it.
    backlogs: VecDeque<(Duration, Duration)>,
    /// Its entries before this one have had their outcomes.
    matched: usize,
    unproposed: usize,
}

struct Figures {
    /// Entries a second, at the second quickest member.
    rate: f64,
    /// From a commit until the slowest member has applied it, which is what a read there waits for.
    longest_wait: Duration,
}

fn run(entry_times: [Duration; 3], round_trip: Duration) -> Figures {
    run_with_stalls(entry_times, round_trip, Duration::ZERO)
}

/// Each batch of the last member also waits for its processor, for `stall` on average.
fn run_with_stalls(entry_times: [Duration; 3], round_trip: Duration, stall: Duration) -> Figures {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut view, serving) = (Members::default(), &[(0, 1), (1, 1), (2, 1)]);
    view.on_view(View { number: 1, serving, members: &[0, 1, 2], copies: 2, ..View::default() });
    let mut members = [0, 1, 2].map(|id: MemberId| {
        let (mut writer, entry_time) = (Writer::new(id), entry_times[usize::from(id)]);
        writer.on_members(Duration::ZERO, &view, true);
        Member {
            writer,
            entry_time,
            applied: 0,
            batch: None,
            resting_since: Duration::ZERO,
            backlogs: VecDeque::new(),
            matched: 0,
            unproposed: 0,
        }
    });
    let (mut log, mut now, mut longest_wait, mut warm) = (Vec::<Entry>::new(), Duration::ZERO, Duration::ZERO, 0);
    let by_majority = |members: &[Member; 3]| {
        let mut applied = members.each_ref().map(|member| member.applied);
        applied.sort_unstable();
        applied[1]
    };
    while now < WARM_UP + MEASURED {
        now += STEP;
        let (committed, matched) = (log.partition_point(|entry| entry.committed_at <= now), by_majority(&members));
        let heard =
            |member: &Member| member.backlogs.iter().rfind(|(at, _)| *at <= now).map_or(Duration::ZERO, |it| it.1);
        let backlogs = members.each_ref().map(heard);
        for (id, member) in members.iter_mut().enumerate() {
            if let Some((end, _, backlog)) = member.batch.take_if(|(_, done_at, _)| *done_at <= now) {
                (member.applied, member.resting_since) = (end, now);
                member.backlogs.push_back((now + round_trip / 2, backlog));
            }
            if member.batch.is_none() && member.applied < committed {
                let stalled = if id == 2 { stall.mul_f64(-(1.0 - rng.f64()).ln()) } else { Duration::ZERO };
                let took = COMMIT + stalled + member.entry_time * (committed - member.applied) as u32;
                member.batch = Some((committed, now + took, took.saturating_sub(now - member.resting_since)));
            }
            if let Some(oldest) = log.get(member.applied).filter(|_| now > WARM_UP) {
                longest_wait = longest_wait.max(now.saturating_sub(oldest.committed_at));
            }
            member.writer.note_backlogs(|of| backlogs[usize::from(of)]);
            let before = std::mem::replace(&mut member.matched, matched.min(member.applied));
            for entry in log[before..member.matched].iter().filter(|entry| entry.writer == id) {
                member.writer.on_outcome(now, entry.job, Outcome::Done);
            }
            while member.unproposed < 500 {
                member.writer.submit(now, Job::new(0, Kind::Commands, ENTRY.into(), Vec::new()));
                member.unproposed += 1;
            }
            while let Some(Action::Propose { manifest, .. }) = member.writer.poll(now) {
                log.push(Entry { committed_at: now + round_trip, writer: id, job: manifest.job });
                member.unproposed -= 1;
            }
        }
        if now <= WARM_UP {
            warm = matched;
        }
    }
    Figures { rate: (by_majority(&members) - warm) as f64 / MEASURED.as_secs_f64(), longest_wait }
}

/// It keeps three quarters of what the slowest could do with no commits, and a read waits for no more than a few batches.
fn check(entry_times: [Duration; 3], round_trip: Duration) -> Result<(), String> {
    let Figures { rate, longest_wait } = run(entry_times, round_trip);
    let best = entry_times.iter().max().map_or(0.0, |slowest| 1.0 / slowest.as_secs_f64());
    let is_good = rate > 0.75 * best && longest_wait < 200 * MS;
    is_good.then_some(()).ok_or(format!("{rate:.0} of {best:.0} a second, and a wait of {longest_wait:?}"))
}

#[test]
fn the_log_holds_little_that_the_slowest_member_has_yet_to_apply_and_keeps_it_busy() {
    for entry_times in [[MS; 3], [MS, MS, 3 * MS], [MS, 2 * MS, 2 * MS]] {
        for round_trip in [MS, 20 * MS, 80 * MS] {
            assert_eq!(check(entry_times, round_trip), Ok(()), "{entry_times:?}, {round_trip:?} apart");
        }
    }
}

#[test]
fn a_member_that_can_hardly_apply_does_not_stop_the_mail() {
    assert!(run([MS, MS, 200 * MS], MS).rate > 100.0);
}

#[test]
fn a_member_that_stalls_however_little_it_has_to_apply_leaves_slow_commits_a_wide_window() {
    let round_trip = 100 * MS;
    let Figures { rate, longest_wait } = run_with_stalls([MS; 3], round_trip, 10 * MS);
    assert!(rate > 500.0 && longest_wait < 3 * round_trip, "{rate:.0} a second, and a wait of {longest_wait:?}");
}

#[test]
fn a_writer_that_ignores_the_backlogs_is_caught() {
    plant(Some(Bug::BacklogIgnored));
    assert!(check([MS; 3], MS).is_err() && check([MS, MS, 3 * MS], MS).is_err());
}
