//! Asks a proxy for a connection, by HTTP CONNECT or SOCKS5 (RFC 1928 and 1929). An `https://` one is asked inside its
//! [cover](super::cover). It does no I/O.

use super::cover::explain;
use super::session::Session;
use base64::prelude::{BASE64_STANDARD, Engine};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use std::mem;
use std::net::IpAddr;
use std::sync::Arc;

const LONGEST_ANSWER: usize = 16 << 10;
const SOCKS: u8 = 5;
const NO_PASSWORD: u8 = 0;
const PASSWORD: u8 = 2;

/// Some proxies refuse a request that names no program. The version is no business of theirs.
const USER_AGENT: &str = "splitmesh";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Socks,
}

/// Bytes, since a proxy's passwords need not be UTF-8.
#[derive(Clone)]
pub struct Login {
    pub user: Vec<u8>,
    pub password: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TunnelError {
    #[error("the proxy wants a user and password, or does not accept these")]
    Credentials,
    #[error("the proxy would not or could not connect ({0})")]
    Refused(String),
    #[error("the proxy's answer is not of the kind that its URL says")]
    Garbled,
    #[error("TLS with the proxy fails: {0}")]
    Tls(String),
}

impl From<rustls::Error> for TunnelError {
    fn from(error: rustls::Error) -> Self {
        if let rustls::Error::InvalidMessage(_) = error { Self::Garbled } else { Self::Tls(explain(&error)) }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Send(Vec<u8>),
    Wait,
    Open,
}

enum Awaiting {
    HttpResponse,
    SocksMethod { login: Option<Vec<u8>>, request: Vec<u8> },
    SocksLogin { request: Vec<u8> },
    SocksReply,
}

/// The client speaks first in TLS, so nothing follows the proxy's last answer.
pub struct Tunnel {
    /// Empty once it has been sent.
    opening: Vec<u8>,
    /// Until TCP has connected, so that a dead gateway costs no key generation.
    tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
    cover: Option<Box<Session>>,
    awaiting: Awaiting,
    answer: Vec<u8>,
}

impl Tunnel {
    /// The proxy resolves names, since a site that needs one often has no DNS of its own.
    pub fn new(
        protocol: Protocol,
        login: Option<&Login>,
        host: &str,
        port: u16,
        tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
    ) -> Self {
        let (opening, awaiting) = if protocol == Protocol::Http {
            let mut request =
                format!("CONNECT {host}:{port} HTTP/1.1\r\nHost: {host}:{port}\r\nUser-Agent: {USER_AGENT}\r\n");
            if let Some(Login { user, password }) = login {
                let credentials = BASE64_STANDARD.encode([user, &b":"[..], password].concat());
                request += &format!("Proxy-Authorization: Basic {credentials}\r\n");
            }
            ((request + "\r\n").into_bytes(), Awaiting::HttpResponse)
        } else {
            let login = login.map(|login| [vec![1], counted(&login.user), counted(&login.password)].concat());
            let methods =
                if login.is_some() { vec![SOCKS, 2, NO_PASSWORD, PASSWORD] } else { vec![SOCKS, 1, NO_PASSWORD] };
            (methods, Awaiting::SocksMethod { login, request: socks_request(host, port) })
        };
        Self { opening, tls, cover: None, awaiting, answer: Vec::new() }
    }

    /// What to send once TCP has connected. Later calls give nothing.
    pub fn begin(&mut self) -> Result<Vec<u8>, TunnelError> {
        let mut wire = Vec::new();
        if let Some((config, name)) = self.tls.take() {
            self.cover = Some(Session::client_of(config, name, &mut wire)?);
        }
        Ok(if self.cover.is_some() { wire } else { mem::take(&mut self.opening) })
    }

    /// The proxy is there, and has proved its name if it must.
    pub fn has_asked(&self) -> bool {
        self.opening.is_empty()
    }

    /// For all that follows [`Step::Open`].
    pub fn into_cover(self) -> Option<Box<Session>> {
        self.cover
    }

    pub fn on_bytes(&mut self, bytes: &mut [u8]) -> Result<Step, TunnelError> {
        if !self.has_asked() && self.cover.is_none() {
            return Err(TunnelError::Garbled);
        }
        let Some(cover) = &mut self.cover else { return self.on_answer(bytes) };
        let (mut answer, mut wire) = (Vec::new(), Vec::new());
        let decrypted = cover.decrypt(bytes, &mut answer, &mut wire);
        if decrypted.is_ok() && !cover.is_handshaking() {
            cover.encrypt(&mem::take(&mut self.opening), &mut wire)?;
        }
        // A refusal may come together with the word that the session is closing.
        let step = self.on_answer(&answer)?;
        decrypted?;
        match step {
            _ if wire.is_empty() => Ok(step),
            Step::Wait => Ok(Step::Send(wire)),
            _ => Err(TunnelError::Garbled),
        }
    }

