//! TLS 1.3 only, hybrid post-quantum key exchange only, and a raw Ed25519 key proved by each end.
//!
//! Any key passes here. The machine judges it against the roster, which changes while links live.

mod suite;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use splitmesh_roster::{Identity, PublicKey};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

/// It changes with the protocol, so nodes that would misread each other get no link.
const ALPN: &[u8] = b"splitmesh/6";
/// Offered only so that the handshake gets far enough to show who runs another version. No frame passes under these.
/// Versions from 0.6 on offer the first. Versions 0.3 to 0.5 know only the second, and those before only the third.
const OTHER_ALPNS: [&[u8]; 3] = [b"splitmesh/other", b"splitmesh/2", b"splitmesh/1"];
/// The DER that comes before the 32 bytes of an Ed25519 public key (RFC 8410).
const ED25519_SPKI_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

pub struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(identity: &Identity) -> Result<Self, Error> {
        let provider = CryptoProvider {
            // Earlier versions know only the second. It shows who they are, and carries no frame.
            cipher_suites: vec![suite::suite(), aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384],
            kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
            ..aws_lc_rs::default_provider()
        };
        Self::with_provider(identity, provider)
    }

    pub(super) fn with_provider(identity: &Identity, provider: CryptoProvider) -> Result<Self, Error> {
        let provider = Arc::new(provider);
        let secret = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&identity.pkcs8()[..]))?;
        let public = [&ED25519_SPKI_PREFIX[..], &identity.public().0].concat();
        let key = Arc::new(CertifiedKey::new(vec![public.into()], secret));
        let verifier = Arc::new(AnyEd25519Key(provider.signature_verification_algorithms));
        let offered: Vec<_> = [ALPN].into_iter().chain(OTHER_ALPNS).map(<[u8]>::to_vec).collect();

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(NoCalendar))
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.alpn_protocols = offered.clone();
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = ServerConfig::builder_with_details(provider, Arc::new(NoCalendar))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = offered;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}

/// A peer that has proved this key, and speaks another protocol.
#[derive(thiserror::Error)]
#[error("it runs another version of splitmesh, which cannot link to this one")]
pub struct OtherVersion(pub PublicKey);

/// rustls shows an error of ours by its `Debug`.
impl fmt::Debug for OtherVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl OtherVersion {
    pub fn behind(error: &Error) -> Option<&Self> {
        if let Error::Other(OtherError(cause)) = error { cause.downcast_ref() } else { None }
    }
}

/// The key that the peer of a finished handshake proved.
pub fn proved_key(connection: &CommonState) -> Result<PublicKey, Error> {
    ed25519_key(connection.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented)?)
}

/// The same, if it speaks this protocol.
pub fn peer_key(connection: &CommonState) -> Result<PublicKey, Error> {
    let key = proved_key(connection)?;
    match connection.alpn_protocol() {
        Some(ALPN) if connection.negotiated_cipher_suite().is_some_and(|it| it.suite() == suite::ID) => Ok(key),
        Some(ALPN) => Err(PeerIncompatible::NoCipherSuitesInCommon.into()),
        Some(_) => Err(Error::Other(OtherError(Arc::new(OtherVersion(key))))),
        None => Err(Error::NoApplicationProtocol),
    }
}

fn ed25519_key(spki: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key = spki.strip_prefix(&ED25519_SPKI_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Raw keys never expire, so a wrong wall clock must not be able to fail a handshake.
#[derive(Debug)]
struct NoCalendar;

impl TimeProvider for NoCalendar {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}

#[derive(Debug)]
struct AnyEd25519Key(WebPkiSupportedAlgorithms);

/// The half of the two verifier traits that is the same in both.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &SubjectPublicKeyInfoDer::from(&key[..]), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyEd25519Key {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        ed25519_key(key).map(|_| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for AnyEd25519Key {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        ed25519_key(key).map(|_| ClientCertVerified::assertion())
    }

    signature_checks!();
}
