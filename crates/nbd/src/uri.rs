//! Where a server is, and connecting to it.

use socket2::{SockRef, TcpKeepalive};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};

const DEFAULT_PORT: u16 = 10809;

/// A connection of either kind.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// `HOST:PORT`.
    Tcp(String),
    Unix(PathBuf),
}

impl Address {
    pub async fn connect(&self) -> io::Result<Box<dyn Stream>> {
        match self {
            Address::Unix(path) => Ok(Box::new(UnixStream::connect(path).await?)),
            Address::Tcp(address) => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                keep_alive(&stream)?;
                Ok(Box::new(stream))
            }
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Address::Tcp(address) => f.write_str(address),
            Address::Unix(path) => path.display().fmt(f),
        }
    }
}

/// Ends a silent connection after about 10 s if the other machine is gone. A process that is merely stopped is waited
/// for, since its kernel answers the probes.
pub fn keep_alive(stream: &TcpStream) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(5)).with_interval(Duration::from_secs(1));
    SockRef::from(stream).set_tcp_keepalive(&probes.with_retries(5))
}

/// `nbd://HOST[:PORT]/EXPORT` or `nbd+unix:///EXPORT?socket=PATH`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    pub address: Address,
    pub export: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not of the form nbd://HOST:PORT/EXPORT or nbd+unix:///EXPORT?socket=PATH")]
pub struct UriError(String);

impl FromStr for Uri {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Uri, UriError> {
        parse(text).ok_or_else(|| UriError(text.to_owned()))
    }
}

impl fmt::Display for Uri {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let export = escape(self.export.as_bytes());
        match &self.address {
            Address::Tcp(address) => write!(f, "nbd://{address}/{export}"),
            Address::Unix(path) => {
                write!(f, "nbd+unix:///{export}?socket={}", escape(path.as_os_str().as_encoded_bytes()))
            }
        }
    }
}

fn escape(bytes: &[u8]) -> String {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"-._~/@".contains(byte);
    bytes.iter().map(|byte| if is_plain(byte) { char::from(*byte).into() } else { format!("%{byte:02X}") }).collect()
}

fn parse(text: &str) -> Option<Uri> {
    let (scheme, rest) = text.split_once("://")?;
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (authority, export) = rest.split_once('/').unwrap_or((rest, ""));
    let address = match (scheme, authority) {
        ("nbd+unix", "") => {
            Address::Unix(unescape(query.split('&').find_map(|pair| pair.strip_prefix("socket="))?)?.into())
        }
        ("nbd", "") => return None,
        ("nbd", _) => match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
            Some((host, port)) => Address::Tcp(format!("{host}:{}", port.parse::<u16>().ok()?)),
            None => Address::Tcp(format!("{authority}:{DEFAULT_PORT}")),
        },
        _ => return None,
    };
    Some(Uri { address, export: unescape(export)? })
}

fn unescape(text: &str) -> Option<String> {
    let mut pieces = text.split('%');
    let mut bytes = pieces.next()?.as_bytes().to_vec();
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(digits, 16).ok()?);
        bytes.extend_from_slice(rest.as_bytes());
    }
    String::from_utf8(bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_path_survives_being_printed() {
        let uri = Uri { address: Address::Unix("/run/a b&c?%é/s".into()), export: "disk@vm-1".into() };
        assert_eq!(uri.to_string(), "nbd+unix:///disk@vm-1?socket=/run/a%20b%26c%3F%25%C3%A9/s");
        assert_eq!(parse(&uri.to_string()), Some(uri));
    }

    #[test]
    fn parses_both_schemes() {
        let tcp =
            |address: &str, export: &str| Some(Uri { address: Address::Tcp(address.into()), export: export.into() });
        assert_eq!(parse("nbd://array:99/a%20b"), tcp("array:99", "a b"));
        assert_eq!(parse("nbd://[::1]"), tcp("[::1]:10809", ""));
        let unix = Uri { address: Address::Unix("/run/s".into()), export: "disk".into() };
        assert_eq!(parse("nbd+unix:///disk?socket=/run/s"), Some(unix));
        for bad in ["http://a/b", "nbd:///a", "nbd://a:x/b", "nbd+unix:///a", "nbd://a/%f"] {
            assert_eq!(parse(bad), None, "{bad}");
        }
    }
}