    fn on_answer(&mut self, bytes: &[u8]) -> Result<Step, TunnelError> {
        self.answer.extend_from_slice(bytes);
        let (message, awaiting) = match (&mut self.awaiting, &self.answer[..]) {
            (_, answer) if answer.len() > LONGEST_ANSWER => return Err(TunnelError::Garbled),
            (Awaiting::HttpResponse, answer) => return read_http_response(answer),
            (Awaiting::SocksReply, answer) => return read_socks_reply(answer),
            (_, [] | [_]) => return Ok(Step::Wait),
            (Awaiting::SocksMethod { request, .. }, [SOCKS, NO_PASSWORD])
            | (Awaiting::SocksLogin { request }, [_, 0]) => (mem::take(request), Awaiting::SocksReply),
            (Awaiting::SocksMethod { login: Some(login), request }, [SOCKS, PASSWORD]) => {
                (mem::take(login), Awaiting::SocksLogin { request: mem::take(request) })
            }
            (Awaiting::SocksMethod { .. }, [SOCKS, _]) | (Awaiting::SocksLogin { .. }, _) => {
                return Err(TunnelError::Credentials);
            }
            (Awaiting::SocksMethod { .. }, _) => return Err(TunnelError::Garbled),
        };
        (self.awaiting, self.answer) = (awaiting, Vec::new());
        Ok(Step::Send(message))
    }
}

fn counted(text: &[u8]) -> Vec<u8> {
    let len = u8::try_from(text.len()).unwrap_or(u8::MAX);
    [len].into_iter().chain(text.iter().copied().take(len.into())).collect()
}

fn socks_request(host: &str, port: u16) -> Vec<u8> {
    let (kind, address) = match host.trim_matches(['[', ']']).parse() {
        Ok(IpAddr::V4(ip)) => (1, ip.octets().to_vec()),
        Ok(IpAddr::V6(ip)) => (4, ip.octets().to_vec()),
        Err(_) => (3, counted(host.as_bytes())),
    };
    [&[SOCKS, 1, 0, kind], &address[..], &port.to_be_bytes()].concat()
}

fn read_socks_reply(answer: &[u8]) -> Result<Step, TunnelError> {
    let address_len = match *answer {
        [SOCKS, 0, _, 1, ..] => 4,
        [SOCKS, 0, _, 4, ..] => 16,
        [SOCKS, 0, _, 3, len, ..] => 1 + usize::from(len),
        [SOCKS, code @ 1..=u8::MAX, ..] => return Err(TunnelError::Refused(format!("SOCKS reply {code}"))),
        _ if answer.len() < 5 => return Ok(Step::Wait),
        _ => return Err(TunnelError::Garbled),
    };
    Ok(if answer.len() < 4 + address_len + 2 { Step::Wait } else { Step::Open })
}

fn read_http_response(mut answer: &[u8]) -> Result<Step, TunnelError> {
    loop {
        let mut headers = [httparse::EMPTY_HEADER; 100];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(len) = response.parse(answer).map_err(|_| TunnelError::Garbled)? else {
            return Ok(Step::Wait);
        };
        match response.code.unwrap_or_default() {
            100..200 => answer = &answer[len..],
            200..300 => return Ok(Step::Open),
            401 | 407 => return Err(TunnelError::Credentials),
            code => return Err(TunnelError::Refused(format!("HTTP {code}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::{Proxy, ProxySetting};

    /// Feeds the answers a byte at a time, and returns all that was sent and how it ended.
    fn converse(url: &str, target: &str, answers: &[u8]) -> (Vec<u8>, Result<Step, TunnelError>) {
        let mut tunnel = Proxy::choose(Some(&ProxySetting::One(url.into())), None).unwrap().tunnel(0, target).unwrap();
        let (mut sent, mut last) = (tunnel.begin().unwrap(), Ok(Step::Wait));
        for byte in answers {
            assert_ne!(last, Ok(Step::Open), "it opened before the answer ended");
            last = tunnel.on_bytes(&mut [*byte]);
            match &last {
                Ok(Step::Send(message)) => sent.extend(message),
                Ok(_) => {}
                Err(_) => break,
            }
        }
        (sent, last)
    }

    #[test]
    fn connect_carries_decoded_credentials() {
        let (sent, end) = converse(
            "http://a:b%40@gate",
            "[fd00::1]:443",
            b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\r\nVia: x\r\n\r\n",
        );
        let expected = "CONNECT [fd00::1]:443 HTTP/1.1\r\nHost: [fd00::1]:443\r\nUser-Agent: splitmesh\r\n\
             Proxy-Authorization: Basic YTpiQA==\r\n\r\n";
        assert_eq!((String::from_utf8(sent).unwrap().as_str(), end), (expected, Ok(Step::Open)));
    }

    #[test]
    fn socks_logs_in_and_leaves_the_name_to_the_proxy() {
        let (sent, end) = converse("socks5://a:bc@gate", "r1:443", b"\x05\x02\x01\x00\x05\x00\x00\x03\x01x\x00\x00");
        assert_eq!(
            (&sent[..], end),
            (&b"\x05\x02\x00\x02\x01\x01a\x02bc\x05\x01\x00\x03\x02r1\x01\xbb"[..], Ok(Step::Open))
        );
    }

    #[test]
    fn each_refusal_says_why() {
        let cases: [(&str, &[u8], TunnelError); 8] = [
            ("http://gate", b"HTTP/1.1 401 Who\r\n\r\n", TunnelError::Credentials),
            ("http://gate", b"HTTP/1.1 407 Who\r\n\r\n", TunnelError::Credentials),
            ("http://gate", b"HTTP/1.1 403 No\r\n\r\n", TunnelError::Refused("HTTP 403".into())),
            ("http://gate", b"\x05\xff", TunnelError::Garbled),
            ("socks5://gate", b"\x05\xff", TunnelError::Credentials),
            ("socks5://a:b@gate", b"\x05\x02\x01\x01", TunnelError::Credentials),
            ("socks5://gate", b"\x05\x00\x05\x02", TunnelError::Refused("SOCKS reply 2".into())),
            ("socks5://gate", b"HTTP/1.1 400", TunnelError::Garbled),
        ];
        for (url, answers, error) in cases {
            assert_eq!(converse(url, "10.0.0.1:7400", answers).1, Err(error));
        }
    }
}
