//! What passes between a new office and the delegate, sealed so that the reception can neither read nor forge it.

use crate::line::{identity_of, opening_key};
use crate::{Card, Invitation};
use serde::{Deserialize, Serialize};
use splitmesh_roster::{Identity, OfficeId, PublicKey, Roster, file};
use splitmesh_sharing::{CAPSULE_LEN, OsEntropy, encapsulate};
use splitmesh_store::{DiskKey, ValueKey};

const APPLICATION: &str = "splitmesh invitation 1 application";
const WELCOME: &str = "splitmesh invitation 1 welcome";
const ROSTER: &str = "splitmesh invitation 1 roster";

/// The same office and invitation always give the same one, so a join can be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Application {
    secret: [u8; 20],
    pub key: PublicKey,
    recovery_key: [u8; 32],
}

/// Tells the reception one applicant from another who has the same invitation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket([u8; 16]);

impl Application {
    pub fn new(invitation: &Invitation, office: &Identity) -> Self {
        Self { secret: invitation.secret, key: office.public(), recovery_key: DiskKey::of(office).0 }
    }

    pub fn invitation(&self) -> PublicKey {
        identity_of(&self.secret).public()
    }

    pub fn recovery_key(&self) -> DiskKey {
        DiskKey(self.recovery_key)
    }

    pub fn ticket(&self) -> Ticket {
        let hash = blake3::derive_key("splitmesh invitation 1 ticket", &crate::encode(self));
        Ticket(std::array::from_fn(|at| hash[at]))
    }

    pub fn seal(&self, card: &Card) -> Result<Vec<u8>, splitmesh_sharing::Error> {
        let (capsule, secret) = encapsulate(&card.sealing_key, &mut OsEntropy)?;
        Ok([&capsule[..], &ValueKey::derive(APPLICATION, &secret).seal(self)].concat())
    }

    /// `None` unless a holder of that invitation made it. The card is public, so anybody can seal.
    pub fn open(sealed: &[u8], delegate: &Identity, invitation: PublicKey) -> Option<Self> {
        let (capsule, rest) = sealed.split_first_chunk::<CAPSULE_LEN>()?;
        let opened: Self = ValueKey::derive(APPLICATION, &opening_key(delegate).decapsulate(capsule)).open(rest)?;
        (opened.invitation() == invitation && opened.key.is_usable()).then_some(opened)
    }

    /// Only the office and the delegate know it.
    fn welcome_key(&self) -> ValueKey {
        ValueKey::derive(WELCOME, &crate::encode(self))
    }
}

/// Thousands of welcomes share one sealed roster.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub roster_key: [u8; 32],
    pub mailbox: Option<OfficeId>,
}

impl Welcome {
    pub fn seal(&self, application: &Application) -> Vec<u8> {
        application.welcome_key().seal(self)
    }

    pub fn open(sealed: &[u8], application: &Application) -> Option<Self> {
        application.welcome_key().open(sealed)
    }

    /// With every signature checked.
    pub fn open_roster(&self, sealed: &[u8]) -> Option<Roster> {
        let bytes: Vec<u8> = ValueKey::derive(ROSTER, &self.roster_key).open(sealed)?;
        Roster::verified(&file::decode_updates(&bytes).ok()?).ok()
    }
}

/// Gives the key too. Each roster has its own, so an office that is revoked reads no later one.
pub fn seal_roster(roster: &Roster, delegate: &Identity) -> ([u8; 32], Vec<u8>) {
    let bytes = file::export(roster);
    let key = blake3::keyed_hash(&blake3::derive_key("splitmesh invitation 1 roster keys", &delegate.seed()), &bytes);
    (key.into(), ValueKey::derive(ROSTER, key.as_bytes()).seal(&bytes))
}
