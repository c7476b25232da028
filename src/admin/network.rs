//! `splitmesh network`: drafting the next charter. Drafting needs no key, and signing needs no network.

use super::draft::Draft;
use super::rotation::TheftArgs;
use super::{Report, operator_named, review, root};
use anyhow::{Context, Result, ensure};
use splitmesh_flow::{Policy, SharingKind};
use splitmesh_roster::names::Twins;
use splitmesh_roster::{Charter, OperatorEntry, PublicKey, Roots, Signer};
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Draft a new network
    Create {
        /// The new roster file
        file: PathBuf,
        /// What people call the network
        #[arg(long)]
        name: String,
        #[command(flatten)]
        roots: RootArgs,
        /// The public key that will enrol and revoke offices
        #[arg(long, value_name = "KEY")]
        delegate: PublicKey,
    },
    #[command(flatten)]
    Edit(Edit),
    /// Show what the draft changes, and who would lose a safe plan
    Review {
        /// The roster file with the draft
        file: PathBuf,
    },
    /// Review the draft, and add a root's signature
    Sign(root::Args),
}

#[derive(clap::Args)]
pub struct RootArgs {
    /// A root's public key. Repeat it for each root
    #[arg(long = "root", value_name = "KEY", required = true)]
    keys: Vec<PublicKey>,
    /// How many roots must sign each change
    #[arg(long, default_value_t = 1)]
    quorum: u8,
}

