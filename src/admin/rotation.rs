//! Giving the delegate or an operator a new key: the draft, and the new key's taking over.

use super::differences::{self, member_name, signer_name};
use super::draft::Draft;
use super::signatory::{Signatory, SignatoryArgs};
use super::{Report, files};
use crate::output::some_of;
use anyhow::{Result, ensure};
use serde_json::json;
use splitmesh_roster::{PublicKey, Roster, Signer, Undoing};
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
    /// An office or relay that a thief of the old key has voided since the root's draft. Give it once for each
    #[arg(long, value_name = "NAME", requires = "office")]
    bring_back: Vec<String>,
    /// Only so that it can be refused with advice.
    #[arg(long, hide = true)]
    as_in: Option<PathBuf>,
}

impl TakeOver {
    pub fn run(&self, mut signatory: Signatory) -> Result<Report> {
        ensure!(
            self.as_in.is_none(),
            "nothing was signed. After a theft it is now the root that disowns the old key: draft the rotation with \
             `--stolen-since FILE`"
        );
        let (signer, mut adopted) = (signatory.signer, Vec::new());
        let mut is_shown = false;
        for _ in 0..=MOST_ROUNDS {
            let before = signatory.roster.unadopted(signer);
            let adoptions = signatory.roster.sign_adoptions(&signatory.identity, &self.bring_back)?;
            if is_shown && adoptions.is_empty() {
                signatory.record(signatory.roster.sign_closing(&signatory.identity, &self.bring_back))?;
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
        let is_closed = !signatory.roster.awaits_take_over(signer);
        let outcome = match is_closed {
            true => "What the old key signs counts no more.",
            false => {
                "The old key can still take away, until this is run with an `--office` that a quorum of relays answers."
            }
        };
        let mut report = Report::new(outcome, json!({ "changed": adopted, "closed": is_closed }));
        if !adopted.is_empty() {
            report.lines.push(format!("Adopted its changes since the root's draft, to {}.", some_of(&adopted)));
        }
        signatory.hand_out(report)
    }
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
