//! Where the delegate or an operator signs: a folder with its key and its copy of the roster.

use super::{Report, files, roster};
use crate::client::Client;
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Error, Identity, PublicKey, Roster, Signer, Update, file};
use std::fs::File;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct SignatoryArgs {
    /// The folder with the signing key
    #[arg(long)]
    dir: PathBuf,
    /// Catch up from the office that runs in this folder, and publish through it
    #[arg(long, value_name = "DIR")]
    office: Option<PathBuf>,
    /// Also write the new roster to this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub struct Signatory {
    pub identity: Identity,
    pub roster: Roster,
    pub signer: Signer,
    args: SignatoryArgs,
    /// Two commands at once would sign two lists with one version.
    _turn: File,
}

impl Signatory {
    pub fn open(args: SignatoryArgs) -> Result<Self> {
        let (folder, dir) = (Folder::at(&args.dir), args.dir.display());
        let identity = folder.identity()?;
        ensure!(!folder.settings_path().exists(), "{dir} is a node's folder: --dir needs the one with the signing key");
        let turn = File::open(&args.dir)?;
        turn.lock().with_context(|| format!("cannot lock {dir}"))?;

        let mut roster = files::held_by(&folder)?;
        if let Some(office) = &args.office {
            Client::open(office)?.get::<serde_json::Value>("status", &[])?;
            roster = caught_up(roster, Folder::at(office).roster()?, identity.public())?;
        }
        if let Some(out) = &args.out {
            files::check_replaceable(out, &roster)?;
        }
        let signer = roster.signer_with(identity.public()).with_context(|| {
            format!("the key in {dir} signs nothing: its roster is older than its appointment, or it was retired")
        })?;
        Ok(Self { identity, roster, signer, args, _turn: turn })
    }

    /// Makes what was signed durable. Only then may it leave, or a crash could lead to its version being signed twice.
    pub fn record(&mut self, signed: Result<Vec<Update>, Error>) -> Result<()> {
        let updates = match signed {
            Err(Error::NeedsReissue(_)) => bail!("this key is new, so `reissue` its list first"),
            Err(Error::Gap(_)) => bail!(
                "this folder lacks updates that its key signed: take in a running node's roster, and if that does not \
                 help, have the root rotate the key"
            ),
            signed => signed?,
        };
        self.roster.apply_all(&updates)?;
        Ok(Folder::at(&self.args.dir).roster_file()?.save(&self.roster)?)
    }

    /// Sends the roster wherever the arguments ask, and says so.
    pub fn hand_out(self, mut report: Report) -> Result<Report> {
        let kept = || "the change is signed and kept, but not passed on; run the same command again";
        if let Some(out) = &self.args.out {
            file::save(out, &self.roster).with_context(kept)?;
            report.lines.push(format!("Wrote the roster to {}.", out.display()));
        }
        let office = self.args.office.as_ref();
        let published = office.map(|office| roster::publish(office, &self.roster)).transpose().with_context(kept)?;
        report.json["published"] = json!(published == Some(true));
        let without_office = "Not published yet: it spreads once a node with this roster runs.";
        report.lines.push(published.map_or(without_office, roster::publication).into());
        Ok(report)
    }

    pub fn reissue(mut self, as_in: Option<&Path>) -> Result<Report> {
        let good = as_in.map_or_else(|| Ok(self.roster.clone()), files::read)?;
        self.record(self.roster.reissue(&self.identity, &good))?;
        self.hand_out(Report::new("Signed the whole list again.", json!({})))
    }
}

/// Takes only what the versions call for, so that a fork in another signer's list cannot block this one's work.
fn caught_up(own: Roster, office: Roster, key: PublicKey) -> Result<Roster> {
    ensure!(own.network() == office.network(), "that office belongs to another network");
    // A roster that knows of a rotation takes no more of the old key's entries, and the office's are the later ones.
    let is_new_key = own.signer_with(key).is_some_and(|signer| own.awaits_reissue(signer));
    let (mut base, other) = if is_new_key { (office, own) } else { (own, office) };
    base.apply_all(&other.updates_since(&base.versions()))?;
    Ok(base)
}
