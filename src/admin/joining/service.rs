//! `splitmesh operator serve`. It locks the operator's folder only to read or sign, so other commands work meanwhile.

use super::tokens::{Record, Records};
use super::{CALL_TIME, Call, Place, Refusal, Request, door, roll};
use crate::admin::operator::{open_at, slots};
use anyhow::{Context, Result, ensure};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::{Enrolment, Identity, PublicKey, Roster, file};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

const LONGEST_PAUSE: Duration = Duration::from_secs(15);
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const CALL_BACK_TIME: Duration = Duration::from_secs(10);
const LONGEST_REQUEST: u64 = 4096;
/// Of callers that have yet to prove a token.
const MOST_STRANGERS: usize = 128;
const MOST_CALLS_A_TOKEN: usize = 64;

#[derive(clap::Args)]
pub struct ServeArgs {
    /// The folder with the operator's key
    #[arg(long)]
    dir: PathBuf,
    /// Where new relays connect
    #[arg(long, default_value = "0.0.0.0:7390")]
    listen: SocketAddr,
    /// How long a relay must be gone before its slot is given away. Under two minutes, a split may not have shown yet
    #[arg(long, default_value = "10m", value_name = "TIME", value_parser = humantime::parse_duration)]
    dead_after: Duration,
}

struct Service {
    args: ServeArgs,
    identity: Identity,
    absences: Mutex<Absences>,
    /// Held through a roll call, so that an earlier one never overwrites a later one. It has when the last began.
    calling_roll: Mutex<Option<Instant>>,
    /// Each call holds a clone of its token's.
    calls: Mutex<BTreeMap<PublicKey, Arc<()>>>,
}

#[derive(Default)]
struct Absences {
    /// The first of the roll calls that have all missed that relay. A restart only makes slots wait longer.
    since: BTreeMap<PublicKey, Instant>,
    can_judge: Option<bool>,
}

