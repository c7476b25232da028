//! Which gateways, if any, an office's connections go through.

use super::cover::{Authorities, client_config};
use super::gateway::Gateway;
use super::standings::Standings;
use super::tunnel::Tunnel;
use anyhow::{Context, Result, ensure};
use hyper::Uri;
use hyper_util::client::proxy::matcher::Matcher;
use parking_lot::{Mutex, MutexGuard};
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

const VARIABLES: [&str; 4] = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"];
const EXCEPTION_VARIABLES: [&str; 2] = ["NO_PROXY", "no_proxy"];
const LOOPBACK: &str = "localhost,127.0.0.0/8,::1";
/// A dial may try each of them.
const MOST_GATEWAYS: usize = 8;

/// The `proxy` setting as it was written. It is shown without its passwords.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a URL in quotes, a list of them, or \"none\"")]
pub enum ProxySetting {
    One(String),
    List(Vec<String>),
}

impl ProxySetting {
    /// `None` if there are no `urls`.
    pub fn of(mut urls: Vec<String>) -> Option<Self> {
        if urls.len() > 1 { Some(Self::List(urls)) } else { urls.pop().map(Self::One) }
    }

    pub fn check(&self) -> Result<()> {
        self.gateways().map(drop)
    }

    /// Whether it names `https://` gateways.
    pub fn is_covered(&self) -> bool {
        self.gateways().is_ok_and(|gateways| gateways.iter().any(|it| it.name.is_some()))
    }

    fn gateways(&self) -> Result<Vec<Gateway>> {
        let parse = || match self {
            Self::One(word) if word == "none" => Ok(Vec::new()),
            Self::One(url) => Ok(vec![parse_written(url)?]),
            Self::List(urls) => parse_list(urls),
        };
        parse().context("cannot use `proxy`")
    }
}

/// With no scheme it is a plain proxy, as in the environment. A slip must not send a gateway's login in the clear.
fn parse_written(url: &str) -> Result<Gateway> {
    let (gateway, text) = (Gateway::parse(url)?, url.trim().trim_end_matches('/').to_ascii_lowercase());
    let has_plain_port = text.ends_with(&gateway.address.to_ascii_lowercase()) && !text.ends_with(":443");
    ensure!(
        text.contains("://") || has_plain_port && !text.starts_with("https"),
        "begin it with https:// for a gateway, or with http:// for a proxy that hides nothing"
    );
    Ok(gateway)
}

fn parse_list(urls: &[String]) -> Result<Vec<Gateway>> {
    ensure!((1..=MOST_GATEWAYS).contains(&urls.len()), "a list has 1 to {MOST_GATEWAYS} gateways");
    ensure!(urls.iter().all(|url| url != "none"), "\"none\" cannot be in a list");
    let parse = |(index, url): (usize, &String)| parse_written(url).with_context(|| format!("gateway {}", index + 1));
    let gateways: Vec<_> = urls.iter().enumerate().map(parse).collect::<Result<_>>()?;
    ensure!(
        gateways.iter().all(|it| it.name.is_some() == gateways[0].name.is_some()),
        "either all gateways are https:// or none is, since any other would show what those hide"
    );
    let addresses = BTreeSet::from_iter(gateways.iter().map(|it| it.address.to_ascii_lowercase()));
    ensure!(addresses.len() == gateways.len(), "a gateway is in the list twice");
    Ok(gateways)
}

impl fmt::Display for ProxySetting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.gateways() {
            Ok(gateways) => f.write_str(describe(&gateways).as_deref().unwrap_or("none")),
            Err(_) => f.write_str("malformed"),
        }
    }
}

impl fmt::Debug for ProxySetting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

fn describe(gateways: &[Gateway]) -> Option<String> {
    (!gateways.is_empty()).then(|| Vec::from_iter(gateways.iter().map(Gateway::to_string)).join(", "))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// Without the login.
    pub url: String,
    pub links: usize,
    pub failure: Option<String>,
}

/// The default is no proxy. Its clones share what they learn of the gateways.
#[derive(Clone, Default)]
pub struct Proxy(Arc<Shared>);

#[derive(Default)]
struct Shared {
    gateways: Vec<Gateway>,
    tls: Option<Arc<ClientConfig>>,
    /// Only the environment makes any.
    exceptions: Option<Arc<Matcher>>,
    standings: Mutex<Standings>,
}

impl Proxy {
    /// From the `proxy` setting, or without one from the environment. `ca` is `proxy_ca`.
    pub fn choose(setting: Option<&ProxySetting>, ca: Option<Authorities>) -> Result<Self> {
        match setting {
            Some(setting) => Self::new(setting.gateways()?, None, ca),
            None => Self::from_variables(|name| std::env::var(name).ok(), ca),
        }
    }

    fn from_variables(read: impl Fn(&str) -> Option<String>, ca: Option<Authorities>) -> Result<Self> {
        let find = |name: &'static str| Some((name, read(name).filter(|value| !value.is_empty())?));
        let Some((name, url)) = VARIABLES.into_iter().find_map(find) else { return Ok(Self::default()) };
        let gateway = Gateway::parse(&url).with_context(|| format!("cannot use {name}"))?;
        let exceptions = EXCEPTION_VARIABLES.into_iter().find_map(find).unwrap_or_default().1;
        let matcher = Matcher::builder().all("http://proxy").no(format!("{LOOPBACK},{exceptions}")).build_lossy();
        Self::new(vec![gateway], Some(matcher), ca)
    }

    fn new(gateways: Vec<Gateway>, exceptions: Option<Matcher>, ca: Option<Authorities>) -> Result<Self> {
        let tls = gateways.iter().any(|it| it.name.is_some()).then(|| client_config(ca)).transpose()?;
        let standings = Mutex::new(Standings::of(gateways.len()));
        Ok(Self(Arc::new(Shared { gateways, tls, exceptions: exceptions.map(Arc::new), standings })))
    }

