//! The sheets that an office has been given, and how far it has got with them. Each step is on disk before it counts.

#[cfg(test)]
mod tests;

use super::{Audience, SealedFile, Sheets, check_links};
use crate::folder::Folder;
use crate::settings::OfficeSettings;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::wire::SettingsReport;
use splitmesh_roster::{Identity, OfficeId, Roster};
use std::collections::BTreeMap;
use std::time::SystemTime;

/// One more than a power cut needs. Settings that crash the office must not do so for ever.
const MOST_STARTS: u8 = 3;

/// Of the latest sheets. Reports give the number, and an office of members is as far as its greatest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    #[default]
    Applied = 0,
    /// For a moment at which to start again.
    Waiting = 1,
    OnTrial = 2,
    Refused = 3,
    WentBack = 4,
}

impl Stage {
    /// A later version's reads as one that is not yet applied.
    pub fn of(report: &SettingsReport) -> Self {
        let known = [Self::Applied, Self::OnTrial, Self::Refused, Self::WentBack];
        known.into_iter().find(|stage| *stage as u8 == report.stage).unwrap_or(Self::Waiting)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Kept {
    /// What it runs outside a trial.
    proven: Sheets,
    latest: Sheets,
    stage: Stage,
    /// Observers read it, so it quotes no path and no error of this machine.
    why: Option<String>,
    starts_on_trial: u8,
}

impl Kept {
    fn at(&self, stage: Stage, why: Option<String>) -> Self {
        let proven = if stage == Stage::Applied { &self.latest } else { &self.proven };
        Self { proven: proven.clone(), latest: self.latest.clone(), stage, why, starts_on_trial: 0 }
    }

    fn running(&self) -> &Sheets {
        if self.stage == Stage::OnTrial && self.starts_on_trial > 0 { &self.latest } else { &self.proven }
    }
}

pub struct Central {
    folder: Folder,
    file: SealedFile,
    /// As `settings.toml` was when this was read.
    local: OfficeSettings,
    kept: Kept,
}

impl Central {
    /// Changes nothing.
    pub fn read(folder: &Folder, identity: &Identity) -> Result<Self> {
        let file = SealedFile::new(folder.signed_settings_path(), identity);
        Ok(Self { folder: folder.clone(), local: folder.settings()?, kept: file.load()?, file })
    }

    /// For an office's start, which counts against a trial.
    pub fn start(folder: &Folder, identity: &Identity) -> Result<Self> {
        let mut central = Self::read(folder, identity)?;
        if central.kept.stage == Stage::OnTrial {
            let counted = Kept { starts_on_trial: central.kept.starts_on_trial + 1, ..central.kept.clone() };
            if counted.starts_on_trial > MOST_STARTS {
                central.go_back(&format!("it stopped {MOST_STARTS} times in their trial"));
            } else if let Err(error) = central.save(counted) {
                tracing::warn!(error = format!("{error:#}"), "cannot count this start of a trial");
                central.go_back("it could not write to its folder in their trial");
            }
        }
        Ok(central)
    }

    /// Those to run with.
    pub fn settings(&self) -> Result<OfficeSettings> {
        self.kept.running().over(&self.local).context("the settings from headquarters do not fit settings.toml")
    }

    pub fn local(&self) -> &OfficeSettings {
        &self.local
    }

    pub fn stage(&self) -> Stage {
        self.kept.stage
    }

    pub fn why(&self) -> Option<&str> {
        self.kept.why.as_deref()
    }

    /// As [`Sheets::decide`].
    pub fn values(&self) -> BTreeMap<String, (String, &Audience)> {
        self.kept.running().decide(&self.local)
    }

    /// `None` until it has been given any.
    pub fn report(&self) -> Option<SettingsReport> {
        let Kept { latest, stage, .. } = &self.kept;
        let running = self.kept.running().iter().filter(|sheet| !sheet.text.is_empty());
        Some(SettingsReport {
            fingerprint: latest.fingerprint(),
            stage: *stage as u8,
            latest_at: latest.last_signed_at()?,
            running_at: running.map(|sheet| sheet.signed_at).max(),
        })
    }

    /// Call it only while relays confirm `roster`, which says whose key counts.
    ///
    /// A group's sheet ends only here, and not as the office leaves that group: its next group's then comes in one step.
    pub fn take(&mut self, offered: &Sheets, office: OfficeId, roster: &Roster) -> Result<()> {
        ensure!(self.kept.stage != Stage::OnTrial, "earlier settings are on trial");
        ensure!(offered.are_of_present_key(roster), "the delegate's present key has not signed them");
        ensure!(offered.for_office(office, roster) == *offered, "some are for a group or an office that this is not");
        let latest = self.kept.latest.clone().with_signed(offered, roster)?.for_office(office, roster);
        if latest == self.kept.latest {
            return Ok(());
        }
        let (stage, why) = match self.vet(&latest, roster) {
            Ok(settings) if settings == self.settings()? => (Stage::Applied, None),
            Ok(_) => (Stage::Waiting, None),
            Err(error) => (Stage::Refused, Some(format!("{error:#}"))),
        };
        self.save(Kept { latest, ..self.kept.clone() }.at(stage, why))
    }

    /// Refuses what a trial would not catch, or going back could not undo.
    fn vet(&self, sheets: &Sheets, roster: &Roster) -> Result<OfficeSettings> {
        let (local, old, new) = (&self.local, self.settings()?, sheets.over(&self.local)?);
        if new.links != old.links {
            check_links(&new, roster)?;
        }
        let machine = rustix::system::sysinfo();
        let half_mb = (machine.totalram as u128 * u128::from(machine.mem_unit)) >> 21;
        ensure!(
            new.memory_mb <= old.memory_mb || u128::from(new.memory_mb) <= half_mb,
            "`memory_mb` is over half of this machine's"
        );
        ensure!(
            new.ledger_retention_days >= local.ledger_retention_days && new.history_mb >= local.history_mb,
            "`ledger_retention_days` or `history_mb` is below this office's own, which would erase ledgers"
        );
        let [limits, own_limits] = [&new, local]
            .map(OfficeSettings::outbox_limits)
            .map(|it| [it.messages, it.bytes, it.messages_per_recipient, it.bytes_per_recipient]);
        ensure!(
            !local.spares_give_way || limits.into_iter().zip(own_limits).all(|(new, own)| new >= own),
            "a limit on the outbox is below this office's own, and with `spares_give_way` that would erase mail"
        );
        let has_gateways = |settings: &OfficeSettings| match settings.way_out(self.folder.path()) {
            Ok(proxy) => Ok(proxy.is_covered()),
            Err(_) => bail!("`proxy` or `proxy_ca` cannot be used"),
        };
        if !has_gateways(&new)? && has_gateways(&old).unwrap_or(true) {
            self.check_leaving_gateways(sheets)?;
        }
        Ok(new)
    }

    /// A bare link can mark an office's staff. So it takes a word as particular as the one that gave the gateways, and
    /// no older: a change of groups or a replay can bring up one that was never meant to end them.
    fn check_leaving_gateways(&self, sheets: &Sheets) -> Result<()> {
        let word_on_proxy = |sheets: &Sheets| {
            let sheet = sheets.get(sheets.decide(&self.local).get("proxy")?.1)?;
            let narrowness: usize = match sheet.audience {
                Audience::All => 0,
                Audience::Group(_) => 1,
                Audience::Office(_) => 2,
            };
            Some((narrowness, sheet.epoch, sheet.signed_at))
        };
        let (needed, given_by, given_at) = word_on_proxy(self.kept.running())
            .context("they would take this office off its own gateways, which only somebody there can do")?;
        // A thief of a retired key may have chosen the date. Gateways' certificates need this clock to be right.
        let is_ahead = given_at > SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let is_no_older = |epoch, signed_at| signed_at >= given_at || epoch > given_by && is_ahead;
        let options = ["--all, --group or --for", "--group or --for", "--for"][needed];
        ensure!(
            word_on_proxy(sheets).is_some_and(|(narrowness, epoch, at)| narrowness >= needed && is_no_older(epoch, at)),
            "they would take this office off its gateways. If that is meant, sign `proxy` anew with {options}"
        );
        Ok(())
    }

    /// The next start has the latest sheets.
    pub fn begin_trial(&mut self) -> Result<()> {
        ensure!(self.kept.stage == Stage::Waiting, "no settings wait for a trial");
        self.save(self.kept.at(Stage::OnTrial, None))
    }

    pub fn pass_trial(&mut self) -> Result<()> {
        assert!(self.kept.stage == Stage::OnTrial && self.kept.starts_on_trial > 0);
        self.save(self.kept.at(Stage::Applied, None))
    }

    /// The next start has the proven sheets. If this cannot be written, that start cannot be counted either.
    pub fn go_back(&mut self, why: &str) {
        tracing::warn!(why, "this office goes back from the latest settings from headquarters");
        self.kept = self.kept.at(Stage::WentBack, Some(why.into()));
        if let Err(error) = self.file.save(&self.kept) {
            tracing::warn!(error = format!("{error:#}"), "cannot note that");
        }
    }

    fn save(&mut self, kept: Kept) -> Result<()> {
        self.file.save(&kept)?;
        tracing::info!(stage = ?kept.stage, why = kept.why, "settings from headquarters");
        self.kept = kept;
        Ok(())
    }
}
