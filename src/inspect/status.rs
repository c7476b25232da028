//! `splitmesh status`.

use crate::client::{self, Client, OfficeDir};
use crate::describe;
use crate::manage::member::{Credentials, Survey};
use crate::output::{self, count, plain, say};
use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanDuration};
use splitmesh_api::{Message, RemoteMessage, RemoteStatus, SettingsStatus, State, Status};
use splitmesh_node::folder::Folder;
use std::process::ExitCode;
use std::time::Duration;

const STATES: [&str; 8] = ["waiting", "sending", "held", "overdue", "delivered", "collected", "rejected", "failed"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// A sent message's id, to show its state and exposure instead; or a bulletin's, to show who lacks it
    id: Option<String>,
    /// List the sent messages in this state instead
    #[arg(long, conflicts_with = "id", value_parser = STATES)]
    state: Option<String>,
    /// With --state, only those on this channel
    #[arg(long, value_name = "NAME", requires = "state")]
    channel: Option<String>,
    /// Ask that office instead, if this one is an observer
    #[arg(long, value_name = "OFFICE", conflicts_with = "state")]
    at: Option<String>,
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

pub fn run(args: Args) -> Result<ExitCode> {
    let client = Client::open(&args.office.dir)?;
    match (&args.id, &args.state) {
        (Some(id), _) if let Some(office) = &args.at => show_message_at(&client, office, id, args.json)?,
        (None, _) if let Some(office) = &args.at => show_office_at(&client, office, args.json)?,
        (Some(id), _) if client::is_bulletin(id) && args.json => output::json(&client.bulletin(id)?)?,
        (Some(id), _) if client::is_bulletin(id) => say!("{}", describe::bulletin(&client.bulletin(id)?)),
        (Some(id), _) if args.json => output::json(&client.message(id, Duration::ZERO)?)?,
        (Some(id), _) => show_message(&client.message(id, Duration::ZERO)?)?,
        (None, Some(state)) => list(&client, state, &args)?,
        (None, None) => show_office_and_members(&client, &args)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn show_office_at(client: &Client, office: &str, as_json: bool) -> Result<()> {
    let answer: RemoteStatus = client.get("fleet/status", &[("at", office)])?;
    if as_json {
        return output::json(&answer);
    }
    show_office(&answer.status)?;
    if let Some(group) = &answer.status.group {
        let serving = group.members.iter().filter(|member| member.serving).count();
        say!(
            "{serving} of {} serving; {} more can fail.",
            count(group.members.len(), "member"),
            group.failures_to_spare
        );
    }
    for waiting in &answer.waiting {
        say!("held up: {}", describe::waiting(waiting));
    }
    Ok(())
}

fn show_message_at(client: &Client, office: &str, id: &str, as_json: bool) -> Result<()> {
    ensure!(!client::is_bulletin(id), "--at takes one message's id, and not a bulletin's");
    let message: RemoteMessage = client.get(&client::path_of("fleet/messages", id)?, &[("at", office)])?;
    if as_json {
        return output::json(&message);
    }
    say!("{}", describe::remote_message(&message));
    show_arrived(message.bytes_arrived, message.bytes)
}

fn show_arrived(arrived: Option<u32>, bytes: u32) -> Result<()> {
    if let Some(arrived) = arrived {
        say!("{} of its {} have arrived.", HumanBytes(arrived.into()), HumanBytes(bytes.into()));
    }
    Ok(())
}

/// The members are asked directly, since one that has yet to serve has no API.
fn show_office_and_members(client: &Client, args: &Args) -> Result<()> {
    let (status, dir) = (client.get::<Status>("status", &[]), &args.office.dir);
    let survey = || Survey::take(&Credentials::of(&Folder::at(dir)).ok()??).ok();
    match &status {
        Ok(status) if args.json => output::json(status)?,
        Ok(status) => show_office(status)?,
        Err(_) if args.json => {
            if let Some(group) = survey().as_ref().and_then(Survey::own) {
                output::json(&serde_json::json!({ "can_send": false, "why_not": group.why_not(), "group": group }))?;
            }
        }
        Err(_) => {}
    }
    if !args.json
        && let Some(survey) = survey()
    {
        say!("");
        survey.show(dir)?;
    }
    status.map(drop)
}

fn show_message(message: &Message) -> Result<()> {
    say!("{}", describe::message(message));
    show_arrived(message.bytes_arrived, message.bytes)?;
    match &message.exposure {
        Some(exposure) => say!("{}", describe::picture(exposure)),
        None if message.state == State::Held || message.after_ms.keyed.is_some() => {
            say!("It went sealed, in a parcel whose ledger is in the audit.")
        }
        None => say!("This office has no record of any share of it leaving."),
    }
    Ok(())
}

fn list(client: &Client, state: &str, args: &Args) -> Result<()> {
    let mut filter = vec![("state", state)];
    filter.extend(args.channel.as_deref().map(|channel| ("channel", channel)));
    client.for_each_sent(&filter, |message| {
        say!("{}", if args.json { serde_json::to_string(&message)? } else { describe::message(&message) });
        Ok(())
    })
}

fn show_settings(settings: &SettingsStatus) -> Result<()> {
    say!("\nThe latest settings from headquarters: {}", describe::settings(settings));
    for it in &settings.values {
        say!("  {} = {} ({})", plain(&it.key), plain(&it.value), plain(&it.from));
    }
    if !settings.keep_local.is_empty() {
        say!("  settings.toml keeps {}", plain(&settings.keep_local.join(", ")));
    }
    Ok(())
}

fn show_office(status: &Status) -> Result<()> {
    let Status { name, office, store, warnings, .. } = status;
    say!("{}: {}", plain(name), verdict(status));
    let waiting = match office.undelivered {
        0 => "none waits to be delivered".to_owned(),
        n => format!(
            "{n} undelivered, the longest stall being {}",
            HumanDuration(Duration::from_secs(office.oldest_waiting_s as u64))
        ),
    };
    say!("outbox  {}, {}; {waiting}", count(store.outbox_messages, "message"), HumanBytes(store.outbox_bytes));
    say!("inbox   {}, {}", count(store.inbox_messages, "message"), HumanBytes(store.inbox_bytes));
    say!("memory  {} of {}", HumanBytes(office.memory_bytes as u64), HumanBytes(office.memory_budget_bytes as u64));
    let (month, bytes) = (plain(&status.traffic.month), status.traffic.this_month);
    say!("links   {} sent and {} received in {month}", HumanBytes(bytes.sent_bytes), HumanBytes(bytes.received_bytes));
    for gateway in &status.gateways {
        let failure = gateway.failure.as_ref().map(|failure| format!("; failing: {}", plain(failure)));
        say!("gateway {}, {}{}", plain(&gateway.url), count(gateway.links, "link"), failure.unwrap_or_default());
    }
    if let Some(budget) = describe::budget(&status.traffic) {
        say!("budget  {budget}");
    }
    if let Some(mailbox) = &office.mailbox {
        let problem = mailbox.problem.as_ref().map(|problem| format!(", not in use: {}", plain(problem)));
        say!("mailbox {}{}", plain(&mailbox.name), problem.unwrap_or_default());
    }
    status.settings.iter().try_for_each(show_settings)?;
    let width = office.operators.iter().map(|operator| operator.name.chars().count()).fold(8, usize::max);
    say!("\n{:width$}  relays  linked  down  bad shares", "operator");
    for operator in &office.operators {
        let (name, relays, up, down) = (plain(&operator.name), operator.relays, operator.links_up, operator.links_down);
        say!("{name:width$}  {relays:>6}  {up:>6}  {down:>4}  {:>10}", operator.bad_shares);
    }
    if let Some(cause) = &status.roster_error {
        say!("warning: changes to the roster are in force, but not saved: {}", plain(cause));
    }
    if store.no_room_for_inbox {
        say!("warning: the disk has no room for incoming mail, which waits at its senders");
    }
    if let Some(cause) = &store.disk_refusal {
        say!("warning: a message has just been refused for lack of disk: {}", plain(cause));
    }
    if let Some(cause) = &store.outbox_refusal {
        say!("warning: a message has just been refused: {}", plain(cause));
    }
    for warning in warnings {
        say!("warning: {} ({})", plain(&warning.message), count(warning.count, "time"));
    }
    Ok(())
}
