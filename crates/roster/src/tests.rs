//! These sit inside the crate because they sign what the public API refuses to.

mod bans;
mod charters;
mod convergence;
mod electorate;
mod epochs;
mod files;
mod first_voters;
mod keys;
mod names;
mod proofs;
mod quorum;
mod refusals;
mod rotation;

use crate::founding::{Blueprint, Founded, Keys, RelaySpec};
use crate::keys::identity;
use crate::list::delta;
use crate::*;
use splitmesh_flow::{OperatorId, Slot};

/// Three operators with four relays each, and five offices.
fn network() -> Founded {
    Founded::new(&Blueprint::uniform(3, 12, 5), Keys::Seeded(1)).unwrap()
}

fn slot(operator: u16, index: u16) -> Slot {
    Slot { operator: OperatorId(operator), index }
}

fn identity(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

fn relay_at(slot: Slot) -> RelaySpec {
    RelaySpec { name: "new".into(), slot, address: "new.invalid:7400".into(), site: String::new(), mbit_s: 100 }
}

fn enrolment(roster: &Roster, relay: &Identity, slot: Slot) -> Enrolment {
    let RelaySpec { name, address, site, mbit_s, .. } = relay_at(slot);
    Enrolment::new(
        relay,
        roster.network(),
        slot,
        RelayEntry { name, key: relay.public(), address, second_address: None, site, mbit_s },
    )
}

/// An operator's signature on any entry in any slot, with none of the signing tool's checks.
fn listed(roster: &Roster, operator: &Identity, slot: Slot, relay: Enrolment) -> Update {
    roster.sign_slots(operator, slot.operator, [(slot.index.into(), Some(relay))].into()).unwrap().remove(0)
}

fn card_at(site: &str) -> Card {
    Card { site: site.into(), ..Card::default() }
}

fn card_with(links: u16) -> Card {
    Card { links: Some(links), ..Card::default() }
}

fn everything(roster: &Roster) -> Vec<Update> {
    roster.updates_since(&Versions::default())
}

const ROUTINE: Undoing = Undoing { stolen_since: None, named: &[], is_all_but_named: false };

fn theft<'a>(trusted: &'a Roster, named: &'a [String]) -> Undoing<'a> {
    Undoing { stolen_since: Some(trusted), named, ..ROUTINE }
}

/// The root's file, for a rotation that was drafted on `file`.
fn rotation(
    net: &Founded,
    file: &Roster,
    (signer, key): (Signer, &Identity),
    undoing: Undoing,
) -> Result<Vec<Update>, Error> {
    let mut charter = file.charter().next();
    let closer = Closer { office: net.offices[0].public(), secret: [7; 32] };
    let enclosed = file.draft_rotation(&mut charter, (signer, key.public()), undoing, Some(closer))?;
    let mut proposal = Proposal::new(charter);
    proposal.sign(&net.root);
    Ok([vec![proposal.into_update()], enclosed].concat())
}

fn catch_up(roster: &mut Roster, peer: &Roster) {
    roster.apply_all(&peer.updates_since(&roster.versions())).unwrap();
}

/// Applies an update that must fail, and checks that it changed nothing.
fn refusal(roster: &Roster, update: &Update) -> Error {
    let mut copy = roster.clone();
    let error = copy.apply(update).unwrap_err();
    assert_same(&copy, roster);
    error
}

#[track_caller]
fn assert_same(a: &Roster, b: &Roster) {
    assert_eq!(a.charter(), b.charter());
    assert_eq!(a.rules(), b.rules());
    assert_eq!(a.relays().collect::<Vec<_>>(), b.relays().collect::<Vec<_>>());
    assert_eq!(a.offices().collect::<Vec<_>>(), b.offices().collect::<Vec<_>>());
    assert!(a.offices().all(|(id, _)| a.epoch(id) == b.epoch(id)));
    assert!(a.observers().eq(b.observers()));
    assert!(a.void_keys().eq(b.void_keys()) && a.disputes().eq(b.disputes()));
    assert_eq!((a.digest(), a.edition()), (b.digest(), b.edition()));
}

fn adopting_all(roster: &Roster, key: &Identity, bring_back: &[String]) -> Result<Vec<Update>, Error> {
    let signer = roster.signer_with(key.public()).ok_or(Error::NotASigner(key.public()))?;
    roster.sign_adoptions(
        key,
        crate::Choice { adopted: &roster.grants(signer, bring_back)?, drops_rest: false, bring_back },
    )
}
