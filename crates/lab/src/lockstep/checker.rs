//! Holds each answer that a client gets against all that clients had been told before it asked.

use super::http::Answer;
use super::network::Office;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// Lines of the nodes' logs that show what the faults have reached.
const COUNTED: [&str; 8] = [
    "has a bad page",
    "copies it afresh",
    DIFFERS,
    "has a new incarnation",
    "tries a new start",
    "lacks copies",
    "entry of the later kind",
    HAS_POLLED,
];
pub const HAS_POLLED: &str = "enough voters have answered";
const UNREADABLE: &str = "an entry that this version cannot read";
const DIFFERS: &str = "differs from the majority";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Letter {
    pub from: Office,
    pub channel: u8,
    pub number: u32,
}

impl fmt::Display for Letter {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}.{}", self.from.name(), self.channel, self.number)
    }
}

impl Letter {
    pub fn body(self) -> Vec<u8> {
        let mut body = vec![0; [40, 700, 5_000, 14_000][self.number as usize % 4]];
        blake3::Hasher::new().update(self.to_string().as_bytes()).finalize_xof().fill(&mut body);
        body
    }
}

#[derive(Default)]
struct History {
    id: Option<String>,
    claims: Vec<Claim>,
    is_collect_asked: bool,
    /// When its recipient was first told so.
    collected_at: Option<Duration>,
    /// When its sender first read each of these states.
    read_as: BTreeMap<Progress, Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    Accepted,
    Delivered,
    Collected,
}

#[derive(Clone)]
struct Claim {
    key: String,
    incarnation: String,
    attempt: Option<u64>,
}

#[derive(Default)]
pub struct Checker {
    /// The first, since later ones may only follow from it.
    pub breach: Option<String>,
    pub is_finished: bool,
    pub counts: BTreeMap<String, u64>,
    /// A member has had faulty memory.
    pub may_differ: bool,
    letters: BTreeMap<Letter, History>,
    accepted: Vec<(Letter, String)>,
    /// When each office's incarnations were first heard from.
    incarnations: BTreeMap<(Office, String), (Duration, Duration)>,
}

impl Checker {
    pub fn has_verdict(&self) -> bool {
        self.is_finished || self.breach.is_some()
    }

    pub fn fail(&mut self, breach: String) {
        self.breach.get_or_insert(breach);
    }

    pub fn require(&mut self, holds: bool, breach: impl FnOnce() -> String) {
        if !holds {
            self.fail(breach());
        }
    }

    pub fn count(&mut self, what: impl Into<String>) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    pub fn times_logged(&self, words: &str) -> u64 {
        self.counts.get(&format!("log: {words}")).copied().unwrap_or(0)
    }

    pub fn on_log_line(&mut self, line: &str) {
        COUNTED.iter().filter(|words| line.contains(*words)).for_each(|words| self.count(format!("log: {words}")));
        self.require(!line.contains("panicked") && !line.contains(UNREADABLE), || line.into());
        self.require(self.may_differ || !line.contains(DIFFERS), || format!("the same log gave two outcomes: {line}"));
    }

    fn history(&mut self, letter: Letter) -> &mut History {
        self.letters.entry(letter).or_default()
    }

    pub fn before_send(&mut self, letter: Letter) {
        self.history(letter);
    }

    pub fn accepted_by(&self, office: Office) -> Vec<(Letter, String)> {
        self.accepted.iter().filter(|(letter, _)| letter.from == office).cloned().collect()
    }

    pub fn is_all_collected(&self) -> bool {
        self.letters.values().all(|history| history.collected_at.is_some())
    }

    fn note_id(&mut self, letter: Letter, message: &Value) -> String {
        let id = message["id"].as_str().unwrap_or_default().to_owned();
        let first = self.history(letter).id.get_or_insert(id.clone()).clone();
        self.require(first == id, || format!("{letter} has two ids under one key: {first} and {id}"));
        let holders = self.letters.values().filter(|history| history.id.as_ref() == Some(&id)).count();
        self.require(holders <= 1, || format!("{letter} has the id of another message: {id}"));
        id
    }

    pub fn on_accepted(&mut self, letter: Letter, answer: &Answer) {
        let id = self.note_id(letter, &answer.json());
        if !self.accepted.iter().any(|(accepted, _)| *accepted == letter) {
            self.accepted.push((letter, id));
            self.count("messages");
        }
    }

    pub fn on_state(&mut self, letter: Letter, message: &Value, answer: &Answer) {
        let progress = match message["state"].as_str() {
            Some("waiting" | "sending" | "held") => Progress::Accepted,
            Some("delivered") if message["reason"].is_null() => Progress::Delivered,
            Some("collected") if self.history(letter).is_collect_asked => Progress::Collected,
            _ => {
                return self.fail(format!("{letter} reads {}, {}, without cause", message["state"], message["reason"]));
            }
        };
        self.count(format!("state {}", message["state"]));
        let read_as = &mut self.history(letter).read_as;
        read_as.entry(progress).or_insert(answer.at);
        if let Some((&known, _)) = read_as.iter().find(|(known, at)| **known > progress && **at < answer.asked_at) {
            self.fail(format!("{letter} has gone back from {known:?} to {progress:?}"));
        }
    }

