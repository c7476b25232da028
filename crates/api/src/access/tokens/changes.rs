//! The edits that make, resume, suspend and revoke tokens. A running office and a stopped one commit the same.

use super::{
    DOCUMENT_PREFIX, ENDED_PREFIX, LAST_ENDED, REVOKED_PREFIX, Record, STANDING, Scope, Standing, Token, Tokens,
    check_name, document_of, leaver_mark, owner_of, sign_outs_document,
};
use crate::error::{Error, Result};
use crate::types::Code;
use serde::Serialize;
use splitmesh_node::runtime::Precondition;
use splitmesh_store::DocumentEdit;

/// It is worked out afresh if what it rests on has changed.
#[derive(Default)]
pub struct Change {
    pub provided: Vec<Precondition>,
    pub edits: Vec<DocumentEdit>,
}

impl Change {
    pub(super) fn put(&mut self, document: String, value: &impl Serialize) {
        self.edits.push((document, Some(serde_json::to_vec(value).expect("plain data always encodes"))));
    }

    pub(super) fn end(&mut self, owner: &str) {
        self.edits.push((format!("{ENDED_PREFIX}{owner}"), Some(Vec::new())));
        self.edits.push((LAST_ENDED.into(), Some(owner.into())));
    }
}

impl Tokens {
    /// Gives the token, which is stored nowhere. Its id is new, so it has nothing of an earlier one of that name.
    pub(super) fn create(&self, name: &str, scope: Scope) -> Result<(Change, String)> {
        check_name(name).map_err(refusal)?;
        if let Some(token) = self.named(name).map_err(internal)? {
            return Err(Error::bad_request(match token.is_suspended {
                false => format!("there is a token named {name} already: revoke it first, or choose another name"),
                true => format!(
                    "the token {name} is suspended: `splitmesh token resume` keeps its drafts and sent copies. \
                     For another holder, revoke it first"
                ),
            }));
        }
        let id = Some(random_hex::<8>().map_err(internal)?);
        self.issue(name, id, scope, self.stored(name).map_err(internal)?.as_deref())
    }

    /// With a `scope` it gets a new secret, and that is given.
    pub(super) fn resume(&self, name: &str, scope: Option<Scope>) -> Result<(Change, Option<String>)> {
        let token = self.existing(name)?;
        let record: Record = serde_json::from_slice(&token.stored).map_err(|error| internal(error.into()))?;
        match scope {
            None if !token.is_suspended => Ok((Change::default(), None)),
            None if token.digest.is_none() => Err(Error::bad_request(format!(
                "this store has only the name of {name}: give its rights and channels, as for `splitmesh token \
                 create`, and it gets a new secret"
            ))),
            None => Ok((self.put_in_force(name, record, Some(&token.stored))?, None)),
            Some(_) if !token.is_suspended => Err(Error::bad_request(format!("the token {name} is not suspended"))),
            Some(scope) => self.issue(name, record.id, scope, Some(&token.stored)).map(|(it, new)| (it, Some(new))),
        }
    }

    fn issue(&self, name: &str, id: Option<String>, scope: Scope, former: Option<&[u8]>) -> Result<(Change, String)> {
        scope.check().map_err(refusal)?;
        let secret = format!("{}.{}", owner_of(name, id.as_deref()), random_hex::<32>().map_err(internal)?);
        Ok((self.put_in_force(name, Record::new(&secret, id, scope), former)?, secret))
    }

    fn put_in_force(&self, name: &str, record: Record, former: Option<&[u8]>) -> Result<Change> {
        let (mut change, term) = self.take_in_suspensions().map_err(internal)?;
        change.provided.push(Precondition::new(document_of(name), former));
        change.put(document_of(name), &Record { term, ..record });
        Ok(change)
    }

    pub(super) fn existing(&self, name: &str) -> Result<Token> {
        check_name(name).map_err(refusal)?;
        let token = self.named(name).map_err(internal)?;
        token.ok_or_else(|| Error::new(Code::NotFound, format!("there is no token named {name}")))
    }

    pub(super) fn revoke(&self, token: &Token) -> Change {
        let Token { name, stored, .. } = token;
        let provided = vec![token.is_unchanged()];
        let mut change = Change { provided, edits: vec![(document_of(name), None)] };
        change.end(&token.owner);
        change.edits.push((sign_outs_document(Some(&token.owner)), None));
        change.edits.extend(token.is_personal().then(|| leaver_mark(name)));
        if matches!(self.first_revoked(name), Ok(None)) {
            change.edits.push((format!("{REVOKED_PREFIX}{name}"), Some(stored.clone())));
        }
        change
    }

    /// Begins a new term if the folder has a suspension that the store lacks. Gives the term that then holds.
    pub(super) fn take_in_suspensions(&self) -> anyhow::Result<(Change, String)> {
        let (mut standing, stored) = self.standing()?;
        let mut change =
            Change { provided: vec![Precondition::new(STANDING.into(), stored.as_deref())], edits: vec![] };
        let suspensions = self.revocations.suspensions()?;
        if !suspensions.is_subset(&standing.suspensions) {
            standing.suspensions.extend(suspensions);
            standing = Standing { term: random_hex::<8>()?, ..standing };
            change.put(STANDING.into(), &standing);
        }
        Ok((change, standing.term))
    }

    /// For each token that the folder knows to be revoked, and the store does not.
    pub(super) fn take_in_revocations(&self) -> anyhow::Result<Change> {
        let (documents, mut all) = (self.reader.lock().document_names(DOCUMENT_PREFIX)?, Change::default());
        for name in documents.iter().map(|document| &document[DOCUMENT_PREFIX.len()..]) {
            let Some(token) = self.stored(name)?.map(|stored| Token::parse(name, stored)).transpose()? else {
                continue;
            };
            if self.has_ended_in_folder(&token.owner)? {
                let Change { provided, edits } = self.revoke(&token);
                all.provided.extend(provided);
                all.edits.extend(edits);
            }
        }
        Ok(all)
    }

    /// Gives the folder the revocations that only the store has: those of other members, and those of a backup.
    pub fn copy_revocations_out(&self) -> anyhow::Result<()> {
        let (mut copied, latest) = (self.copied_up_to.lock(), self.reader.lock().document(LAST_ENDED)?);
        if *copied != latest {
            let documents = self.reader.lock().document_names(ENDED_PREFIX)?;
            let mut owners = documents.iter().map(|document| &document[ENDED_PREFIX.len()..]);
            owners.try_for_each(|owner| self.end_in_folder(owner))?;
            *copied = latest;
        }
        Ok(())
    }
}

pub(super) fn random_hex<const BYTES: usize>() -> anyhow::Result<String> {
    Ok(hex::encode(splitmesh_store::random::<BYTES>()?))
}

fn refusal(error: anyhow::Error) -> Error {
    Error::bad_request(error.to_string())
}

pub(super) fn internal(error: anyhow::Error) -> Error {
    Error::new(Code::Internal, format!("{error:#}"))
}
