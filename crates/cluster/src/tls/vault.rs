//! Sealed files on the array: the authority that `blockpool init` made, and invitations to join.
//!
//! Each file is encrypted with a secret that is not on the array, and named by a hash of it. So any host can enrol
//! another, and neither a copy of the array nor a host's disk gives the authority's keys away.

use super::authority::Authority;
use super::{SECRET, TlsError, file_error, write_file};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt, fs};

const FOLDER: &str = ".blockpool/vault";
const AUTHORITY: &str = "authority";
/// The second at which it expires follows.
const INVITATION: &str = "invitation-";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret([u8; 16]);

impl Secret {
    pub fn draw() -> Secret {
        Secret(rand::random())
    }
}

/// Opens one invitation. Its time is a part of the key, so it can't be prolonged.
pub struct JoinToken {
    expires_unix_seconds: u64,
    secret: Secret,
}

impl JoinToken {
    fn has_expired(&self) -> bool {
        self.expires_unix_seconds <= unix_seconds()
    }
}

impl fmt::Display for JoinToken {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.expires_unix_seconds, hex::encode(self.secret.0))
    }
}

impl FromStr for JoinToken {
    type Err = TlsError;

    fn from_str(text: &str) -> Result<JoinToken, TlsError> {
        let parse = || {
            let (expiry, secret) = text.split_once('-')?;
            let secret = Secret(hex::decode(secret).ok()?.try_into().ok()?);
            Some(JoinToken { expires_unix_seconds: expiry.parse().ok()?, secret })
        };
        parse().ok_or(TlsError::BadToken)
    }
}

/// All its methods block for as long as the array does.
#[derive(Clone)]
pub struct Vault(PathBuf);

impl Vault {
    pub fn on(array: &Path) -> Vault {
        Vault(array.join(FOLDER))
    }

    pub fn keep_authority(&self, secret: Secret, authority: &Authority) -> Result<(), TlsError> {
        self.seal(AUTHORITY, secret, &authority.to_pems())
    }

    pub fn authority(&self, secret: Secret) -> Result<Authority, TlsError> {
        let missing = || file_error(&self.0, "the cluster's authority is not here; check that the array is mounted");
        Ok(Authority::from_pems(self.unseal(AUTHORITY, secret)?.ok_or_else(missing)?)?)
    }

    pub fn invite(&self, invitation: &impl Serialize, valid_for: Duration) -> Result<JoinToken, TlsError> {
        let expires_unix_seconds = unix_seconds().saturating_add(valid_for.as_secs());
        let token = JoinToken { expires_unix_seconds, secret: Secret::draw() };
        self.seal(&format!("{INVITATION}{expires_unix_seconds}"), token.secret, invitation).map(|()| token)
    }

    pub fn invitation<T: DeserializeOwned>(&self, token: &JoinToken) -> Result<T, TlsError> {
        if token.has_expired() {
            return Err(TlsError::ExpiredToken);
        }
        let found = self.unseal(&format!("{INVITATION}{}", token.expires_unix_seconds), token.secret)?;
        found.ok_or_else(|| TlsError::UnknownToken(self.0.clone()))
    }

    /// Their tokens are then useless, whatever their holders' clocks say.
    pub fn remove_expired_invitations(&self) -> std::io::Result<()> {
        let expiry = |path: &Path| path.file_stem()?.to_str()?.strip_prefix(INVITATION)?.parse::<u64>().ok();
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            if expiry(&path).is_some_and(|expiry| expiry <= unix_seconds()) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn seal(&self, kind: &str, secret: Secret, content: &impl Serialize) -> Result<(), TlsError> {
        let ((name, key), nonce) = (name_and_key(kind, secret), rand::random::<[u8; NONCE_LEN]>());
        let mut bytes = serde_json::to_vec(content).map_err(|error| file_error(&self.0, error))?;
        key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("it is far below the cipher's limit");
        write_file(&self.0, &name, [&nonce, &bytes[..]].concat(), SECRET)?;
        // The folders above may be new too.
        let mut above = self.0.ancestors().skip(1).take(Path::new(FOLDER).iter().count());
        above.try_for_each(|folder| fs::File::open(folder)?.sync_all()).map_err(|error| file_error(&self.0, error))
    }

    fn unseal<T: DeserializeOwned>(&self, kind: &str, secret: Secret) -> Result<Option<T>, TlsError> {
        let (name, key) = name_and_key(kind, secret);
        let path = self.0.join(name);
        let mut bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(|error| file_error(&path, error))?,
        };
        let content = bytes.split_first_chunk_mut().and_then(|(nonce, sealed)| {
            let plain = key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), sealed).ok()?;
            serde_json::from_slice(plain).ok()
        });
        content.map(Some).ok_or_else(|| file_error(&path, "it is damaged; put it back from a backup of the array"))
    }
}

fn name_and_key(kind: &str, Secret(secret): Secret) -> (String, LessSafeKey) {
    let material = [&secret, kind.as_bytes()].concat();
    let name = hex::encode(&blake3::derive_key("blockpool vault name", &material)[..8]);
    let key = UnboundKey::new(&CHACHA20_POLY1305, &blake3::derive_key("blockpool vault key", &material));
    (format!("{kind}.{name}"), LessSafeKey::new(key.expect("it has the cipher's length")))
}

fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_token_opens_an_invitation_and_only_until_it_expires() {
        let array = tempfile::tempdir().unwrap();
        let vault = Vault::on(array.path());
        let [old, new] = [0, 3600].map(|seconds| vault.invite(&"welcome", Duration::from_secs(seconds)).unwrap());
        let open = |token: &JoinToken| vault.invitation::<String>(&token.to_string().parse().unwrap());
        assert!(matches!(open(&old), Err(TlsError::ExpiredToken)));
        assert!(matches!(open(&JoinToken { secret: old.secret, ..new }), Err(TlsError::UnknownToken(_))));

        vault.remove_expired_invitations().unwrap();
        assert_eq!(open(&new).unwrap(), "welcome");
        let files = Vec::from_iter(fs::read_dir(&vault.0).unwrap().map(|entry| entry.unwrap().path()));
        let mut bytes = fs::read(&files[0]).unwrap();
        assert!(files.len() == 1 && !String::from_utf8_lossy(&bytes).contains("welcome"));
        bytes[NONCE_LEN] ^= 1;
        fs::write(&files[0], bytes).unwrap();
        assert!(open(&new).unwrap_err().to_string().contains("damaged"));
    }
}
