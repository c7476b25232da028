//! The log's files under power cuts, full disks and damage.

use super::disk::{Image, SimDisk};
use super::machine::SimMachine;
use super::{chance, pause};
use crate::agreed::entry::{Ballot, Entry, LogId, Payload, Term, next_index};
use crate::storage::log::Log;
use crate::storage::segment::Segments;
use crate::task::simulated::{self, kill, spawn_as};
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::time::Duration;

async fn open(disk: &SimDisk) -> io::Result<Log> {
    let machine = Arc::new(SimMachine::new());
    let segments = |suffix| Segments::new(Arc::new(disk.clone()), machine.clone(), &[1; 32], suffix);
    Log::open(segments(".log"), segments(".archive"), Box::new(()), Duration::from_millis(5)).await
}

fn ids(log: &Log) -> (Option<LogId>, Vec<LogId>) {
    (log.purged(), log.read(0..u64::MAX, usize::MAX).iter().map(|entry| entry.id).collect())
}

/// What the log held after each change, from the last that is known to be durable.
type States = Arc<Mutex<(usize, Vec<(Option<LogId>, Vec<LogId>)>)>>;

async fn scribble(disk: SimDisk, states: States) {
    let log = open(&disk).await.unwrap();
    let mut term = Term { count: log.last().map_or(0, |last| last.leader.term.count), ..Term::default() };
    loop {
        match (fastrand::u8(..10), fastrand::choice(ids(&log).1)) {
            (0, Some(id)) => log.purge(id),
            (1, Some(id)) => {
                log.truncate(id.index);
                term.count += 1;
            }
            _ => {
                let id = LogId { leader: Ballot { term, member: 0 }, index: next_index(log.last()) };
                log.append([Entry { id, payload: Payload::Blank }].into_iter());
            }
        }
        states.lock().1.push(ids(&log));
        let (states, reached) = (states.clone(), states.lock().1.len() - 1);
        log.when_synced(move || states.lock().0 = reached);
        disk.0.lock().is_full = chance(10);
        pause(0..=3).await;
    }
}

#[test]
fn a_power_cut_leaves_the_log_as_it_was_at_some_time_since_its_last_sync() {
    for seed in 0..300 {
        fastrand::seed(seed);
        simulated::run(async move {
            let (disk, mut found) = (SimDisk::new(Image::default(), 0..=8), Default::default());
            for owner in 1..5 {
                let states = States::new(Mutex::new((0, vec![found])));
                spawn_as(owner, scribble(disk.clone(), states.clone()));
                pause(0..=150).await;
                kill(owner);
                disk.lose_power();
                found = ids(&open(&disk).await.unwrap());
                let (synced, states) = &*states.lock();
                assert!(states[*synced..].contains(&found), "seed {seed}: {found:?} after {:?}", states[*synced]);
            }
        });
    }
}

#[test]
fn what_a_start_finds_after_failed_syncs_outlasts_a_power_cut() {
    for seed in 0..100 {
        fastrand::seed(seed);
        simulated::run(async move {
            let disk = SimDisk::new(Image::default(), 0..=8);
            spawn_as(1, scribble(disk.clone(), States::default()));
            pause(20..=100).await;
            disk.0.lock().fails_syncs = true;
            pause(10..=30).await;
            kill(1);
            disk.0.lock().fails_syncs = false;
            let found = ids(&open(&disk).await.unwrap());
            disk.lose_power();
            assert_eq!(ids(&open(&disk).await.unwrap()), found, "seed {seed}");
        });
    }
}

#[test]
fn damage_gives_an_error_or_a_log_that_once_was() {
    for seed in 0..300 {
        fastrand::seed(seed);
        simulated::run(async move {
            let (disk, states) = (SimDisk::new(Image::default(), 0..=2), States::default());
            spawn_as(1, scribble(disk.clone(), states.clone()));
            pause(100..=100).await;
            kill(1);
            if let Some(file) = fastrand::choice(disk.0.lock().image.files.values_mut().collect::<Vec<_>>()) {
                fastrand::choice(file.bytes.iter_mut()).into_iter().for_each(|byte| *byte ^= 1);
            }
            let Ok(log) = open(&disk).await else { return };
            let (purged, entries) = ids(&log);
            let was_held = |pair: &[LogId]| {
                let chain = |(purged, held): &(Option<LogId>, Vec<LogId>)| [purged.as_slice(), held].concat();
                states.lock().1.iter().any(|state| chain(state).windows(2).any(|held| held == pair))
            };
            assert!([purged.as_slice(), &entries].concat().windows(2).all(was_held), "seed {seed}");
        });
    }
}
