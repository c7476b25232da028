//! Giving the delegate or an operator a new key: the draft, and the new key's taking over.

use super::differences::{self, member_name, signer_name};
use super::draft::Draft;
use super::listed::Listed;
use super::signatory::{Signatory, SignatoryArgs};
use super::{Report, files};
use crate::output::some_of;
use anyhow::{Result, ensure};
use serde_json::json;
use splitmesh_roster::{Choice, Grant, PublicKey, Roster, Signer, Undoing};
use std::collections::BTreeSet;
use std::path::PathBuf;

/// An old key that is still signing can keep a take-over from ever closing.
const MOST_ROUNDS: usize = 3;

#[derive(clap::Args)]
pub struct TheftArgs {
    /// The old key was stolen, after this roster was made. What it has given since is dropped, and what it has voided stays void
    #[arg(long, value_name = "FILE", requires = "key")]
    stolen_since: Option<PathBuf>,
    /// An office or relay that the thief voided, and nobody else. Give it once for each
    #[arg(long, value_name = "NAME", requires = "key")]
    bring_back: Vec<String>,
    /// Have the list exactly as in that roster, and drop all that the old key has signed since, revocations too
    // It is off, since it undoes honest revocations too. Give it if a thief has revoked too many to name, or flooded
    // the roster: journal/bugs/signing-10-retired-key-revokes.md.
    #[arg(long, requires = "stolen_since", conflicts_with = "bring_back")]
    bring_back_all: bool,
    /// One that stays void all the same. Give it once for each
    #[arg(long, value_name = "NAME", requires = "bring_back_all")]
    except: Vec<String>,
}

impl TheftArgs {
    pub fn is_given(&self) -> bool {
        self.stolen_since.is_some() || !self.bring_back.is_empty()
    }

    /// Drafts the new key. Returns what its drafter should know beyond the review.
    pub fn rotate(&self, draft: &mut Draft, signer: Signer, key: PublicKey) -> Result<Vec<String>> {
        let trusted = self.stolen_since.as_deref().map(files::read).transpose()?;
        let named = if self.bring_back_all { &self.except } else { &self.bring_back };
        draft.rotate(
            signer,
            key,
            Undoing { stolen_since: trusted.as_ref(), named, is_all_but_named: self.bring_back_all },
        )?;
        let (Some(trusted), Some(pinned)) = (trusted, draft.preview()?) else { return Ok(Vec::new()) };
        let differences = differences::between(&trusted, &pinned, signer);
        let notes = [
            ("were voided or changed since that roster, and stay void", differences.lost),
            ("lose their roles", differences.altered),
        ];
        let note = |(what, names): (&str, Vec<String>)| {
            let advice = "If the thief did that, draft this again with `--bring-back NAME` for each";
            (!names.is_empty()).then(|| format!("These {what}: {}. {advice}.", names.join(", ")))
        };
        Ok(notes.into_iter().filter_map(note).collect())
    }
}

#[derive(clap::Args)]
pub struct TakeOverArgs {
    #[command(flatten)]
    pub signatory: SignatoryArgs,
    #[command(flatten)]
    pub terms: TakeOver,
}

#[derive(clap::Args)]
pub struct TakeOver {
    /// Adopt what the old key has granted to this office or relay, by name or key, as a run without this lists it. Give it once for each
    #[arg(long, value_name = "NAME")]
    adopt: Vec<String>,
    /// Adopt all that it has granted. Read the list first: it may have signed any of that after its retirement
    // It saves naming each. It is off, since a thief's grant would be adopted too:
    // journal/bugs/open-handover-trusts-too-much.md.
    #[arg(long, conflicts_with_all = ["adopt", "drop_rest"])]
    adopt_all: bool,
    /// Close the handover without its other grants, which are then gone for good
    // It is off, since an honest grant would be lost. Give it once those are adopted:
    // journal/bugs/open-handover-trusts-too-much.md.
    #[arg(long, requires = "office")]
    drop_rest: bool,
    /// An office or relay that a thief of the old key has voided since the root's draft. Give it once for each
    #[arg(long, value_name = "NAME", requires = "office")]
    bring_back: Vec<String>,
    /// Only so that it can be refused with advice.
    #[arg(long, hide = true)]
    as_in: Option<PathBuf>,
}

impl TakeOver {
    fn chosen(&self, mut grants: Vec<Grant>) -> Result<Vec<Grant>> {
        let is_named = |grant: &Grant, name: &String| grant.name == *name || grant.key.to_string() == *name;
        for name in &self.adopt {
            let places: BTreeSet<_> = grants.iter().filter(|it| is_named(it, name)).map(|it| it.place).collect();
            ensure!(
                places.len() == 1,
                "nothing was signed. {name:?} names no office or relay with a grant that waits, or several: run this \
                 without `--adopt` for the list"
            );
        }
        grants.retain(|grant| self.adopt_all || self.adopt.iter().any(|name| is_named(grant, name)));
        Ok(grants)
    }

