//! The API under a certificate.

use crate::common::{Network, Office, Process, eventually, http, seeded_bytes};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, sync::Arc};

const DAY: Duration = Duration::from_secs(24 * 3600);
const NAME: &str = "hq.example";

fn inbox_trusting(hq: &Office, certificate: &rcgen::Certificate) -> std::io::Result<String> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(builder.with_root_certificates(roots).with_no_client_auth());
    let socket = TcpStream::connect(hq.api.strip_prefix("http://").unwrap()).unwrap();
    let mut stream = StreamOwned::new(ClientConnection::new(config, NAME.try_into().unwrap()).unwrap(), socket);
    write!(stream, "GET /v1/inbox HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", hq.token)?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer).and(Ok(answer))
}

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

    let answer = inbox_trusting(hq, &own.cert).unwrap();
    assert!(answer.contains(" 200 OK") && answer.ends_with(r#"{"messages":[]}"#), "{answer}");

    fs::write(hq.dir.join("token"), "a-token-that-the-running-office-lacks").unwrap();
    hq.run(&["status"]).fails_with("the office refused");
}

/// It was made a year ago.
fn lasting_days(days: i64) -> (rcgen::Certificate, rcgen::KeyPair) {
    let (key, mut params) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new([NAME.into()]).unwrap());
    let today = (UNIX_EPOCH.elapsed().unwrap().as_secs() / DAY.as_secs()) as i64;
    [params.not_before, params.not_after] =
        [-365, days].map(|days| rcgen::date_time_ymd(1970, 1, 1) + DAY * (today + days) as u32);
    (params.self_signed(&key).unwrap(), key)
}

#[test]
fn a_certificate_is_warned_of_ahead_and_renewed_with_no_restart() {
    let network = Network::up(1, 0);
    let hq = &network.offices[0];
    hq.kill();
    hq.set("tls_certificate", "\"api.crt\"");
    hq.set("tls_key", "\"api.key\"");
    let install = |(certificate, key): &(rcgen::Certificate, rcgen::KeyPair)| {
        fs::write(hq.dir.join("api.crt"), certificate.pem()).unwrap();
        fs::write(hq.dir.join("api.key"), key.serialize_pem()).unwrap();
    };
    let [expired, expiring, fresh] = [-1, 20, 90].map(lasting_days);
    install(&expired);
    let running = Process::spawn(hq.command(&["office"]).stderr(Stdio::null()));
    eventually("the office answers", || hq.run(&["status"]).0.status.success().then_some(()));
    let diagnosis = || hq.run(&["doctor", "--json"]).stdout();
    assert!(diagnosis().contains("certificate_expired"));
    install(&expiring);
    assert!(diagnosis().contains("certificate_expiring"));
    inbox_trusting(hq, &expiring.0).expect("a renewal takes effect at the next connection");

    fs::write(hq.dir.join("api.crt"), fresh.0.pem()).unwrap();
    inbox_trusting(hq, &expiring.0).expect("half a renewal leaves the last certificate in force");
    install(&fresh);
    crate::common::signal(running.0.id(), rustix::process::Signal::HUP);
    assert!(!diagnosis().contains("certificate_expir"));
    assert!(inbox_trusting(hq, &fresh.0).unwrap().contains(" 200 OK"));
}