    /// Says whether it has all as collected.
    pub fn on_last_list(&mut self, office: Office, answer: &Answer) -> bool {
        let (listed, accepted) = (messages(answer), self.accepted_by(office));
        for (letter, id) in &accepted {
            match listed.iter().find(|message| message["id"] == *id) {
                Some(message) => self.on_state(*letter, message, answer),
                None => self.fail(format!("{letter} was accepted, and is not listed")),
            }
        }
        self.require(listed.len() == accepted.len(), || "an office lists mail that no client was told of".into());
        listed.iter().all(|message| message["state"] == "collected")
    }

    /// `came_before` says whether the same answer has had a letter already.
    fn on_entry(
        &mut self,
        office: Office,
        entry: &Value,
        answer: &Answer,
        came_before: impl Fn(Letter) -> bool,
    ) -> Option<Letter> {
        let is_it = |letter: &Letter| letter.from != office && entry["subject"] == letter.to_string();
        let letter = self.letters.keys().copied().find(is_it);
        self.require(letter.is_some(), || format!("nobody has sent {entry}"));
        let letter = letter?;
        let before = letter.number.checked_sub(1).map(|number| Letter { number, ..letter });
        let is_in_order = before.is_none_or(|before| self.history(before).is_collect_asked || came_before(before));
        self.require(is_in_order, || format!("{letter} is handed out ahead of the one before it"));
        let is_gone = self.history(letter).collected_at.is_some_and(|at| at < answer.asked_at);
        self.require(!is_gone, || format!("{letter} is handed out after it was collected"));
        Some(letter)
    }

    /// The answer states no length, so a fault may have cut it off anywhere.
    pub fn on_bodies(&mut self, office: Office, answer: &Answer) {
        let (mut rest, mut read) = (&answer.body[..], Vec::new());
        while let Some(end) = rest.iter().position(|byte| *byte == b'\n') {
            let entry: Value = serde_json::from_slice(&rest[..end]).unwrap_or_default();
            let Some(letter) = self.on_entry(office, &entry, answer, |letter| read.contains(&letter)) else { return };
            let Some((body, after)) = rest[end + 1..].split_at_checked(letter.body().len()) else { return };
            self.require(body == letter.body(), || format!("{letter} has other bytes than were sent"));
            self.require(!read.contains(&letter), || format!("{letter} is twice in one answer"));
            self.count("read in bulk");
            read.push(letter);
            rest = after;
        }
    }

    /// Gives what the claim holds, with the ids.
    pub fn on_claim(&mut self, office: Office, key: &str, answer: &Answer) -> Vec<(Letter, String)> {
        let mut held = Vec::new();
        for entry in messages(answer) {
            let is_held = |letter| held.iter().any(|(it, _)| *it == letter);
            let Some(letter) = self.on_entry(office, &entry, answer, is_held) else { continue };
            let incarnation = self.note_incarnation(office, &entry, answer);
            let claim = Claim { key: key.into(), incarnation, attempt: entry["attempts"].as_u64() };
            for other in self.history(letter).claims.clone().into_iter().filter(|other| other.key != key) {
                // Only a restart of the whole office ends a lease, and it keeps the count.
                let is_after_restart = other.incarnation != claim.incarnation && other.attempt != claim.attempt;
                self.require(is_after_restart, || format!("two workers hold {letter}: {} and {key}", other.key));
                let is_marked = entry["redelivered"] == true || claim.attempt < other.attempt;
                self.require(is_marked, || format!("{letter} is handed out again with no mark"));
            }
            self.history(letter).claims.push(claim);
            held.push((letter, self.note_id(letter, &entry)));
        }
        held
    }

    /// A cursor names the incarnation that made it.
    fn note_incarnation(&mut self, office: Office, entry: &Value, answer: &Answer) -> String {
        let (name, _) = entry["cursor"].as_str().and_then(|it| it.split_once('-')).expect("a cursor has two parts");
        let (_, known_at) = *self.incarnations.entry((office, name.into())).or_insert((answer.asked_at, answer.at));
        let mut own = self.incarnations.iter().filter(|((of, _), _)| *of == office);
        let has_ended = own.any(|(_, (asked_at, at))| known_at < *asked_at && *at < answer.asked_at);
        self.require(!has_ended, || format!("incarnation {name} answers after a later one has"));
        name.into()
    }

    /// After a restart, another worker may have claimed and collected it.
    pub fn on_body(&mut self, letter: Letter, answer: &Answer) {
        match answer.status {
            200 => self.require(answer.body == letter.body(), || format!("{letter} has other bytes than were sent")),
            _ if self.history(letter).is_collect_asked => {}
            _ => self.fail(format!("{letter} has left the inbox, and nobody has collected it")),
        }
    }

    pub fn before_collect(&mut self, letters: &[Letter]) {
        letters.iter().for_each(|letter| self.history(*letter).is_collect_asked = true);
    }

    pub fn on_collected(&mut self, letters: &[Letter], answer: &Answer) {
        letters.iter().for_each(|letter| _ = self.history(*letter).collected_at.get_or_insert(answer.at));
    }
}

fn messages(answer: &Answer) -> Vec<Value> {
    answer.json()["messages"].as_array().cloned().expect("it is a list of messages")
}
