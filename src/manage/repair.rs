//! `splitmesh repair`.

use crate::client::OfficeDir;
use crate::output::{self, say};
use anyhow::Result;
use splitmesh_node::folder::Folder;
use splitmesh_store::{Repaired, WrittenOff};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// Give up the queued mail, received mail and drafts whose rows are damaged. Their senders are told
    // It lets a repair end. It is off, since a backup or another member may still have those rows. Give it
    // when none has: journal/damage-at-members.md.
    #[arg(long)]
    lose_mail: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let folder = Folder::at(&args.office.dir);
    let progress = output::spinner("repairing");
    let Repaired { mended_pages, written_off, lost_sent, lost_blocks, lost_keys } =
        splitmesh_office::repair(&folder, args.lose_mail)?;
    drop(progress);
    if mended_pages > 0 {
        say!("Mended {mended_pages} bad pages, with no loss.");
    }
    let WrittenOff { sent, received, documents, records, commits, old_pages } = written_off;
    if old_pages > 0 {
        say!(
            "The last writes to {old_pages} pages are lost, so the office goes on as after a restore. It may have \
             forgotten later mail and its idempotency keys. Collected mail may come again, as `redelivered`."
        );
    }
    if records + commits > 0 {
        say!(
            "The last {commits} writes and {records} records of conversations are lost, so the office goes on as after a \
             restore. Repeat recent sends under their idempotency keys. Collected mail may come again, as `redelivered`."
        );
    }
    if sent + received + documents > 0 {
        say!(
            "Gave up {sent} sent messages, which now read as `corrupt`, {received} received ones, which their senders \
             see as `lost_by_recipient`, and {documents} drafts, copies or marks of the staff page."
        );
    }
    if lost_sent + lost_blocks + lost_keys > sent {
        say!(
            "In all, {lost_sent} sent messages, {lost_blocks} blocks of up to 128 settled ones, and {lost_keys} \
             idempotency keys are lost, and read as `corrupt`."
        );
    }
    if args.lose_mail {
        say!("{}", super::token::ALL_SUSPENDED);
    }
    say!("Repaired {}. Check that disk. The office can be started now.", folder.data_path().display());
    Ok(ExitCode::SUCCESS)
}
