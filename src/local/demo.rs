//! `splitmesh demo`.

use super::{Interrupt, Layout, Network, Size};
use crate::client::{Client, Draft, InboxPlace};
use crate::describe;
use crate::output::{self, say};
use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use splitmesh_api::Message;
use splitmesh_flow::SharingKind;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// Sender, recipient and bytes.
const TRAFFIC: [(usize, usize, usize); 4] = [(0, 1, 4 << 10), (1, 2, 64 << 10), (2, 0, 512 << 10), (0, 1, 2 << 20)];
const PATIENCE: Duration = Duration::from_secs(120);

struct Demo {
    offices: Vec<(String, Client)>,
    interrupt: Interrupt,
}

pub fn run() -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let dir = tempfile::Builder::new().prefix("splitmesh-demo-").tempdir().context("cannot make a temporary folder")?;
    let size @ Size { offices, relays, operators, .. } = Size::default();
    say!("1. Starting {offices} offices and {relays} relays of {operators} operators, each a process of its own.");
    let started = Instant::now();
    let mut network = Network::start(Layout::open(dir.path(), size, SharingKind::Full)?, interrupt.clone())?;
    say!("   ready in {:.1} s", started.elapsed().as_secs_f64());
    let open = |name: &String| Ok((name.clone(), Client::open(&network.layout.folder(name))?));
    let demo = Demo { offices: network.layout.offices.iter().map(open).collect::<Result<_>>()?, interrupt };

    say!("\n2. Sending random bytes.");
    demo.round()?;

    let operator = network.layout.relays[0].operator.clone();
    let doomed: Vec<_> = network.layout.relays.iter().filter(|relay| relay.operator == operator).cloned().collect();
    say!("\n3. Killing all {} relays of {operator}, and sending again.", doomed.len());
    doomed.iter().try_for_each(|relay| network.kill(&relay.name))?;
    demo.round()?;

    drop(network);
    dir.close()?;
    say!("\nAll {} messages arrived intact, and no coalition could see past the cap. Cleaned up.", 2 * TRAFFIC.len());
    Ok(ExitCode::SUCCESS)
}

impl Demo {
    fn round(&self) -> Result<()> {
        let mut picture = String::new();
        for (from, to, bytes) in TRAFFIC {
            let exposure = self.carry(from, to, bytes)?.exposure.context("a delivered message has no ledger")?;
            picture = describe::picture(&exposure).replace('\n', "\n   ");
            ensure!(exposure.worst_coalition <= exposure.z, "a coalition could see past the cap. {picture}");
        }
        say!("\n   The last one's shares, by operator.\n   {picture}");
        Ok(())
    }

    fn carry(&self, from: usize, to: usize, bytes: usize) -> Result<Message> {
        let ((from, sender), (to, recipient)) = (&self.offices[from], &self.offices[to]);
        let mut body = vec![0; bytes];
        getrandom::fill(&mut body)?;
        let started = Instant::now();
        let progress = output::spinner("sending");
        let id = sender.send(&Draft { to, body: &body, ..Draft::default() })?.id;
        let mut message = sender.message(&id, Duration::ZERO)?;
        while !message.has_arrived() {
            ensure!(
                !message.has_failed() && started.elapsed() < PATIENCE,
                "not delivered: {}",
                describe::message(&message)
            );
            let answer = sender.message(&message.id, Duration::from_secs(1));
            self.interrupt.check()?;
            message = answer?;
            progress.set_message(describe::state(&message));
        }
        let ms = started.elapsed().as_millis();
        drop(progress);

        let inbox = recipient.inbox(InboxPlace::default(), 2, Duration::ZERO)?;
        ensure!(inbox.len() == 1 && inbox[0].id == message.id, "{to} does not hold exactly the message sent");
        ensure!(recipient.content(&message.id, None)? == body, "{to} got other bytes than {from} sent");
        recipient.collect([&message.id], None)?;
        say!("   {from} -> {to} {:>11} {ms:>5} ms   same bytes", HumanBytes(bytes as u64).to_string());
        Ok(message)
    }
}
