//! Opens a link's records by RFC 8446 and RFC 8452 alone, with no code of the suite, of rustls or of aws-lc.

use super::*;
use aes_gcm_siv::Aes256GcmSiv;
use aes_gcm_siv::aead::{Aead, KeyInit, Payload};
use parking_lot::Mutex;

const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const KEY_UPDATE: u8 = 24;

#[derive(Debug, Default)]
struct ClientSecret(Mutex<Vec<u8>>);

impl rustls::KeyLog for ClientSecret {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        if label == "CLIENT_TRAFFIC_SECRET_0" {
            *self.0.lock() = secret.into();
        }
    }
}

fn expand_label<const LEN: usize>(secret: &[u8], label: &str) -> [u8; LEN] {
    let (label, mut output) = (format!("tls13 {label}"), [0; LEN]);
    let info = [&[0, LEN as u8, label.len() as u8], label.as_bytes(), &[0]].concat();
    hkdf::Hkdf::<sha2::Sha384>::from_prk(secret).unwrap().expand(&info, &mut output).unwrap();
    output
}

/// The application's bytes, and how often the key changed.
fn decode(mut secret: Vec<u8>, mut wire: &[u8]) -> (Vec<u8>, usize) {
    let (mut plaintext, mut updates, mut sequence) = (Vec::new(), 0, 0u64);
    while let Some((header, rest)) = wire.split_first_chunk::<5>() {
        assert_eq!(header[..3], [APPLICATION_DATA, 3, 3]);
        let sealed;
        (sealed, wire) = rest.split_at(u16::from_be_bytes([header[3], header[4]]).into());
        let mut nonce = expand_label::<12>(&secret, "iv");
        nonce[4..].iter_mut().zip(sequence.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        let cipher = Aes256GcmSiv::new(&expand_label::<32>(&secret, "key").into());
        let opened = cipher.decrypt(&nonce.into(), Payload { msg: sealed, aad: header }).expect("the record opens");
        sequence += 1;
        match &opened[..] {
            [content @ .., APPLICATION_DATA] => plaintext.extend(content),
            [KEY_UPDATE, .., HANDSHAKE] => {
                (secret, sequence, updates) = (expand_label::<48>(&secret, "traffic upd").into(), 0, updates + 1);
            }
            other => panic!("a record of another kind: {other:?}"),
        }
    }
    assert!(wire.is_empty());
    (plaintext, updates)
}

#[test]
fn another_implementation_opens_every_record_across_key_updates() {
    let (secret, mut config) = (Arc::new(ClientSecret::default()), ClientConfig::clone(&tls(1).client));
    config.key_log = secret.clone();
    let [mut client, mut server] = shake_hands(&with_client(config), usize::MAX).unwrap();
    let (mut sent, mut recorded) = (Vec::new(), Vec::new());
    for round in 0..3u8 {
        let Side::Client(connection) = &mut client.side else { unreachable!() };
        let Ok(ConnectionState::WriteTraffic(traffic)) = connection.process_tls_records(&mut []).state else {
            panic!("the link is not open")
        };
        traffic.refresh_traffic_keys().unwrap();
        let mut wire = Vec::new();
        // More than 256 records, so that the count reaches a second byte of the nonce.
        for len in (1..300).chain([16_384, 16_385, 40_000]) {
            let message = Vec::from_iter((0..len).map(|at: usize| at as u8 ^ round));
            client.encrypt(&message, &mut wire).unwrap();
            sent.extend(message);
        }
        recorded.extend(&wire);
        deliver(&mut server, &mut wire, usize::MAX).unwrap();
        server.encrypt(b"answer", &mut wire).unwrap();
        deliver(&mut client, &mut wire, usize::MAX).unwrap();
    }
    assert!(decode(secret.0.lock().clone(), &recorded) == (sent, 3));
}
