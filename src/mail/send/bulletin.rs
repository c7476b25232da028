//! `send --to-all`, `--to-site` and `--to-group`.

use super::{Args, POLL, RECIPIENTS_ANSWER, unanswered};
use crate::client::{self, Client, Draft};
use crate::output::{self, count, plain, say};
use crate::{describe, exit};
use anyhow::{Result, ensure};
use splitmesh_api::{BulletinReceipt, BulletinReport, State};
use std::process::ExitCode;
use std::time::Instant;

pub fn send(client: &Client, draft: &Draft, args: &Args) -> Result<ExitCode> {
    let audience = args.to_group.as_deref().map_or(("site", args.to_site.as_deref()), |group| ("group", Some(group)));
    let receipt = client.send_bulletin(draft, audience)?;
    args.print_receipt(&receipt.id, &receipt)?;
    if !receipt.left_out.is_empty() {
        let (offices, names) = (count(receipt.left_out.len(), "office"), plain(&receipt.left_out.join(", ")));
        remark!("splitmesh: not sent to {offices}, for which the outbox holds all that it may: {names}");
    }
    let code = if args.wait { wait(&client.for_at_most(args.timeout), &receipt, args)? } else { ExitCode::SUCCESS };
    Ok(if receipt.left_out.is_empty() { code } else { exit::MESSAGE_FAILED.into() })
}

/// How many recipients may still get it, or may have it already.
pub fn undecided(report: &BulletinReport) -> usize {
    [State::Waiting, State::Sending, State::Held, State::Overdue]
        .iter()
        .filter_map(|state| report.counts.get(state))
        .sum()
}

fn wait(client: &Client, receipt: &BulletinReceipt, args: &Args) -> Result<ExitCode> {
    let (started, progress, mut last) = (Instant::now(), output::spinner("accepted"), None);
    loop {
        let is_late = args.timeout.is_some_and(|timeout| started.elapsed() >= timeout);
        match client.bulletin(&receipt.id) {
            Err(error) if client::may_pass(&error) => progress.set_message("the office is not running"),
            report => progress.set_message(describe::counts(last.insert(report?))),
        }
        if is_late || last.as_ref().is_some_and(|report| undecided(report) == 0) {
            break;
        }
        std::thread::sleep(POLL);
    }
    drop(progress);
    let Some(report) = last else { return unanswered(receipt, args) };
    if args.json {
        output::json(&report)?;
    }
    let code = match (undecided(&report), report.recipients.iter().any(|it| it.state == State::Failed || it.is_lost()))
    {
        (0, false) => return Ok(ExitCode::SUCCESS),
        (0, true) => exit::MESSAGE_FAILED,
        _ => exit::NOTHING_YET,
    };
    remark!("splitmesh: {}", describe::bulletin(&report));
    Ok(code.into())
}

pub fn cancel(client: &Client, id: &str, json: bool) -> Result<ExitCode> {
    let (mut report, began) = (client.cancel_bulletin(id)?, Instant::now());
    while undecided(&report) > 0 && began.elapsed() < RECIPIENTS_ANSWER {
        std::thread::sleep(POLL);
        report = client.bulletin(id)?;
    }
    if json {
        output::json(&report)?;
    } else {
        say!("{id}: {}", describe::counts(&report));
    }
    let arrived: usize = report.counts.iter().filter(|(state, _)| state.has_arrived()).map(|(_, count)| count).sum();
    ensure!(arrived == 0, "it has been delivered to {}, and is stopped only for the others", count(arrived, "office"));
    let in_doubt = report.recipients.iter().filter(|recipient| recipient.maybe_delivered).count();
    ensure!(in_doubt == 0, "it may have been delivered to {} before it was stopped", count(in_doubt, "office"));
    Ok(if undecided(&report) > 0 { exit::NOTHING_YET.into() } else { ExitCode::SUCCESS })
}