    /// The same with only those gateways, by their places in the list.
    pub fn only(&self, places: &[usize]) -> Self {
        let gateways = Vec::from_iter(places.iter().map(|place| self.0.gateways[*place].clone()));
        let standings = Mutex::new(Standings::of(gateways.len()));
        Self(Arc::new(Shared { gateways, tls: self.0.tls.clone(), exceptions: self.0.exceptions.clone(), standings }))
    }

    pub fn count(&self) -> usize {
        self.0.gateways.len()
    }

    /// Its URLs, without their logins.
    pub fn describe(&self) -> Option<String> {
        describe(&self.0.gateways)
    }

    /// Whether its gateways are `https://`.
    pub fn is_covered(&self) -> bool {
        self.0.tls.is_some()
    }

    pub fn status(&self) -> Vec<GatewayStatus> {
        let standings = self.standings();
        let status = |(place, gateway): (usize, &Gateway)| {
            let (links, failure) = standings.report(place);
            GatewayStatus { url: gateway.to_string(), links, failure }
        };
        self.0.gateways.iter().enumerate().map(status).collect()
    }

    pub(super) fn gateways(&self) -> &[Gateway] {
        &self.0.gateways
    }

    pub(super) fn standings(&self) -> MutexGuard<'_, Standings> {
        self.0.standings.lock()
    }

    pub(super) fn is_direct(&self, target: &str) -> bool {
        let is_excepted = |matcher: &Matcher| uri_of(target).is_some_and(|uri| matcher.intercept(&uri).is_none());
        self.0.gateways.is_empty() || self.0.exceptions.as_deref().is_some_and(is_excepted)
    }

    /// What to say to a gateway in order to reach `target`. `None` if that is no address.
    pub(super) fn tunnel(&self, gateway: usize, target: &str) -> Option<Tunnel> {
        let uri = uri_of(target)?;
        Some(self.0.gateways[gateway].tunnel(uri.host()?, uri.port_u16()?, self.0.tls.as_ref()))
    }

    /// Counts a dial, or with its `target` an open tunnel, toward the gateway's load.
    pub(super) fn seat(&self, gateway: usize, target: Option<String>) -> Seat {
        self.standings().seat(gateway, target.clone());
        Seat { proxy: self.clone(), gateway, target }
    }
}

fn uri_of(target: &str) -> Option<Uri> {
    format!("https://{target}").parse().ok()
}

/// It counts until it is dropped.
pub struct Seat {
    proxy: Proxy,
    pub gateway: usize,
    target: Option<String>,
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.proxy.standings().unseat(self.gateway, &self.target);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_environment_names_a_proxy_for_all_but_its_exceptions_and_loopback() {
        let variables = [("HTTPS_PROXY", ""), ("all_proxy", "socks5h://me:pw@gate"), ("no_proxy", ".near.example")];
        let read = |name: &str| variables.iter().find(|(key, _)| *key == name).map(|(_, value)| value.to_string());
        let proxy = Proxy::from_variables(read, None).unwrap();
        assert_eq!(proxy.describe().unwrap(), "socks5h://gate:1080");
        for direct in ["r1.near.example:7400", "127.0.0.1:7400", "[::1]:7400"] {
            assert!(proxy.is_direct(direct));
        }
        assert!(!proxy.is_direct("far.example:7400"));
    }

    #[test]
    fn no_address_that_an_operator_may_sign_gets_round_the_setting() {
        let proxy = Proxy::choose(Some(&ProxySetting::One("http://gate".into())), None).unwrap();
        for address in ["127.0.0.1:7400", "localhost:7400", "::1:7400", "[relay:7400", "relay:+7400"] {
            splitmesh_roster::check_address(address).unwrap();
            assert!(!proxy.is_direct(address), "{address}");
        }
    }

    #[test]
    fn a_slip_in_a_gateways_scheme_makes_no_plain_proxy() {
        let check = |url: &str| ProxySetting::One(url.into()).check().map_err(|error| format!("{error:#}"));
        for url in ["https:/u:secret@a:8443", "HTTPS//u:secret@a:8443", "u:secret@a:443", "u:secret@a", "a"] {
            let said = check(url).unwrap_err();
            assert!(said.contains("begin it with https://") && !said.contains("secret"), "{said}");
        }
        for url in ["u:secret@Gate:3128/", "gate:80", "http://gate:443"] {
            check(url).unwrap();
        }
    }

    #[test]
    fn a_list_that_would_mislead_is_refused_without_showing_a_password() {
        let nine = Vec::from_iter((0..9).map(|number| format!("https://gate{number}")));
        let lists: [(&[&str], &str); 7] = [
            (&[], "1 to 8"),
            (&Vec::from_iter(nine.iter().map(String::as_str)), "1 to 8"),
            (&["https://u:secret@a", "none"], "none"),
            (&["https://u:secret@a", "u:secret@b:3128"], "all gateways are https://"),
            (&["https://u:secret@a", "https://A:443"], "twice"),
            (&["https://a", "https://u:secret@"], "gateway 2"),
            (&["https://u:secret@a, https://u:secret@b"], "apart"),
        ];
        for (urls, words) in lists {
            let setting = ProxySetting::List(urls.iter().map(|url| url.to_string()).collect());
            let said = format!("{setting:?} {:#}", setting.check().unwrap_err());
            assert!(said.contains(words) && !said.contains("secret"), "{said}");
        }
        let good = ProxySetting::List(vec!["https://u:secret@a".into(), "https://[fd00::1]:8443".into()]);
        assert_eq!(format!("{good:?}"), "https://a:443, https://[fd00::1]:8443");
    }
}
