//! The keys that tag what passes between this office and one other.

use super::shared::Shared;
use crate::wire::tag_key;
use splitmesh_roster::{Identity, Member, NetworkId, OfficeId, PublicKey};
use splitmesh_sharing::TagKey;
use std::cell::OnceCell;

pub(super) struct Keys {
    /// The peer's key that these were agreed with.
    pub theirs: PublicKey,
    secret: [u8; 32],
    network: NetworkId,
    own_id: OfficeId,
    peer: OfficeId,
    /// A cipher's state is large, so it is kept only while it is in use.
    sending: OnceCell<TagKey>,
    receiving: OnceCell<TagKey>,
}

impl Keys {
    /// `None` unless the roster gives the peer a key that is in force.
    pub fn agree(identity: &Identity, shared: &Shared, peer: OfficeId) -> Option<Self> {
        let roster = shared.links.roster();
        let office = roster.office(peer).filter(|office| roster.member(&office.key) == Some(Member::Office(peer)))?;
        let (secret, (sending, receiving)) = (identity.agree(office)?, Default::default());
        Some(Self {
            theirs: office.key,
            secret,
            network: roster.network(),
            own_id: shared.id,
            peer,
            sending,
            receiving,
        })
    }

    pub fn sending(&self) -> &TagKey {
        self.sending.get_or_init(|| tag_key(&self.secret, self.network, self.own_id, self.peer))
    }

    pub fn receiving(&self) -> &TagKey {
        self.receiving.get_or_init(|| tag_key(&self.secret, self.network, self.peer, self.own_id))
    }

    pub fn slim(&mut self) {
        (self.sending, self.receiving) = Default::default();
    }
}
