//! `send --to-all` and `send --to-site`.

use super::{Args, POLL};
use crate::client::{self, Client, Draft};
use crate::output::{self, count, plain, say};
use crate::{describe, exit};
use anyhow::Result;
use splitmesh_node::api::{BulletinReport, State};
use std::process::ExitCode;
use std::time::Instant;

pub fn send(client: &Client, draft: &Draft, args: &Args) -> Result<ExitCode> {
    let receipt = client.send_bulletin(draft, args.to_site.as_deref())?;
    args.print_receipt(&receipt.id, &receipt)?;
    if !receipt.left_out.is_empty() {
        let (offices, names) = (count(receipt.left_out.len(), "office"), plain(&receipt.left_out.join(", ")));
        eprintln!("splitmesh: not sent to {offices}, for which the outbox holds all that it may: {names}");
    }
    let code = if args.wait { wait(client, &receipt.id, args)? } else { ExitCode::SUCCESS };
    Ok(if receipt.left_out.is_empty() { code } else { exit::MESSAGE_FAILED.into() })
}

/// How many recipients may still get it, or may have it already.
pub fn undecided(report: &BulletinReport) -> usize {
    [State::Waiting, State::Sending, State::Held, State::Overdue]
        .iter()
        .filter_map(|state| report.counts.get(state))
        .sum()
}

fn wait(client: &Client, id: &str, args: &Args) -> Result<ExitCode> {
    let (started, progress) = (Instant::now(), output::spinner("accepted"));
    let report = loop {
        let is_late = args.timeout.is_some_and(|timeout| started.elapsed() >= timeout);
        match client.bulletin(id) {
            Err(error) if !is_late && client::may_pass(&error) => progress.set_message("the office is not running"),
            Ok(report) if !is_late && undecided(&report) > 0 => progress.set_message(describe::counts(&report)),
            report => break report?,
        }
        std::thread::sleep(POLL);
    };
    drop(progress);
    if args.json {
        output::json(&report)?;
    }
    let code = match (undecided(&report), report.counts.get(&State::Failed)) {
        (0, None) => return Ok(ExitCode::SUCCESS),
        (0, Some(_)) => exit::MESSAGE_FAILED,
        _ => exit::NOTHING_YET,
    };
    eprintln!("splitmesh: {}", describe::bulletin(&report));
    Ok(code.into())
}

pub fn cancel(client: &Client, id: &str, json: bool) -> Result<ExitCode> {
    let report = client.cancel_bulletin(id)?;
    if json {
        output::json(&report)?;
    } else {
        say!("{id}: {}", describe::counts(&report));
    }
    Ok(if undecided(&report) > 0 { exit::NOTHING_YET.into() } else { ExitCode::SUCCESS })
}
