//! The delegate's two words on quorums: who the anchor is, and that relays are stopped for good.

use super::Report;
use super::differences::{member_name, signer_name};
use super::signatory::Signatory;
use crate::output::{count, some_of};
use anyhow::{Result, ensure};
use serde_json::json;
use splitmesh_roster::{Choice, OfficeId, Roster, Signer};
use std::time::{Duration, Instant};

/// The longest that a former anchor is given to lay its duty down.
const HANDING_OVER: Duration = Duration::from_secs(20);

pub const VOIDED: &str = "That key was the anchor's. If it still runs, relays that are cut off with it confirm the old rules until \
    they hear of this. Start its successor, or name another with `splitmesh delegate anchor`.";

fn name_of(roster: &Roster, id: OfficeId) -> String {
    roster.office(id).map(|office| office.name.clone()).unwrap_or_default()
}

/// The office may hear of the former anchor's last claim only as it publishes.
fn replace_stopped(signatory: &mut Signatory, id: OfficeId) -> Result<()> {
    let mut stopped = Vec::new();
    loop {
        stopped.extend(signatory.unlisted_anchors()?);
        signatory.record(signatory.roster.sign_anchor(&signatory.identity, id, Some(&stopped)))?;
        if !signatory.look_for_anchors(&stopped)? {
            return Ok(());
        }
    }
}

pub fn name(mut signatory: Signatory, id: OfficeId, former_is_stopped: bool) -> Result<Report> {
    let others = |roster: &Roster| {
        Vec::from_iter(roster.acting_anchors().filter(|other| *other != id).map(|other| name_of(roster, other)))
    };
    if former_is_stopped {
        replace_stopped(&mut signatory, id)?;
    } else {
        signatory.record(signatory.roster.sign_anchor(&signatory.identity, id, None))?;
    }
    let started = Instant::now();
    while signatory.level_with_a_quorum()? && started.elapsed() < HANDING_OVER {
        if others(&signatory.roster).is_empty() {
            signatory.record(signatory.roster.sign_end_of_former_anchors(&signatory.identity))?;
            break;
        }
        std::thread::sleep(HANDING_OVER / 20);
    }
    let (name, others) = (name_of(&signatory.roster, id), others(&signatory.roster));
    let json = json!({ "id": id.0, "name": name, "still_acting": others });
    let mut report = Report::new(format!("Office {name} is the anchor."), json);
    if !others.is_empty() {
        report.lines.push(format!(
            "{} has yet to lay the duty down, and no revocation or charter is published without it. Run this again with \
             --office, and add --former-is-stopped if that office is known to be stopped.",
            some_of(&others)
        ));
    }
    signatory.hand_out(report)
}

/// Only the old quorum keeps an early closing from dropping what a retired key has published, so the new key adopts
/// that before the quorum is given up. Returns whom the adopted changes are to.
fn adopt_voidings(signatory: &mut Signatory) -> Result<Vec<String>> {
    let mut held = signatory.roster_at_office()?;
    let (mut names, mut adoptions) = (Vec::new(), Vec::new());
    if held.is_exposed_to_closing(Signer::Delegate) {
        names.extend(held.unadopted(Signer::Delegate).into_iter().map(|member| member_name(&held, member)));
        adoptions = held.sign_adoptions(&signatory.identity, Choice::default())?;
        held.apply_all(&adoptions)?;
    }
    let operators = held.charter().operators().filter(|(_, operator)| !operator.removed);
    for signer in operators.map(|(id, _)| Signer::Operator(id)).chain([Signer::Delegate]) {
        ensure!(
            !held.is_exposed_to_closing(signer),
            "nothing was signed. The old key of {} has made changes that new relays could undo. Have its new key adopt or \
             drop each with `take-over` through this office, which needs no quorum for that. Then run this again",
            signer_name(&held, signer)
        );
    }
    signatory.record(Ok(adoptions))?;
    Ok(names)
}

pub fn attest_stopped(mut signatory: Signatory) -> Result<Report> {
    ensure!(
        signatory.has_office(),
        "give --office, since the word holds only for the very relays that the network lists now"
    );
    let adopted = adopt_voidings(&mut signatory)?;
    signatory.record(signatory.roster.sign_attestation(&signatory.identity).map(|update| vec![update]))?;
    let relays = signatory.roster.relays().count();
    let line = format!("Quorums are counted among the roster's {} alone.", count(relays, "relay"));
    let mut report = Report::new(line, json!({ "relays": relays, "changed": adopted }));
    if !adopted.is_empty() {
        report.lines.push(format!("Adopted what the old key has taken away from {}.", some_of(&adopted)));
    }
    signatory.hand_out(report)
}
