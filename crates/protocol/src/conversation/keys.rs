//! The keys that tag and sign what passes between this office and one other.

use super::context::Context;
use crate::wire::{Address, Author, AuthorsKey, PairSecret, tag_key};
use splitmesh_roster::{Identity, Member, NetworkId, OfficeId, PublicKey, Roster};
use splitmesh_sharing::TagKey;
use std::cell::OnceCell;

pub(crate) struct Keys {
    /// The peer's key that these were agreed with.
    pub theirs: PublicKey,
    secret: [u8; 32],
    network: NetworkId,
    own_id: OfficeId,
    peer: OfficeId,
    /// A cipher's state is large, so it is kept only while it is in use.
    sending: OnceCell<Box<TagKey>>,
    receiving: OnceCell<Box<TagKey>>,
}

impl Keys {
    /// The peer's key, if the roster gives it one that is in force.
    pub fn in_force(roster: &Roster, peer: OfficeId) -> Option<PublicKey> {
        roster.office(peer).map(|office| office.key).filter(|key| roster.member(key) == Some(Member::Office(peer)))
    }

    pub fn agree(identity: &Identity, roster: &Roster, own_id: OfficeId, peer: OfficeId) -> Option<Self> {
        let (theirs, secret) = (Self::in_force(roster, peer)?, identity.agree(roster.office(peer)?.key)?);
        let (sending, receiving) = Default::default();
        Some(Self { theirs, secret, network: roster.network(), own_id, peer, sending, receiving })
    }

    pub fn sending(&self) -> &TagKey {
        self.sending.get_or_init(|| tag_key(&self.secret, self.network, self.own_id, self.peer).into())
    }

    pub fn receiving(&self) -> &TagKey {
        self.receiving.get_or_init(|| tag_key(&self.secret, self.network, self.peer, self.own_id).into())
    }

    pub fn for_parcels(&self) -> PairSecret {
        PairSecret { secret: self.secret, network: self.network, theirs: self.theirs }
    }

    pub(super) fn trim(&mut self) {
        (self.sending, self.receiving) = Default::default();
    }
}

impl Context<'_> {
    pub fn author(&self) -> Author {
        let address = Address { from: self.lineage.office, to: self.peer };
        Author { identity: self.links.identity().clone(), network: self.links.roster().network(), address }
    }

    pub fn peers_key(&self) -> Option<AuthorsKey> {
        let (roster, address) = (self.links.roster(), Address { from: self.peer, to: self.lineage.office });
        Some(AuthorsKey { key: roster.office(self.peer)?.key, network: roster.network(), address })
    }
}
