//! The delegate's two words on quorums: who the anchor is, and that relays are stopped for good.

use super::Report;
use super::signatory::Signatory;
use crate::output::{count, some_of};
use anyhow::{Result, ensure};
use serde_json::json;
use splitmesh_roster::{OfficeId, Roster, Signer};
use std::time::{Duration, Instant};

/// The longest that a former anchor is given to lay its duty down.
const HANDING_OVER: Duration = Duration::from_secs(20);

pub const VOIDED: &str = "That key was the anchor's. If it still runs, relays that are cut off with it confirm the old rules until \
    they hear of this. Start its successor, or name another with `splitmesh delegate anchor`.";

const REOPENED: &str = "The delegate's last handover is now open, so its old key can revoke. Run `splitmesh delegate \
    take-over` through an office that has every published revocation.";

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

pub fn attest_stopped(mut signatory: Signatory) -> Result<Report> {
    ensure!(
        signatory.has_office(),
        "give --office, since the word holds only for the very relays that the network lists now"
    );
    signatory.record(signatory.roster.sign_attestation(&signatory.identity).map(|update| vec![update]))?;
    let relays = signatory.roster.relays().count();
    let line = format!("Quorums are counted among the roster's {} alone.", count(relays, "relay"));
    let mut report = Report::new(line, json!({ "relays": relays }));
    report.lines.extend(signatory.roster.awaits_take_over(Signer::Delegate).then(|| REOPENED.into()));
    signatory.hand_out(report)
}
