//! The office as a request reaches it. Every write passes here, so none is made for a token that has been revoked.

use crate::access::guard::{self, caller, permit};
use crate::error::{Error, Result};
use crate::inbox::rereading::Rereading;
use crate::members::tenure::Tenure;
use crate::outbox::room::{self, OutboxRoom};
use crate::outbox::send::USUAL_DEADLINE;
use crate::types::Code;
use splitmesh_node::runtime::{Failure, Handle, Operation, Precondition};
use splitmesh_protocol::store::{Admission, Amount, Command, Content, Deadline, Draft, Payer, UploadId};
use splitmesh_protocol::{MessageId, Warning};
use splitmesh_store::{self as store, DocumentEdit, InboxRow};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// A few round trips to the relays.
const WAIT_FOR_STANDING: std::time::Duration = std::time::Duration::from_secs(3);
use crate::outbox::salts;
use splitmesh_sharing::Salt;

pub type Answer<T> = Result<std::result::Result<T, Failure>>;

/// An upload that holds the one body of some drafts.
#[derive(Clone, Copy)]
pub struct Staged {
    pub upload: UploadId,
    pub len: u32,
    /// Its pieces'. `None` if version 0.6 began it.
    pub salt: Option<Salt>,
}

/// The part of the outbox that this task's mail is charged to.
pub fn payer() -> Result<Payer> {
    let payer = caller()?.map_or_else(Payer::default, |access| access.payer());
    Ok(if IS_FINISHING.try_get().unwrap_or(false) { payer.finishing() } else { payer })
}

tokio::task_local! {
    /// See [`Payer::finishing`].
    pub static IS_FINISHING: bool;
}

pub struct Office {
    handle: Handle,
    pub outbox_room: OutboxRoom,
    pub rereading: Rereading,
}

/// For reading. [`Office::write`] hides the method of the handle that writes.
impl Deref for Office {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl Office {
    pub fn new(handle: Handle, limits: Amount, spares_give_way: bool) -> Self {
        let of_members = handle.peers.as_ref().map(|peers| peers.spares_give_way.clone());
        Self {
            rereading: Rereading::default(),
            handle,
            outbox_room: OutboxRoom::new(limits, of_members.unwrap_or(std::sync::Arc::new(spares_give_way.into()))),
        }
    }

    /// Charges the drafts to the caller's part of the outbox.
    pub async fn accept(
        &self,
        mut drafts: Vec<Draft>,
        staged: Option<Staged>,
        provided: Option<Precondition>,
        memory: impl Send + Sync + 'static,
    ) -> Answer<Vec<Admission>> {
        self.check_can_accept(&drafts).await?;
        let (payer, mut last_body) = (payer()?, None);
        for draft in &mut drafts {
            let body = Some((draft.content.body.as_ptr().addr(), draft.content.body.len())).filter(|(_, len)| *len > 0);
            let repeats_body = body.is_some() && body == last_body;
            draft.payer = Payer { repeats_body, ..payer };
            last_body = body;
        }
        let drafts = salts::salted(drafts, staged).await?;
        let command = || match staged {
            Some(Staged { upload, len, .. }) => Command::accept_upload(upload, len, drafts.clone()),
            None => self.outbox_room.accept(drafts.clone()),
        };
        let outcome = guard::accepting(self.take_room(command, room::amount_of(&drafts), provided, memory)).await?;
        self.wait_for_stamp(&drafts, outcome.as_deref().unwrap_or_default()).await;
        Ok(outcome)
    }

    /// For a command that adds `wanted` to the caller's part of the outbox. If there is no room, spares may give way.
    pub async fn take_room(
        &self,
        command: impl Fn() -> Command,
        wanted: Amount,
        provided: Option<Precondition>,
        memory: impl Send + Sync + 'static,
    ) -> Answer<Vec<Admission>> {
        let (payer, memory) = (payer()?, Arc::new(memory));
        loop {
            let outcome = self.write(Operation::Apply(command().into()), provided.clone(), memory.clone()).await?;
            if let Err(Failure::Refused(refusal)) = &outcome
                && self.outbox_room.make_room_for(self, payer, wanted, refusal).await?
            {
                continue;
            }
            self.outbox_room.note_outcome(self, payer.account, &outcome).await;
            return Ok(outcome);
        }
    }

    pub async fn check_can_accept(&self, drafts: &[Draft]) -> Result<()> {
        self.check_serves()?;
        self.wait_for_relays().await;
        self.check_serves()?;
        self.check_folder_is_current().await?;
        let standing = self.check_standing(drafts).await;
        // The relays may have told it otherwise in that wait.
        self.check_serves().and(standing)
    }

    /// So that a short deadline counts time switched off, though the power goes just after the answer.
    async fn wait_for_stamp(&self, drafts: &[Draft], admissions: &[Admission]) {
        let last_short = drafts.iter().zip(admissions).rev().find_map(|(draft, admission)| match admission {
            Admission::New(message, _) if draft.deadline < Deadline::SHORT => Some(message.order),
            _ => None,
        });
        let Some(order) = last_short else { return };
        let mut standing = self.signals.standing.subscribe();
        let is_stamped = standing.wait_for(|it| it.awaits_stamp_after.is_none_or(|stamped| stamped >= order));
        // The mail is accepted either way.
        let _ = tokio::time::timeout(WAIT_FOR_STANDING, is_stamped).await;
    }

