//! A new office's side of a join, for the command and the first-run page alike.
//!
//! The file `joining` comes first and the roster last, so each step can tell whether it has been taken.

use super::{LONGEST_TRANSFER, Role, TRANSFER_TIME, call_reception};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_api::{Right, Scope};
use splitmesh_invitation::{Answer, Application, Code, Filed, Invitation, Pin, Refusal, Request, Welcome, encode};
use splitmesh_node::folder::{Folder, KeyPlace, Secret};
use splitmesh_node::net::{Proxy, ProxySetting};
use splitmesh_node::settings::{ApiPort, OfficeSettings};
use splitmesh_roster::{Identity, Member, Roster};
use std::path::PathBuf;

const LONGEST_ANSWER: u64 = 4096;
pub const FIRST_USER: &str = "staff";
/// In the office's folder, where its own user can read it.
const PROXY_CA: &str = "proxy-ca.pem";

#[derive(Debug, thiserror::Error)]
#[error("cannot reach the agency's reception at {0}")]
pub struct Unreachable(String);

/// Whether the same step may work later.
pub fn may_pass(error: &anyhow::Error) -> bool {
    error.is::<Unreachable>() || error.downcast_ref::<Refusal>().is_some_and(|refusal| refusal.may_pass())
}

/// It holds no secret.
#[derive(Serialize, Deserialize)]
struct Progress {
    /// The delegate that may have this folder's recovery key.
    pin: Pin,
    invitation: String,
    is_finished: bool,
}

pub enum Stage {
    /// The invitation is good, and the folder needs a key.
    Keyless,
    Waiting(Code),
    Enrolled,
    Finished,
}

/// What goes into the office's settings, in place of what they have.
#[derive(Default)]
pub struct Choices {
    pub proxy: Option<ProxySetting>,
    pub proxy_ca: Option<PathBuf>,
    pub api: Option<ApiPort>,
}

pub struct Applicant {
    pub folder: Folder,
    invitation: Invitation,
    choices: Choices,
    proxy: Proxy,
    are_gateways_saved: bool,
    code: Option<Code>,
}

pub struct Membership {
    pub name: String,
    pub roster: Roster,
    pub is_successor: bool,
}

impl Applicant {
    pub fn new(folder: Folder, invitation: Invitation, mut choices: Choices) -> Result<Self> {
        choices.proxy_ca = choices.proxy_ca.map(std::path::absolute).transpose()?;
        let mut applicant =
            Self { folder, invitation, choices, proxy: Proxy::default(), are_gateways_saved: false, code: None };
        applicant.proxy = applicant.settings()?.way_out(applicant.folder.path())?;
        Ok(applicant)
    }

    pub fn is_unfinished(folder: &Folder) -> bool {
        progress(folder).is_ok_and(|progress| progress.is_some_and(|it| !it.is_finished))
    }

    fn settings(&self) -> Result<OfficeSettings> {
        let own = self.folder.settings_path().exists().then(|| self.folder.settings()).transpose()?;
        let own: OfficeSettings = own.unwrap_or_default();
        let Choices { proxy, proxy_ca, api } = &self.choices;
        let api = api.or(own.api).or(Some(ApiPort::NoneOfItsOwn));
        let (proxy, proxy_ca) = (proxy.clone().or(own.proxy.clone()), proxy_ca.clone().or(own.proxy_ca.clone()));
        Ok(OfficeSettings { api, proxy, proxy_ca, ..own })
    }

    fn save_settings(&self, mut settings: OfficeSettings) -> Result<()> {
        if let Some(given) = &self.choices.proxy_ca {
            let copy = self.folder.path().join(settings.proxy_ca.insert(PROXY_CA.into()));
            splitmesh_durable::replace(&copy, splitmesh_durable::Access::Private, &std::fs::read(given)?)?;
        }
        self.folder.replace_settings(&settings)
    }

    fn note(&self, is_finished: bool) -> Result<()> {
        let progress =
            Progress { pin: self.invitation.pin, invitation: self.invitation.key().to_string(), is_finished };
        crate::output::replace_json(&progress_path(&self.folder), &progress)
    }

    /// Takes every step that it can without a person.
    pub fn advance(&mut self) -> Result<Stage> {
        let (folder, dir) = (&self.folder, self.folder.path().display());
        let progress = progress(folder)?;
        if folder.roster_path().exists() {
            let own = progress.filter(|it| it.invitation == self.invitation.key().to_string());
            let own =
                own.with_context(|| format!("{dir} already belongs to a network: give this invitation a new folder"))?;
            return Ok(if own.is_finished { Stage::Finished } else { Stage::Enrolled });
        }
        if !folder.identity_path().exists() {
            return self.ask(&Request::Ask(None), None).map(|_| Stage::Keyless);
        }
        match &progress {
            None => ensure!(folder.token_path().exists(), "{dir} holds a key that is no office's: give a new folder"),
            Some(progress) => ensure!(
                progress.pin == self.invitation.pin,
                "the key in {dir} has applied to another delegate, who may have its recovery key: give a new folder"
            ),
        }
        let application = Application::new(&self.invitation, &folder.identity()?);
        let mut answer = self.ask(&Request::Ask(Some(application.ticket())), Some(&application))?;
        if progress.is_none_or(|it| it.invitation != self.invitation.key().to_string()) {
            self.note(false)?;
        }
        // A join that is repeated without them must not go out bare.
        if self.proxy.is_covered() && !self.are_gateways_saved {
            self.save_settings(self.settings()?)?;
            self.are_gateways_saved = true;
        }
        if let Reply::ApplyTo(card) = answer {
            let filed = Filed { ticket: application.ticket(), sealed: application.seal(&card)? };
            answer = self.ask(&Request::Apply(filed), Some(&application))?;
        }
        match answer {
            Reply::Welcome(welcome, roster) => self.settle(&welcome, &roster).map(|()| Stage::Enrolled),
            Reply::Waiting => Ok(Stage::Waiting(*self.code.get_or_insert_with(|| Code::of(&application)))),
            Reply::ApplyTo(_) => Err(Refusal::Failed.into()),
        }
    }

