//! Where the delegate or an operator signs: a folder with its key and its copy of the roster.

use super::publishing::{Publisher, VOID_OFFICE, publication};
use super::{Report, files};
use crate::output::{count, some_of};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Applied, Error, Identity, Reissue, Reissued, Roster, Signer, Update, file};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;

const BASIS: &str = "reissued-as-in";

/// What the key's last reissues rested on, if they had `--as-in`. Otherwise the file is empty.
#[derive(serde::Serialize, serde::Deserialize)]
struct Basis {
    /// Its digest.
    roster: u64,
    brought_back: BTreeSet<String>,
}

impl Basis {
    fn new(roster: &Roster) -> Self {
        Self { roster: roster.digest(), brought_back: BTreeSet::new() }
    }
}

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

#[derive(clap::Args)]
pub struct ReissueArgs {
    #[command(flatten)]
    pub signatory: SignatoryArgs,
    #[command(flatten)]
    pub earlier: EarlierList,
}

#[derive(clap::Args)]
pub struct EarlierList {
    /// Take the list from this roster, made before the old key was stolen. Keys that were enrolled or voided since are void
    #[arg(long, value_name = "FILE")]
    as_in: Option<PathBuf>,
    /// An office or relay of that roster whose key was voided since, by the thief. Give it once for each
    #[arg(long, value_name = "NAME", requires = "as_in")]
    bring_back: Vec<String>,
    /// Where no office can be used: a node's folder or roster file, with the old key's latest changes
    #[arg(long, value_name = "SOURCE", conflicts_with = "office")]
    catch_up: Option<PathBuf>,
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
    /// Refuses a folder whose list has forked from the office's, since one more change could hide that.
    pub fn open(args: SignatoryArgs) -> Result<Self> {
        let signatory = Self::open_to_reissue(args)?;
        signatory.unpublished()?;
        Ok(signatory)
    }

    pub fn open_to_reissue(args: SignatoryArgs) -> Result<Self> {
        let (folder, dir) = (Folder::at(&args.dir), args.dir.display());
        let identity = folder.identity()?;
        ensure!(!folder.settings_path().exists(), "{dir} is a node's folder: --dir needs the one with the signing key");
        let turn = File::open(&args.dir)?;
        turn.lock().with_context(|| format!("cannot lock {dir}"))?;

        let mut roster = files::held_by(&folder)?;
        if let Some(office) = &args.office {
            let office = Publisher::open(office)?.roster()?;
            ensure!(roster.network() == office.network(), "that office belongs to another network");
            files::take_in(&mut roster, &office, &[Signer::Root])?;
        }
        if let Some(out) = &args.out {
            files::check_replaceable(out, &roster)?;
        }
        let signer = roster.signer_with(identity.public()).with_context(|| {
            format!("the key in {dir} signs nothing: its roster is older than its appointment, or it was retired")
        })?;
        Ok(Self { identity, roster, signer, args, _turn: turn })
    }

    /// Whether this key has signed anything that the office lacks.
    fn unpublished(&self) -> Result<bool> {
        let Some(office) = &self.args.office else { return Ok(false) };
        let lacking = files::take_in(&mut Publisher::open(office)?.roster()?, &self.roster, &[self.signer]).context(
            "that office refuses what this folder has signed. If the folder was put back from a backup, and no later \
             roster has left it, delete its file `roster` and `roster update` it from the office",
        )?;
        Ok(lacking.iter().any(|update| update.signer() == self.signer))
    }

    /// For a command that takes a name away. If it was cut off after signing, its repeat finds that name no more.
    pub fn publish_earlier_changes(&self) -> Result<()> {
        if let (Some(office), true) = (&self.args.office, self.unpublished()?) {
            let is_published = Publisher::open(office)?.publish(&self.roster, &[self.signer])?;
            eprintln!("splitmesh: this key had signed changes that the office lacked. {}", publication(is_published));
        }
        Ok(())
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
        let kept = || {
            let dir = self.args.dir.display();
            format!(
                "the change is signed and kept, but not passed on: run `splitmesh roster update --dir OFFICE {dir}`"
            )
        };
        if let Some(out) = &self.args.out {
            file::save(out, &self.roster).with_context(kept)?;
            report.lines.push(format!("Wrote the roster to {}.", out.display()));
        }
        report.json["published"] = json!(false);
        let Some(office) = &self.args.office else {
            report.lines.push("Not published yet: it spreads once a node with this roster runs.".into());
            return Ok(report);
        };
        let is_shown = Publisher::open(office)?.publish(&self.roster, &[self.signer]).with_context(kept)?;
        let mut held = Publisher::open(office)?.roster()?;
        let own = self.roster.updates_since(&Default::default());
        let is_held = own.iter().filter(|update| update.signer() == self.signer).all(|update| {
            // What the key before it signed may have been overtaken.
            self.roster.is_late(update) || held.apply(update).is_ok_and(|applied| applied == Applied::Known)
        });
        let is_published = is_shown && is_held;
        ensure!(
            is_published || held.signer_with(self.identity.public()).is_some(),
            "the change is not published, since this key was retired meanwhile: make it again with the new key"
        );
        report.json["published"] = json!(is_published);
        report.lines.push(match held.member(&Folder::at(office).identity()?.public()) {
            Some(_) => publication(is_published).into(),
            None => "That office's key is void, so no relay tells it whether this is published. To make sure, run the \
                     command again with another office."
                .into(),
        });
        Ok(report)
    }

