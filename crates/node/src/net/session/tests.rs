//! Two sessions back to back, in memory.

mod decoder;

use super::*;
use crate::net::tls::OtherVersion;
use rustls::ClientConfig;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::sign::CertifiedKey;
use rustls::{NamedGroup, ProtocolVersion, SignatureScheme};
use splitmesh_roster::Identity;
use std::mem;
use std::sync::Arc;

fn identity(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

fn tls(seed: u8) -> Tls {
    Tls::new(&identity(seed)).unwrap()
}

fn with_client(client: ClientConfig) -> Tls {
    Tls { client: Arc::new(client), ..tls(1) }
}

/// Hands `wire` over `chunk` bytes at a time. Returns the plaintext, and leaves the answer in `wire`.
fn deliver(to: &mut Session, wire: &mut Vec<u8>, chunk: usize) -> Result<Vec<u8>, Error> {
    let mut plaintext = Vec::new();
    for bytes in mem::take(wire).chunks_mut(chunk) {
        to.decrypt(bytes, &mut plaintext, wire)?;
    }
    Ok(plaintext)
}

fn shake_hands(client: &Tls, chunk: usize) -> Result<[Box<Session>; 2], Error> {
    let mut wire = Vec::new();
    let (mut client, mut server) = (Session::client(client, &mut wire)?, Session::server(&tls(2))?);
    deliver(&mut server, &mut wire, chunk)?;
    deliver(&mut client, &mut wire, chunk)?;
    deliver(&mut server, &mut wire, chunk)?;
    assert_eq!((client.peer()?, server.peer()?), (Some(identity(2).public()), Some(identity(1).public())));
    assert!(wire.is_empty(), "the server sent a ticket");
    Ok([client, server])
}

#[test]
fn a_handshake_is_tls_1_3_with_hybrid_key_exchange() {
    let [client, _] = shake_hands(&tls(1), usize::MAX).unwrap();
    let Side::Client(connection) = &client.side else { unreachable!() };
    assert_eq!(connection.protocol_version(), Some(ProtocolVersion::TLSv1_3));
    assert_eq!(connection.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519MLKEM768);
}

#[test]
fn a_byte_at_a_time_works_with_writes_in_between_and_leaves_no_buffer() {
    let [mut client, mut server] = shake_hands(&tls(1), 1).unwrap();
    let (message, mut wire) = (vec![7; 20_000], Vec::new());
    client.encrypt(&message, &mut wire).unwrap();
    let mut rest = wire.split_off(100);
    assert_eq!(deliver(&mut server, &mut wire, 1).unwrap(), b"");
    server.encrypt(b"meanwhile", &mut wire).unwrap();
    assert_eq!(deliver(&mut client, &mut wire, 1).unwrap(), b"meanwhile");
    assert_eq!(deliver(&mut server, &mut rest, 1).unwrap(), message);
    assert_eq!((client.unfinished.capacity(), server.unfinished.capacity()), (0, 0));
}

/// A busy link meets one of these after 2^24 records.
#[test]
fn traffic_goes_on_across_a_key_update() {
    let [mut client, mut server] = shake_hands(&tls(1), usize::MAX).unwrap();
    let Side::Client(connection) = &mut client.side else { unreachable!() };
    let Ok(ConnectionState::WriteTraffic(traffic)) = connection.process_tls_records(&mut []).state else { panic!() };
    traffic.refresh_traffic_keys().unwrap();

    let mut wire = Vec::new();
    client.encrypt(b"new", &mut wire).unwrap();
    assert!(wire.len() > 2 * RECORD_OVERHEAD);
    assert_eq!(deliver(&mut server, &mut wire, 5).unwrap(), b"new");
    server.encrypt(b"keys", &mut wire).unwrap();
    assert_eq!(deliver(&mut client, &mut wire, 5).unwrap(), b"keys");
}

#[test]
fn an_altered_record_is_an_error() {
    let [mut client, mut server] = shake_hands(&tls(1), usize::MAX).unwrap();
    let mut wire = Vec::new();
    client.encrypt(b"share", &mut wire).unwrap();
    wire[7] ^= 1;
    assert_eq!(deliver(&mut server, &mut wire, usize::MAX), Err(Error::DecryptError));
}

#[test]
fn a_client_without_post_quantum_key_exchange_is_refused() {
    let provider = CryptoProvider { kx_groups: vec![aws_lc_rs::kx_group::X25519], ..aws_lc_rs::default_provider() };
    let classical = Tls::with_provider(&identity(1), provider).unwrap();
    let refusal = shake_hands(&classical, usize::MAX).err();
    assert_eq!(refusal, Some(rustls::PeerIncompatible::NoKxGroupsInCommon.into()));
}

#[test]
fn a_client_that_shows_a_key_that_it_does_not_hold_is_refused() {
    let key_of = |seed| tls(seed).client.client_auth_cert_resolver.resolve(&[], &[SignatureScheme::ED25519]).unwrap();
    let borrowed = CertifiedKey::new(key_of(1).cert.clone(), key_of(3).key.clone());
    let mut client = ClientConfig::clone(&tls(1).client);
    client.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(Arc::new(borrowed)));
    let refusal = shake_hands(&with_client(client), usize::MAX).err();
    assert_eq!(refusal, Some(rustls::CertificateError::BadSignature.into()));
}

