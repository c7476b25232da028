//! What a retired key has given outside the pin. It may have signed that after its retirement, so a person decides.

use crate::claims::mailboxes::SERVES_ALL;
use crate::keys::identity::encode;
use crate::list::item::{Item, Standing, Trust};
use crate::list::roles::{MAILBOX_SHIFT, Roles};
use crate::list::{List, Reading};
use crate::update::granting::OBSERVER;
use crate::voting::anchor::{ANCHOR, FORMER_ANCHOR, STOPPED_ANCHOR};
use crate::{Error, OfficeEntry, PublicKey, Roster, Signer};
use splitmesh_flow::Slot;

/// It is not in force, and the new key may adopt it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Grant {
    /// The office's id, the relay's slot, or for a lifted ban a number past all offices.
    pub place: u32,
    pub name: String,
    pub key: PublicKey,
    /// In words.
    pub what: String,
    /// Of all that adopting it would give.
    pub digest: [u8; 32],
}

/// What the holder of a new key has decided. By default, no grant is adopted and none is dropped.
#[derive(Clone, Copy, Default)]
pub struct Choice<'a> {
    /// One that the old key has altered since is not adopted.
    pub adopted: &'a [Grant],
    /// The handover may be closed without the other grants.
    pub drops_rest: bool,
    /// Offices or relays that are left out, and so are as pinned once the handover is closed.
    pub bring_back: &'a [String],
}

/// A place with all that earlier keys have given it.
pub(crate) fn adopted<T: Item>(list: &List<T>, place: u32) -> Standing<T> {
    // Whoever revoked an office later also meant a successor that was not in force yet.
    let revocations = list
        .voices(place, Reading::AsItIs)
        .into_iter()
        .filter(|voice| voice.trust == Trust::Full && voice.item.suspended().as_ref() == Some(voice.item));
    let revoked = revocations.map(|voice| voice.decided).max().unwrap_or_default();
    let adopted = Some(list.lasting(place, Reading::Adopted)).filter(|it| !it.is_disputed && it.decided >= revoked);
    adopted.unwrap_or_else(|| list.lasting(place, Reading::AsItIs))
}

/// The item that adopting would put there, if it gives anything that is not in force.
pub(crate) fn granted<T: Item>(list: &List<T>, place: u32) -> Option<T> {
    let item = adopted(list, place).item?;
    let now = list.lasting(place, Reading::AsItIs).item.unwrap_or_else(|| T::blank(place));
    let only_revokes = item.suspended().as_ref() == Some(&item) && item.name() == now.name();
    (item != now && !only_revokes).then_some(item)
}

fn all_granted<T: Item>(list: &List<T>) -> impl Iterator<Item = (u32, T)> {
    list.places().into_iter().filter(|_| list.is_open()).filter_map(|place| Some((place, granted(list, place)?)))
}

pub(super) fn place_of_ban(slot: Slot) -> u32 {
    u32::MAX - slot.rank()
}

fn digest(place: u32, given: impl serde::Serialize) -> [u8; 32] {
    blake3::derive_key("splitmesh roster 2 grant", &encode(&(place, given)))
}

impl Roster {
    /// All that wait for the signer's present key, but for those of the offices or relays in `bring_back`.
    pub fn grants(&self, signer: Signer, bring_back: &[String]) -> Result<Vec<Grant>, Error> {
        let mut grants = Vec::new();
        if let Signer::Operator(id) = signer {
            let relays = self.relays.get(usize::from(id.0)).into_iter().flat_map(|list| all_granted(list));
            for (place, relay) in relays.filter_map(|(place, relay)| Some((place, relay?.entry))) {
                let what = format!("a relay in slot {place}, at {}", Vec::from_iter(relay.addresses()).join(" and "));
                grants.push(Grant { place, digest: digest(place, &relay), name: relay.name, key: relay.key, what });
            }
        } else {
            grants.extend(all_granted(&self.offices).map(|(id, office)| self.grant_of_entry(id, office)));
            grants.extend(all_granted(&self.roles).map(|(id, roles)| self.grant_of_roles(id, roles)));
            let lifted = self.unadopted_bans().filter(|(_, is_lifted)| *is_lifted);
            grants.extend(lifted.filter_map(|(slot, _)| self.grant_of_lifted_ban(slot)));
        }
        let left_out = self.places_named(signer, bring_back)?;
        grants.retain(|grant| !left_out.contains(&grant.place));
        Ok(grants)
    }

    fn grant_of_lifted_ban(&self, slot: Slot) -> Option<Grant> {
        let (place, relay) = (place_of_ban(slot), self.relay(slot)?);
        let (name, key) = (relay.name.clone(), relay.key);
        Some(Grant { place, name, key, what: "the end of this relay's ban".into(), digest: digest(place, key) })
    }

    fn grant_of_entry(&self, place: u32, office: OfficeEntry) -> Grant {
        let (digest, OfficeEntry { name, key, groups, .. }) = (digest(place, &office), office);
        let what = match self.offices.standing(place, Reading::AsItIs).item {
            None => "a new office".into(),
            Some(now) if now.key != key => format!("a successor, which gets the mail of {:?}", now.name),
            Some(now) if now.name != name => format!("a new name for {:?}", now.name),
            Some(now) if now.groups != groups => format!("the groups {groups:?}"),
            Some(_) => "a new card".into(),
        };
        Grant { place, name, key, what, digest }
    }

    fn grant_of_roles(&self, place: u32, Roles(bits): Roles) -> Grant {
        let office = |id| adopted(&self.offices, id).item.unwrap_or_else(|| OfficeEntry::blank(id));
        let mailbox = ((bits >> MAILBOX_SHIFT) as u32).checked_sub(1).map(office);
        let mailbox_key = mailbox.as_ref().map(|it| it.key);
        let mut roles = Vec::from_iter(mailbox.map(|it| format!("its mail may be held by {:?} ({})", it.name, it.key)));
        let named = [
            (OBSERVER, "observer"),
            (SERVES_ALL, "mailbox for all"),
            (ANCHOR, "anchor"),
            (FORMER_ANCHOR, "former anchor"),
            (STOPPED_ANCHOR, "stopped anchor"),
        ];
        roles.extend(named.into_iter().filter(|(bit, _)| bits & bit != 0).map(|(_, role)| role.into()));
        let OfficeEntry { name, key, .. } = office(place);
        let digest = digest(place, (bits, key, mailbox_key));
        Grant { place, name, key, what: format!("roles: {}", roles.join(", ")), digest }
    }
}
