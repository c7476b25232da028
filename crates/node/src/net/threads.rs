//! A hub's links, dealt over several threads, so that system calls and TLS leave the machine its own. While the
//! machine has [time to spare](Borrowing), it borrows them all, and their threads rest.

use super::Clock;
use super::borrowing::{Borrowing, POLL_PERIOD, time_worked};
use super::handover::{self, Deputy, Handover, Inputs};
use super::links::{Carrier, Links};
use super::proxy::Proxy;
use super::transport::{Transport, Waker};
use anyhow::{Context, Result, anyhow};
use splitmesh_protocol::wire::TagChecker;
use splitmesh_protocol::{Machine, Time, UnsealedAction};
use splitmesh_roster::Identity;
use std::ops::BitOr;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
/// A machine that is backed up is still fed this often, so that a stuck disk does not pass for dead links.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// One end of the way by which links are lent and given back.
struct Loans<T> {
    give: mpsc::Sender<Links<T>>,
    take: mpsc::Receiver<Links<T>>,
}

impl<T> Loans<T> {
    fn pair() -> [Self; 2] {
        let [(give, taken), (given, take)] = [mpsc::channel(), mpsc::channel()];
        [Self { give, take }, Self { give: given, take: taken }]
    }
}

struct LinkThread<T> {
    loans: Loans<T>,
    handover: Arc<Handover>,
    /// Polled from the machine, and not yet handed over.
    actions: Vec<UnsealedAction>,
    thread: JoinHandle<Result<()>>,
}

/// Only dials: nobody connects to an office.
pub struct LinkThreads<T> {
    /// Has no sockets. It is what the machine's thread sleeps on.
    transport: T,
    waker: Waker,
    clock: Clock,
    threads: Vec<LinkThread<T>>,
    /// Every thread's links, or none.
    borrowed: Vec<Links<T>>,
    borrowing: Borrowing,
    /// From each thread.
    inputs: Vec<Inputs>,
    fed_at: Time,
    /// Inputs were left with their threads, and will not wake the machine again.
    has_left_inputs: bool,
}

impl<T: Transport> LinkThreads<T> {
    /// See [`Links::gather_bursts`] for `burst_period`.
    pub fn start(
        identity: &Identity,
        transport: T,
        clock: Clock,
        count: u16,
        burst_period: Duration,
        proxy: &Proxy,
        tag_checker: &TagChecker,
    ) -> Result<Self> {
        let waker = transport.waker();
        let inputs = (0..count).map(|_| Inputs::default()).collect();
        let mut this = Self {
            transport,
            waker,
            clock,
            threads: Vec::new(),
            borrowed: Vec::new(),
            borrowing: Borrowing::default(),
            inputs,
            fed_at: Time::ZERO,
            has_left_inputs: false,
        };
        for _ in 0..count {
            let mut links = Links::new(identity, this.transport.sibling()?, clock)?;
            links.gather_bursts(burst_period);
            links.use_proxy(proxy.clone());
            let handover = Arc::new(Handover::new(this.waker.clone(), links.waker()));
            let (shared, node) = (handover.clone(), this.waker.clone());
            let deputy = Deputy::new(tag_checker.clone());
            let [loans, theirs] = Loans::pair();
            let carry = move || carry(links, deputy, &shared, &theirs).inspect_err(|_| node.stop());
            let thread = thread::Builder::new().name("links".into()).spawn(carry)?;
            this.threads.push(LinkThread { loans, handover, actions: Vec::new(), thread });
        }
        Ok(this)
    }

    /// Closes every link, and says why a thread failed if one did.
    pub fn stop(mut self) -> Result<()> {
        self.threads.iter().for_each(|each| each.handover.stop());
        let join = |LinkThread { loans, thread, .. }| {
            drop(loans);
            thread.join().map_err(|_| anyhow!("a thread of links panicked"))?
        };
        self.threads.drain(..).try_for_each(join)
    }

    /// [`Carrier::exchange`], with the choice of who carries the links made by the caller.
    pub fn exchange_borrowing(&mut self, machine: &mut impl Machine, due: Time, borrows: bool) -> Result<()> {
        match borrows && !machine.is_backed_up() && !self.is_stopped() {
            true if self.borrowed.is_empty() => self.borrow(machine),
            true => self.exchange_here(machine, due),
            false => {
                self.give_back();
                self.exchange_with_threads(machine, due)
            }
        }
    }

    /// Each thread first carries out its actions, and its last inputs are fed here, so nothing changes its order.
    fn borrow(&mut self, machine: &mut impl Machine) -> Result<()> {
        self.hand_out(machine);
        self.threads.iter().for_each(|each| each.handover.set_links_wanted(true));
        match self.threads.iter().map(|each| each.loans.take.recv()).collect() {
            Ok(links) => self.borrowed = links,
            // A thread has failed, and `stop` says why.
            Err(mpsc::RecvError) => self.waker.stop(),
        }
        self.sleep_and_feed(machine, Duration::ZERO)
    }