    pub fn run(&self, mut signatory: Signatory) -> Result<Report> {
        ensure!(
            self.as_in.is_none(),
            "nothing was signed. After a theft it is now the root that disowns the old key: draft the rotation with \
             `--stolen-since FILE`"
        );
        let (signer, mut adopted) = (signatory.signer, Vec::new());
        // Chosen once, so that nothing is adopted that arrives while this runs.
        let chosen = self.chosen(signatory.roster.grants(signer, &self.bring_back)?)?;
        let listed = Listed::open(signatory.dir())?;
        listed.check(&chosen)?;
        let choice = Choice { adopted: &chosen, drops_rest: self.drop_rest, bring_back: &self.bring_back };
        let (mut is_shown, mut rest, mut dropped) = (false, Vec::new(), BTreeSet::new());
        for _ in 0..=MOST_ROUNDS {
            let before = signatory.roster.unadopted(signer);
            rest = signatory.roster.grants(signer, &self.bring_back)?;
            rest.retain(|grant| !chosen.contains(grant));
            if self.drop_rest {
                dropped.extend(rest.drain(..));
            }
            let adoptions = signatory.roster.sign_adoptions(&signatory.identity, choice)?;
            if is_shown && adoptions.is_empty() {
                if !rest.is_empty() {
                    break;
                }
                signatory.record(signatory.roster.sign_closing(&signatory.identity, choice))?;
            }
            signatory.record(Ok(adoptions))?;
            let left = signatory.roster.unadopted(signer);
            let is_open = signatory.roster.awaits_take_over(signer);
            let taken = before.difference(&left).filter(|_| is_open);
            adopted.extend(taken.map(|member| member_name(&signatory.roster, *member)));
            // A change that the old key had published is then in this roster.
            is_shown = is_open && signatory.level_with_a_quorum()?;
            if !is_shown {
                break;
            }
        }
        let only_lists = self.adopt.is_empty() && !self.adopt_all;
        // Whoever adopts in several runs does not read the rest again each time.
        if only_lists || listed.is_absent() && !rest.is_empty() {
            listed.replace(&rest)?;
        }
        let is_closed = !signatory.roster.awaits_take_over(signer);
        let outcome = match is_closed {
            true => "What the old key signs counts no more.",
            false if !rest.is_empty() => "The handover is NOT closed, and the old key can still take away.",
            false => {
                "The old key can still take away, until this is run with an `--office` that a quorum of relays answers."
            }
        };
        let mut report = Report::new(outcome, json!({ "changed": adopted, "closed": is_closed }));
        if !adopted.is_empty() {
            report.lines.push(format!("Settled its changes since the root's draft, to {}.", some_of(&adopted)));
        }
        list(&mut report, "adopted", "Adopted these grants:", &chosen);
        let heading = match is_closed {
            true => "Dropped these for good. Sign any honest one again with this key:",
            false => "These are not adopted, and are gone for good once the handover is closed:",
        };
        list(&mut report, "dropped", heading, &Vec::from_iter(dropped));
        list(
            &mut report,
            "waiting",
            "It has granted these, perhaps after its retirement. They are NOT adopted:",
            &rest,
        );
        if !rest.is_empty() {
            let advice = "Check each key with its holder. Then run this again with `--adopt NAME` for each honest one, or \
                          `--adopt-all`. `--drop-rest` closes the handover without the others.";
            report.lines.push(advice.into());
        }
        report.lines.extend(ignored_bans(&signatory.roster).filter(|_| signer == Signer::Delegate));
        signatory.hand_out(report)
    }
}

/// A ban that the old key has lifted may have made room for a later one.
fn ignored_bans(roster: &Roster) -> Option<String> {
    let banned = roster.banned();
    let ignored = roster.listed_bans().filter(|(slot, _)| !banned.contains(slot));
    let names = Vec::from_iter(ignored.filter_map(|(slot, _)| Some(roster.relay(slot)?.name.clone())));
    (!names.is_empty()).then(|| format!("Offices ignore these bans, which are past the limit: {}.", some_of(&names)))
}

fn list(report: &mut Report, field: &str, heading: &str, grants: &[Grant]) {
    report.json[field] =
        grants.iter().map(|it| json!({ "name": it.name, "key": it.key.to_string(), "what": it.what })).collect();
    report.lines.extend((!grants.is_empty()).then(|| heading.into()));
    report.lines.extend(grants.iter().map(|it| format!("  {:?}, key {}: {}", it.name, it.key, it.what)));
}

/// One for each signer whose handover is not closed.
pub fn open_handovers(roster: &Roster) -> Vec<String> {
    let signers = roster.charter().operators().map(|(id, _)| Signer::Operator(id)).chain([Signer::Delegate]);
    let warning = |signer| {
        let names: Vec<_> = roster.unadopted(signer).into_iter().map(|it| member_name(roster, it)).collect();
        let waiting = if names.is_empty() { String::new() } else { format!(". It has changed {}", some_of(&names)) };
        let name = signer_name(roster, signer);
        format!("{name} has a new key, which has yet to `take-over`. Until then the old key can still revoke{waiting}")
    };
    signers.filter(|signer| roster.awaits_take_over(*signer)).map(warning).collect()
}
