//! `splitmesh key`: a private key is made in the folder where it is used, and only its public half is shown.

use super::Report;
use crate::output;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use splitmesh_node::folder::{self, Folder, KeyPlace, Secret};
use splitmesh_office as office;
use splitmesh_roster::{Identity, PublicKey};
use splitmesh_store::DiskKey;
use std::fs::File;
use std::io::{ErrorKind, IsTerminal};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub const UNLOCKED_RISK: &str = "the key that encrypts this office's mail lies beside it, in identity.key. That protects \
    a backup, and not a seized machine: whoever has the folder can read the mail and the roster, and act as this office";
pub const UNLOCKED_ADVICE: &str = "To keep a secret off this disk, use `splitmesh key lock`.";

const CHOICES: &str =
    "  --key-file FILE    each start reads a secret from FILE, which belongs on a stick or a network share
  --credential FILE  systemd passes the secret in FILE to the service, and can bind it to a TPM
  --passphrase       each start asks on a terminal, or with the package on the office's page
  --unlocked         a start needs nothing, and whoever takes this disk has the key (or SPLITMESH_UNLOCKED=1)";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key in a new folder, and print its public half. A repeat prints the same
    New {
        /// The folder to keep it in
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        lock: LockChoice,
    },
    /// Print the public half of a folder's key
    Show(Holder),
    /// Lock a folder's key, and with it an office's mail and roster, under a secret that is kept elsewhere
    #[command(mut_group("LockArgs", |group| group.required(true)))]
    Lock {
        #[command(flatten)]
        holder: Holder,
        #[command(flatten)]
        lock: LockArgs,
    },
    /// Keep a locked key in the clear again, so that a start needs no secret
    Unlock(Holder),
    /// Print the recovery key, with which a successor can open this office's backups
    Recovery(Holder),
    /// Take over the data folder of the office that this one succeeds
    Adopt {
        #[command(flatten)]
        holder: Holder,
        /// A file with the former key's recovery key
        #[arg(long, value_name = "FILE")]
        recovery_key: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Holder {
    /// A signer's, an office's or a relay's folder
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args, Default)]
#[group(multiple = false)]
pub struct LockArgs {
    /// Lock the key under a passphrase, which each start asks for
    #[arg(long)]
    passphrase: bool,
    /// Lock the key under the secret in this file on another disk, which each start reads. A missing file is made
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Lock the key under the secret in this file, which systemd will pass as the credential `splitmesh-key`. A missing file is made
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
}

/// A new office's or signer's key lies in the clear only if its maker says so.
#[derive(clap::Args)]
pub struct LockChoice {
    #[command(flatten)]
    lock: LockArgs,
    /// Keep the key in the clear, where whoever takes this disk can use it [env: SPLITMESH_UNLOCKED=1]
    // It then needs no secret. It is off, so that nobody gets that by accident. Give it where the machine cannot be
    // seized: journal/keys-locked-by-default.md.
    #[arg(long, conflicts_with = "LockArgs")]
    unlocked: bool,
}

impl LockChoice {
    /// For a command that is repeated. Its maker must not be left to think that the key has a lock which it lacks.
    pub fn key_made_earlier(&self, folder: &Folder) -> Result<PublicKey> {
        let (LockArgs { passphrase, key_file, credential }, dir) = (&self.lock, folder.path().display());
        let by_file = key_file.as_ref().map(std::path::absolute).transpose()?.map(KeyPlace::File);
        let asked = by_file
            .or(credential.as_ref().map(|_| KeyPlace::Credential))
            .or(passphrase.then_some(KeyPlace::Passphrase));
        ensure!(
            asked.is_none() || asked == folder.key_place()?,
            "{dir} has a key, which is never overwritten, and it is not locked in that way: use `splitmesh key lock`"
        );
        let identity =
            credential.as_ref().map_or_else(|| folder.identity(), |file| folder.unlock(Secret::from_file(file)?))?;
        remark!("splitmesh: {dir} has this key already, so nothing was made. A new key needs a new folder.");
        Ok(identity.public())
    }