    /// The folder must be there, since its owner gets a secret that is made for it.
    pub fn make_key(&self, lock: impl FnOnce(&Folder) -> Result<Option<(KeyPlace, Secret)>>) -> Result<()> {
        let folder = &self.folder;
        let make = || folder.create_if_packaged().and_then(|()| splitmesh_durable::create_folder(folder.path()));
        make().with_context(|| format!("cannot make {}", folder.path().display()))?;
        let _turn = folder.lock()?;
        ensure!(!folder.identity_path().exists(), "another join has just made a key in this folder");
        let has_mail =
            folder.data_path().read_dir().is_ok_and(|files| files.flatten().any(|it| it.file_name() != "lost+found"));
        ensure!(
            !has_mail,
            "{} holds an earlier key's data: move it aside until this office has joined",
            folder.data_path().display()
        );
        folder.erase_abandoned_drafts();
        let lock = lock(folder)?;
        self.note(false)?;
        folder.create_locked_identity(&Identity::generate()?, lock.as_ref())
    }

    fn ask(&self, request: &Request, application: Option<&Application>) -> Result<Reply> {
        let Invitation { address, pin, .. } = &self.invitation;
        let exchange = || {
            let mut call = call_reception(&self.invitation.identity(), address, &self.proxy, Role::Applicant)?;
            call.send(&encode(request))?;
            let answer: Result<Answer, Refusal> = postcard::from_bytes(&call.receive(LONGEST_ANSWER)?)?;
            call.allow(TRANSFER_TIME);
            let roster =
                matches!(answer, Ok(Answer::Welcome(_))).then(|| call.receive(LONGEST_TRANSFER)).transpose()?;
            anyhow::Ok((answer, roster.unwrap_or_default()))
        };
        let (answer, roster) = exchange().context(Unreachable(address.clone()))?;
        let reply = match answer? {
            Answer::Waiting => application.map(|_| Reply::Waiting),
            Answer::ApplyTo(card) => (card.pin() == *pin).then_some(Reply::ApplyTo(card)),
            Answer::Welcome(sealed) => application
                .and_then(|application| Welcome::open(&sealed, application))
                .and_then(|welcome| Some((welcome.open_roster(&roster)?, welcome)))
                .map(|(roster, welcome)| Reply::Welcome(welcome, roster.into())),
        };
        reply.with_context(|| {
            format!("what {address} answers is not from the delegate that made this invitation: tell headquarters")
        })
    }

    /// Only the pinned delegate can have sealed the welcome, so its roster is of the pinned network.
    fn settle(&self, welcome: &Welcome, roster: &Roster) -> Result<()> {
        let (folder, _turn) = (&self.folder, self.folder.lock()?);
        let Some(Member::Office(id)) = roster.member(&folder.identity()?.public()) else {
            bail!("the delegate's roster does not list this office's key: tell headquarters")
        };
        if folder.roster_path().exists() {
            return Ok(());
        }
        let own = self.settings()?;
        let mailbox = welcome.mailbox.and_then(|id| roster.office(id)).map(|office| office.name.clone());
        let links = roster.office(id).map_or(own.links, |office| office.card.links);
        self.save_settings(OfficeSettings { links, mailbox: mailbox.or(own.mailbox.clone()), ..own })?;
        if !folder.data_path().join(splitmesh_store::FIRST_STORE_MARK).exists() && !folder.token_path().exists() {
            folder.prepare_first_store()?;
        }
        if !folder.token_path().exists() {
            folder.create_token()?;
        }
        folder.give_data_to_owner()?;
        Ok(folder.roster_file()?.save(roster)?)
    }

    pub fn membership(&self) -> Result<Membership> {
        let (roster, key) = (self.folder.roster()?, self.folder.identity()?.public());
        let (_, office) = roster.office_ever_with(key).context("this folder's roster does not list its key")?;
        Ok(Membership { name: office.name.clone(), is_successor: office.is_successor(), roster })
    }

    /// A personal link. One that a run made before it was cut off may never have been shown, and is replaced.
    pub fn create_user(&self, name: &str) -> Result<String> {
        let scope = Scope {
            can: [Right::Send, Right::Read].into(),
            read_channels: Some([name.to_owned(), "default".to_owned()].into()),
            ..Scope::default()
        };
        crate::manage::token::create_afresh(self.folder.path(), name, scope)
    }

    pub fn finish(&self) -> Result<()> {
        self.note(true)
    }
}

enum Reply {
    ApplyTo(splitmesh_invitation::Card),
    Waiting,
    Welcome(Welcome, Box<Roster>),
}

fn progress_path(folder: &Folder) -> PathBuf {
    folder.path().join("joining")
}

fn progress(folder: &Folder) -> Result<Option<Progress>> {
    let path = progress_path(folder);
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    path.exists().then(read).transpose().with_context(|| format!("cannot read {}", path.display()))
}
