//! What a person writes, as the store keeps it.

use crate::error::{Error, Result};
use crate::outbox::audience::Selection;
use crate::types::Code;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::MessageId;
use splitmesh_roster::{OfficeId, Roster};
use splitmesh_store::{DISPATCH_PREFIX, DocumentEdit, FILE_PREFIX, LETTER_PREFIX, wait_for};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

pub const KEEP_SENT_MS: u64 = 30 * 24 * 3600 * 1000;
/// Files are uploaded and stored in chunks of this length.
pub const CHUNK: u64 = 1 << 20;
/// An empty document whose name goes on with a letter's id and the prefix of one of its files. A name can be read though
/// the letter cannot.
pub const USE_PREFIX: &str = "use/";

/// The field that marks a letter whose author would not read an answer on its channel.
pub const PERSONAL: &str = "reply-to-author";

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// A value that the store keeps for an item, under the name `PREFIX` and the item's id.
pub trait Document: Serialize + DeserializeOwned {
    const PREFIX: &str;

    fn load(office: &Handle, id: &str) -> Result<Option<Self>> {
        let bytes = wait_for(office.document(&format!("{}{id}", Self::PREFIX)))?;
        let decoded = bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose();
        decoded.map_err(|error| Error::new(Code::Corrupt, format!("the record of {id} cannot be read: {error}")))
    }

    /// For a mark, whose loss must not hide its item.
    fn load_if_sound(office: &Handle, id: &str) -> Result<Option<Self>> {
        Self::load(office, id).or_else(|error| if error.error == Code::Corrupt { Ok(None) } else { Err(error) })
    }

    fn put(&self, id: &str) -> DocumentEdit {
        (format!("{}{id}", Self::PREFIX), Some(serde_json::to_vec(self).expect("documents hold only what JSON can")))
    }

    fn delete(id: &str) -> DocumentEdit {
        (format!("{}{id}", Self::PREFIX), None)
    }

    /// The ids among `names` that have a document of this kind.
    fn ids(names: &[String]) -> impl Iterator<Item = &str> {
        names.iter().filter_map(|name| name.strip_prefix(Self::PREFIX))
    }
}

