//! An HTTP client that holds every answer against the OpenAPI description.

use serde_json::Value;
use std::net::SocketAddr;
use std::sync::LazyLock;
use ureq::http::{HeaderMap, Request};

static OPENAPI: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../api/src/openapi.json")).unwrap());

pub type Headers<'a> = &'a [(&'a str, &'a str)];

pub struct Client {
    pub address: SocketAddr,
    pub token: String,
    agent: ureq::Agent,
}

pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

impl Answer {
    #[track_caller]
    pub fn bytes(self, status: u16) -> Vec<u8> {
        assert_eq!(self.status, status, "{}", String::from_utf8_lossy(&self.body));
        self.body
    }

    #[track_caller]
    pub fn json(self, status: u16) -> Value {
        serde_json::from_slice(&self.bytes(status)).unwrap()
    }

    /// Gives the error's message.
    #[track_caller]
    pub fn error(self, status: u16, code: &str) -> String {
        let error = self.json(status);
        assert_eq!(error["error"], code, "{error}");
        super::text(&error["message"])
    }
}

impl Client {
    pub fn new(address: SocketAddr, token: String) -> Self {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).max_idle_connections(0);
        Self { address, token, agent: config.build().into() }
    }

    pub fn get(&self, path: &str) -> Answer {
        self.call("GET", path, &[], &[])
    }

    pub fn delete(&self, path: &str) -> Answer {
        self.call("DELETE", path, &[], &[])
    }

    pub fn post(&self, path: &str, headers: Headers, body: &[u8]) -> Answer {
        self.call("POST", path, headers, body)
    }

    pub fn batch(&self, query: &str, body: &[u8]) -> Answer {
        self.post(&format!("/v1/batch{query}"), &[("Content-Type", "multipart/mixed; boundary=cut-here")], body)
    }

    pub fn call(&self, method: &str, path: &str, headers: Headers, body: &[u8]) -> Answer {
        let answer = self.unchecked_call(method, path, headers, body);
        check_against_description(method, path, &answer);
        answer
    }

    /// For the staff page's own paths, which are not described. It must succeed.
    #[track_caller]
    pub fn page_call(&self, method: &str, path: &str, body: &Value) -> Value {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let answer = self.unchecked_call(method, path, &[], body.as_bytes());
        assert!(answer.status < 300, "{}", String::from_utf8_lossy(&answer.body));
        serde_json::from_slice(&answer.body).unwrap_or_default()
    }

    pub fn unchecked_call(&self, method: &str, path: &str, headers: Headers, body: &[u8]) -> Answer {
        let mut request = Request::builder().method(method).uri(format!("http://{}{path}", self.address));
        for (name, value) in [("Authorization", &*format!("Bearer {}", self.token))].iter().chain(headers) {
            request = request.header(*name, *value);
        }
        let (head, mut body) = self.agent.run(request.body(body).unwrap()).unwrap().into_parts();
        // A turn's answer stays open for as long as its client does.
        let is_endless = path == "/v1/inbox/turns" && head.status == 200;
        let body = if is_endless { Vec::new() } else { body.with_config().limit(u64::MAX).read_to_vec().unwrap() };
        Answer { status: head.status.as_u16(), headers: head.headers, body }
    }
}

/// A body for [`Client::batch`]. Each part is its header lines and its bytes.
pub fn multipart<H: AsRef<str>>(parts: impl IntoIterator<Item = (H, Vec<u8>)>) -> Vec<u8> {
    let part = |(headers, body): (H, Vec<u8>)| {
        [b"--cut-here\r\n", headers.as_ref().as_bytes(), b"\r\n", &body, b"\r\n"].concat()
    };
    parts.into_iter().flat_map(part).chain(*b"--cut-here--\r\n").collect()
}

fn check_against_description(method: &str, path: &str, answer: &Answer) {
    let (path, query) = path.split_once('?').unwrap_or((path, ""));
    let with_id = format!("{}/{{id}}", path.rsplit_once('/').unwrap().0);
    let paths = &OPENAPI["paths"];
    let of_token = path.strip_prefix("/v1/tokens/").map(|rest| rest.trim_start_matches(|letter| letter != '/'));
    let with_id = of_token.map_or(with_id, |rest| format!("/v1/tokens/{{name}}{rest}"));
    let Some(operation) = paths.get(path).or(paths.get(with_id)).and_then(|item| item.get(method.to_lowercase()))
    else {
        assert!([404, 405].contains(&answer.status), "{method} {path} works, and is not described");
        return check_schema(&serde_json::json!({"$ref": "#/components/schemas/Error"}), answer);
    };
    for name in query.split('&').filter_map(|pair| Some(pair.split_once('=')?.0)).filter(|_| answer.status < 300) {
        let described = operation["parameters"].as_array().unwrap().iter().any(|each| resolve(each)["name"] == name);
        assert!(described, "{method} {path} takes `{name}`, which is not described");
    }
    let status = if [408, 500, 503].contains(&answer.status) { "default".into() } else { answer.status.to_string() };
    let response =
        operation["responses"].get(&status).unwrap_or_else(|| panic!("{method} {path}: {status} is not described"));
    let Some(content) = resolve(response).get("content") else { return assert!(answer.body.is_empty()) };
    let media_type = answer.headers["content-type"].to_str().unwrap().split(';').next().unwrap();
    let media = content.get(media_type).unwrap_or_else(|| panic!("{method} {path}: {media_type} is not described"));
    if media_type == "application/json" {
        check_schema(&media["schema"], answer);
    }
}

fn resolve(value: &Value) -> &Value {
    value["$ref"].as_str().map_or(value, |target| OPENAPI.pointer(&target[1..]).unwrap())
}

fn check_schema(schema: &Value, answer: &Answer) {
    let document = serde_json::json!({"allOf": [schema], "components": OPENAPI["components"]});
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:answer", document).unwrap();
    let schema = compiler.compile("urn:answer", &mut schemas).unwrap();
    if let Err(error) = schemas.validate(&serde_json::from_slice(&answer.body).unwrap(), schema) {
        panic!("the answer does not fit its description: {error:#}");
    }
}