#[derive(clap::Args)]
pub struct Target {
    /// A roster file, from `network create` or `roster export`. The draft is kept in it
    file: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum Edit {
    /// Draft a new operator
    AddOperator {
        #[command(flatten)]
        target: Target,
        name: String,
        /// The public key that will sign its relays
        #[arg(long)]
        key: PublicKey,
        /// How many relays it may have at once. This can rise later, but never fall
        #[arg(long)]
        slots: u16,
        /// A host:port that will always lead to one of its relays. Can be repeated
        #[arg(long = "seed", value_name = "ADDRESS")]
        seeds: Vec<String>,
    },
    /// Draft a new key, more slots or other seeds for an operator
    ChangeOperator {
        #[command(flatten)]
        target: Target,
        name: String,
        #[command(flatten)]
        change: OperatorChange,
        #[command(flatten)]
        theft: TheftArgs,
    },
    /// Draft that two operators have one owner, and so count as one
    SameOwner {
        #[command(flatten)]
        target: Target,
        first: String,
        second: String,
    },
    /// Draft the removal of an operator and all its relays, for good
    RemoveOperator {
        #[command(flatten)]
        target: Target,
        name: String,
    },
    /// Draft a new set of roots. The old ones sign this last change
    RotateRoot {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        roots: RootArgs,
    },
    /// Draft a new delegate key
    RotateDelegate {
        #[command(flatten)]
        target: Target,
        /// Its public half
        #[arg(long)]
        key: PublicKey,
        #[command(flatten)]
        theft: TheftArgs,
    },
    /// Draft how many relays may collude with one whole operator, and how mail is shared. A new network has 20 spies,
    /// 6 jammers and full shares
    SetPolicy {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        change: PolicyChange,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct PolicyChange {
    /// Relays that pool what they see
    #[arg(long)]
    spies: Option<u16>,
    /// Relays that also drop, alter and forge
    #[arg(long)]
    jammers: Option<u16>,
    /// Short shares take fewer bytes and less time, but their secrecy rests on a cipher too
    #[arg(long, value_name = "full|short")]
    sharing: Option<SharingKind>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct OperatorChange {
    /// The public key that will sign its relays from now on
    #[arg(long)]
    key: Option<PublicKey>,
    /// How many relays it may have at once
    #[arg(long)]
    slots: Option<u16>,
    /// Replaces all its seeds. Can be repeated
    #[arg(long = "seed", value_name = "ADDRESS")]
    seeds: Vec<String>,
}

pub fn run(command: Command) -> Result<Report> {
    match command {
        Command::Create { file, name, roots, delegate } => {
            let charter = Charter::first(name, roots.into(), Policy::default(), delegate);
            ensure!(charter.sharing() == SharingKind::Full, "only `set-policy` may give a name that ending");
            if !file.exists() {
                return keep(&Draft::first(charter), &file);
            }
            let founders = |it: &Charter| (it.name().to_owned(), it.roots.clone(), it.delegate.key);
            let draft = Draft::open(&file).ok().filter(|draft| founders(&draft.proposal.charter) == founders(&charter));
            let draft = draft.with_context(|| format!("{} already exists, and is not overwritten", file.display()))?;
            Ok(unchanged(&draft, &file))
        }
        Command::Edit(edit) => edit.run(),
        Command::Review { file } => Ok(review::review(&Draft::open(&file)?)),
        Command::Sign(args) => root::sign(&args),
    }
}

impl From<RootArgs> for Roots {
    fn from(RootArgs { keys, quorum }: RootArgs) -> Self {
        Self { keys, quorum }
    }
}

impl Edit {
    fn run(self) -> Result<Report> {
        match self {
            Self::AddOperator { target, name, key, slots, seeds } => target.edit(|charter| {
                let is_same =
                    |it: &OperatorEntry| (&it.name, it.signer.key, it.slots, &it.seeds) == (&name, key, slots, &seeds);
                if charter.operators.iter().any(|it| is_same(it) && !it.removed) {
                    return Ok(());
                }
                let mut twins = Twins::default();
                charter.operators.iter().for_each(|operator| _ = twins.add(&operator.name, operator.name.clone()));
                if let Some(twin) = twins.add(&name, name.clone()) {
                    anyhow::bail!("there is already an operator named {twin:?}, and {name:?} reads the same");
                }
                charter.add_operator(name, key, slots, seeds);
                Ok(())
            }),
            Self::ChangeOperator { target, name, change, theft } => {
                target.redraft(|draft| change.apply(draft, &name, &theft))
            }
            Self::SameOwner { target, first, second } => target.edit(|charter| {
                Ok(charter.merge_owners(operator_named(charter, &first)?, operator_named(charter, &second)?)?)
            }),
            Self::RemoveOperator { target, name } => target.edit(|charter| {
                operator_mut(charter, &name)?.removed = true;
                Ok(())
            }),
            Self::RotateRoot { target, roots } => target.edit(|charter| {
                charter.roots = roots.into();
                Ok(())
            }),
            Self::RotateDelegate { target, key, theft } => {
                target.redraft(|draft| theft.rotate(draft, Signer::Delegate, key))
            }
            Self::SetPolicy { target, change: PolicyChange { spies, jammers, sharing } } => target.edit(|charter| {
                let was = charter.policy;
                charter.policy = Policy { spies: spies.unwrap_or(was.spies), jammers: jammers.unwrap_or(was.jammers) };
                sharing.into_iter().for_each(|kind| charter.set_sharing(kind));
                Ok(())
            }),
        }
    }
}

impl OperatorChange {
    fn apply(self, draft: &mut Draft, name: &str, theft: &TheftArgs) -> Result<Vec<String>> {
        let signer = Signer::Operator(operator_named(&draft.proposal.charter, name)?);
        let present = draft.previous().and_then(|charter| charter.signing_key(signer)).map(|present| present.key);
        let new_key = self.key.filter(|key| Some(*key) != present || theft.is_given());
        let notes = new_key.map(|key| theft.rotate(draft, signer, key)).transpose()?;
        let operator = operator_mut(&mut draft.proposal.charter, name)?;
        operator.slots = self.slots.unwrap_or(operator.slots);
        if !self.seeds.is_empty() {
            operator.seeds = self.seeds;
        }
        Ok(notes.unwrap_or_default())
    }
}

fn operator_mut<'a>(charter: &'a mut Charter, name: &str) -> Result<&'a mut OperatorEntry> {
    let id = operator_named(charter, name)?;
    Ok(&mut charter.operators[usize::from(id.0)])
}

impl Target {
    fn edit(&self, change: impl FnOnce(&mut Charter) -> Result<()>) -> Result<Report> {
        let draft = Draft::open(&self.file)?;
        let mut charter = draft.proposal.charter.clone();
        change(&mut charter)?;
        if charter == draft.proposal.charter {
            return Ok(unchanged(&draft, &self.file));
        }
        self.redraft(|draft| {
            draft.proposal.charter = charter;
            Ok(Vec::new())
        })
    }

    /// `change` returns notes for the report.
    fn redraft(&self, change: impl FnOnce(&mut Draft) -> Result<Vec<String>>) -> Result<Report> {
        let mut draft = Draft::open(&self.file)?;
        let is_unsigned = draft.proposal.signers(draft.roots()).is_empty();
        ensure!(is_unsigned, "a root has signed this draft: gather the other signatures, or start from a new export");
        let notes = change(&mut draft)?;
        let mut report = keep(&draft, &self.file)?;
        report.json["notes"] = serde_json::json!(notes);
        report.lines.extend(notes);
        Ok(report)
    }
}

/// The file is left as it is, since one that is signed would otherwise gain an empty draft.
fn unchanged(draft: &Draft, file: &Path) -> Report {
    let mut report = review::review(draft);
    report.json["notes"] = serde_json::json!([]);
    report.lines.push(format!("{} says so already, and nothing was changed.", file.display()));
    report
}

fn keep(draft: &Draft, file: &Path) -> Result<Report> {
    draft.save(file)?;
    let mut report = review::review(draft);
    report.lines.push(format!("To sign it: splitmesh network sign {} --dir ROOT", file.display()));
    Ok(report)
}