    pub fn reissue(mut self, earlier: &EarlierList) -> Result<Report> {
        let as_in = earlier.as_in.as_deref().map(files::read).transpose()?;
        let mut office = earlier.catch_up.as_deref().map(files::read).transpose()?;
        let (mut is_checked, mut before) = (false, office.clone().unwrap_or_else(|| self.roster.clone()));
        if let Some(dir) = &self.args.office {
            let publisher = Publisher::open(dir)?;
            // Once the relays have the charter, the old key's list can grow no more.
            is_checked = publisher.publish(&self.roster.charters_alone(), &[Signer::Root])?;
            ensure!(
                !publisher.is_void()?,
                "nothing was signed. {VOID_OFFICE}. Without an office, reissue with `--catch-up` and that relay's folder"
            );
            before = publisher.roster()?;
            office = Some(if is_checked { before.clone() } else { publisher.roster_with_late_updates()? });
        }
        let (mut basis, basis_path) = (as_in.as_ref().map(Basis::new), self.args.dir.join(BASIS));
        let note = fs::read(&basis_path).ok();
        ensure!(
            as_in.is_none() || note.is_some() || self.roster.awaits_reissue(self.signer),
            "nothing was signed. This key has signed the list before, and its folder lacks the file `{BASIS}`, which tells \
             its own work from a thief's. If the folder was restored, put that file back. Or run `reissue` without \
             `--as-in` first: the next with it then voids all that was enrolled since that roster, also by this key"
        );
        // With none of the old key's entries about, a plain reissue signs only what the last one left.
        let has_old_entries = office.iter().chain([&self.roster]).any(|roster| roster.awaits_reissue(self.signer));
        let keeps_basis = as_in.is_none() && note.is_some() && !has_old_entries;
        let last = note.and_then(|json| serde_json::from_slice::<Basis>(&json).ok());
        let last = last.filter(|last| basis.as_ref().is_some_and(|basis| basis.roster == last.roster));
        let is_repeat = last.is_some();
        basis = last.or(basis);
        let named_before = Vec::from_iter(basis.iter().flat_map(|basis| basis.brought_back.clone()));
        basis.iter_mut().for_each(|basis| basis.brought_back.extend(earlier.bring_back.clone()));
        let bring_back = &Vec::from_iter(basis.iter().flat_map(|basis| basis.brought_back.clone()));
        let (as_in, office) = (as_in.as_ref(), office.as_ref());
        let terms = Reissue { as_in, bring_back, is_repeat, named_before: &named_before, office, is_checked };
        let reissued = self.roster.reissue(&self.identity, terms);
        let Reissued { left_void, lost_roles, duplicates, .. } = reissued.as_ref().cloned().unwrap_or_default();
        if reissued.is_ok() && !is_repeat && !keeps_basis {
            splitmesh_durable::replace(&basis_path, Access::Private, b"")?;
        }
        self.record(reissued.map(|reissued| reissued.updates))?;
        if let Some(basis) = basis {
            splitmesh_durable::replace(&basis_path, Access::Private, &serde_json::to_vec(&basis)?)?;
        }

        let changed = changed_names(&before, &self.roster, self.signer);
        let mut report = Report::new(
            "Signed the whole list again.",
            json!({ "changed": changed, "left_void": left_void, "lost_roles": lost_roles }),
        );
        if !changed.is_empty() {
            report.lines.push(format!("That changes {}: {}.", count(changed.len(), "name"), some_of(&changed)));
        }
        if !duplicates.is_empty() {
            report.lines.push(format!(
                "Two keys had enrolled each of these. It keeps its first id, and any key that either voided is void: {}.",
                duplicates.join(", ")
            ));
        }
        if !left_void.is_empty() {
            report.lines.push(format!(
                "Keys of these were voided after that roster was made, and stay void: {}. For each that the thief voided, \
                 run this again with `--bring-back NAME`. One that was brought back before needs a roster from after that.",
                left_void.join(", ")
            ));
        }
        if !lost_roles.is_empty() {
            report.lines.push(format!(
                "These have lost a role or their mailbox since that roster was made: {}. If the thief took it, give it again with \
                 `delegate observer` or `delegate mailbox`.",
                lost_roles.join(", ")
            ));
        }
        self.hand_out(report)
    }
}

/// The names in the signer's list that stand for another key in force than before, or for none.
fn changed_names(before: &Roster, after: &Roster, signer: Signer) -> Vec<String> {
    let in_force = |roster: &Roster| -> BTreeSet<_> {
        let offices = roster.offices().filter(|(_, office)| signer == Signer::Delegate && !office.revoked);
        let relays = roster.relays().filter(|(slot, _)| signer == Signer::Operator(slot.operator));
        let offices = offices.map(|(_, office)| (office.name.clone(), office.key));
        offices.chain(relays.map(|(_, relay)| (relay.name.clone(), relay.key))).collect()
    };
    let names: BTreeSet<_> = (&in_force(before) ^ &in_force(after)).into_iter().map(|(name, _)| name).collect();
    names.into_iter().collect()
}
