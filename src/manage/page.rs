//! `splitmesh page`.

use crate::client::{Client, OfficeDir, local_url};
use crate::output::say;
use std::process::ExitCode;

pub fn run(office: OfficeDir) -> anyhow::Result<ExitCode> {
    let client = Client::open(&office.dir)?;
    // The settings may have changed since its start, and another program may have the port that they name.
    let status: splitmesh_api::Status = client.get("status", &[])?;
    // A browser never sends the fragment, so the token reaches no log. The page undoes percent-encoding.
    say!("{}/#token={}", local_url(status.api, status.api_has_tls), client.token.replace('%', "%25"));
    remark!("Open it in a browser. Whoever has this link can read and send this office's mail.");
    Ok(ExitCode::SUCCESS)
}
