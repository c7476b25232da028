//! What a member proposes: an entry for the log, and a parcel with the content that must stay out of it.

use crate::runtime::Wish;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{Command, Content, Limits, Secret};
use splitmesh_sharing::{Envelope, Key};
use std::time::SystemTime;

#[derive(Clone, Serialize, Deserialize)]
pub struct Proposal {
    pub wall_clock: Time,
    pub limits: Limits,
    pub action: Action,
}

/// Stored by position, so new variants go at the end.
#[derive(Clone, Serialize, Deserialize)]
pub enum Action {
    /// The office's own, issued under this deal.
    Commands {
        deal: u32,
        commands: Vec<Command>,
    },
    /// With `no_room` it has no parcel, and only a repeat is answered.
    Client {
        wish: Wish,
        no_room: Option<String>,
    },
    Fitness(bool),
}

#[derive(Debug, thiserror::Error)]
#[error("the log has an entry that this version cannot read: upgrade this member")]
pub struct Unreadable;

impl Proposal {
    pub fn new(limits: Limits, action: Action) -> Self {
        Self { wall_clock: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), limits, action }
    }

    pub fn entry(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a command's envelope was checked when it came").into()
    }

    pub fn parcel(&mut self) -> Bytes {
        let mut items = Vec::new();
        self.action.visit(|slot| match slot {
            Slot::Secret(Secret::Content(Content { envelope, body })) => {
                items.extend([envelope.encode().expect("it was checked when it came").into(), body.clone()]);
            }
            Slot::Secret(Secret::Key(key)) => items.push(Bytes::copy_from_slice(key.as_bytes())),
            Slot::Document(bytes) => items.push(Bytes::copy_from_slice(bytes)),
        });
        pack(&items)
    }

    /// Without its parcel, it has blanks for content.
    pub fn decode(entry: &[u8], parcel: Option<Bytes>) -> Result<Self, Unreadable> {
        let mut proposal: Self = postcard::from_bytes(entry).map_err(|_| Unreadable)?;
        let Some(parcel) = parcel.filter(|parcel| !parcel.is_empty()) else { return Ok(proposal) };
        let (mut items, mut is_whole) = (unpack(parcel).ok_or(Unreadable)?.into_iter(), true);
        let mut fill = |slot: Slot| {
            match slot {
                Slot::Secret(Secret::Content(content)) => {
                    *content = Content { envelope: Envelope::decode(&items.next()?)?, body: items.next()? };
                }
                Slot::Secret(Secret::Key(key)) => *key = Key::from_bytes(items.next()?.to_vec()),
                Slot::Document(bytes) => *bytes = items.next()?.to_vec(),
            }
            Some(())
        };
        proposal.action.visit(|slot| is_whole &= fill(slot).is_some());
        is_whole.then_some(proposal).ok_or(Unreadable)
    }
}

enum Slot<'a> {
    Secret(Secret<'a>),
    Document(&'a mut Vec<u8>),
}

impl Action {
    fn visit(&mut self, mut visit: impl FnMut(Slot)) {
        let commands = match self {
            Self::Commands { commands, .. } => commands,
            Self::Client { wish: Wish::Apply(command), .. } => std::slice::from_mut(&mut **command),
            Self::Client { wish: Wish::EditDocuments(edits), .. } => {
                return edits.iter_mut().filter_map(|(_, bytes)| bytes.as_mut()).map(Slot::Document).for_each(visit);
            }
            Self::Client { wish: Wish::Note { .. }, .. } | Self::Fitness(_) => return,
        };
        commands.iter_mut().for_each(|command| command.visit_content(|secret| visit(Slot::Secret(secret))));
    }
}

/// The items' places, and then their bytes. A bulletin's body is there once.
fn pack(items: &[Bytes]) -> Bytes {
    if items.is_empty() {
        return Bytes::new();
    }
    let (mut starts, mut distinct, mut end) = (FxHashMap::default(), Vec::new(), 0);
    let mut place = |item: &Bytes| {
        let start = *starts.entry((item.as_ptr(), item.len())).or_insert(end);
        if start == end {
            end += item.len();
            distinct.push(item.clone());
        }
        (start, item.len())
    };
    let places: Vec<_> = items.iter().map(&mut place).collect();
    let mut parcel = postcard::to_stdvec(&places).expect("numbers always encode");
    parcel.reserve_exact(end);
    distinct.iter().for_each(|item| parcel.extend_from_slice(item));
    parcel.into()
}

fn unpack(parcel: Bytes) -> Option<Vec<Bytes>> {
    let (places, bytes) = postcard::take_from_bytes::<Vec<(usize, usize)>>(&parcel).ok()?;
    places.into_iter().map(|(start, len)| Some(parcel.slice_ref(bytes.get(start..start.checked_add(len)?)?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_protocol::store::Draft;
    use splitmesh_roster::OfficeId;

    #[test]
    fn content_is_in_the_parcel_once_and_never_in_the_entry() {
        let secret = || Some("confidential".to_owned());
        let envelope =
            Envelope { filename: secret(), subject: secret(), channel: Some("ops".into()), ..Envelope::default() };
        let content = Content { envelope, body: "confidential".repeat(1000).into() };
        let draft = |to| Draft {
            to: OfficeId(to),
            content: content.clone(),
            deadline: Time::MAX,
            retry: None,
            payer: Default::default(),
        };
        let wish = Wish::Apply(Command::Accept((0..10).map(draft).collect()).into());
        let limits = Limits { messages: 1, bytes: 1, messages_per_recipient: 1, bytes_per_recipient: 1 };
        let mut proposal = Proposal::new(limits, Action::Client { wish, no_room: None });
        let (entry, parcel) = (proposal.entry(), proposal.parcel());
        assert!(memchr::memmem::find(&entry, b"confidential").is_none());
        assert!(parcel.len() < 13_000);

        let contents = |parcel| {
            let mut contents = Vec::new();
            Proposal::decode(&entry, parcel).unwrap().action.visit(|slot| {
                contents.extend(if let Slot::Secret(Secret::Content(content)) = slot {
                    Some(content.clone())
                } else {
                    None
                })
            });
            contents
        };
        assert_eq!(contents(Some(parcel.clone())), vec![content.clone(); 10]);
        let hollow = contents(None).remove(0);
        assert_eq!((hollow.body.len(), hollow.envelope.channel), (12_000, content.envelope.channel));
        assert!(Proposal::decode(&entry, Some(parcel.slice(..parcel.len() - 1))).is_err());
    }
}
