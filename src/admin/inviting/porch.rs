//! The first-run page's side in the office: it joins with an invitation, and takes the passphrase at each start.

use super::applicant::{Applicant, Choices, FIRST_USER, Membership, Stage, Unreachable, may_pass};
use anyhow::{Context, Result};
use splitmesh_api::porch::{self, Form, Host, Step};
use splitmesh_invitation::{BadLine, Invitation, Refusal};
use splitmesh_node::folder::{Folder, KeyPlace, Secret};
use splitmesh_node::http::passed;
use splitmesh_node::net::ProxySetting;
use splitmesh_node::restart;
use splitmesh_node::settings::OfficeSettings;
use std::path::Path;

#[derive(Debug, thiserror::Error)]
#[error("that passphrase does not unlock this office's key")]
struct WrongPassphrase;

struct Porch {
    folder: Folder,
    /// Whether this process has had the passphrase.
    is_unlocked: bool,
    /// The page that last gave it. An invitation is no secret, so any other must give it too.
    visitor: Option<String>,
    visit: Option<Visit>,
}

struct Visit {
    entered: (Invitation, Option<ProxySetting>),
    applicant: Applicant,
    /// The first user's, until her page has shown that it has it.
    token: Option<String>,
}

/// Several gateways are pasted with spaces between, and perhaps commas. A lone proxy's password may have spaces.
fn urls_in(text: &str) -> Vec<String> {
    let words = Vec::from_iter(text.split_whitespace().map(|word| word.trim_end_matches(',').to_owned()));
    if words.iter().all(|word| word.contains("://")) { words } else { vec![text.to_owned()] }
}

/// Serves the page for as long as the office could not start.
///
/// Only on a loopback port that the service manager holds: any other could be taken by a program that asks for the
/// passphrase too, or would carry it in the clear.
pub fn wait_until_ready(dir: &Path) -> Result<()> {
    let Some(listener) = passed::listener().filter(|_| !restart::is_restarted()) else { return Ok(()) };
    let (folder, address) = (Folder::at(dir), listener.local_addr()?);
    let is_plain = !folder.settings_path().exists()
        || folder.settings().is_ok_and(|settings: OfficeSettings| settings.tls_certificate.is_none());
    let mut porch = Porch { folder, is_unlocked: false, visitor: None, visit: None };
    if porch.is_ready() || !is_plain || !address.ip().is_loopback() || porch.folder.check_access().is_err() {
        return Ok(());
    }
    let lacks = if porch.has_joined() { "its passphrase" } else { "an invitation, or `splitmesh roster update`" };
    tracing::warn!(page = format!("http://{address}/"), "this office waits for {lacks}");
    porch::serve(listener, &mut porch)
}

impl Porch {
    fn has_joined(&self) -> bool {
        self.folder.roster_path().exists() && !Applicant::is_unfinished(&self.folder)
    }

    fn step(&mut self, form: Form) -> Result<Step> {
        let is_known = form.visitor.is_some() && form.visitor == self.visitor;
        if !is_known && self.folder.asks_for_passphrase() {
            let Some(passphrase) = form.passphrase else { return Ok(Step::Passphrase) };
            self.folder.unlock(Secret::new(passphrase.as_bytes())).context(WrongPassphrase)?;
            (self.is_unlocked, self.visitor) = (true, form.visitor.clone());
        }
        if self.has_joined() {
            return Ok(Step::Open);
        }
        let Some(line) = form.invitation else { return Ok(Step::Invitation) };
        let user = form.user.unwrap_or_else(|| FIRST_USER.into());
        splitmesh_api::check_token_name(&user)?;
        let entered = (line.parse()?, form.proxy.and_then(|text| ProxySetting::of(urls_in(&text))));
        let visit = match &mut self.visit {
            Some(visit) if visit.entered == entered => visit,
            other => {
                let choices = Choices { proxy: entered.1.clone(), ..Choices::default() };
                let applicant = Applicant::new(self.folder.clone(), entered.0.clone(), choices)?;
                other.insert(Visit { entered, applicant, token: None })
            }
        };
        loop {
            return Ok(match (visit.applicant.advance()?, &form.new_passphrase) {
                (Stage::Keyless, None) => Step::NewPassphrase,
                (Stage::Keyless, Some(passphrase)) => {
                    visit
                        .applicant
                        .make_key(|_| Ok(Some((KeyPlace::Passphrase, Secret::new(passphrase.as_bytes())))))?;
                    (self.is_unlocked, self.visitor) = (true, form.visitor.clone());
                    continue;
                }
                (Stage::Waiting(code), _) => Step::Waiting { code: code.to_string() },
                (Stage::Enrolled, _) => visit.sign_in(&user, form.token)?,
                (Stage::Finished, _) => Step::Open,
            });
        }
    }
}

impl Visit {
    fn sign_in(&mut self, user: &str, shown: Option<String>) -> Result<Step> {
        if shown.is_some() && shown == self.token {
            return self.applicant.finish().map(|()| Step::Open);
        }
        let Membership { name, roster, .. } = self.applicant.membership()?;
        let token = self.token.take().map_or_else(|| self.applicant.create_user(user), Ok)?;
        Ok(Step::Joined {
            office: name,
            network: roster.charter().name().to_owned(),
            token: self.token.insert(token).clone(),
        })
    }
}

impl Host for Porch {
    fn is_ready(&self) -> bool {
        self.has_joined() && (self.is_unlocked || !self.folder.asks_for_passphrase())
    }

    fn answer(&mut self, form: Form) -> Step {
        self.step(form).unwrap_or_else(|error| {
            let kind = match error.downcast_ref::<Refusal>() {
                Some(refusal) => serde_json::json!(refusal).as_str().unwrap_or_default().into(),
                None if error.is::<BadLine>() => "bad_line".into(),
                None if error.is::<Unreachable>() => "unreachable".into(),
                None if error.is::<WrongPassphrase>() => "wrong_passphrase".into(),
                None => "other".into(),
            };
            Step::Problem { kind, message: format!("{error:#}"), may_pass: may_pass(&error) }
        })
    }
}
