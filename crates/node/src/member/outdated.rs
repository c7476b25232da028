//! A member that knows of no other, on a folder that the relays or another member show to be old. It may have gained members since, and
//! what it did alone would then be lost, or cost them their mail.

use anyhow::{Result, ensure};
use splitmesh_durable::Access;
use std::path::Path;

/// The relays' word would not come again: they have now seen this start too.
const MARK: &str = "outdated";

pub fn mark_outdated(data: &Path) -> Result<()> {
    splitmesh_durable::replace(&data.join(MARK), Access::Private, b"")?;
    refuse_if_outdated(data)
}

pub fn refuse_if_outdated(data: &Path) -> Result<()> {
    let (mark, data) = (data.join(MARK), data.display());
    ensure!(
        !mark.try_exists()?,
        "this member is alone in a folder that was put back from an old copy. If the office has gained members since \
         then, move {data} aside, keep it, and start them all: applications must then send again what the office \
         does not list. If it has not, delete {} and start it again",
        mark.display()
    );
    Ok(())
}
