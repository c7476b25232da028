//! Where the delegate or an operator signs: a folder with its key and its copy of the roster.

use super::publishing::Publisher;
use super::{Report, files};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_api::Status;
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Error, Identity, OfficeEntry, OfficeId, Roster, Signer, TermTag, Update, file};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

#[derive(Clone, clap::Args)]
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

impl SignatoryArgs {
    pub fn at(dir: &Path) -> Self {
        Self::through(dir, None)
    }

    pub fn through(dir: &Path, office: Option<PathBuf>) -> Self {
        Self { dir: dir.into(), office, out: None }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }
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

        let mut roster = folder.roster()?;
        if let Some(office) = &args.office {
            let office = Publisher::open(office)?.roster()?;
            ensure!(roster.network() == office.network(), "that office belongs to another network");
            files::take_in_for_signer(&mut roster, &office, &[Signer::Root], identity.public())?;
            files::refuse_new_disputes(&office, &roster)?;
        }
        if let Some(out) = &args.out {
            files::check_replaceable(out, &roster)?;
        }
        let signer = roster.signer_with(identity.public()).with_context(|| {
            format!("the key in {dir} signs nothing: its roster is older than its appointment, or it was retired")
        })?;
        Ok(Self { identity, roster, signer, args, _turn: turn })
    }

    /// Lets other commands sign.
    pub fn into_roster(self) -> Roster {
        self.roster
    }

    pub fn has_way_out(&self) -> bool {
        self.args.office.is_some() || self.args.out.is_some()
    }

    pub fn has_office(&self) -> bool {
        self.args.office.is_some()
    }

    pub fn dir(&self) -> &Path {
        &self.args.dir
    }

    /// Those that the office waits for, though no roster shows them.
    pub fn unlisted_anchors(&self) -> Result<Vec<TermTag>> {
        let Some(office) = &self.args.office else { return Ok(Vec::new()) };
        Ok(Publisher::open(office)?.client.get::<Status>("status", &[])?.office.unlisted_anchors)
    }

    /// Publishes this roster, until that is done or the office hears of an unlisted anchor that is not `known`.
    pub fn look_for_anchors(&self, known: &[TermTag]) -> Result<bool> {
        let Some(office) = &self.args.office else { return Ok(false) };
        let has_news = |terms: &[TermTag]| terms.iter().any(|term| !known.contains(term));
        Publisher::open(office)?.publish_unless(&self.roster, &[self.signer], |it| has_news(&it.unlisted_anchors))?;
        Ok(has_news(&self.unlisted_anchors()?))
    }

    /// Whether this key has signed anything that the office lacks.
    fn unpublished(&self) -> Result<bool> {
        let Some(office) = &self.args.office else { return Ok(false) };
        let lacking = files::take_in(&mut Publisher::open(office)?.roster()?, &self.roster, &[self.signer])?;
        Ok(lacking.iter().any(|update| update.signer() == self.signer))
    }

    /// For a command that takes a name away. If it was cut off after signing, its repeat finds that name no more.
    pub fn publish_earlier_changes(&self) -> Result<()> {
        if let (Some(office), true) = (&self.args.office, self.unpublished()?) {
            let is_published = Publisher::open(office)?.publish(&self.roster, &[self.signer])?;
            remark!(
                "splitmesh: this key had signed changes that the office lacked. {}",
                crate::output::plain(&Publisher::open(office)?.publication(is_published))
            );
        }
        Ok(())
    }

    /// Publishes this roster, and takes in all that a quorum holds. False without an office, or if no quorum shows it.
    pub fn level_with_a_quorum(&mut self) -> Result<bool> {
        let Some(office) = self.args.office.as_deref().map(Publisher::open).transpose()? else { return Ok(false) };
        let is_published = office.publish(&self.roster, &[self.signer])?;
        let (signers, key) = ([Signer::Root, self.signer], self.identity.public());
        files::take_in_for_signer(&mut self.roster, &office.roster()?, &signers, key)?;
        Ok(is_published)
    }

    /// Makes what was signed durable. Only then may it leave, or a crash could lead to its version being signed twice.
    pub fn record(&mut self, signed: Result<Vec<Update>, Error>) -> Result<()> {
        self.roster.apply_all(&signed?)?;
        Ok(Folder::at(&self.args.dir).roster_file()?.save(&self.roster)?)
    }

    pub fn record_offices(&mut self, entries: BTreeMap<OfficeId, OfficeEntry>) -> Result<()> {
        self.record_offices_and_mailboxes(entries, BTreeMap::new())
    }

    /// Both in one durable step. `to_serve` has the offices that each mailbox is to be allowed to serve.
    ///
    /// A folder that knows no office may be a backup or a later key's, so only a person can say that the network is new.
    pub fn record_offices_and_mailboxes(
        &mut self,
        entries: BTreeMap<OfficeId, OfficeEntry>,
        to_serve: BTreeMap<OfficeId, Vec<OfficeId>>,
    ) -> Result<()> {
        let is_first = !self.roster.has_had_office();
        self.roster.apply_all(&self.roster.sign_offices(&self.identity, entries)?)?;
        for (mailbox, offices) in to_serve {
            self.roster.apply_all(&self.roster.sign_allowed_mailbox(&self.identity, &offices, Some(mailbox))?)?;
        }
        self.record(Ok(Vec::new()))?;
        if is_first && self.roster.awaits_first_voters() {
            let option = |name, path: &Option<PathBuf>| path.as_ref().map(|it| format!(" --{name} {}", it.display()));
            let ways_out = option("office", &self.args.office).into_iter().chain(option("out", &self.args.out));
            remark!(
                "splitmesh: if this network has never run, no mail moves until you sign which relays it begins with. Once \
                 this folder has every operator's, run `splitmesh delegate first-voters --dir {dir} --from {dir}{}`, and \
                 give offices that roster. If it has run before, do not: `roster update` this folder from a running node.",
                String::from_iter(ways_out),
                dir = self.dir().display()
            );
        }
        Ok(())
    }

    /// An office refuses a take-over that drops a revocation which it saw published.
    fn report_kept_revocations(&self, held: &Roster) -> Result<()> {
        let is_refused = held.awaits_take_over(Signer::Delegate) && !self.roster.awaits_take_over(Signer::Delegate);
        let kept =
            self.roster.offices().filter(|(id, it)| !it.revoked && held.office(*id).is_some_and(|it| it.revoked));
        let names = Vec::from_iter(kept.map(|(_, office)| office.name.clone()));
        ensure!(
            self.signer != Signer::Delegate || !is_refused || names.is_empty(),
            "that office saw the revocation of {} published, but this key's take-over missed it, so other offices may \
             write to that key. Revoke it again with this key. The rest is signed and handed in",
            crate::output::some_of(&names)
        );
        Ok(())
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
        self.report_kept_revocations(&held)?;
        let lacking = files::take_in(&mut held, &self.roster, &[])?;
        let is_published = is_shown && lacking.iter().all(|update| update.signer() != self.signer);
        // The handover may have been closed before the relays heard of this change.
        ensure!(
            held.signer_with(self.identity.public()).is_some(),
            "the change is not published, since this key was retired meanwhile: make it again with the new key"
        );
        let is_back =
            |(id, office): &(_, &OfficeEntry)| office.revoked && held.office(*id).is_some_and(|it| !it.revoked);
        if let Some((_, office)) = self.roster.offices().find(is_back).filter(|_| self.signer == Signer::Delegate) {
            bail!(
                "the change is signed, but the office has just heard of a new key for {}: run this again",
                office.name
            );
        }
        report.json["published"] = json!(is_published);
        report.lines.push(match Publisher::open(office)?.is_void()? {
            false => Publisher::open(office)?.publication(is_published),
            true => "That office's key is void, so no relay tells it whether this is published. To make sure, run the \
                     command again with another office."
                .into(),
        });
        Ok(report)
    }
}
