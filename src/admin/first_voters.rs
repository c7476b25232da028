//! `splitmesh delegate first-voters`: the step that gives a new or upgraded network its one quorum.
//!
//! It is never taken unasked. A delegate's folder cannot show that no copy of it has begun the network, and an earlier
//! version can write any fleet into a relay's folder, on either side of a split.

use super::signatory::{Signatory, SignatoryArgs};
use super::{Report, files};
use crate::output::count;
use anyhow::{Result, ensure};
use serde_json::json;
use splitmesh_node::folder::Folder;
use splitmesh_roster::Roster;
use std::path::{Path, PathBuf};

/// A repeat only hands the first statement on, so that it gives no other side a quorum.
pub fn state(mut signatory: Signatory, rosters: &[PathBuf]) -> Result<Report> {
    for source in rosters {
        let fresh = files::read(source)?;
        files::merge(&mut signatory.roster, &fresh)?;
        files::refuse_new_disputes(&fresh, &signatory.roster)?;
    }
    let Signatory { roster, identity, .. } = &signatory;
    let (is_first, relays) = (roster.awaits_first_voters(), roster.relays().count());
    ensure!(
        is_first || roster.has_attestation(),
        "nothing was signed: this network has no office yet, or has had voters before. If its mail waits and it is not \
         split, run `splitmesh delegate attest-stopped`"
    );
    // Any set of relays that has not met the others would then be a quorum.
    ensure!(
        !is_first || relays > 0,
        "nothing was signed: this roster has no relay yet. `roster update` this folder from each operator's, and run this again"
    );
    signatory.record(roster.sign_first_voters(identity).map(Vec::from_iter))?;
    let line = match is_first {
        true => format!("The roster's {} are the first voters.", count(relays, "relay")),
        false => "The voters have been stated before, and that stands.".into(),
    };
    signatory.hand_out(Report::new(line, json!({ "stated": is_first, "relays": relays })))
}

/// Takes the step for a stopped network that lies whole in these folders, if it is due.
pub fn state_local_voters(delegate: &Path, relays: &[PathBuf]) -> Result<()> {
    if relays.last().map(|it| files::read(it)).transpose()?.as_ref().is_some_and(Roster::awaits_first_voters) {
        state(Signatory::open(SignatoryArgs::at(delegate))?, relays)?;
        let stated = files::read(delegate)?;
        for relay in relays {
            super::roster::update(&Folder::at(relay), &stated, true)?;
        }
    }
    Ok(())
}