    pub fn or_ask(self) -> Result<LockArgs> {
        let Self { lock, unlocked } = self;
        let may_be_unlocked = unlocked || std::env::var_os("SPLITMESH_UNLOCKED").is_some_and(|value| value == "1");
        if may_be_unlocked || lock.passphrase || lock.key_file.is_some() || lock.credential.is_some() {
            return Ok(lock);
        }
        let question = "whoever takes this key can use it, so choose how it is locked";
        ensure!(std::io::stdin().is_terminal(), "{question}, and add one of these:\n{CHOICES}");
        remark!("Whoever takes this key can use it. How is it to be locked?\n{CHOICES}");
        loop {
            std::io::Write::write_all(&mut std::io::stderr(), b"Type one of these: ")?;
            let mut answer = String::new();
            ensure!(std::io::stdin().read_line(&mut answer)? > 0, "no lock was chosen, so nothing was made");
            let (choice, file) = answer.trim().split_once(' ').unwrap_or((answer.trim(), ""));
            match (choice.trim_start_matches('-'), Some(file.trim()).filter(|it| !it.is_empty()).map(PathBuf::from)) {
                ("key-file", key_file @ Some(_)) => return Ok(LockArgs { key_file, ..lock }),
                ("credential", credential @ Some(_)) => return Ok(LockArgs { credential, ..lock }),
                ("passphrase", None) => return Ok(LockArgs { passphrase: true, ..lock }),
                ("unlocked", None) => return Ok(lock),
                _ => {}
            }
        }
    }
}

impl LockArgs {
    pub fn secret(&self, folder: &Folder) -> Result<Option<(KeyPlace, Secret)>> {
        let Some(path) = self.key_file.as_ref().or(self.credential.as_ref()) else {
            let is_locked = folder.key_place().is_ok_and(|place| place.is_some());
            ensure!(
                !(self.passphrase && is_locked && std::env::var_os("SPLITMESH_KEY_FILE").is_some()),
                "SPLITMESH_KEY_FILE would give the old secret as the new passphrase too: unset it, or run `key unlock` first"
            );
            return self.passphrase.then(|| Ok((KeyPlace::Passphrase, Secret::new_passphrase()?))).transpose();
        };
        let path = std::path::absolute(path)?;
        ensure!(
            !path.starts_with(std::path::absolute(folder.path())?),
            "a secret inside the folder would protect nothing"
        );
        // A credential's file only carries the secret to systemd, so memory is the right place for it.
        ensure!(
            self.credential.is_some() || path.try_exists()? || !would_be_lost_before(&path, folder)?,
            "{} would lie in memory, and a reboot would take the only secret: name a file on a stick or a network share",
            path.display()
        );
        let secret = secret_in(&path, folder)?;
        Ok(Some((if self.key_file.is_some() { KeyPlace::File(path) } else { KeyPlace::Credential }, secret)))
    }
}

/// Whether a new file would be on a file system in memory, other than one that the folder itself ends with.
fn would_be_lost_before(file: &Path, folder: &Folder) -> Result<bool> {
    const TMPFS: u32 = 0x0102_1994;
    const RAMFS: u32 = 0x8584_58f6;
    let folder = std::path::absolute(folder.path())?;
    let [place, folder] = [file, &folder].map(|path| path.ancestors().find(|it| it.exists()).unwrap_or(path));
    let is_memory = matches!(rustix::fs::statfs(place)?.f_type as u32, TMPFS | RAMFS);
    Ok(is_memory && place.metadata()?.dev() != folder.metadata()?.dev())
}

