//! Each call fails in turn through one message's whole life, from the store's creation to the erasing, at either end.

use crate::disk::{Call, Disk, Kind, Verdict};
use crate::harness::{Network, Office, SAFE_FLEET, eventually, ids, noise, text};
use parking_lot::Mutex;
use serde_json::Value;
use splitmesh_node::folder::Folder;
use splitmesh_planted::Bug;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

const SENDER: usize = 0;
const RECIPIENT: usize = 1;
/// Outlasts the tries that follow a failure at once.
const A_WHILE: Duration = Duration::from_millis(100);
/// A case mostly waits for the office's next try.
const WORKERS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Crash {
    None,
    Kill,
    PowerCut,
}

#[derive(Clone, Copy, Debug)]
struct Fault {
    verdict: Verdict,
    /// Later calls on that file fail too, for a while or until the crash.
    lasts: bool,
    crash: Crash,
}

fn faults() -> Vec<Fault> {
    let ways =
        [Verdict::Fail, Verdict::FailWithEffect].into_iter().flat_map(|verdict| [(verdict, false), (verdict, true)]);
    ways.flat_map(|(verdict, lasts)| {
        [Crash::None, Crash::Kill, Crash::PowerCut].map(|crash| Fault { verdict, lasts, crash })
    })
    .collect()
}

#[derive(Clone, Debug)]
struct Case {
    victim: usize,
    /// The `nth` of the calls like this one fails. Threads interleave differently each time, so a count of all would drift.
    like: Call,
    nth: usize,
    fault: Fault,
}

fn are_alike(a: &Call, b: &Call) -> bool {
    // Drafts have random names.
    a.kind == b.kind && (a.file == b.file || a.file.starts_with('.') && b.file.starts_with('.'))
}

impl Case {
    fn aimed_at(victim: usize, calls: &[Call], place: usize, fault: Fault) -> Self {
        let like = calls[place].clone();
        Self { victim, nth: calls[..place].iter().filter(|call| are_alike(call, &like)).count(), like, fault }
    }

    /// Only the life that lists the calls, and those that aim at a checkpoint's. Its commits would hide a missing sync.
    fn needs_a_checkpoint(&self) -> bool {
        self.nth == usize::MAX || self.like.is(Kind::Write, "store.db") || self.like.is(Kind::Sync, "store.db")
    }

    fn place_in(&self, calls: &[Call]) -> Option<usize> {
        (0..calls.len()).filter(|place| are_alike(&calls[*place], &self.like)).nth(self.nth)
    }
}

struct Life<'a> {
    offices: &'a mut [Office; 2],
    case: Case,
    disk: Disk,
    calls: Arc<Mutex<Vec<Call>>>,
    has_crashed: bool,
}

impl<'a> Life<'a> {
    /// The offices are stopped, before and after.
    fn begin(offices: &'a mut [Office; 2], case: Case) -> Self {
        for office in offices.iter() {
            std::fs::remove_dir_all(office.data()).unwrap();
            Folder::at(office.dir.path()).prepare_first_store().unwrap();
        }
        let (disk, calls) = (Disk::beneath(&offices[case.victim].data()), Arc::<Mutex<Vec<Call>>>::default());
        let (aim, fault, seen, mut began) = (case.clone(), case.fault, calls.clone(), None);
        disk.follow(move |call| {
            let mut seen = seen.lock();
            seen.push(call.clone());
            let Some(place) = aim.place_in(&seen) else { return Verdict::Succeed };
            let since = began.get_or_insert_with(Instant::now).elapsed();
            match (fault.lasts, fault.crash) {
                _ if seen.len() == place + 1 => fault.verdict,
                (false, Crash::Kill | Crash::PowerCut) => Verdict::Fail,
                // The other files still work, so the office can do harm as it stops.
                (true, crash) if call.file == seen[place].file && (crash != Crash::None || since < A_WHILE) => {
                    fault.verdict
                }
                _ => Verdict::Succeed,
            }
        });
        offices[1 - case.victim].start().unwrap();
        let mut life = Self { offices, case, disk, calls, has_crashed: false };
        life.start_victim();
        life
    }

