//! Requests to an office's API, over the simulated network.

use super::network::{API_PORT, Network, Office, TOKEN};
use serde_json::Value;
use splitmesh_lockstep::{Machine, address_of};
use std::time::Duration;

#[derive(Clone)]
pub struct Request {
    /// The method and the path.
    pub line: String,
    pub key: Option<String>,
    pub body: Vec<u8>,
}

impl Request {
    pub fn new(line: impl Into<String>) -> Self {
        Self { line: line.into(), key: None, body: Vec::new() }
    }

    fn encode(&self) -> Vec<u8> {
        let Self { line, key, body } = self;
        let key = key.as_ref().map(|key| format!("Idempotency-Key: {key}\r\n")).unwrap_or_default();
        let head = format!(
            "{line} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\nContent-Type: application/json\r\n\
             {key}Content-Length: {}\r\n\r\n",
            body.len()
        );
        [head.as_bytes(), body].concat()
    }
}

pub struct Answer {
    pub status: u16,
    pub body: Vec<u8>,
    pub asked_at: Duration,
    pub at: Duration,
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_default()
    }
}

impl Network {
    /// `None` if no whole answer comes. The client's patience is drawn, so that some tries are still under way at the next.
    pub async fn ask(&self, machine: Machine, request: &Request) -> Option<Answer> {
        let (world, asked_at) = (&self.world, self.world.now());
        let exchange = async {
            let socket = world.connect(address_of(machine, API_PORT)).await?;
            socket.write(request.encode())?;
            socket.read_to_end().await
        };
        let patience = Duration::from_millis(world.rng().choice([300, 1_500, 1_500, 6_000])?);
        let bytes = world.within(patience, exchange).await?.ok()?;
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut head = httparse::Response::new(&mut headers);
        let Ok(httparse::Status::Complete(head_len)) = head.parse(&bytes) else { return None };
        let answer = Answer { status: head.code?, body: bytes[head_len..].to_vec(), asked_at, at: world.now() };
        let stated_len = head.headers.iter().find(|header| header.name == "content-length");
        stated_len.is_none_or(|stated| stated.value == answer.body.len().to_string().as_bytes()).then_some(())?;
        let key = request.key.as_deref().unwrap_or_default();
        world.note(format!("{}: {} {key} -> {} {}", self.name(machine), request.line, answer.status, answer.json()));
        self.checker().count(format!("answers of {}", answer.status));
        Some(answer)
    }

    /// Repeats it at any member for as long as the API's guide says to. Any status but `expected` is then a breach.
    pub async fn insist(&self, office: Office, request: &Request, expected: &[u16]) -> Answer {
        loop {
            match self.ask(self.any_of(office), request).await {
                Some(answer) if expected.contains(&answer.status) => return answer,
                Some(answer) if answer.status < 500 => {
                    self.checker().fail(format!("`{}` got {}: {}", request.line, answer.status, answer.json()));
                }
                _ => {}
            }
            self.pause(400).await;
        }
    }
}
