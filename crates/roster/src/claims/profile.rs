//! What an office says of its own store. The fields are tagged, and a node skips and passes on those it does not know.

use super::Content;
use crate::error::require;
use crate::{Error, OfficeEntry, OfficeId, Roster};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_flow::SharingKind;

/// Every node keeps every office's profile. Most of it is the key that mail is sealed to.
pub(crate) const MAX_PROFILE: usize = 2048;

/// One life of an office's store. A store that is new, restored or found to be old claims the next number.
///
/// The roster keeps the highest claim in this type's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Epoch {
    #[n(0)]
    pub number: u32,
    /// Random, since two offline copies of one store take the same number.
    #[n(1)]
    pub id: u64,
}

impl Epoch {
    /// The high half of its id. Sealed mail is bound to this, and a store that claims on a peer's word keeps it.
    pub fn store(epoch: Option<Self>) -> u32 {
        epoch.map_or(0, |epoch| (epoch.id >> 32) as u32)
    }
}

/// The epoch comes before the version, so that nothing an older store signs can displace a later one.
pub(crate) type ProfileRank = (Option<Epoch>, u32);

/// A field that is added must be optional, so that earlier profiles still decode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Profile {
    #[n(0)]
    pub epoch: Option<Epoch>,
    #[n(1)]
    pub mailbox: Option<NamedMailbox>,
    /// When its store began to serve under this key and epoch, in Unix seconds of network time.
    #[n(2)]
    pub store_since: Option<u64>,
    /// The office has had more members since this, and since all before it.
    #[n(3)]
    pub outgrown: Option<LoneSpell>,
    /// It may vouch to relays as the anchor, since the profile of this rank.
    #[n(4)]
    pub anchor_since: Option<ProfileRank>,
    /// The last `store_since` of a store that the relays had shown to be old. It is here so that no rollback undoes it.
    #[n(5)]
    pub rolled_back_at: Option<u64>,
    /// It says so once the root has chosen them. A version that cannot read them drops the field when it next signs.
    #[n(6)]
    pub reads_short: Option<bool>,
}

/// A time in which an office's group had one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LoneSpell {
    #[n(0)]
    pub group: u64,
    /// The id that its next member would get.
    #[n(1)]
    pub next_member: u16,
}

impl Roster {
    /// Whether the office has said that it can read short shares.
    pub fn reads_short(&self, office: OfficeId) -> bool {
        self.profiles.get(office).is_some_and(|held| held.view.reads_short == Some(true))
    }

    /// Whether any charter so far has chosen short shares.
    pub fn has_allowed_short(&self) -> bool {
        self.charters.iter().any(|held| held.charter.sharing() == SharingKind::Short)
    }

    /// Whether the office has said so, and no store has claimed an epoch since.
    pub fn has_gained_members(&self, office: OfficeId) -> bool {
        self.profiles.get(office).is_some_and(|held| held.view.outgrown.is_some())
    }

    /// The Unix time at which the office last went on from a store that its relays had shown to be old.
    pub fn rolled_back_at(&self, office: OfficeId) -> Option<u64> {
        self.profiles.get(office)?.view.rolled_back_at
    }

    /// Whether the office has said that it gained a member after this.
    pub fn has_outgrown(&self, office: OfficeId, spell: LoneSpell) -> bool {
        let last = self.profiles.get(office).and_then(|held| held.view.outgrown);
        last.is_some_and(|last| last.group == spell.group && last.next_member >= spell.next_member)
    }
}

/// The mailbox that an office asks for. It serves only if the delegate allows that too.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NamedMailbox {
    #[n(0)]
    office: u32,
    /// The public key that mail for the office is sealed to.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub key: Vec<u8>,
    /// It changes when the office has lost its last key, so that senders seal their held mail again.
    #[n(2)]
    pub series: Option<u64>,
}

impl NamedMailbox {
    pub fn new(office: OfficeId, key: Vec<u8>) -> Self {
        Self { office: office.0, key, series: None }
    }

    pub fn in_series(self, series: Option<u64>) -> Self {
        Self { series, ..self }
    }

    pub fn office(&self) -> OfficeId {
        OfficeId(self.office)
    }
}

/// A [`Profile`] in CBOR. The signature covers these bytes, so unknown fields survive being passed on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EncodedProfile(pub Vec<u8>);

impl Profile {
    pub fn encode(&self) -> EncodedProfile {
        EncodedProfile(minicbor::to_vec(self).expect("plain data always encodes into memory"))
    }
}

impl EncodedProfile {
    fn decode(&self) -> Result<Profile, Error> {
        require!(self.0.len() <= MAX_PROFILE, "an office's profile takes at most {MAX_PROFILE} bytes");
        minicbor::decode(&self.0).map_err(|error| Error::Invalid(format!("an office's profile is malformed: {error}")))
    }
}

impl Content for EncodedProfile {
    const PURPOSE: &'static str = "splitmesh roster 1 profile";
    type Rank = ProfileRank;
    type View = Profile;

    fn validate(&self) -> Result<(), Error> {
        self.decode().map(drop)
    }

    fn rank(&self, version: u32) -> Result<Self::Rank, Error> {
        Ok((self.decode()?.epoch, version))
    }

    fn view(&self, _: &OfficeEntry) -> Result<Profile, Error> {
        self.decode()
    }
}