    fn start_victim(&mut self) {
        eventually("the office starts", || {
            let has_started = self.offices[self.case.victim].start().is_ok();
            if !has_started && self.is_crash_due() {
                self.crash();
            }
            has_started
        });
    }

    fn is_crash_due(&self) -> bool {
        self.case.fault.crash != Crash::None && !self.has_crashed && self.disk.failures() > 0
    }

    fn crash(&mut self) {
        self.has_crashed = true;
        self.disk.mend();
        if self.case.fault.crash == Crash::PowerCut {
            self.disk.lose_power();
        }
    }

    /// Repeats a step as a client would.
    fn until<T>(&mut self, what: &str, mut step: impl FnMut(&[Office; 2]) -> Option<T>) -> T {
        let mut outcome = None;
        eventually(what, || {
            outcome = step(self.offices);
            if self.is_crash_due() {
                self.offices[self.case.victim].stop();
                self.crash();
                self.start_victim();
            }
            outcome.is_some()
        });
        outcome.unwrap()
    }

    fn read(&mut self, office: usize, path: &str) -> Vec<u8> {
        self.until(path, |offices| {
            let answer = offices[office].get(path);
            if answer.status == 200 {
                return Some(answer.body);
            }
            answer.error(500, "internal");
            None
        })
    }

    fn json(&mut self, office: usize, path: &str) -> Value {
        serde_json::from_slice(&self.read(office, path)).unwrap()
    }

    fn listed(&mut self, office: usize, path: &str) -> Vec<String> {
        ids(self.json(office, path)["messages"].as_array().unwrap())
    }

    /// A refused message is given up, so it must never show. One whose outcome is unknown is repeated.
    fn send(&mut self, mut number: u64) -> (String, u64) {
        self.until("a message is accepted", |offices| {
            let key = number.to_string();
            let answer =
                offices[SENDER].post("/v1/messages?to=office-1", &[("Idempotency-Key", &key)], &noise(number, 5000));
            match answer.status {
                202 => return Some((text(&answer.json(202)["id"]), number)),
                503 if answer.body.windows(10).any(|word| word == b"disk_error") => number += 1,
                500 => drop(answer.error(500, "internal")),
                _ => drop(answer.error(503, "outcome_unknown")),
            }
            None
        })
    }

    fn await_state(&mut self, id: &str, wanted: &str, meanwhile: &[&str]) {
        eventually(wanted, || {
            let state = text(&self.json(SENDER, &format!("/v1/messages/{id}"))["state"]);
            assert!(state == wanted || meanwhile.contains(&&*state), "{state}, on the way to {wanted}");
            state == wanted
        });
    }

    /// One message takes fewer commits than a checkpoint needs.
    fn reach_a_checkpoint(&mut self) {
        let (victim, mut tries) = (self.case.victim, 0);
        eventually("the log is copied", || {
            tries += 1;
            let key = tries.to_string();
            self.until("a claim", |offices| {
                Some(offices[victim].post("/v1/inbox/claim", &[("Idempotency-Key", &key)], b""))
            });
            // No call is recorded after the crash.
            self.has_crashed || self.calls.lock().iter().any(|call| call.is(Kind::Sync, "store.db"))
        });
    }

    fn live(mut self) -> Vec<Call> {
        let (id, number) = self.send(0);
        let path = format!("/v1/inbox/{id}");
        self.await_state(&id, "delivered", &["waiting", "sending"]);
        assert_eq!(self.listed(RECIPIENT, "/v1/inbox"), [&*id]);
        assert!(self.read(RECIPIENT, &path) == noise(number, 5000), "the bytes differ");
        self.until("it is collected", |offices| (offices[RECIPIENT].delete(&path).status == 204).then_some(()));
        assert_eq!(self.listed(RECIPIENT, "/v1/inbox"), [""; 0]);
        self.await_state(&id, "collected", &["delivered"]);
        if self.case.needs_a_checkpoint() {
            self.reach_a_checkpoint();
        }

        // All that was said must outlast a power cut.
        self.offices[self.case.victim].stop();
        let calls = self.calls.lock().clone();
        self.crash();
        self.disk.lose_power();
        self.offices[self.case.victim].start().unwrap();
        self.await_state(&id, "collected", &[]);
        assert_eq!(self.send(number).0, id);
        assert_eq!((self.listed(SENDER, "/v1/messages"), self.listed(RECIPIENT, "/v1/inbox")), (vec![id], vec![]));
        for office in self.offices {
            office.stop();
            assert!(std::fs::read(office.data().join("bodies")).unwrap().iter().all(|&byte| byte == 0), "not erased");
        }
        calls
    }
}

