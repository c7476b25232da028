//! A hub's links, dealt over several threads, so that system calls and TLS leave the machine its own.

use super::Clock;
use super::handover::{self, Deputy, Handover, Inputs};
use super::links::{Carrier, Links};
use super::proxy::Proxy;
use super::transport::{Transport, Waker};
use anyhow::{Context, Result, anyhow};
use splitmesh_protocol::wire::TagChecker;
use splitmesh_protocol::{Machine, Time, UnsealedAction};
use splitmesh_roster::Identity;
use std::ops::BitOr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
/// A machine that is backed up is still fed this often, so that a stuck disk does not pass for dead links.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

struct LinkThread {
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
    threads: Vec<LinkThread>,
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
        let mut this =
            Self { transport, waker, clock, threads: Vec::new(), inputs, fed_at: Time::ZERO, has_left_inputs: false };
        for _ in 0..count {
            let mut links = Links::new(identity, this.transport.sibling()?, clock)?;
            links.gather_bursts(burst_period);
            links.use_proxy(proxy.clone());
            let handover = Arc::new(Handover::new(this.waker.clone(), links.waker()));
            let (shared, node) = (handover.clone(), this.waker.clone());
            let deputy = Deputy::new(tag_checker.clone());
            let carry = move || carry(links, deputy, &shared).inspect_err(|_| node.stop());
            let thread = thread::Builder::new().name("links".into()).spawn(carry)?;
            this.threads.push(LinkThread { handover, actions: Vec::new(), thread });
        }
        Ok(this)
    }

    /// Closes every link, and says why a thread failed if one did.
    pub fn stop(mut self) -> Result<()> {
        self.threads.iter().for_each(|each| each.handover.stop());
        let join = |each: LinkThread| each.thread.join().map_err(|_| anyhow!("a thread of links panicked"))?;
        self.threads.drain(..).try_for_each(join)
    }

    /// Says whether any thread was given a large batch.
    fn hand_out(&mut self, machine: &mut impl Machine) -> bool {
        while let Some(action) = machine.poll_unsealed() {
            let place = action.link().0 as usize % self.threads.len();
            self.threads[place].actions.push(action);
        }
        let give = |each: &mut LinkThread| each.handover.give_actions(&mut each.actions, machine.turn_gap());
        self.threads.iter_mut().map(give).fold(false, BitOr::bitor)
    }

    fn sleep(&mut self, sleep: Duration) -> Result<()> {
        self.transport.wait(sleep.min(LONGEST_SLEEP), &mut Vec::new()).context("cannot wait for the links")
    }

    fn sleep_and_feed(&mut self, machine: &mut impl Machine, sleep: Duration) -> Result<()> {
        self.sleep(sleep)?;
        self.threads.iter().zip(&mut self.inputs).for_each(|(each, inputs)| each.handover.take_inputs(inputs));
        self.fed_at = self.clock.now();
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
        if !self.hand_out(machine) && !self.inputs.iter().any(Inputs::is_large) {
            thread::sleep((self.fed_at + machine.turn_gap()).saturating_sub(self.now()));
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
}

impl<T> Drop for LinkThreads<T> {
    fn drop(&mut self) {
        self.threads.iter().for_each(|each| each.handover.stop());
    }
}

fn carry(mut links: Links<impl Transport>, mut deputy: Deputy, handover: &Handover) -> Result<()> {
    while !links.is_stopped() {
        handover.trade(&mut deputy);
        links.exchange(&mut deputy, Time::MAX)?;
    }
    Ok(())
}
