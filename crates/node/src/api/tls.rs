//! The API's own TLS, under a certificate that the office's administrator supplies.

use crate::folder::Folder;
use crate::settings::OfficeSettings;
use anyhow::{Context, Result, ensure};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::sync::Arc;

/// `None` if the API speaks plain HTTP.
pub fn tls_config(folder: &Folder, settings: &OfficeSettings) -> Result<Option<Arc<ServerConfig>>> {
    let Some((chain_path, key_path)) = settings.tls_certificate.as_ref().zip(settings.tls_key.as_ref()) else {
        return Ok(None);
    };
    let (chain_path, key_path) = (folder.path().join(chain_path), folder.path().join(key_path));
    let no_chain = || format!("`tls_certificate`: cannot read a PEM certificate from {}", chain_path.display());
    let chain: Vec<_> =
        CertificateDer::pem_file_iter(&chain_path).and_then(Iterator::collect).with_context(no_chain)?;
    ensure!(!chain.is_empty(), no_chain());
    let no_key = || format!("`tls_key`: cannot read an unencrypted PEM private key from {}", key_path.display());
    // The parser's own errors may quote a line of the key.
    let key =
        PrivateKeyDer::from_pem_slice(&std::fs::read(&key_path).with_context(no_key)?).ok().with_context(no_key)?;
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!(
                "`tls_key`: {} is not the key of the first certificate in {}",
                key_path.display(),
                chain_path.display()
            )
        })?;
    Ok(Some(Arc::new(config)))
}