    fn give_back(&mut self) {
        for (each, links) in self.threads.iter().zip(self.borrowed.drain(..)) {
            each.handover.set_links_wanted(false);
            // Its thread does nothing but wait for them.
            let _ = each.loans.give.send(links);
        }
    }

    fn exchange_here(&mut self, machine: &mut impl Machine, due: Time) -> Result<()> {
        while let Some(action) = machine.poll_unsealed() {
            let place = self.place_of(&action);
            self.borrowed[place].carry_out(action.seal(), machine);
        }
        let is_busy = self.borrowed.iter_mut().map(|links| links.flush(machine)).fold(false, BitOr::bitor);
        let due = if is_busy { Time::ZERO } else { due };
        self.pause(due.min(self.fed_at + machine.turn_gap()).saturating_sub(self.now()));
        self.sleep(due.min(self.fed_at + POLL_PERIOD).saturating_sub(self.now()))?;
        self.fed_at = self.now();
        for links in &mut self.borrowed {
            let read_before = links.stats().bytes_read;
            self.borrowing.on_input(links.sleep_and_feed(machine, Duration::ZERO)?.into());
            self.borrowing.on_read(links.stats().bytes_read - read_before);
        }
        Ok(())
    }

    fn exchange_with_threads(&mut self, machine: &mut impl Machine, due: Time) -> Result<()> {
        if !self.hand_out(machine) && !self.inputs.iter().any(Inputs::is_large) {
            self.pause((self.fed_at + machine.turn_gap()).saturating_sub(self.now()));
        }
        let pause_ends_at = self.fed_at + LONGEST_PAUSE;
        if machine.is_backed_up() && self.now() < pause_ends_at {
            self.has_left_inputs = true;
            return self.sleep(due.min(pause_ends_at).saturating_sub(self.now()));
        }
        let due = if std::mem::take(&mut self.has_left_inputs) { Time::ZERO } else { due };
        self.sleep_and_feed(machine, due.saturating_sub(self.now()))?;
        // Advancing would only make more frames. Input still flows, since a thread may be waiting to hand it over.
        while !self.is_stopped() && self.threads.iter().any(|each| each.handover.is_behind()) {
            self.sleep_and_feed(machine, LONGEST_SLEEP)?;
        }
        Ok(())
    }

    fn place_of(&self, action: &UnsealedAction) -> usize {
        action.link().0 as usize % self.threads.len()
    }

    /// Says whether any thread was given a large batch.
    fn hand_out(&mut self, machine: &mut impl Machine) -> bool {
        while let Some(action) = machine.poll_unsealed() {
            let place = self.place_of(&action);
            self.threads[place].actions.push(action);
        }
        let give = |each: &mut LinkThread<T>| each.handover.give_actions(&mut each.actions, machine.turn_gap());
        self.threads.iter_mut().map(give).fold(false, BitOr::bitor)
    }

    /// No wake ends it.
    fn pause(&mut self, pause: Duration) {
        if !pause.is_zero() {
            let from = self.now();
            thread::sleep(pause);
            self.borrowing.on_sleep(self.now() - from);
        }
    }

    fn sleep(&mut self, sleep: Duration) -> Result<()> {
        let from = self.now();
        self.transport.wait(sleep.min(LONGEST_SLEEP), &mut Vec::new()).context("cannot wait for the links")?;
        if !sleep.is_zero() {
            self.borrowing.on_sleep(self.now() - from);
        }
        Ok(())
    }

    fn sleep_and_feed(&mut self, machine: &mut impl Machine, sleep: Duration) -> Result<()> {
        self.sleep(sleep)?;
        self.threads.iter().zip(&mut self.inputs).for_each(|(each, inputs)| each.handover.take_inputs(inputs));
        self.fed_at = self.clock.now();
        self.borrowing.on_input(self.inputs.iter().filter(|inputs| !inputs.is_empty()).count());
        handover::feed(&mut self.inputs, machine, self.fed_at);
        Ok(())
    }
}

impl<T: Transport> Carrier for LinkThreads<T> {
    fn now(&self) -> Time {
        self.clock.now()
    }

    fn waker(&self) -> Waker {
        self.waker.clone()
    }

    fn is_stopped(&self) -> bool {
        self.waker.is_stopped()
    }

    fn exchange(&mut self, machine: &mut impl Machine, due: Time) -> Result<()> {
        let borrows = self.borrowing.is_wise(self.now(), time_worked());
        self.exchange_borrowing(machine, due, borrows)
    }
}

impl<T> Drop for LinkThreads<T> {
    fn drop(&mut self) {
        self.threads.iter().for_each(|each| each.handover.stop());
    }
}

fn carry<T: Transport>(mut links: Links<T>, mut deputy: Deputy, handover: &Handover, loans: &Loans<T>) -> Result<()> {
    while !links.is_stopped() {
        if !handover.trade(&mut deputy) {
            links.exchange(&mut deputy, Time::MAX)?;
            continue;
        }
        links.exchange(&mut deputy, Time::ZERO)?;
        handover.trade(&mut deputy);
        let Some(returned) = loans.give.send(links).ok().and_then(|()| loans.take.recv().ok()) else { break };
        links = returned;
    }
    Ok(())
}
