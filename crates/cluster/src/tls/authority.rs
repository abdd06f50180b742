//! Creating the cluster's roots, and signing certificates with them.

use super::{CA_FILE, CERT_FILE, CertRole, KEY_FILE, NBD_CA_FILE, TlsError, file_error, read_file};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::ServerName;
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const CA_KEY_FILE: &str = "ca-key.pem";
const NBD_CA_KEY_FILE: &str = "nbd-ca-key.pem";
const CLUSTER_ROOT_NAME: &str = "blockpool cluster";
const NBD_ROOT_NAME: &str = "blockpool NBD clients";

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// Signs certificates. Its folder holds the roots' keys, and belongs on no hypervisor.
pub struct Authority {
    cluster: Root,
    nbd_clients: Root,
}

impl Authority {
    /// Never replaces an authority, which would lock every enrolled host out.
    pub fn create(dir: &Path) -> Result<Authority, TlsError> {
        if dir.join(CA_KEY_FILE).exists() {
            return Err(TlsError::Exists(dir.to_owned()));
        }
        let (cluster, nbd_clients) = (Root::generate(CLUSTER_ROOT_NAME)?, Root::generate(NBD_ROOT_NAME)?);
        write_file(dir, CA_FILE, &cluster.cert_pem, PUBLIC)?;
        write_file(dir, NBD_CA_FILE, &nbd_clients.cert_pem, PUBLIC)?;
        write_file(dir, NBD_CA_KEY_FILE, &nbd_clients.issuer.key().serialize_pem(), SECRET)?;
        write_file(dir, CA_KEY_FILE, &cluster.issuer.key().serialize_pem(), SECRET)?;
        Ok(Authority { cluster, nbd_clients })
    }

    pub fn open(dir: &Path) -> Result<Authority, TlsError> {
        Ok(Authority {
            cluster: Root::load(CLUSTER_ROOT_NAME, &dir.join(CA_FILE), &dir.join(CA_KEY_FILE))?,
            nbd_clients: Root::load(NBD_ROOT_NAME, &dir.join(NBD_CA_FILE), &dir.join(NBD_CA_KEY_FILE))?,
        })
    }

    /// Writes a new key and its certificate to `out_dir`, replacing any that are there.
    ///
    /// `addresses` are the DNS names and IP addresses that outside clients dial: etcd needs them, and so does a host
    /// that serves NBD over TLS. An NBD client's folder has the layout that QEMU and libnbd expect; any other is for
    /// [`Credentials::load`](super::Credentials::load).
    pub fn enrol(&self, role: CertRole, name: &str, addresses: &[String], out_dir: &Path) -> Result<(), TlsError> {
        let key = new_key()?;
        let root = if role == CertRole::NbdClient { &self.nbd_clients } else { &self.cluster };
        let cert_pem = member_params(role, name, addresses)?.signed_by(&key, &root.issuer)?.pem();
        if role == CertRole::NbdClient {
            // QEMU checks its own certificate against this file too.
            let both_roots = format!("{}{}", self.cluster.cert_pem, self.nbd_clients.cert_pem);
            write_file(out_dir, "ca-cert.pem", &both_roots, PUBLIC)?;
            write_file(out_dir, "client-cert.pem", &cert_pem, PUBLIC)?;
            return write_file(out_dir, "client-key.pem", &key.serialize_pem(), SECRET);
        }
        if role == CertRole::Host {
            write_file(out_dir, NBD_CA_FILE, &self.nbd_clients.cert_pem, PUBLIC)?;
        }
        write_file(out_dir, CA_FILE, &self.cluster.cert_pem, PUBLIC)?;
        write_file(out_dir, CERT_FILE, &cert_pem, PUBLIC)?;
        write_file(out_dir, KEY_FILE, &key.serialize_pem(), SECRET)
    }
}

struct Root {
    cert_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Root {
    fn generate(name: &str) -> Result<Root, TlsError> {
        let (params, key) = (root_params(name), new_key()?);
        Ok(Root { cert_pem: params.self_signed(&key)?.pem(), issuer: Issuer::new(params, key) })
    }

    fn load(name: &str, cert: &Path, key: &Path) -> Result<Root, TlsError> {
        let key = KeyPair::from_pem(&read_file(key)?).map_err(|error| file_error(key, error))?;
        Ok(Root { cert_pem: read_file(cert)?, issuer: Issuer::new(root_params(name), key) })
    }
}

/// P-256 is as strong as the key exchange. rcgen's default, P-384, has no fast code in ring, and took a fifth of all the
/// time of commands and their hosts (journal/quick-ci.md).
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

/// Certificates are valid whatever a clock says. They begin where an unset clock does, and keep rcgen's end in the year
/// 4096: an expiry would cut hosts off from their peers on a day that nobody chose, with dirty data in memory.
fn named(mut params: CertificateParams, name: &str) -> CertificateParams {
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

fn root_params(name: &str) -> CertificateParams {
    let mut params = named(CertificateParams::default(), name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn member_params(role: CertRole, name: &str, addresses: &[String]) -> Result<CertificateParams, TlsError> {
    // An address under .invalid could claim another role.
    let is_address = |address: &str| {
        ServerName::try_from(address).is_ok() && !address.to_lowercase().trim_end_matches('.').ends_with(".invalid")
    };
    if let Some(bad) = addresses.iter().find(|address| !is_address(address)) {
        return Err(TlsError::BadAddress(bad.clone()));
    }
    let mut params = named(CertificateParams::new([addresses, &[role.dns_name().to_owned()]].concat())?, name);
    params.is_ca = IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature, KeyUsagePurpose::KeyEncipherment];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if matches!(role, CertRole::Host | CertRole::Etcd) {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(params)
}

fn write_file(dir: &Path, name: &str, text: &str, mode: u32) -> Result<(), TlsError> {
    let (path, draft) = (dir.join(name), dir.join(format!(".{name}.new")));
    let write = || {
        fs::create_dir_all(dir)?;
        // A file that already exists would keep its own mode.
        let _ = fs::remove_file(&draft);
        let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        fs::rename(&draft, &path)
    };
    write().map_err(|error| file_error(&path, error))
}