/// The secret is durable when this returns, since the key is about to depend on it.
fn secret_in(path: &Path, folder: &Folder) -> Result<Secret> {
    if !path.try_exists()? {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret)?;
        output::create_file(path, |file| Ok(std::io::Write::write_all(file, hex::encode(secret).as_bytes())?))?;
        // A stick's file system may have no owners, and then lets the service read it as it is.
        let _ = folder.give_to_owner(path);
    }
    let sync = || {
        let file = path.canonicalize()?;
        File::open(&file)?.sync_all()?;
        file.ancestors()
            .chain(path.ancestors())
            .skip(1)
            .filter_map(|it| File::open(it).ok())
            .for_each(|it| drop(it.sync_all()));
        splitmesh_durable::sync_name(&file)
    };
    match path.is_file().then(sync) {
        // A file system that cannot be written has nothing to sync.
        Some(Err(error))
            if error.kind() != ErrorKind::InvalidInput && error.kind() != ErrorKind::ReadOnlyFilesystem =>
        {
            Err(error).with_context(|| format!("cannot sync {}, so nothing was changed", path.display()))
        }
        _ => Secret::from_file(path),
    }
}

pub fn run(command: Command) -> Result<Report> {
    let done = |words: &str| Ok(Report::new(words, json!({})));
    match command {
        Command::New { dir, lock } if Folder::at(&dir).identity_path().exists() => {
            let folder = Folder::at(&dir);
            ensure!(!folder.settings_path().exists(), "{} has a node's key, which is never overwritten", dir.display());
            lock.key_made_earlier(&folder).map(report)
        }
        Command::New { dir, lock } => Ok(report(create_locked(&Folder::at(dir), &lock.or_ask()?)?)),
        Command::Show(Holder { dir }) => Ok(report(Folder::at(dir).identity()?.public())),
        Command::Lock { holder: Holder { dir }, lock } => {
            let folder = Folder::at(dir);
            folder.replace_identity(&folder.identity()?, lock.secret(&folder)?.as_ref())?;
            done(
                "Locked. Without that secret, only a recovery key or an earlier copy of identity.key opens this folder's mail.",
            )
        }
        Command::Unlock(Holder { dir }) => {
            let folder = Folder::at(dir);
            folder.replace_identity(&folder.identity()?, None)?;
            done("Unlocked. Whoever holds this folder can now use its key, and read its mail.")
        }
        Command::Recovery(Holder { dir }) => {
            let key = folder::encode_recovery_key(&DiskKey::of(&Folder::at(dir).identity()?));
            Ok(Report::new(&key, json!({ "recovery_key": key })))
        }
        Command::Adopt { holder: Holder { dir }, recovery_key } => {
            let lacking = office::adopt(&Folder::at(dir), &folder::read_recovery_key(&recovery_key)?)
                .context("cannot take over the data")?;
            if lacking > 0 {
                remark!("Only other members had {lacking} bodies, keys or drafts, which now read as damaged.");
            }
            remark!("{}", crate::manage::token::ALL_SUSPENDED);
            done("The data is now encrypted for this office's key alone. The office can be started.")
        }
    }
}

/// What a start on another machine, or as a service, needs besides the folder.
pub fn start_advice(place: &KeyPlace) -> String {
    match place {
        KeyPlace::Passphrase => {
            "Each start asks for the key's passphrase: the package's service does so on its page.".into()
        }
        KeyPlace::File(path) => format!("Each start reads the key's secret from {}.", path.display()),
        KeyPlace::Credential => {
            "Each start needs the key's secret as the systemd credential `splitmesh-key`: see encryption.md.".into()
        }
    }
}

pub fn create(folder: &Folder) -> Result<PublicKey> {
    create_locked(folder, &LockArgs::default())
}

pub fn create_locked(folder: &Folder, lock: &LockArgs) -> Result<PublicKey> {
    let identity = Identity::generate()?;
    folder.create_locked_identity(&identity, lock.secret(folder)?.as_ref())?;
    Ok(identity.public())
}

pub fn report(key: PublicKey) -> Report {
    Report::new(key.to_string(), json!({ "key": key.to_string() }))
}
