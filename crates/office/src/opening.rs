//! Opens the store of an office of one machine: for a run, or for `splitmesh token` while it is stopped.

use crate::{explain, limits, office_id};
use anyhow::{Context, Result, ensure};
use splitmesh_api::{StoppedTokens, Suspension};
use splitmesh_node::central::Central;
use splitmesh_node::folder::{Folder, Lock};
use splitmesh_node::member;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::{EpochState, Stored};
use splitmesh_roster::{Identity, Roster};
use splitmesh_store::{self as store, DiskKey, Owner, Store};

pub fn open_plain(
    folder: &Folder,
    (identity, roster): (&Identity, &Roster),
    settings: &OfficeSettings,
    incarnation: Incarnation,
) -> Result<(Store, Stored)> {
    let (data, key) = (folder.data_path(), DiskKey::of(identity));
    let owner = Owner { network: roster.network(), office: office_id(identity.public(), roster)? };
    member::refuse_if_outdated(&data, false)?;
    let lacks_names = Store::has_keys_without_names(&data);
    let (store, stored) =
        Store::open(&data, owner, &key, incarnation, limits(settings)).map_err(|error| explain(error, &data))?;
    lacks_names.then(|| store.name_keys(roster)).transpose()?;
    Ok((store, stored))
}

/// A store that replaces a lost one has no tokens, but an earlier version's files may bring some.
pub fn may_lack_revocations(store: &Store) -> bool {
    let totals = store.totals();
    store.is_newly_old() || totals.header.epoch_state == EpochState::New && totals.commits == 0
}

/// It must come before any other commit, since the next start cannot tell that a store was old once it has been written to.
pub fn distrust_what_may_be_outdated(folder: &Folder, store: &mut Store, incarnation: Incarnation) -> Result<()> {
    let suspension = may_lack_revocations(store).then_some(Suspension(incarnation.0));
    let taken_in = StoppedTokens::open(folder, store).and_then(|mut tokens| tokens.take_in(suspension));
    taken_in.and(store.take_back_old_removals().and(store.release_old_leases()).map_err(Into::into))
}

/// For a stopped office of one machine.
pub fn with_tokens<T>(
    (folder, _lock): (&Folder, Lock),
    identity: &Identity,
    act: impl FnOnce(&mut StoppedTokens) -> Result<T>,
) -> Result<T> {
    let roster =
        folder.roster().context("an office keeps its tokens in its store, and has none until it is enrolled")?;
    // An empty store would stand in the way of a restore, and its list of no tokens would mislead.
    let data = folder.data_path();
    let has_data = data.read_dir().into_iter().flatten().flatten().any(|file| file.file_name() != "lost+found");
    ensure!(has_data, "{} has no store, and so no tokens: put it back, restore it or start the office", data.display());
    let incarnation = Incarnation(u64::from_le_bytes(store::random()?));
    let outcome = open_plain(folder, (identity, &roster), &Central::read(folder, identity)?.settings()?, incarnation)
        .and_then(|(mut store, _)| {
            distrust_what_may_be_outdated(folder, &mut store, incarnation)?;
            act(&mut StoppedTokens::open(folder, &mut store)?)
        });
    folder.give_data_to_owner().and(outcome)
}
