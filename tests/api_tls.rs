//! The API under a certificate.

mod common;

use common::{Network, Process, eventually, http, seeded_bytes};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::{fs, sync::Arc};

const NAME: &str = "hq.example";

#[test]
fn an_office_with_a_certificate_speaks_only_https() {
    let network = Network::small();
    let (hq, field) = network.pair();
    hq.kill();
    let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed([NAME.to_owned()]).unwrap());
    let settings = fs::read_to_string(hq.dir.join("settings.toml")).unwrap();
    fs::write(hq.dir.join("settings.toml"), settings + "tls_certificate = \"api.crt\"\ntls_key = \"api.key\"\n")
        .unwrap();

    hq.run(&["office"]).fails_with("`tls_certificate`: cannot read a PEM certificate from");
    fs::write(hq.dir.join("api.crt"), own.cert.pem()).unwrap();
    fs::write(hq.dir.join("api.key"), own.cert.pem()).unwrap();
    hq.run(&["office"]).fails_with("`tls_key`: cannot read an unencrypted PEM private key");
    fs::write(hq.dir.join("api.key"), other.signing_key.serialize_pem()).unwrap();
    hq.run(&["office"]).fails_with("is not the key of the first certificate");
    assert!(hq.run(&["doctor", "--json"]).code(1).stdout().contains("bad_certificate"));

    fs::write(hq.dir.join("api.key"), own.signing_key.serialize_pem()).unwrap();
    let _running = Process::spawn(hq.command(&["office"]).stderr(Stdio::null()));
    eventually("the office answers", || hq.run(&["status"]).0.status.success().then_some(()));
    let body = seeded_bytes(1, 3 << 20);
    hq.send(field, &body, &["--wait"]);
    assert!(field.run(&["recv"]).ok().0.stdout == body);
    field.send(hq, &body, &["--wait"]);
    assert!(hq.run(&["recv"]).ok().0.stdout == body);
    assert!(hq.run(&["page"]).ok().stdout().starts_with("https://"));
    assert!(http("GET", &format!("{}/healthz", hq.api), &[], b"").is_none());

    let mut roots = RootCertStore::empty();
    roots.add(own.cert.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(builder.with_root_certificates(roots).with_no_client_auth());
    let socket = TcpStream::connect(hq.api.strip_prefix("http://").unwrap()).unwrap();
    let mut stream = StreamOwned::new(ClientConnection::new(config, NAME.try_into().unwrap()).unwrap(), socket);
    write!(stream, "GET /v1/inbox HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", hq.token).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.contains(" 200 OK") && answer.ends_with(r#"{"messages":[]}"#), "{answer}");

    fs::write(hq.dir.join("token"), "a-token-that-the-running-office-lacks").unwrap();
    hq.run(&["status"]).fails_with("is not this folder's office");
}
