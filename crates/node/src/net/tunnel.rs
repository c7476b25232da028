//! Asks a proxy for a connection, by HTTP CONNECT or SOCKS5 (RFC 1928 and 1929). It does no I/O.

use hyper_util::client::proxy::matcher::Intercept;
use std::mem;
use std::net::IpAddr;

const LONGEST_ANSWER: usize = 16 << 10;
const SOCKS: u8 = 5;
const NO_PASSWORD: u8 = 0;
const PASSWORD: u8 = 2;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TunnelError {
    #[error("the proxy wants a user and password, or does not accept these")]
    Credentials,
    #[error("the proxy would not or could not connect ({0})")]
    Refused(String),
    #[error("the proxy's answer is not of the kind that its URL says")]
    Garbled,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Send(Vec<u8>),
    Wait,
    Open,
}

#[derive(Clone)]
enum Awaiting {
    HttpResponse,
    SocksMethod { login: Option<Vec<u8>>, request: Vec<u8> },
    SocksLogin { request: Vec<u8> },
    SocksReply,
}

/// The client speaks first in TLS, so nothing follows the proxy's last answer.
#[derive(Clone)]
pub struct Tunnel {
    pub opening: Vec<u8>,
    awaiting: Awaiting,
    answer: Vec<u8>,
}

impl Tunnel {
    /// The proxy resolves names, since a site that needs one often has no DNS of its own.
    pub fn new(proxy: &Intercept, host: &str, port: u16) -> Self {
        let (opening, awaiting) = if proxy.uri().scheme_str() == Some("http") {
            let mut request = format!("CONNECT {host}:{port} HTTP/1.1\r\nHost: {host}:{port}\r\n").into_bytes();
            if let Some(credentials) = proxy.basic_auth() {
                request.extend([b"Proxy-Authorization: ", credentials.as_bytes(), b"\r\n"].concat());
            }
            request.extend(b"\r\n");
            (request, Awaiting::HttpResponse)
        } else {
            let login = proxy.raw_auth().map(|(user, password)| [vec![1], counted(user), counted(password)].concat());
            let methods =
                if login.is_some() { vec![SOCKS, 2, NO_PASSWORD, PASSWORD] } else { vec![SOCKS, 1, NO_PASSWORD] };
            (methods, Awaiting::SocksMethod { login, request: socks_request(host, port) })
        };
        Self { opening, awaiting, answer: Vec::new() }
    }

    pub fn on_bytes(&mut self, bytes: &[u8]) -> Result<Step, TunnelError> {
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

fn counted(text: &str) -> Vec<u8> {
    let len = u8::try_from(text.len()).unwrap_or(u8::MAX);
    [len].into_iter().chain(text.bytes().take(len.into())).collect()
}

fn socks_request(host: &str, port: u16) -> Vec<u8> {
    let (kind, address) = match host.trim_matches(['[', ']']).parse() {
        Ok(IpAddr::V4(ip)) => (1, ip.octets().to_vec()),
        Ok(IpAddr::V6(ip)) => (4, ip.octets().to_vec()),
        Err(_) => (3, counted(host)),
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

fn read_http_response(answer: &[u8]) -> Result<Step, TunnelError> {
    let mut headers = [httparse::EMPTY_HEADER; 100];
    let mut response = httparse::Response::new(&mut headers);
    if response.parse(answer).map_err(|_| TunnelError::Garbled)?.is_partial() {
        return Ok(Step::Wait);
    }
    match response.code.unwrap_or_default() {
        200..300 => Ok(Step::Open),
        407 => Err(TunnelError::Credentials),
        code => Err(TunnelError::Refused(format!("HTTP {code}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hyper_util::client::proxy::matcher::Matcher;

    /// Feeds the answers a byte at a time, and returns all that was sent and how it ended.
    fn converse(url: &str, target: &str, answers: &[u8]) -> (Vec<u8>, Result<Step, TunnelError>) {
        let target: hyper::Uri = format!("https://{target}").parse().unwrap();
        let proxy = Matcher::builder().all(url).build_lossy().intercept(&target).unwrap();
        let mut tunnel = Tunnel::new(&proxy, target.host().unwrap(), target.port_u16().unwrap());
        let (mut sent, mut last) = (tunnel.opening.clone(), Ok(Step::Wait));
        for byte in answers {
            assert_ne!(last, Ok(Step::Open), "it opened before the answer ended");
            last = tunnel.on_bytes(&[*byte]);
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
        let (sent, end) = converse("http://a:b%40@gate", "[fd00::1]:443", b"HTTP/1.0 200 OK\r\nVia: x\r\n\r\n");
        let expected =
            "CONNECT [fd00::1]:443 HTTP/1.1\r\nHost: [fd00::1]:443\r\nProxy-Authorization: Basic YTpiQA==\r\n\r\n";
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
        let cases: [(&str, &[u8], TunnelError); 7] = [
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
