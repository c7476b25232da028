//! One proxy, as its URL describes it.

use super::tunnel::{Login, Protocol, Tunnel};
use anyhow::{Context, Result, ensure};
use hyper::http::uri::Authority;
use percent_encoding::percent_decode_str;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use std::fmt;
use std::sync::Arc;

/// Never quotes the setting, which may hold a password.
const FORM: &str = "write https://HOST:PORT, http://HOST:PORT or socks5://HOST:PORT, with USER:PASSWORD@ before the host \
                    if it needs them, or set proxy = \"none\"";

#[derive(Clone)]
pub struct Gateway {
    /// As host:port.
    pub address: String,
    scheme: String,
    protocol: Protocol,
    pub login: Option<Login>,
    /// What its certificate must say, if it is reached over TLS.
    pub name: Option<ServerName<'static>>,
}

impl Gateway {
    pub fn parse(url: &str) -> Result<Self> {
        let (scheme, rest) = url.trim().split_once("://").unwrap_or(("http", url.trim()));
        // The first one's password would go to the last, as part of a long one.
        let has_another = ["http://", "https://"].iter().any(|scheme| rest.to_ascii_lowercase().contains(scheme));
        ensure!(!has_another, "give each gateway apart, as in proxy = [\"https://ONE\", \"https://OTHER\"]");
        // A URL parser would end the password at a `#`, `/` or `?`, and show what came before as the host.
        let (login, place) = rest.rsplit_once('@').map_or((None, rest), |(login, place)| (Some(login), place));
        let login = login.map(|login| {
            let (user, password) = login.split_once(':').unwrap_or((login, ""));
            Login { user: percent_decode_str(user).collect(), password: percent_decode_str(password).collect() }
        });
        let scheme = scheme.to_ascii_lowercase();
        let (protocol, default_port) = match scheme.as_str() {
            "https" => (Protocol::Http, 443),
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
        let name = || ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).ok().context(FORM);
        let name = (scheme == "https").then(name).transpose()?;
        Ok(Self { address, scheme, protocol, login, name })
    }

    pub fn tunnel(&self, host: &str, port: u16, tls: Option<&Arc<ClientConfig>>) -> Tunnel {
        let tls = self.name.clone().map(|name| (tls.expect("an https:// gateway has TLS").clone(), name));
        Tunnel::new(self.protocol, self.login.as_ref(), host, port, tls)
    }
}

/// Its URL, without the login.
impl fmt::Display for Gateway {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}", self.scheme, self.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_may_hold_any_character_or_escaped_byte() {
        let cases: [(&str, &[u8]); 4] =
            [("caf%E9", b"caf\xe9"), ("12#34", b"12#34"), ("a@b/c?d:e", b"a@b/c?d:e"), ("50%", b"50%")];
        for (written, meant) in cases {
            let gateway = Gateway::parse(&format!("http://me:{written}@gate:3128/")).unwrap();
            assert_eq!(gateway.to_string(), "http://gate:3128");
            assert_eq!(gateway.login.unwrap().password, meant);
        }
    }

    #[test]
    fn a_malformed_proxy_is_refused_without_showing_its_password() {
        let urls = [
            "",
            "ftp://u:secret@gate",
            "https://u:secret@ga..te",
            "http://u:secret@gate:99999",
            "http://u:secret",
            "http://u:secret@",
        ];
        for url in urls {
            let error = format!("{:#}", Gateway::parse(url).err().expect(url));
            assert!(error.contains("socks5://HOST:PORT") && !error.contains("secret"), "{error}");
        }
    }
}
