//! `splitmesh page`.

use crate::client::{Client, OfficeDir};
use crate::output::say;
use std::process::ExitCode;

pub fn run(office: OfficeDir) -> anyhow::Result<ExitCode> {
    let client = Client::open(&office.dir)?;
    client.get::<serde::de::IgnoredAny>("status", &[])?;
    // A browser never sends the fragment, so the token reaches no log. The page undoes percent-encoding.
    say!("{}/#token={}", client.url, client.token.replace('%', "%25"));
    eprintln!("Open it in a browser. Whoever has this link can read and send this office's mail.");
    Ok(ExitCode::SUCCESS)
}
