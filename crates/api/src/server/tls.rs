//! The API's own TLS, under a certificate that the office's administrator supplies and may renew at any time.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::OfficeSettings;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, fs};
use tokio_rustls::TlsAcceptor;
use x509_cert::certificate::{CertificateInner, Raw};
use x509_cert::der::Decode;

const DAY: Duration = Duration::from_secs(24 * 3600);
const LONGEST_NOTICE: Duration = Duration::from_secs(30 * DAY.as_secs());

#[derive(Debug)]
pub struct Certificate {
    files: Files,
    served: Mutex<Served>,
}

#[derive(Debug)]
struct Files {
    chain: PathBuf,
    key: PathBuf,
}

#[derive(Debug)]
struct Served {
    /// Of the files as they were last read, usable or not.
    files_hash: blake3::Hash,
    key: Arc<CertifiedKey>,
    expiry: Expiry,
    /// Why the files as they are now cannot be served.
    fault: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    at: SystemTime,
    /// At most a quarter of the certificate's life, so that one which is renewed on time never warns.
    notice: Duration,
}

impl Expiry {
    pub fn is_past(self) -> bool {
        self.at <= SystemTime::now()
    }

    pub fn is_near(self) -> bool {
        self.at <= SystemTime::now() + self.notice
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_rfc3339_seconds(self.at).fmt(f)
    }
}

impl Certificate {
    /// `None` if the API speaks plain HTTP.
    pub fn load(folder: &Folder, settings: &OfficeSettings) -> Result<Option<Self>> {
        let Some((chain, key)) = settings.tls_certificate.as_ref().zip(settings.tls_key.as_ref()) else {
            return Ok(None);
        };
        let files = Files { chain: folder.path().join(chain), key: folder.path().join(key) };
        Ok(Some(Self { served: Mutex::new(files.parse()?), files }))
    }

    pub fn expiry(&self) -> Expiry {
        self.renewed().expiry
    }

    pub(crate) fn fault(&self) -> Option<String> {
        self.renewed().fault.clone()
    }

    pub(crate) fn acceptor(self: Arc<Self>) -> Result<TlsAcceptor> {
        let builder = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        Ok(Arc::new(builder.with_safe_default_protocol_versions()?.with_no_client_auth().with_cert_resolver(self))
            .into())
    }

    pub(crate) async fn warn_before_expiry(self: Arc<Self>) {
        loop {
            let expiry = self.expiry();
            if expiry.is_near() {
                tracing::warn!(%expiry, "the API's certificate has expired or soon will: renew it");
            }
            tokio::time::sleep(DAY).await;
        }
    }

    /// A renewal replaces two files, one after the other, so a pair that cannot be used leaves the last one in force.
    fn renewed(&self) -> parking_lot::MutexGuard<'_, Served> {
        let (mut served, files_hash) = (self.served.lock(), self.files.hash());
        if std::mem::replace(&mut served.files_hash, files_hash) != files_hash {
            match self.files.parse() {
                Ok(renewed) => *served = renewed,
                Err(error) => {
                    let error = &*served.fault.insert(format!("{error:#}"));
                    tracing::warn!(error, "the API keeps its last certificate");
                }
            }
        }
        served
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.renewed().key.clone())
    }
}

impl Files {
    fn hash(&self) -> blake3::Hash {
        blake3::hash(&[&self.chain, &self.key].map(|path| fs::read(path).unwrap_or_default()).concat())
    }

    fn parse(&self) -> Result<Served> {
        let (files_hash, chain_name, key_name) = (self.hash(), self.chain.display(), self.key.display());
        let no_chain = || format!("`tls_certificate`: cannot read a PEM certificate from {chain_name}");
        let chain: Vec<_> =
            CertificateDer::pem_file_iter(&self.chain).and_then(Iterator::collect).with_context(no_chain)?;
        // Whether it keeps every rule of the standard is for the clients to judge.
        let own = CertificateInner::<Raw>::from_der(chain.first().with_context(no_chain)?).with_context(no_chain)?;
        let validity = own.tbs_certificate().validity();
        let [start, end] = [validity.not_before, validity.not_after].map(|time| time.to_unix_duration());
        let expiry =
            Expiry { at: SystemTime::UNIX_EPOCH + end, notice: LONGEST_NOTICE.min(end.saturating_sub(start) / 4) };

        let no_key = || format!("`tls_key`: cannot read an unencrypted PEM private key from {key_name}");
        // The parser's own errors may quote a line of the key.
        let key =
            PrivateKeyDer::from_pem_slice(&fs::read(&self.key).with_context(no_key)?).ok().with_context(no_key)?;
        let key = CertifiedKey::from_der(chain, key, &aws_lc_rs::default_provider()).map_err(|error| {
            let words = match error {
                rustls::Error::InconsistentKeys(_) => {
                    format!("`tls_key`: {key_name} is not the key of the first certificate in {chain_name}")
                }
                rustls::Error::InvalidCertificate(_) => format!(
                    "`tls_certificate`: the first in {chain_name} must be of X.509 version 3, with a subjectAltName"
                ),
                _ => format!("`tls_key`: {key_name} is a kind of key that TLS cannot use"),
            };
            anyhow::Error::new(error).context(words)
        })?;
        Ok(Served { files_hash, key: Arc::new(key), expiry, fault: None })
    }
}
