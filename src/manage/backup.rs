//! `splitmesh backup` and `splitmesh restore`.

use super::member::{Credentials, Survey};
use crate::client::{Client, OfficeDir};
use crate::output::{self, say};
use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanBytes;
use splitmesh_group::Seat;
use splitmesh_node::folder::{self, Folder};
use splitmesh_office as office;
use splitmesh_store::{self as store, Lacks};
use std::fs::File;
use std::io::{Read, Seek};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    office: OfficeDir,
    /// The file to create. It is encrypted: this office's key opens it, and so does its recovery key
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    office: OfficeDir,
    /// What `splitmesh backup` wrote
    file: PathBuf,
    /// For a successor: a file with the recovery key of the key that the backup was made under
    #[arg(long, value_name = "FILE")]
    recovery_key: Option<PathBuf>,
    /// Restore a backup of version 0.1 or 0.2 without asking, though it cannot be verified
    #[arg(long)]
    yes: bool,
}

pub fn backup(args: BackupArgs) -> Result<ExitCode> {
    let client = Client::open(&args.office.dir)?;
    // Of backups that were cut off. A folder that cannot be listed may still take this one.
    let _ = splitmesh_durable::erase_abandoned_drafts(splitmesh_durable::folder_of(&args.out));
    let progress = output::spinner("copying the office's data");
    let (bytes, lacks) = output::create_file(&args.out, |file| {
        let bytes = std::io::copy(&mut client.stream("backup", &[])?, file).context("the backup was cut short")?;
        progress.set_message("reading the copy back");
        file.rewind()?;
        Ok((bytes, store::verify_backup(file)?))
    })?;
    drop(progress);
    ensure!(
        lacks == Lacks::default(),
        "wrote {}, but it lacks what is damaged or unreadable on the office's disk: {} bodies, keys or drafts, and {} \
         stretches of history or ledgers. The office's log names them. The rest can be restored. Keep your earlier backups, and \
         check that disk",
        args.out.display(),
        lacks.content,
        lacks.history
    );
    say!("Wrote and verified {} ({}).", args.out.display(), HumanBytes(bytes));
    say!(
        "It opens only with this office's identity.key or `splitmesh key recovery`'s output: keep one off this machine."
    );
    Ok(ExitCode::SUCCESS)
}

pub fn restore(args: RestoreArgs) -> Result<ExitCode> {
    let folder = Folder::at(&args.office.dir);
    folder.token().context("a backup holds only data, so put the office's own folder in place first")?;
    let recovery_key = args.recovery_key.as_deref().map(folder::read_recovery_key).transpose()?;
    let mut backup = File::open(&args.file).with_context(|| format!("cannot open {}", args.file.display()))?;
    // The file may be a pipe, so its start is kept and not read twice.
    let mut start = Vec::new();
    backup.by_ref().take(64).read_to_end(&mut start)?;
    if !store::Backups::is_authentic(&start[..])? && !args.yes {
        remark!(
            "{} is from version 0.1 or 0.2, and cannot be verified: anyone could have made or changed it. The office \
             would send the mail in its outbox, and show the mail in its inbox, as genuine.",
            args.file.display()
        );
        output::confirm("Has it been in your own keeping ever since it was made?", "nothing was restored")?;
    }
    if store::Backups::is_authentic(&start[..])? && !store::Backups::shows_alterations(&start[..])? {
        remark!(
            "{} is from before version 0.7. Nobody can have forged its mail, but it does not show whether some was \
             left out, or taken from another backup.",
            args.file.display()
        );
    }
    let credentials = Credentials::of(&folder)?;
    let survey = credentials.as_ref().and_then(|credentials| Survey::take(credentials).ok());
    if let Some(other) = survey.and_then(|survey| survey.others().next()) {
        bail!(
            "member {other} is running, and a restore would make a second office beside it. To repair one member, \
             empty its `data` and start it. To go back to the backup, stop every member first"
        );
    }
    if let Some(address) = folder.seat()?.as_ref().and_then(listening_peer) {
        bail!("a member that is paused, or of another version, seems to run at {address}: stop every member first");
    }
    let progress = output::spinner("restoring");
    office::restore(&folder, start.chain(backup), recovery_key.as_ref())?;
    drop(progress);
    if credentials.is_some() {
        say!("It is an office of one machine again. Erase the other members' folders, and make members afresh.");
    }
    say!("{}", super::token::ALL_SUSPENDED);
    say!("Restored {}. The office can be started now.", folder.data_path().display());
    Ok(ExitCode::SUCCESS)
}

/// Such a member gives no answer to a survey.
fn listening_peer(seat: &Seat) -> Option<&String> {
    let listens = |peer: &&String| {
        let mut addresses = peer.to_socket_addrs().into_iter().flatten();
        addresses.any(|address| TcpStream::connect_timeout(&address, Duration::from_secs(2)).is_ok())
    };
    seat.peers.iter().filter(|peer| **peer != seat.address).find(listens)
}
