//! Where a host offers an export over vhost-user. That protocol has no names, so each export has a socket of its own.
//!
//! VMs' definitions store these paths, so they must never change.

use std::path::{Path, PathBuf};

/// What the kernel allows.
const MAX_PATH_BYTES: usize = 107;
/// It stands for the slash in `DISK/@PIN`, and no name has it.
const SLASH: &str = "+";

pub fn folder_beside(nbd_socket: &Path) -> PathBuf {
    nbd_socket.with_added_extension("vhost")
}

/// A front end connects again unasked. So only a name that can't come to mean other content gets a socket (R36).
pub fn socket_of(nbd_socket: &Path, export: &str) -> Result<PathBuf, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@/".contains(&byte);
    if crate::pins::is_plain(export) || export.starts_with('.') || !export.bytes().all(is_allowed) {
        return Err(format!("{export:?} is neither an attachment nor a pinned name"));
    }
    let path = folder_beside(nbd_socket).join(export.replace('/', SLASH));
    if path.as_os_str().len() > MAX_PATH_BYTES {
        let path = path.display();
        return Err(format!("a socket's path has at most {MAX_PATH_BYTES} bytes, and {path} has more; use NBD for it"));
    }
    Ok(path)
}

/// The host's NBD socket and the export, if this is such a path.
pub fn export_at(socket: &Path) -> Option<(PathBuf, String)> {
    let (nbd_socket, export) = (socket.parent()?.with_extension(""), socket.file_name()?.to_str()?.replace(SLASH, "/"));
    (socket_of(&nbd_socket, &export).ok()? == socket).then_some((nbd_socket, export))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_gives_its_export_back_and_no_export_leads_out_of_the_folder() {
        let nbd = Path::new("/run/blockpool/nbd.sock");
        for (export, name) in [("vm1@x", "vm1@x"), ("cd/@0a", "cd+@0a"), ("a/../../b@x", "a+..+..+b@x")] {
            let path = socket_of(nbd, export).unwrap();
            assert_eq!(path, Path::new("/run/blockpool/nbd.sock.vhost").join(name));
            assert_eq!(export_at(&path), Some((nbd.into(), export.into())));
        }
        for export in ["vm1", "vm1/monday", "../a@x", "a+b@x", &format!("{}@x", "n".repeat(80))] {
            assert!(socket_of(nbd, export).is_err(), "{export}");
        }
        assert_eq!(export_at(Path::new("/run/spdk/vm1@x")), None);
    }
}