#[test]
fn a_client_that_does_not_name_the_protocol_is_refused() {
    let mut client = ClientConfig::clone(&tls(1).client);
    client.alpn_protocols.clear();
    assert_eq!(shake_hands(&with_client(client), usize::MAX).err(), Some(Error::NoApplicationProtocol));
}

#[test]
fn an_older_or_a_newer_node_gets_no_link_and_is_known_by_its_key() {
    for offered in [&["1"][..], &["2", "1"], &["5", "other", "2", "1"], &["7", "other", "2", "1"]] {
        for other in [tls, with_registered_suite] {
            gets_no_link_and_is_known(other, offered.iter().map(|name| format!("splitmesh/{name}").into()).collect());
        }
    }
}

fn gets_no_link_and_is_known(other: fn(u8) -> Tls, offered: Vec<Vec<u8>>) {
    let (mut client, mut server) =
        (ClientConfig::clone(&other(1).client), rustls::ServerConfig::clone(&other(2).server));
    (client.alpn_protocols, server.alpn_protocols) = (offered.clone(), offered);
    let old_key = |session: &Session| OtherVersion::behind(&session.peer().unwrap_err()).map(|old| old.0);

    let refusal = shake_hands(&with_client(client), usize::MAX).err().unwrap();
    assert!(refusal.to_string().contains("another version"), "{refusal}");

    let mut wire = Vec::new();
    let mut new_client = Session::client(&tls(1), &mut wire).unwrap();
    let mut old_server = Session::server(&Tls { server: Arc::new(server), ..tls(2) }).unwrap();
    deliver(&mut old_server, &mut wire, usize::MAX).unwrap();
    deliver(&mut new_client, &mut wire, usize::MAX).unwrap();
    assert_eq!(old_key(&new_client), Some(identity(2).public()));
    deliver(&mut old_server, &mut wire, usize::MAX).unwrap();
    assert_eq!(old_key(&old_server), Some(identity(1).public()));
}

/// As versions up to 0.6 have it.
fn with_registered_suite(seed: u8) -> Tls {
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384];
    Tls::with_provider(&identity(seed), CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }).unwrap()
}

#[test]
fn no_link_runs_under_a_suite_that_a_repeated_nonce_breaks() {
    let refusal = shake_hands(&with_registered_suite(1), usize::MAX).err();
    assert_eq!(refusal, Some(rustls::PeerIncompatible::NoCipherSuitesInCommon.into()));
}

/// A fork stands for the second copy of a memory image.
#[test]
#[allow(unsafe_code)]
fn two_copies_of_an_open_link_use_no_key_stream_twice() {
    use std::io::{Read, Write};
    let ([mut client, _], mut wire) = (shake_hands(&tls(1), usize::MAX).unwrap(), Vec::new());
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the child only encrypts, writes and exits, and glibc's allocator is usable after a fork.
    let child = unsafe { libc::fork() };
    if child == 0 {
        let is_sent = client.encrypt(&[1; 64], &mut wire).is_ok() && writer.write_all(&wire).is_ok();
        // SAFETY: it takes no pointer.
        unsafe { libc::_exit((!is_sent).into()) };
    }
    drop(writer);
    client.encrypt(&[2; 64], &mut wire).unwrap();
    let mut sum = vec![0; wire.len()];
    reader.read_exact(&mut sum).unwrap();
    sum.iter_mut().zip(wire).for_each(|(sum, term)| *sum ^= term);
    assert!(!sum.windows(64).any(|run| run == [1 ^ 2; 64]), "the records give away the sum of their plaintexts");
}
