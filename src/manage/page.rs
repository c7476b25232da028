//! `splitmesh page`.

use crate::client::{Client, OfficeDir, local_url};
use crate::output::say;
use anyhow::Context;
use splitmesh_node::folder::Folder;
use std::process::ExitCode;

pub fn run(office: OfficeDir) -> anyhow::Result<ExitCode> {
    let client = Client::open(&office.dir)?;
    // The settings may have changed since its start, and another program may have the port that they name.
    let status: splitmesh_api::Status = client.get("status", &[])?;
    let api = status.api.context(
        "this office has no port, and a browser needs one. Run it from the package, which holds a port for it. Or put \
         `api = \"127.0.0.1:7480\"` in its settings.toml and restart it: any user of this machine can then take that port \
         while the office is down, unless it has TLS",
    )?;
    // With no token in it, since the browser's history would keep that.
    say!("{}/", local_url(api, status.api_has_tls));
    let own = Folder::at(&office.dir).token_path();
    remark!("Open it in a browser, and paste a token there. The one in {} opens all of the mail.", own.display());
    Ok(ExitCode::SUCCESS)
}