/// The page draws these at random, for letters, files and editors.
pub fn check_id(id: &str) -> Result<u128> {
    let is_sound = id.len() == 32 && id.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    let number = u128::from_str_radix(id, 16).ok().filter(|_| is_sound);
    number.ok_or_else(|| Error::bad_request("the id of a letter or a file is 32 hexadecimal digits"))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Letter {
    pub to: Vec<String>,
    pub subject: String,
    pub text: String,
    pub channel: Option<String>,
    pub urgent: bool,
    /// It passes over an office for which the outbox has no room.
    pub bulletin: bool,
    #[serde(default)]
    pub audiences: Vec<Audience>,
    pub files: Vec<File>,
    /// The failed letter that this one sends again.
    pub replaces: Option<String>,
    /// Whose private letter this one answers.
    #[serde(default)]
    pub person: Option<Person>,
}

impl Letter {
    /// At any other office, that channel may be a namesake's.
    pub fn check_person(&self, recipients: &[OfficeId]) -> Result<()> {
        let person = self.person.as_ref().filter(|person| self.channel.as_ref() == Some(&person.channel));
        let is_hers_alone = person.is_none_or(|person| recipients == [person.office]);
        is_hers_alone.then_some(()).ok_or_else(|| Error::bad_request("an answer to a person goes only to her office"))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Person {
    pub office: OfficeId,
    pub channel: String,
}

/// All offices, a site or a group that was chosen under To.
#[derive(Clone, Serialize, Deserialize)]
pub struct Audience {
    #[serde(flatten)]
    pub selection: Selection,
    /// Those that the letter names only for being in it.
    pub offices: Vec<OfficeId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct File {
    pub id: String,
    pub name: Option<String>,
    #[serde(rename = "type")]
    pub content_type: Option<String>,
    pub bytes: u64,
}

impl File {
    pub fn chunks(&self) -> u64 {
        self.bytes.div_ceil(CHUNK)
    }
}

/// Tells one state of a draft from another. An editor is one tab's hold on the draft.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub editor: String,
    pub count: u64,
}

/// A draft, or the copy of a sent letter.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    /// The `owner` of the token that wrote it. `None` for the file `token`.
    pub owner: Option<String>,
    pub letter: Letter,
    pub version: Version,
    pub saved_at_ms: u64,
    /// The office that each name in `letter.to` meant when it was chosen. A name can change, or pass to another office.
    #[serde(default)]
    pub recipients: BTreeMap<String, OfficeId>,
}

impl Document for Stored {
    const PREFIX: &str = LETTER_PREFIX;
}

impl Stored {
    /// With its recipients under their present names.
    pub fn load_renamed(office: &Handle, id: &str) -> Result<Option<Self>> {
        let Some(mut stored) = Self::load(office, id)? else { return Ok(None) };
        let chosen = std::mem::take(&mut stored.recipients);
        for name in &mut stored.letter.to {
            if let Some(id) = chosen.get(name) {
                *name = office.office_name(*id);
                stored.recipients.insert(name.clone(), *id);
            }
        }
        Ok(Some(stored))
    }

    /// Names those who are in each audience now, in place of those who were. Call it after [`Self::load_renamed`].
    pub fn follow_audiences(&mut self, office: &Handle) {
        let Self { letter: Letter { to, audiences, .. }, recipients, .. } = self;
        let implied = BTreeSet::from_iter(audiences.iter().flat_map(|audience| &audience.offices).copied());
        to.retain(|name| recipients.get(name).is_none_or(|id| !implied.contains(id)));
        recipients.retain(|_, id| !implied.contains(id));
        let mut named = BTreeSet::from_iter(recipients.values().copied());
        for audience in audiences {
            audience.offices = audience.selection.offices(office);
            audience.offices.retain(|id| named.insert(*id));
            for &id in &audience.offices {
                let name = office.office_name(id);
                recipients.insert(name.clone(), id);
                to.push(name);
            }
        }
    }

    /// Names that are new since `earlier` mean what they do in the roster now.
    pub fn identify(
        names: &[String],
        earlier: &BTreeMap<String, OfficeId>,
        roster: &Roster,
    ) -> BTreeMap<String, OfficeId> {
        let id_of = |name: &String| {
            earlier
                .get(name)
                .copied()
                .or_else(|| roster.offices_spelt_like(name).find(|(_, office)| office.name == *name).map(|(id, _)| id))
        };
        names.iter().filter_map(|name| Some((name.clone(), id_of(name)?))).collect()
    }

    /// One owner's letters may share a file, so that sending one again copies nothing.
    pub fn file_prefix(&self, file: &File) -> String {
        format!("{FILE_PREFIX}{}/{}/", self.owner.as_deref().unwrap_or_default(), file.id)
    }

    pub fn use_of(&self, id: &str, file: &File) -> String {
        format!("{USE_PREFIX}{id}/{}", self.file_prefix(file))
    }

    pub fn chunk(&self, office: &Handle, file: &File, index: u64) -> Result<Option<Vec<u8>>> {
        Ok(wait_for(office.document(&format!("{}{index}", self.file_prefix(file))))?)
    }

    /// Chunks are stored in order, so a file that has one has all before it.
    pub fn has_chunks(&self, office: &Handle, file: &File, count: u64) -> Result<bool> {
        Ok(count == 0 || self.chunk(office, file, count - 1)?.is_some())
    }
}

/// Makes a draft a sent letter. It is written before the first message is accepted, and outlives an erased copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Dispatch {
    pub at_ms: u64,
    /// Those accepted so far: each part in turn, for each recipient in turn.
    /// `None` where a bulletin passed an office over, and from `cancelled_from` on.
    pub messages: Vec<Option<MessageId>>,
    pub total: usize,
    /// How many messages had been dealt with when a cancel stopped the rest.
    pub cancelled_from: Option<usize>,
}

impl Document for Dispatch {
    const PREFIX: &str = DISPATCH_PREFIX;
}

impl Dispatch {
    /// Only for showing. One that is damaged fits no letter, so what became of that is unknown.
    pub fn load_or_unknown(office: &Handle, id: &str) -> Result<Option<Self>> {
        match Self::load(office, id) {
            Err(error) if error.error == Code::Corrupt => {
                let at_ms = Stored::load(office, id)?.ok_or(error)?.saved_at_ms;
                Ok(Some(Self { at_ms, messages: Vec::new(), total: 0, cancelled_from: None }))
            }
            loaded => loaded,
        }
    }

    pub fn is_unknown(&self) -> bool {
        self.total == 0
    }

    pub fn is_complete(&self) -> bool {
        self.messages.len() >= self.total
    }
}
