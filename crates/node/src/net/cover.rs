//! The ordinary TLS between an office and an `https://` gateway. It hides a link's hello from the office's provider.
//! Secrecy does not rest on it, since the link's own TLS runs inside.

use anyhow::{Context, Result, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

/// Several times a system's whole bundle.
const LONGEST_FILE: u64 = 4 << 20;

/// Certificates in PEM.
#[derive(Clone, Copy)]
pub enum Authorities<'a> {
    File(&'a Path),
    Text(&'a str),
}

/// Trusts only what `ca` holds, or without it the system's authorities. All else is the library's default, so that the
/// hello is that of any program that uses it.
pub fn client_config(ca: Option<Authorities>) -> Result<Arc<ClientConfig>> {
    let trusted = match ca {
        Some(Authorities::Text(text)) => parse_certificates(text.as_bytes()).context("cannot use `proxy_ca`")?,
        Some(Authorities::File(path)) => {
            read_certificates(path).with_context(|| format!("`proxy_ca`: cannot use {}", path.display()))?
        }
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(trusted.iter().cloned());
    ensure!(
        !roots.is_empty(),
        "no authority is trusted for gateways: name one in `proxy_ca`, or install ca-certificates"
    );
    let provider = Arc::new(default_provider());
    let chains = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { chains, named: ca.map_or(Vec::new(), |_| trusted) }))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let mut text = Vec::new();
    std::fs::File::open(path)?.take(LONGEST_FILE + 1).read_to_end(&mut text)?;
    ensure!(text.len() as u64 <= LONGEST_FILE, "it is longer than {} MiB", LONGEST_FILE >> 20);
    parse_certificates(&text)
}

fn parse_certificates(text: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(text).collect::<Result<_, _>>()?;
    ensure!(!certificates.is_empty(), "it has no line -----BEGIN CERTIFICATE-----, so it is not PEM in ASCII or UTF-8");
    for certificate in &certificates {
        RootCertStore::empty().add(certificate.clone()).context("a certificate in it is damaged")?;
    }
    Ok(certificates)
}

/// Says why a handshake failed, in terms of what its operator can change.
pub fn explain(error: &Error) -> String {
    use CertificateError::{BadSignature, Expired, ExpiredContext, NotValidYetContext, Other, UnknownIssuer};
    match error {
        Error::InvalidCertificate(UnknownIssuer | BadSignature | Other(_)) => {
            "its certificate is not from a trusted authority: check `proxy_ca`, or something on the way inspects TLS"
                .into()
        }
        Error::InvalidCertificate(Expired | ExpiredContext { .. } | NotValidYetContext { .. }) => {
            "by this machine's clock, its certificate has expired or is not yet valid".into()
        }
        error => error.to_string(),
    }
}

#[derive(Debug)]
struct Verifier {
    chains: Arc<WebPkiServerVerifier>,
    /// Those of `proxy_ca`.
    named: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.chains.verify_server_cert(own, intermediates, name, ocsp, now) {
            // `openssl req -x509` marks a server's own certificate as an authority's. That is refused after its dates pass.
            Err(Error::InvalidCertificate(CertificateError::Other(_))) if self.named.contains(own) => {
                verify_server_name(&ParsedCertificate::try_from(own)?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chains.supported_verify_schemes()
    }
}
