//! The `splitmesh` command. Each subcommand is a module with its `Args` and a `run`.
//!
//! | part | its subcommands |
//! | --- | --- |
//! | `node`, `local` | Run an office or a relay, or a whole network on this machine |
//! | `mail` | Send and receive |
//! | `inspect` | Show how things stand |
//! | `manage` | Look after one office |
//! | `admin` | Change who belongs to the network |
//!
//! They share the `client` of an office's API, `output`, `describe` and `exit` for what they say, and a few helpers.

// `eprintln!` panics if standard error cannot be written.
#![cfg_attr(not(test), deny(clippy::print_stderr))]

#[macro_use]
mod remark;

mod admin;
mod client;
mod completions;
mod describe;
mod exit;
mod inspect;
mod local;
mod mail;
mod manage;
mod node;
mod output;
mod parallel;
mod spreadsheet;

use clap::{Parser, Subcommand};
use inspect::{audit, doctor, fleet, plan, status};
use local::{demo, up};
use mail::{folder, recv, send};
use manage::{backup, member, page, repair, token};
use signal_hook::consts::{SIGINT, SIGTERM};
use splitmesh_node::runtime::LargeBlocks;
use std::process::ExitCode;
use zeroizing_alloc::ZeroAlloc;

#[derive(Parser)]
#[command(version, about, max_term_width = 100, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local network, send messages, kill a whole operator, send more, and clean up
    Demo,
    /// Run a whole network on this machine until Ctrl-C
    Up(up::Args),
    /// Run an office from its folder
    Office(node::NodeDir),
    /// Run a relay from its folder
    Relay(node::NodeDir),
    /// Make a new office from an invitation, which it reads from standard input or SPLITMESH_INVITATION
    ///
    /// It shows a short code, and waits until headquarters approves that. It is safe to repeat.
    Join(admin::join::Args),
    /// Run the listener that invitations name. It holds no key
    Reception(node::NodeDir),
    /// Send a file or standard input, and print its id once it is safely in the outbox
    Send(send::Args),
    /// Take the next message into a pipe, or all of them into files or a command
    ///
    /// A message is collected, and so leaves the inbox, only once it is written. On a terminal with no --out or
    /// --exec, the inbox is only listed.
    Recv(recv::Args),
    #[command(hide = true)]
    Guard(recv::guard::Args),
    /// Keep sending the files that are dropped in a folder, and saving those that arrive
    Folder(folder::Args),
    /// Show whether an office can send, or one message's state and exposure
    Status(status::Args),
    /// Show the plan that a sender would use over a list of relays; exit 2 if none is safe
    Plan(plan::Args),
    /// Stop a message that has not been delivered
    Cancel(send::CancelArgs),
    /// Print the link to an office's web page
    Page(client::OfficeDir),
    /// Create, list and revoke tokens that open only some channels and actions
    #[command(subcommand)]
    Token(token::Command),
    /// Run an office on several machines: add, replace, remove and list its members
    #[command(subcommand)]
    Member(member::Command),
    /// Find why an office or a relay is not working; exit 1 if something is wrong
    Doctor(doctor::Args),
    /// Show every office's last contact, version, backlog, safe plan and disk, at an observer
    Fleet(fleet::Args),
    /// Export an office's exposure ledgers, or check them offline
    #[command(subcommand)]
    Audit(audit::Command),
    /// Copy a running office's data to one file
    Backup(backup::BackupArgs),
    /// Put a backup in place of a stopped office's data
    Restore(backup::RestoreArgs),
    /// Salvage a stopped office's damaged database
    Repair(repair::Args),
    #[command(flatten)]
    Admin(Box<admin::Command>),
    /// Print a shell's completion script
    Completions(completions::Args),
    /// Write the manual pages into a folder
    #[command(hide = true)]
    Manual { folder: std::path::PathBuf },
}

impl Command {
    fn run(self) -> anyhow::Result<ExitCode> {
        splitmesh_node::net::keep_look_ups_static();
        if !matches!(self, Self::Demo | Self::Up(_) | Self::Office(_) | Self::Relay(_) | Self::Guard(_)) {
            end_on_signals()?;
        }
        if matches!(self, Self::Demo | Self::Up(_) | Self::Office(_) | Self::Relay(_)) {
            splitmesh_node::huge_code::load();
        }
        match self {
            Self::Demo => demo::run(),
            Self::Up(args) => up::run(args),
            Self::Office(args) => node::run(args, |dir| {
                admin::porch::wait_until_ready(dir)?;
                splitmesh_office::run(dir, Some(doctor::for_observer))
            }),
            Self::Relay(args) => node::run(args, splitmesh_node::relay::run),
            Self::Join(args) => admin::join::run(args),
            Self::Reception(args) => node::run(args, admin::reception::run),
            Self::Send(args) => send::run(args),
            Self::Recv(args) => recv::run(args),
            Self::Guard(args) => recv::guard::run(args),
            Self::Folder(args) => folder::run(args),
            Self::Status(args) => status::run(args),
            Self::Plan(args) => plan::run(args),
            Self::Cancel(args) => send::cancel(args),
            Self::Page(args) => page::run(args),
            Self::Token(command) => token::run(command),
            Self::Member(command) => member::run(command),
            Self::Doctor(args) => doctor::run(args),
            Self::Fleet(args) => fleet::run(args),
            Self::Audit(command) => audit::run(command),
            Self::Backup(args) => backup::backup(args),
            Self::Restore(args) => backup::restore(args),
            Self::Repair(args) => repair::run(args),
            Self::Admin(command) => admin::run(*command),
            Self::Completions(args) => completions::run(args),
            Self::Manual { folder } => completions::write_manual(&folder),
        }
    }
}

/// Mail, keys and shares pass through many buffers. A stolen memory image must not find them in those that were freed.
#[global_allocator]
static HEAP: ZeroAlloc<LargeBlocks> = ZeroAlloc(LargeBlocks);

fn main() -> ExitCode {
    forbid_core_dumps().and_then(|()| Cli::parse().command.run()).unwrap_or_else(|error| exit::report(&error))
}

/// The first process of a container gets only the signals that it handles.
fn end_on_signals() -> std::io::Result<()> {
    for signal in [SIGINT, SIGTERM].into_iter().filter(|_| rustix::process::getpid().is_init()) {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, std::sync::Arc::new(true.into()))?;
    }
    Ok(())
}

/// One would hold keys and mail. A limit on their size does not bind a helper such as systemd-coredump.
fn forbid_core_dumps() -> anyhow::Result<()> {
    Ok(rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?)
}
