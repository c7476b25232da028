//! TLS 1.3's records under AES-256-GCM-SIV (RFC 8452).
//!
//! Two copies of one memory image go on with the same keys and nonces. Under a registered suite their records would
//! give away the sum of their plaintexts. Under this one they show only whether they are equal.

use aws_lc_rs::aead::{self, AES_256_GCM_SIV, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter, Nonce,
    OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm, UnsupportedOperationError,
    make_tls13_aad,
};
use rustls::{
    CipherSuite, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, SupportedCipherSuite, Tls13CipherSuite,
};
use std::sync::LazyLock;

/// From the range that RFC 8446 keeps for private use.
pub const ID: CipherSuite = CipherSuite::Unknown(0xff53);

pub fn suite() -> SupportedCipherSuite {
    static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
        let registered = TLS13_AES_256_GCM_SHA384.tls13().expect("it is a suite of TLS 1.3");
        Tls13CipherSuite {
            common: CipherSuiteCommon { suite: ID, ..registered.common },
            hkdf_provider: registered.hkdf_provider,
            aead_alg: &GcmSiv,
            quic: None,
        }
    });
    SupportedCipherSuite::Tls13(&SUITE)
}

struct GcmSiv;

impl Tls13AeadAlgorithm for GcmSiv {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(RecordKey::new(&key, iv))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(RecordKey::new(&key, iv))
    }

    fn key_len(&self) -> usize {
        AES_256_GCM_SIV.key_len()
    }

    fn extract_keys(&self, _: AeadKey, _: Iv) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

struct RecordKey {
    key: LessSafeKey,
    iv: Iv,
}

impl RecordKey {
    fn new(key: &AeadKey, iv: Iv) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, key.as_ref()).expect("rustls derives a key of `key_len`");
        Self { key: LessSafeKey::new(key), iv }
    }

    fn nonce(&self, seq: u64) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, seq).0)
    }
}

impl MessageEncrypter for RecordKey {
    fn encrypt(&mut self, plain: OutboundPlainMessage<'_>, seq: u64) -> Result<OutboundOpaqueMessage, Error> {
        let len = self.encrypted_payload_len(plain.payload.len());
        let mut record = PrefixedPayload::with_capacity(len);
        record.extend_from_chunks(&plain.payload);
        record.extend_from_slice(&[plain.typ.into()]);
        let sealed = self.key.seal_in_place_append_tag(self.nonce(seq), Aad::from(make_tls13_aad(len)), &mut record);
        sealed.map_err(|_| Error::EncryptError)?;
        Ok(OutboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, record))
    }

    /// The byte is the content's type.
    fn encrypted_payload_len(&self, plain_len: usize) -> usize {
        plain_len + 1 + AES_256_GCM_SIV.tag_len()
    }
}

impl MessageDecrypter for RecordKey {
    fn decrypt<'a>(
        &mut self,
        mut record: InboundOpaqueMessage<'a>,
        seq: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let header = Aad::from(make_tls13_aad(record.payload.len()));
        let opened = self.key.open_in_place(self.nonce(seq), header, &mut record.payload);
        let len = opened.map_err(|_| Error::DecryptError)?.len();
        record.payload.truncate(len);
        record.into_tls13_unpadded_message()
    }
}
