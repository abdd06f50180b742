//! Creating the cluster's roots, and signing certificates with them.

use super::credentials::Credentials;
use super::gate::Gate;
use super::serial::Serial;
use super::{
    CA_FILE, CERT_FILE, CertRole, KEY_FILE, NBD_CA_FILE, PUBLIC, SECRET, TlsError, file_error, read_file, write_file,
};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
    RevokedCertParams,
};
use rustls::pki_types::ServerName;
use std::collections::BTreeSet;
use std::path::Path;

const CA_KEY_FILE: &str = "ca-key.pem";
const NBD_CA_KEY_FILE: &str = "nbd-ca-key.pem";
const CLUSTER_ROOT_NAME: &str = "blockpool cluster";
const NBD_ROOT_NAME: &str = "blockpool NBD clients";

/// Signs certificates. It has the roots' keys, which belong on no hypervisor's disk.
pub struct Authority {
    cluster: Root,
    nbd_clients: Root,
}

impl Authority {
    pub fn generate() -> Result<Authority, TlsError> {
        Ok(Authority { cluster: Root::generate(CLUSTER_ROOT_NAME)?, nbd_clients: Root::generate(NBD_ROOT_NAME)? })
    }

    /// Never replaces an authority, which would lock every enrolled host out.
    pub fn create(dir: &Path) -> Result<Authority, TlsError> {
        if dir.join(CA_KEY_FILE).exists() {
            return Err(TlsError::Exists(dir.to_owned()));
        }
        let authority = Authority::generate()?;
        let [cert, key, nbd_cert, nbd_key] = authority.to_pems();
        write_file(dir, CA_FILE, cert, PUBLIC)?;
        write_file(dir, NBD_CA_FILE, nbd_cert, PUBLIC)?;
        write_file(dir, NBD_CA_KEY_FILE, nbd_key, SECRET)?;
        write_file(dir, CA_KEY_FILE, key, SECRET)?;
        Ok(authority)
    }

    pub fn open(dir: &Path) -> Result<Authority, TlsError> {
        let read = |name| read_file(&dir.join(name));
        let pems = [read(CA_FILE)?, read(CA_KEY_FILE)?, read(NBD_CA_FILE)?, read(NBD_CA_KEY_FILE)?];
        Authority::from_pems(pems).map_err(|error| file_error(dir, error))
    }

    /// Each root's certificate and key.
    pub(super) fn to_pems(&self) -> [String; 4] {
        let (cert, key) = (|root: &Root| root.cert_pem.clone(), |root: &Root| root.issuer.key().serialize_pem());
        [cert(&self.cluster), key(&self.cluster), cert(&self.nbd_clients), key(&self.nbd_clients)]
    }

    pub(super) fn from_pems([cert, key, nbd_cert, nbd_key]: [String; 4]) -> Result<Authority, rcgen::Error> {
        Ok(Authority {
            cluster: Root::parse(CLUSTER_ROOT_NAME, cert, &key)?,
            nbd_clients: Root::parse(NBD_ROOT_NAME, nbd_cert, &nbd_key)?,
        })
    }

    pub fn is_root_of(&self, credentials: &Credentials) -> bool {
        credentials.ca_pem == self.cluster.cert_pem
    }

    /// Writes a new key and its certificate to `out_dir`, replacing any that are there.
    pub fn enrol(&self, role: CertRole, name: &str, addresses: &[String], out_dir: &Path) -> Result<(), TlsError> {
        self.hand_out(role, &self.issue(role, name, addresses, out_dir)?)
    }

    /// Makes a new key and its certificate, which stay in memory until they are [handed out](Authority::hand_out).
    ///
    /// `addresses` are the DNS names and IP addresses that outside clients dial: etcd needs them, and so does a host
    /// that serves NBD over TLS.
    pub fn issue(
        &self,
        role: CertRole,
        name: &str,
        addresses: &[String],
        out_dir: &Path,
    ) -> Result<Credentials, TlsError> {
        let key = new_key()?;
        let root = if role == CertRole::NbdClient { &self.nbd_clients } else { &self.cluster };
        Ok(Credentials {
            ca_pem: self.cluster.cert_pem.clone(),
            cert_pem: member_params(role, name, addresses)?.signed_by(&key, &root.issuer)?.pem(),
            key_pem: key.serialize_pem(),
            gate: Gate::default(),
            dir: out_dir.to_owned(),
        })
    }

    /// An NBD client's folder has the layout that QEMU and libnbd expect; any other is for [`Credentials::load`].
    pub fn hand_out(&self, role: CertRole, issued: &Credentials) -> Result<(), TlsError> {
        let Credentials { ca_pem, cert_pem, key_pem, dir, .. } = issued;
        if role == CertRole::NbdClient {
            // QEMU checks its own certificate against this file too.
            write_file(dir, "ca-cert.pem", format!("{ca_pem}{}", self.nbd_clients.cert_pem), PUBLIC)?;
            write_file(dir, "client-cert.pem", cert_pem, PUBLIC)?;
            return write_file(dir, "client-key.pem", key_pem, SECRET);
        }
        if role == CertRole::Host {
            write_file(dir, NBD_CA_FILE, &self.nbd_clients.cert_pem, PUBLIC)?;
        }
        write_file(dir, CA_FILE, ca_pem, PUBLIC)?;
        write_file(dir, CERT_FILE, cert_pem, PUBLIC)?;
        write_file(dir, KEY_FILE, key_pem, SECRET)
    }

    /// For a site's own etcd, as DER, which all its versions read. Like the certificates, it holds whatever a clock says.
    pub fn revocation_list(&self, revoked: &BTreeSet<Serial>) -> Result<Vec<u8>, TlsError> {
        let (first_day, last_day) = (rcgen::date_time_ymd(1970, 1, 1), CertificateParams::default().not_after);
        let entry = |serial: &Serial| RevokedCertParams {
            serial_number: serial.0.clone().into(),
            revocation_time: first_day,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: first_day,
            next_update: last_day,
            // The list only grows.
            crl_number: (revoked.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: revoked.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(list.signed_by(&self.cluster.issuer)?.der().to_vec())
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

    fn parse(name: &str, cert_pem: String, key_pem: &str) -> Result<Root, rcgen::Error> {
        Ok(Root { cert_pem, issuer: Issuer::new(root_params(name), KeyPair::from_pem(key_pem)?) })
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