fn stopped_pair(network: &Network) -> [Office; 2] {
    [SENDER, RECIPIENT].map(|n| {
        let mut office = network.office(n);
        office.stop();
        office
    })
}

fn calls_of_a_sound_life(offices: &mut [Office; 2], victim: usize) -> Vec<Call> {
    let like = Call { kind: Kind::Read, file: String::new() };
    Life::begin(offices, Case { victim, like, nth: usize::MAX, fault: faults()[0] }).live()
}

/// Runs the cases that `choose` picks, and checks that every kind of call on each of the store's files did fail.
fn sweep(choose: impl Fn(usize, usize) -> bool) {
    let (mut cases, mut expected) = (Vec::new(), BTreeSet::new());
    for victim in [SENDER, RECIPIENT] {
        let network = Network::start(SAFE_FLEET);
        let calls = calls_of_a_sound_life(&mut stopped_pair(&network), victim);
        for (nth, call) in calls.iter().cloned().enumerate() {
            let chosen = faults().into_iter().enumerate().filter(|(fault, _)| choose(nth, *fault));
            cases.extend(chosen.map(|(_, fault)| Case::aimed_at(victim, &calls, nth, fault)));
            // The count of traffic is saved there too, through drafts with random names.
            expected.extend((!call.file.starts_with('.')).then_some((call.kind, call.file)));
        }
    }
    println!("{} cases", cases.len());
    let (cases, failed) = (Mutex::new(cases), Mutex::new(BTreeSet::new()));
    let work = || {
        while let Some(case) = { cases.lock().pop() } {
            // Relays that had seen an earlier life would take this one's stores for rolled back.
            let network = Network::start(SAFE_FLEET);
            let mut offices = stopped_pair(&network);
            let calls = catch_unwind(AssertUnwindSafe(|| Life::begin(&mut offices, case.clone()).live()));
            let calls = calls.unwrap_or_else(|_| panic!("{case:?} broke a promise"));
            failed.lock().extend(case.place_in(&calls).map(|place| (calls[place].kind, calls[place].file.clone())));
        }
    };
    std::thread::scope(|scope| (0..WORKERS).for_each(|_| drop(scope.spawn(work))));
    let failed = failed.into_inner();
    assert!(failed.is_superset(&expected), "{:?} never failed", expected.difference(&failed));
    assert_eq!(failed.iter().map(|(kind, _)| kind).collect::<BTreeSet<_>>().len(), 4);
}

#[test]
fn each_call_fails_in_one_way() {
    sweep(|nth, fault| nth * 5 % faults().len() == fault);
}

#[test]
#[ignore = "twelve times as long"]
fn each_call_fails_in_every_way() {
    sweep(|_, _| true);
}

#[test]
fn the_sweep_catches_a_committer_that_accepts_before_it_syncs() {
    let calls = calls_of_a_sound_life(&mut stopped_pair(&Network::start(SAFE_FLEET)), SENDER);
    let first_body = calls.iter().position(|call| call.is(Kind::Sync, "bodies")).unwrap();
    let live = |nth, bug| {
        let network = Network::start(SAFE_FLEET);
        let mut offices = stopped_pair(&network);
        offices[SENDER].bug = bug;
        let case =
            Case::aimed_at(SENDER, &calls, nth, Fault { verdict: Verdict::Fail, lasts: false, crash: Crash::PowerCut });
        Life::begin(&mut offices, case).live()
    };
    let loses_mail = |&nth: &usize| {
        let panic = catch_unwind(AssertUnwindSafe(|| live(nth, Some(Bug::AcceptBeforeSync)))).err();
        panic.is_some_and(|panic| {
            panic.downcast_ref::<String>().is_some_and(|words| words.contains("no record of sending"))
        })
    };
    // The office's own first commits move a call's number by a few.
    let caught_at = (first_body..calls.len()).find(loses_mail);
    live(caught_at.expect("the planted bug went unseen"), None);
}
