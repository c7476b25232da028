//! `splitmesh status`.

use crate::client::{Client, OfficeDir};
use crate::describe;
use crate::output::{self, count, plain, say};
use anyhow::Result;
use indicatif::{HumanBytes, HumanDuration};
use splitmesh_node::api::{Message, Messages, Status};
use std::process::ExitCode;
use std::time::Duration;

const STATES: [&str; 6] = ["waiting", "sending", "overdue", "delivered", "collected", "failed"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// A sent message's id, to show its state and exposure instead
    id: Option<String>,
    /// List the sent messages in this state instead
    #[arg(long, conflicts_with = "id", value_parser = STATES)]
    state: Option<String>,
    /// Print JSON: one object, or with --state one a line
    #[arg(long)]
    json: bool,
}

pub fn verdict(status: &Status) -> String {
    match &status.office.why_not {
        None => "There is a safe plan.".into(),
        Some(why) => format!("It cannot send now: {}.", plain(why)),
    }
}

/// Whether an office that has just started knows by now which relays it can use.
pub fn has_tried_its_links(status: &Status) -> bool {
    let office = &status.office;
    let all_down = office.operators.iter().all(|operator| operator.links_down >= operator.relays);
    office.links_settled || office.revoked || all_down
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = Client::open(&args.office.dir)?;
    match (&args.id, &args.state) {
        (Some(id), _) if args.json => output::json(&client.message(id, Duration::ZERO)?)?,
        (Some(id), _) => show_message(&client.message(id, Duration::ZERO)?)?,
        (None, Some(state)) => list(&client, state, args.json)?,
        (None, None) if args.json => output::json(&client.get::<Status>("status", &[])?)?,
        (None, None) => show_office(&client.get("status", &[])?)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn show_message(message: &Message) -> Result<()> {
    say!("{}", describe::message(message));
    match &message.exposure {
        Some(exposure) => say!("{}", describe::picture(exposure)),
        None => say!("This office has no record of any share of it leaving."),
    }
    Ok(())
}

fn list(client: &Client, state: &str, json: bool) -> Result<()> {
    let mut after: Option<String> = None;
    loop {
        let mut query = vec![("state", state), ("limit", "10000")];
        query.extend(after.as_deref().map(|cursor| ("after", cursor)));
        let page: Messages<Message> = client.get("messages", &query)?;
        for message in &page.messages {
            if json {
                output::json(message)?;
            } else {
                say!("{}", describe::message(message));
            }
        }
        let Some(cursor) = page.messages.last().map(|message| &message.cursor) else { return Ok(()) };
        after = Some(cursor.to_owned());
    }
}

fn show_office(status: &Status) -> Result<()> {
    let Status { name, office, store, warnings, .. } = status;
    say!("{}: {}", plain(name), verdict(status));
    let waiting = match office.undelivered {
        0 => "none waits to be delivered".to_owned(),
        n => format!(
            "{n} undelivered, the oldest for at least {}",
            HumanDuration(Duration::from_secs(office.oldest_waiting_s as u64))
        ),
    };
    say!("outbox  {}, {}; {waiting}", count(store.outbox_messages, "message"), HumanBytes(store.outbox_bytes));
    say!("inbox   {}, {}", count(store.inbox_messages, "message"), HumanBytes(store.inbox_bytes));
    say!("memory  {} of {}", HumanBytes(office.memory_bytes as u64), HumanBytes(office.memory_budget_bytes as u64));
    let (month, bytes) = (plain(&status.traffic.month), status.traffic.this_month);
    say!("links   {} sent and {} received in {month}", HumanBytes(bytes.sent_bytes), HumanBytes(bytes.received_bytes));
    let width = office.operators.iter().map(|operator| operator.name.chars().count()).fold(8, usize::max);
    say!("\n{:width$}  relays  linked  down  bad shares", "operator");
    for operator in &office.operators {
        let (name, relays, up, down) = (plain(&operator.name), operator.relays, operator.links_up, operator.links_down);
        say!("{name:width$}  {relays:>6}  {up:>6}  {down:>4}  {:>10}", operator.bad_shares);
    }
    for warning in warnings {
        say!("warning: {} ({})", plain(&warning.message), count(warning.count, "time"));
    }
    Ok(())
}
