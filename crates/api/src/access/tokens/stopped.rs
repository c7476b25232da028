//! The tokens of an office of one machine, before it serves or while it is stopped.

use super::changes::Change;
use super::{Scope, Suspension, Tokens};
use crate::types::NamedToken;
use anyhow::Result;
use splitmesh_node::folder::Folder;
use splitmesh_store::Store;
use std::sync::Arc;

/// It has the store to itself, so no precondition can fail.
pub struct StoppedTokens<'a> {
    tokens: Tokens,
    store: &'a mut Store,
}

impl<'a> StoppedTokens<'a> {
    pub fn open(folder: &Folder, store: &'a mut Store) -> Result<Self> {
        Ok(Self { tokens: Tokens::open(folder, Arc::new(store.reader()?.into()), None)?, store })
    }

    /// Gives the store all that only the folder knows of tokens, and the `suspension` if there is one.
    pub fn take_in(&mut self, suspension: Option<Suspension>) -> Result<()> {
        // If the folder cannot have it, the store still may.
        let _ = suspension.map(|suspension| self.tokens.revocations.suspend_all(suspension));
        self.commit(self.tokens.import()?)?;
        self.commit(self.tokens.take_in_suspensions()?.0)?;
        self.tokens.erase_imported_files()
    }

    pub fn list(&self) -> Result<Vec<NamedToken>> {
        self.tokens.list()
    }

    pub fn create(&mut self, name: &str, scope: Scope) -> Result<String> {
        let (change, secret) = self.tokens.create(name, scope)?;
        self.commit(change).map(|()| secret)
    }

    pub fn resume(&mut self, name: &str, scope: Option<Scope>) -> Result<Option<String>> {
        let (change, secret) = self.tokens.resume(name, scope)?;
        self.commit(change).map(|()| secret)
    }

    /// Either the folder or the store is enough, and the office gives it to the other.
    pub fn revoke(&mut self, name: &str) -> Result<()> {
        let token = self.tokens.existing(name)?;
        let in_folder = self.tokens.end_in_folder(&token.owner);
        in_folder.or(self.commit(self.tokens.revoke(&token)))
    }

    fn commit(&mut self, Change { edits, .. }: Change) -> Result<()> {
        if edits.is_empty() {
            return Ok(());
        }
        // On a full disk this gives up the ballast.
        let _ = self.store.keep_room_for_database();
        let mut commit = self.store.begin()?;
        commit.leave_group()?;
        commit.edit_notes(&edits)?;
        Ok(commit.finish().map(drop)?)
    }
}
