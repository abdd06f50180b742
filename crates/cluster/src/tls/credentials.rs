//! One member's key and certificate, and the rustls settings made from them.

use super::gate::{Gate, GatedVerifier};
use super::serial::Serial;
use super::{CA_FILE, CERT_FILE, KEY_FILE, NBD_CA_FILE, TlsError, read_file};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use std::path::{Path, PathBuf};
use std::sync::Arc;

type Reason = Box<dyn std::error::Error>;

/// The first message of a host or an operator has these bytes, as its application protocol. They come from the root
/// certificate, which no handshake sends, so a flood of strangers lacks them. They admit nobody (R30).
pub type Knock = [u8; 32];

/// What [`Authority::enrol`](super::Authority::enrol) gave a host or an operator.
#[derive(Clone)]
pub struct Credentials {
    pub ca_pem: String,
    pub cert_pem: String,
    pub key_pem: String,
    /// The servers that are made from these credentials refuse what it has revoked.
    pub gate: Gate,
    pub(super) dir: PathBuf,
}

impl Credentials {
    pub fn load(dir: &Path) -> Result<Credentials, TlsError> {
        Credentials::from_files(&dir.join(CA_FILE), &dir.join(CERT_FILE), &dir.join(KEY_FILE))
    }

    /// The root for NBD clients is looked for beside `ca`.
    pub fn from_files(ca: &Path, cert: &Path, key: &Path) -> Result<Credentials, TlsError> {
        Ok(Credentials {
            ca_pem: read_file(ca)?,
            cert_pem: read_file(cert)?,
            key_pem: read_file(key)?,
            gate: Gate::default(),
            dir: ca.parent().unwrap_or(ca).to_owned(),
        })
    }

    /// For dialling a host, under the name of [`CertRole::Host`](super::CertRole::server_name).
    pub fn client(&self) -> Result<Arc<ClientConfig>, TlsError> {
        self.try_client().map(Arc::new).map_err(|reason| self.unusable(reason))
    }

    /// For dialling etcd. A site's own may know only TLS 1.2.
    pub(crate) fn etcd_client(&self) -> Result<Arc<ClientConfig>, TlsError> {
        self.try_etcd_client().map(Arc::new).map_err(|reason| self.unusable(reason))
    }

    /// Admits whoever the cluster's root signed. The caller checks the role.
    pub fn cluster_server(&self) -> Result<Arc<ServerConfig>, TlsError> {
        self.try_server(&self.ca_pem).map(Arc::new).map_err(|reason| self.unusable(reason))
    }

    /// Admits NBD clients only.
    pub fn nbd_server(&self) -> Result<Arc<ServerConfig>, TlsError> {
        let root_pem = read_file(&self.dir.join(NBD_CA_FILE))?;
        self.try_server(&root_pem).map(Arc::new).map_err(|reason| self.unusable(reason))
    }

    /// The root, the certificate and the key, where [`Credentials::load`] has found them.
    pub fn files(&self) -> [PathBuf; 3] {
        [CA_FILE, CERT_FILE, KEY_FILE].map(|name| self.dir.join(name))
    }

    pub fn serial(&self) -> Result<Serial, TlsError> {
        Serial::of_pem(&self.cert_pem).ok_or_else(|| self.unusable(format!("{CERT_FILE} is no certificate").into()))
    }

    pub fn knock(&self) -> Result<Knock, TlsError> {
        self.try_knock().map_err(|reason| self.unusable(reason))
    }

    fn try_knock(&self) -> Result<Knock, Reason> {
        Ok(blake3::derive_key("blockpool knock", &CertificateDer::from_pem_slice(self.ca_pem.as_bytes())?))
    }

    fn try_client(&self) -> Result<ClientConfig, Reason> {
        let (chain, key) = self.identity()?;
        // rustls's server asks for P-384 whenever that is offered, which costs a round trip and most of a handshake's time.
        let only_x25519 = CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..(*provider()).clone() };
        let mut config = ClientConfig::builder_with_provider(Arc::new(only_x25519))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots(&self.ca_pem)?)
            .with_client_auth_cert(chain, key)?;
        config.alpn_protocols = vec![self.try_knock()?.into()];
        config.resumption = rustls::client::Resumption::disabled();
        Ok(config)
    }

    fn try_etcd_client(&self) -> Result<ClientConfig, Reason> {
        let (chain, key) = self.identity()?;
        let mut config = ClientConfig::builder_with_provider(Arc::new(etcd_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots(&self.ca_pem)?)
            .with_client_auth_cert(chain, key)?;
        config.alpn_protocols = vec![b"h2".into()];
        Ok(config)
    }

    fn try_server(&self, root_pem: &str) -> Result<ServerConfig, Reason> {
        let (chain, key) = self.identity()?;
        let signatures = WebPkiClientVerifier::builder_with_provider(Arc::new(roots(root_pem)?), provider()).build()?;
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(GatedVerifier { signatures, gate: self.gate.clone() }))
            .with_single_cert(chain, key)?;
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    fn identity(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), Reason> {
        let cert = CertificateDer::from_pem_slice(self.cert_pem.as_bytes())?;
        Ok((vec![cert], PrivateKeyDer::from_pem_slice(self.key_pem.as_bytes())?))
    }

    fn unusable(&self, reason: Reason) -> TlsError {
        TlsError::Unusable { dir: self.dir.clone(), reason: reason.to_string() }
    }
}

fn roots(pem: &str) -> Result<RootCertStore, Reason> {
    let mut roots = RootCertStore::empty();
    for root in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(root?)?;
    }
    Ok(roots)
}

/// AES-128 comes first: every mirrored and fetched block passes through it.
fn provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    Arc::new(CryptoProvider { cipher_suites, ..etcd_provider() })
}

/// X25519 is as strong as the certificates. rustls would begin with P-384, for which ring has no fast code.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, which links inside one site can do without")]
fn etcd_provider() -> CryptoProvider {
    use ring::kx_group::{SECP256R1, SECP384R1, X25519};
    CryptoProvider { kx_groups: vec![X25519, SECP256R1, SECP384R1], ..ring::default_provider() }
}