impl Absences {
    fn note(&mut self, roll: &roll::Roll, roster: &Roster) {
        match (self.can_judge.replace(roll.can_judge), roll.can_judge) {
            (None | Some(false), true) => tracing::info!("most relays answer and have a quorum"),
            (None | Some(true), false) => {
                tracing::warn!("too few relays answer and have a quorum, so none counts as dead")
            }
            _ => {}
        }
        self.since.retain(|key, _| roll.absent.contains(key));
        for key in &roll.absent {
            self.since.entry(*key).or_insert_with(|| {
                roster.slots_of(*key).for_each(|slot| tracing::info!(slot = slot.index, "a relay is gone"));
                Instant::now()
            });
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn run(args: ServeArgs) -> Result<Infallible> {
    let _log = splitmesh_node::logging::init()?;
    let identity = open_at(&args.dir)?.0.identity;
    let listener = TcpListener::bind(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
    let service = &Service {
        args,
        identity,
        absences: Mutex::default(),
        calling_roll: Mutex::default(),
        calls: Mutex::default(),
    };
    // The folder may be an old copy, in which a live relay's slot is vacant.
    service.call_roll()?;
    tracing::info!(listen = %listener.local_addr()?, "serving joins");
    thread::scope(|scope| {
        scope.spawn(|| service.keep_calling_roll());
        door::keep_open(&listener, MOST_STRANGERS, |stranger, caller| service.take_call(stranger, caller))
    })
}

impl Service {
    fn keep_calling_roll(&self) {
        loop {
            thread::sleep((self.args.dead_after / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
            if let Err(error) = self.call_roll() {
                tracing::error!(error = format!("{error:#}"), "cannot use the operator's folder");
                lock(&self.absences).since.clear();
            }
        }
    }

    /// All who ask during one roll call share the next, since each takes seconds if a relay is silent.
    fn call_roll(&self) -> Result<()> {
        let (asked_at, mut last_began_at) = (Instant::now(), lock(&self.calling_roll));
        if *last_began_at >= Some(asked_at) {
            return Ok(());
        }
        let began_at = Instant::now();
        let (roster, operator) = open_at(&self.args.dir).map(|(signatory, id)| (signatory.roster, id))?;
        let roll = roll::call(&self.identity, &roster, operator);
        lock(&self.absences).note(&roll, &roster);
        let (mut signatory, _) = open_at(&self.args.dir)?;
        if roll.refresh(&mut signatory.roster) {
            signatory.record(Ok(Vec::new()))?;
        }
        *last_began_at = Some(began_at);
        Ok(())
    }

    fn take_call(&self, stranger: Arc<TcpStream>, caller: IpAddr) -> Result<()> {
        let mut call = Call::accept(&self.identity, stranger.try_clone()?, CALL_TIME)?;
        let (token, request) = (call.peer()?, postcard::from_bytes(&call.receive(LONGEST_REQUEST)?)?);
        let answer = Records::knows(&self.args.dir, token).and_then(|is_known| {
            ensure!(is_known, Refusal::UnknownToken);
            drop(stranger);
            self.answer(token, request)
        });
        let answer = answer.map(|(slot, roster)| Place { slot, roster: file::export(&roster), caller });
        let answer = answer.map_err(|error| {
            error.downcast().unwrap_or_else(|error| {
                tracing::error!(error = format!("{error:#}"), %caller, "cannot answer a new relay");
                Refusal::Failed
            })
        });
        call.send(&postcard::to_stdvec(&answer)?)
    }

    fn answer(&self, token: PublicKey, request: Request) -> Result<(Slot, Roster)> {
        let call = lock(&self.calls).entry(token).or_default().clone();
        ensure!(Arc::strong_count(&call) <= MOST_CALLS_A_TOKEN, Refusal::Busy);
        match request {
            Request::Offer => self.offer(token),
            Request::Claim(enrolment) => self.grant(token, *enrolment),
        }
    }

    /// A dead relay counts against its operator's votes, so its slot goes first. Chance keeps a crowd apart.
    fn offer(&self, token: PublicKey) -> Result<(Slot, Roster)> {
        let (signatory, operator) = open_at(&self.args.dir)?;
        let mut records = Records::read(&signatory)?;
        let (_, record) = records.with_key(token).ok_or(Refusal::UnknownToken)?;
        let open = self.open_slots(&signatory.roster, operator, record)?;
        let (dead, vacant): (Vec<_>, _) = open.into_iter().partition(|slot| signatory.roster.relay(*slot).is_some());
        let best = if dead.is_empty() { vacant } else { dead };
        Ok((best[getrandom::u32()? as usize % best.len()], signatory.roster))
    }

    fn grant(&self, token: PublicKey, enrolment: Enrolment) -> Result<(Slot, Roster)> {
        let (slot, entry, began_at) = (enrolment.slot, enrolment.entry.clone(), Instant::now());
        // A token that has no slot to take causes no calls.
        let (_, roster) = self.offer(token)?;
        for address in entry.addresses() {
            Call::dial(&self.identity, address, entry.key, CALL_BACK_TIME)
                .or(Err(Refusal::Unreachable(address.into())))?;
        }
        if roster.relay(slot).is_some() {
            // It may have come back since the last one.
            self.call_roll()?;
        }
        let (mut signatory, operator) = open_at(&self.args.dir)?;
        let mut records = Records::read(&signatory)?;
        let (token, record) = records.with_key(token).ok_or(Refusal::UnknownToken)?;
        ensure!(self.open_slots(&signatory.roster, operator, record)?.contains(&slot), Refusal::Taken);
        // A caller that runs out of time throws its key away.
        ensure!(began_at.elapsed() < CALL_TIME / 2, Refusal::Busy);
        let (update, token) = (signatory.roster.sign_relay(&signatory.identity, enrolment)?, token.clone());
        // In this order, so that a crash leaves no relay that counts against no token.
        record.relays.push(entry.key);
        records.save(&signatory)?;
        signatory.record(Ok(vec![update]))?;
        tracing::info!(slot = slot.index, name = entry.name, address = entry.address, token, "a relay has joined");
        Ok((slot, signatory.roster))
    }

    /// Never empty. A token that is full can only replace its own dead.
    fn open_slots(&self, roster: &Roster, operator: OperatorId, token: &Record) -> Result<Vec<Slot>, Refusal> {
        if !token.banned.is_empty() {
            return Err(Refusal::TokenIsSuspended);
        }
        let (absences, has_room) = (lock(&self.absences), token.relays.len() < token.slots.into());
        let is_dead = |key| absences.since.get(key).is_some_and(|since| since.elapsed() >= self.args.dead_after);
        let open = Vec::from_iter(slots(roster, operator).filter(|slot| match roster.relay(*slot) {
            Some(relay) => is_dead(&relay.key) && (has_room || token.relays.contains(&relay.key)),
            None => has_room,
        }));
        let refusal = if has_room { Refusal::NoSlot } else { Refusal::TokenIsFull(token.slots) };
        if open.is_empty() { Err(refusal) } else { Ok(open) }
    }
}