    pub fn lacks_witnesses(&self) -> bool {
        self.signals.standing.borrow().lacks_witnesses
    }

    fn check_serves(&self) -> Result<()> {
        if self.signals.is_revoked.load(Relaxed) {
            return Err(Error::new(Code::Revoked, "this office's key has been revoked, so no relay carries its mail"));
        }
        if self.signals.is_standing_down.load(Relaxed) {
            return Err(Error::new(Code::StandingDown, "another copy of this office is running: stop one of the two"));
        }
        Ok(())
    }

    /// Refuses mail whose order or deadline could not be kept through a restart. An office with no link must accept
    /// ordinary mail, so only a deadline that its sender has shortened needs the time.
    async fn check_standing(&self, drafts: &[Draft]) -> Result<()> {
        let needs_time = drafts.iter().any(|draft| draft.deadline < USUAL_DEADLINE);
        let mut standing = self.signals.standing.subscribe();
        let is_enough = standing.wait_for(|it| !(it.lacks_epoch || needs_time && it.lacks_time));
        if tokio::time::timeout(WAIT_FOR_STANDING, is_enough).await.is_ok() {
            return Ok(());
        }
        let why = if self.signals.standing.borrow().lacks_epoch {
            "this office's store is new or restored, and accepts no mail until it has told its relays: try again once it has its link"
        } else {
            "this office has not heard the time from its relays since it started, so it could not keep a deadline under 7 days: \
             leave the deadline out, or try again once it has its link"
        };
        Err(Error::new(Code::Busy, why))
    }

    /// An old folder of an office that has since gained members would accept mail that those never get.
    async fn check_folder_is_current(&self) -> Result<()> {
        let is_alone = self.peers.as_ref().is_some_and(|peers| peers.group.status().borrow().members.len() == 1);
        if is_alone && self.ask(|office, _, _| office.is_unchecked_lone_member()).await? {
            let why = "this member is alone, and accepts no mail until relays have said that its folder is no old copy";
            return Err(Error::new(Code::Busy, why));
        }
        Ok(())
    }

    /// A message that was marked damaged and now reads whole loses its mark, or collecting it would report it lost.
    pub async fn bodies(&self, rows: &[InboxRow]) -> Vec<store::Result<Option<Content>>> {
        let contents = self.handle.bodies(rows).await;
        for (row, content) in rows.iter().zip(&contents) {
            if row.message.damaged && matches!(content, Ok(Some(_))) {
                // Mail is read also while nothing can be written.
                let _ = self.apply(Command::MarkSound(row.message.id)).await;
            }
        }
        contents
    }

    pub async fn collect(&self, ids: Vec<MessageId>) -> Answer<()> {
        self.apply(Command::Collect(ids)).await
    }

    pub async fn cancel(&self, id: MessageId) -> Answer<()> {
        self.apply(Command::Cancel(id)).await
    }

    /// For a command whose answer says only that it is durable.
    pub async fn apply(&self, command: Command) -> Answer<()> {
        Ok(self.write(Operation::Apply(command.into()), None, ()).await?.map(drop))
    }

    pub async fn edit_documents(&self, edits: Vec<DocumentEdit>) -> Answer<()> {
        Ok(self.write(Operation::EditDocuments(edits), None, ()).await?.map(drop))
    }

    /// For documents that hold no content, and that every member reads. They need no room.
    pub async fn note(&self, edits: Vec<DocumentEdit>) -> Result<()> {
        self.note_provided([], edits).await.map(drop)
    }

    /// Says whether the preconditions held.
    pub async fn note_provided(
        &self,
        provided: impl IntoIterator<Item = Precondition>,
        edits: Vec<DocumentEdit>,
    ) -> Result<bool> {
        match self.write(Operation::Note(edits), provided, ()).await? {
            Ok(_) => Ok(true),
            Err(Failure::Outdated) => Ok(false),
            Err(failure) => Err(Error::refused(failure, self)),
        }
    }

    async fn write(
        &self,
        operation: Operation,
        provided: impl IntoIterator<Item = Precondition>,
        memory: impl Send + 'static,
    ) -> Answer<Vec<Admission>> {
        let (permit, tenure) = (permit()?, Tenure::current());
        let in_tenure = tenure.as_ref().map(Tenure::precondition).transpose()?;
        let provided = provided.into_iter().chain(permit).chain(in_tenure).collect();
        let outcome = self.handle.write(operation, provided, memory).await?;
        if matches!(outcome, Err(Failure::Outdated)) {
            caller()?;
        }
        tenure.iter().try_for_each(|tenure| tenure.judge(&outcome))?;
        Ok(outcome)
    }

    pub async fn warn(&self, warning: Warning) {
        // An office that is stopping has nobody left to tell.
        let _ = self.ask(|office, _, _| office.warn(warning)).await;
    }
}
