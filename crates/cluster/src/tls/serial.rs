//! The number by which a certificate is revoked.

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// A certificate's serial number. The authority makes it from a hash of the key, so no two keys share one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub(super) Vec<u8>);

impl Serial {
    pub fn of(certificate: &CertificateDer) -> Option<Serial> {
        webpki::EndEntityCert::try_from(certificate).ok().map(|parsed| Serial(parsed.serial().into()))
    }

    pub fn of_pem(pem: &str) -> Option<Serial> {
        Serial::of(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0))
    }
}

impl FromStr for Serial {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Serial, Self::Err> {
        hex::decode(text).map(Serial)
    }
}
