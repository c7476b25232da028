//! Tries an office's gateways, and the relays by the way that the office takes.

use super::Finding;
use super::relays::Prober;
use crate::parallel;
use anyhow::Result;
use splitmesh_api::Status;
use splitmesh_node::folder::Folder;
use splitmesh_node::net::{GatewayStatus, Proxy};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::Roster;

pub fn examine(
    folder: &Folder,
    settings: &OfficeSettings,
    roster: &Roster,
    status: Option<&Status>,
) -> Result<Vec<Finding>> {
    let proxy = settings.way_out(folder.path())?;
    // The office's environment may name another proxy than this command's. A probe must not show what the office hides.
    let own = status.map_or(&[][..], |status| &status.gateways);
    if !proxy.is_covered() && own.iter().any(|gateway| gateway.url.starts_with("https://")) {
        return Ok(own.iter().map(by_the_offices_word).collect());
    }
    let mut findings = examine_gateways(&proxy, roster)?;
    let working = Vec::from_iter((0..findings.len()).filter(|place| findings[*place].warning.is_none()));
    let proxy = if findings.is_empty() { proxy } else { proxy.only(if working.is_empty() { &[0] } else { &working }) };
    findings.push(match Prober::new(proxy)?.examine(roster, true) {
        tried if tried.problem.is_some() && settings.proxy.is_none() && status.is_some_and(|it| it.office.can_send) => {
            let detail = format!("{}. The office still has links, by a proxy of its own or from before", tried.detail);
            Finding { problem: None, warning: tried.problem.map(str::to_owned), detail, ..tried }
        }
        tried => tried,
    });
    Ok(findings)
}

/// Of one plain proxy, the relays' finding says all that there is.
fn examine_gateways(proxy: &Proxy, roster: &Roster) -> Result<Vec<Finding>> {
    let places = if proxy.is_covered() || proxy.count() > 1 { 0..proxy.count() } else { 0..0 };
    let probers: Vec<_> = places.map(|place| Prober::new(proxy.only(&[place]))).collect::<Result<_>>()?;
    Ok(parallel::map(&probers, probers.len().max(1), |prober| prober.examine_gateway(roster)))
}

fn by_the_offices_word(GatewayStatus { url, failure, .. }: &GatewayStatus) -> Finding {
    let untried = "This command has not been given it, and so has tried no relay";
    match failure {
        None => Finding::good("gateway", format!("{url} works, says the office. {untried}")),
        Some(failure) => {
            let advice = "Name it in `proxy` in settings.toml, and run this again.";
            Finding::warning("gateway", "proxy_unreachable", format!("{url} fails: {failure}. {untried}"), advice)
        }
    }
}
