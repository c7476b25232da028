//! Hands changes of the roster to a running office, and waits for its relays to show them.

use super::files;
use crate::client::{Client, has_tried_its_links};
use crate::output::spinner;
use anyhow::Result;
use splitmesh_api::Status;
use splitmesh_protocol::OfficeStatus;
use splitmesh_protocol::wire::Refusal;
use splitmesh_roster::quorum::{Quorum, UNOPPOSED};
use splitmesh_roster::{Roster, Signer, file};
use std::io::Read;
use std::path::Path;
use std::time::{Duration, Instant};

/// The longest that a command waits for relays to show a change.
const PUBLISHING: Duration = Duration::from_secs(60);

pub const VOID_OFFICE: &str = "No relay listens to that office, since its key is void. Use another, or if none is left, \
                               stop a relay, `roster update` its folder, and start it again";

pub struct Publisher {
    pub client: Client,
    pub removed_are_stopped: bool,
}

impl Publisher {
    pub fn open(office: &Path) -> Result<Self> {
        Ok(Self { client: Client::open(office)?, removed_are_stopped: false })
    }

    /// The roster in force. The office's file may be some seconds behind it.
    pub fn roster(&self) -> Result<Roster> {
        let mut bytes = Vec::new();
        self.client.stream("roster", &[])?.read_to_end(&mut bytes)?;
        Ok(file::decode_own(&bytes)?)
    }

    /// Hands the office whatever it lacks. Returns whether the office's roster is then published.
    /// It fails if the office would refuse what one of `signers` has signed.
    pub fn publish(&self, roster: &Roster, signers: &[Signer]) -> Result<bool> {
        self.publish_unless(roster, signers, |_| false)
    }

    /// The same, but it waits no longer once the office `is_held_up`.
    pub fn publish_unless(
        &self,
        roster: &Roster,
        signers: &[Signer],
        is_held_up: impl Fn(&OfficeStatus) -> bool,
    ) -> Result<bool> {
        let mut held = self.roster()?;
        let mut lacking = files::take_in(&mut held, roster, signers)?;
        let path = if self.removed_are_stopped { "roster?removed_are_stopped=true" } else { "roster" };
        if let Err(refusal) = self.client.post(path, &file::encode_updates(&lacking)) {
            // The office may refuse another signer's vacancy, and that must not hold up a revocation.
            if lacking.extract_if(.., |it| it.is_vacancy() && !signers.contains(&it.signer())).count() == 0 {
                return Err(refusal);
            }
            self.client.post(path, &file::encode_updates(&lacking))?;
            // Whoever hands in the root's updates wants the whole roster taken.
            if signers.contains(&Signer::Root) {
                return Err(refusal.context("the office took all but the vacancies"));
            }
        }
        if self.runs_a_version_before_07()? {
            return Ok(false);
        }
        let _progress = spinner("waiting for the relays to show it");
        let is_hopeless = |status: &Status| has_tried_its_links(status) && !can_publish(&held, &status.office);
        Ok(self
            .status_once(|it| it.office.roster_published || is_hopeless(it) || is_held_up(&it.office))?
            .roster_published)
    }

    /// Its word may then be of an earlier change.
    fn runs_a_version_before_07(&self) -> Result<bool> {
        let version = self.client.get::<Status>("status", &[])?.version;
        Ok(Vec::from_iter(version.split('.').map_while(|number| number.parse::<u32>().ok())) < vec![0, 7])
    }

    /// What to tell of the outcome of [`Self::publish`].
    pub fn publication(&self, is_published: bool) -> String {
        if is_published {
            return "Published through the office. Two minutes from now it holds everywhere: until then, an office that has \
                    not heard may still send under the old rules.".into();
        }
        if self.runs_a_version_before_07().unwrap_or(false) {
            return "Not published yet, for all that is known: the office runs another version. Restart it, and repeat this.".into();
        }
        let why = self.client.get::<Status>("status", &[]).ok().and_then(|status| status.office.why_unpublished);
        let why = why.unwrap_or_else(|| "too few relays show it".into());
        format!("Not published yet: {why}. The office keeps trying, and its `doctor` says what to do.")
    }

    /// Its own roster may not say so, since relays close its links first.
    pub fn is_void(&self) -> Result<bool> {
        let Status { office, .. } = self.client.get("status", &[])?;
        Ok(office.revoked || office.links_up == 0 && office.refused == Some(Refusal::Revoked))
    }

    fn status_once(&self, is_final: impl Fn(&Status) -> bool) -> Result<OfficeStatus> {
        let started = Instant::now();
        loop {
            let status: Status = self.client.get("status", &[])?;
            if is_final(&status) || started.elapsed() > PUBLISHING {
                return Ok(status.office);
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

/// Whether the office has links to enough relays to tell that a change is published.
pub fn can_publish(roster: &Roster, office: &OfficeStatus) -> bool {
    let links =
        office.operators.iter().filter_map(|it| Some((roster.charter().operator_named(&it.name)?, it.links_up)));
    let relays = links.flat_map(|(operator, count)| std::iter::repeat_n((operator, UNOPPOSED), count));
    office.links_up > usize::from(roster.rules().policy.jammers) && Quorum::of(roster).is_met_by(relays)
}
