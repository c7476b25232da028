//! Which proxy, if any, an office's links go through.

use super::tunnel::{Login, Protocol, Tunnel};
use anyhow::{Context, Result, ensure};
use hyper::Uri;
use hyper::http::uri::Authority;
use hyper_util::client::proxy::matcher::Matcher;
use percent_encoding::percent_decode_str;
use std::sync::Arc;

const VARIABLES: [&str; 4] = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"];
const EXCEPTION_VARIABLES: [&str; 2] = ["NO_PROXY", "no_proxy"];
const LOOPBACK: &str = "localhost,127.0.0.0/8,::1";
/// Never quotes the setting, which may hold a password.
const FORM: &str = "write http://HOST:PORT or socks5://HOST:PORT, with USER:PASSWORD@ before the host if it needs them, \
                    or set proxy = \"none\"";

/// The default is no proxy.
#[derive(Clone, Default)]
pub struct Proxy(Option<Arc<Server>>);

struct Server {
    /// As host:port.
    address: String,
    scheme: String,
    protocol: Protocol,
    login: Option<Login>,
    exceptions: Matcher,
}

impl Proxy {
    /// From the `proxy` setting, or without one from the environment.
    pub fn choose(setting: Option<&str>) -> Result<Self> {
        match setting {
            Some(setting) => Self::from_setting(setting),
            None => Self::from_variables(|name| std::env::var(name).ok()),
        }
    }

    pub(crate) fn from_setting(setting: &str) -> Result<Self> {
        if setting == "none" { Ok(Self(None)) } else { Self::parse(setting, "").context("cannot use `proxy`") }
    }

    fn from_variables(read: impl Fn(&str) -> Option<String>) -> Result<Self> {
        let find = |name: &'static str| Some((name, read(name).filter(|value| !value.is_empty())?));
        let Some((name, url)) = VARIABLES.into_iter().find_map(find) else { return Ok(Self(None)) };
        let exceptions = EXCEPTION_VARIABLES.into_iter().find_map(find).unwrap_or_default().1;
        Self::parse(&url, &format!("{LOOPBACK},{exceptions}")).with_context(|| format!("cannot use {name}"))
    }

    fn parse(url: &str, exceptions: &str) -> Result<Self> {
        let (scheme, rest) = url.trim().split_once("://").unwrap_or(("http", url.trim()));
        // A URL parser would end the password at a `#`, `/` or `?`, and show what came before as the host.
        let (login, place) = rest.rsplit_once('@').map_or((None, rest), |(login, place)| (Some(login), place));
        let login = login.map(|login| {
            let (user, password) = login.split_once(':').unwrap_or((login, ""));
            Login { user: percent_decode_str(user).collect(), password: percent_decode_str(password).collect() }
        });
        let scheme = scheme.to_ascii_lowercase();
        let (protocol, default_port) = match scheme.as_str() {
            "http" => (Protocol::Http, 80),
            "socks5" | "socks5h" => (Protocol::Socks, 1080),
            _ => anyhow::bail!(FORM),
        };
        let place: Authority = place.trim_end_matches('/').parse().ok().context(FORM)?;
        let (host, port) = (place.host(), place.port_u16().unwrap_or(default_port));
        let address = format!("{host}:{port}");
        ensure!([host, &address].contains(&place.as_str()) && !host.is_empty(), FORM);
        let fits = |login: &Login| protocol == Protocol::Http || login.user.len().max(login.password.len()) <= 255;
        ensure!(login.as_ref().is_none_or(fits), "SOCKS5 allows 255 bytes for a user or a password");
        let exceptions = Matcher::builder().all(format!("http://{address}")).no(exceptions).build_lossy();
        Ok(Self(Some(Arc::new(Server { address, scheme, protocol, login, exceptions }))))
    }

    /// Its URL, without credentials.
    pub fn describe(&self) -> Option<String> {
        let server = self.0.as_ref()?;
        Some(format!("{}://{}", server.scheme, server.address))
    }

    /// Where to connect in order to reach `target`, and what to say there first.
    pub(super) fn route(&self, target: &str) -> (String, Option<Tunnel>) {
        let through = |server: &Arc<Server>| {
            let uri: Uri = format!("https://{target}").parse().ok()?;
            server.exceptions.intercept(&uri)?;
            Some((
                server.address.clone(),
                Some(Tunnel::new(server.protocol, server.login.as_ref(), uri.host()?, uri.port_u16()?)),
            ))
        };
        self.0.as_ref().and_then(through).unwrap_or_else(|| (target.to_owned(), None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_environment_names_a_proxy_for_all_but_its_exceptions_and_loopback() {
        let variables = [("HTTPS_PROXY", ""), ("all_proxy", "socks5h://me:pw@gate"), ("no_proxy", ".near.example")];
        let read = |name: &str| variables.iter().find(|(key, _)| *key == name).map(|(_, value)| value.to_string());
        let proxy = Proxy::from_variables(read).unwrap();
        assert_eq!(proxy.describe().unwrap(), "socks5h://gate:1080");
        for direct in ["r1.near.example:7400", "127.0.0.1:7400", "[::1]:7400"] {
            assert_eq!(proxy.route(direct).0, direct);
        }
        assert_eq!(proxy.route("far.example:7400").0, "gate:1080");
    }

    #[test]
    fn a_password_may_hold_any_character_or_escaped_byte() {
        let cases: [(&str, &[u8]); 4] =
            [("caf%E9", b"caf\xe9"), ("12#34", b"12#34"), ("a@b/c?d:e", b"a@b/c?d:e"), ("50%", b"50%")];
        for (written, meant) in cases {
            let proxy = Proxy::from_setting(&format!("http://me:{written}@gate:3128/")).unwrap();
            assert_eq!(proxy.describe().unwrap(), "http://gate:3128");
            assert_eq!(proxy.0.unwrap().login.as_ref().unwrap().password, meant);
        }
    }

    #[test]
    fn a_malformed_proxy_is_refused_without_showing_its_password() {
        let urls = [
            "",
            "ftp://u:secret@gate",
            "https://u:secret@gate",
            "http://u:secret@gate:99999",
            "http://u:secret",
            "http://u:secret@",
        ];
        for url in urls {
            let error = format!("{:#}", Proxy::from_setting(url).err().expect(url));
            assert!(error.contains("socks5://HOST:PORT") && !error.contains("secret"), "{error}");
        }
    }
}
