//! What the name by which a client asks for a disk allows it to do (A1, A3).

use blockpool_block::{Attachment, AttachmentName, Attachments, HostId, Standing, Token};

/// Where a client has connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Unix,
    Tcp,
}

/// As of the handshake. The host checks the token again at each write (A4).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadOnly,
    Writer(Token),
    Incoming(Token),
}

impl Access {
    pub fn of(token: Token, attachments: &Attachments) -> Access {
        match attachments.standing(token) {
            Standing::Incoming => Access::Incoming(token),
            Standing::Current | Standing::Revoked => Access::Writer(token),
        }
    }

    pub fn token(self) -> Option<Token> {
        match self {
            Access::ReadOnly => None,
            Access::Writer(token) | Access::Incoming(token) => Some(token),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("has no such attachment on this host, or no longer")]
    NoSuchAttachment,
    #[error("has that attachment on another host")]
    OtherHost,
    #[error("is offered by an attachment's name only at the Unix socket, and over TCP by its token")]
    NameOverTcp,
}

/// The attachment that the part of an export's name after its `@` means on this host.
pub fn resolve(suffix: &str, attachments: &Attachments, host: HostId, via: Transport) -> Result<Attachment, Denial> {
    let found = match (suffix.parse::<Token>(), suffix.parse::<AttachmentName>(), via) {
        (Ok(token), ..) => attachments.iter().find(|it| it.token == token),
        (_, Ok(name), Transport::Unix) => attachments.iter().find(|it| (it.host, it.name) == (host, Some(name))),
        (_, Ok(_), Transport::Tcp) => return Err(Denial::NameOverTcp),
        (Err(_), Err(_), _) => None,
    };
    match found {
        Some(attachment) if attachment.host == host => Ok(*attachment),
        Some(_) => Err(Denial::OtherHost),
        None => Err(Denial::NoSuchAttachment),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_means_this_hosts_token_and_a_token_works_only_on_its_host() {
        let on = |host| Attachment {
            token: Token(u64::from(host)),
            host: HostId(host),
            name: "vm".parse().ok(),
            multi_conn: false,
        };
        let attachments = Attachments { current: Some(on(1)), incoming: Some(on(2)), last_writer: None };
        let resolve = |suffix: &str, host, via| resolve(suffix, &attachments, HostId(host), via);
        assert_eq!(resolve("vm", 1, Transport::Unix), Ok(on(1)));
        assert_eq!(resolve("vm", 2, Transport::Unix), Ok(on(2)));
        assert_eq!(resolve("vm", 3, Transport::Unix), Err(Denial::NoSuchAttachment));
        assert_eq!(resolve("vm", 1, Transport::Tcp), Err(Denial::NameOverTcp));
        assert_eq!(resolve(&Token(1).to_string(), 1, Transport::Tcp), Ok(on(1)));
        assert_eq!(resolve(&Token(1).to_string(), 2, Transport::Unix), Err(Denial::OtherHost));
        for suffix in ["", "other", "vm@vm", "0000000000000003", "1"] {
            assert_eq!(resolve(suffix, 1, Transport::Unix), Err(Denial::NoSuchAttachment), "{suffix}");
        }
    }
}
