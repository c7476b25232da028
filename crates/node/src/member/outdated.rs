//! A plain office, or a member that knows of no other, on a folder that the relays or another member show to be old. It may
//! have gained members since, and what it did alone would then be lost, or cost them their mail.

use anyhow::{Result, bail};
use splitmesh_durable::Access;
use splitmesh_roster::Roster;
use splitmesh_store::{DiskKey, SentRow, Unsent};
use std::path::Path;

/// The relays' word would not come again: they have now seen this start too.
const MARK: &str = "outdated";

pub fn mark_outdated(data: &Path, is_member: bool) -> Result<()> {
    splitmesh_durable::replace(&data.join(MARK), Access::Private, b"")?;
    refuse_if_outdated(data, is_member)
}

/// Such a folder sends nothing any more, and may have accepted mail before it knew. So this logs all that it has as failed.
pub fn report_mail_if_outdated(data: &Path, key: &DiskKey, roster: &Roster) -> Result<()> {
    if !data.join(MARK).try_exists()? {
        return Ok(());
    }
    for SentRow { id, accepted_at, .. } in Unsent::open(data, key)?.list()? {
        let to = roster.office(id.to).map(|office| &office.name[..]);
        // The members may have had it too, or a repeat of it.
        tracing::warn!(kind = "message_failed", %id, to, accepted_at, reason = "superseded", maybe_delivered = true);
    }
    Ok(())
}

pub fn refuse_if_outdated(data: &Path, is_member: bool) -> Result<()> {
    let (path, data) = (data.join(MARK), data.display());
    let mark = path.display();
    match path.try_exists()? {
        false => Ok(()),
        true if is_member => bail!(
            "this member is alone in a folder that was put back from an old copy. If another member has served since \
             then, save this folder's mail with `splitmesh member unsent`, move {data} aside, keep it, and start them \
             all: applications must then send again what the office does not list. If none has, stop any that was \
             added, delete {mark} and start it again"
        ),
        true => bail!(
            "this folder was put back from an old copy, made before the office gained members. Keep it elsewhere, and \
             run `splitmesh member replace 1` at another member, with --lose-mail if it asks: applications must then \
             send again what the office does not list. The lines above name the mail that this folder has not sent, and `splitmesh member unsent` saves \
             it. If no other member is left, delete {mark} and start it again"
        ),
    }
}
