//! What a VM manager does: it attaches a disk before it starts a VM, and detaches it after that has stopped.
//!
//! A guest that only reads, or that reconnects, needs no command: see [`Cluster::connect`].

use super::{Background, Cluster, Run, nbd};
use blockpool_block::Token;
use blockpool_lab::cluster::Attached;

impl Cluster {
    /// Gives the host the right to write, and revokes every earlier attachment, even one that is in use.
    #[track_caller]
    pub fn attach_on(&self, host: usize, disk: &str) -> Attached {
        self.attach(disk, host, &["--force"]).unwrap()
    }

    /// The same for a client with several connections at once.
    #[track_caller]
    pub fn attach_multi_conn(&self, host: usize, disk: &str) -> Attached {
        self.attach(disk, host, &["--force", "--multi-conn"]).unwrap()
    }

    /// For a migration's destination, whose writes wait for the handover.
    #[track_caller]
    pub fn attach_incoming(&self, host: usize, disk: &str) -> Attached {
        self.attach(disk, host, &["--incoming"]).unwrap()
    }

    /// For a disk that can't be served yet. The command ends once it can.
    pub fn begin_attach(&self, host: usize, disk: &str) -> Background {
        self.command(&["disk", "attach", disk, "--host", &self.hosts()[host].name, "--force"]).start()
    }

    #[track_caller]
    pub fn current_token(&self, disk: &str) -> Token {
        let row = self.disk(disk);
        let current = row["attachments"].as_array().unwrap().iter().find(|it| it["state"] == "current");
        current.expect("the disk should be attached")["token"].as_str().unwrap().parse().unwrap()
    }

    /// `DISK@TOKEN` of the current attachment, with which its VM would reconnect.
    #[track_caller]
    pub fn attached_export(&self, disk: &str) -> String {
        format!("{disk}@{}", self.current_token(disk))
    }

    /// Attaches the disk and connects to it. It stays attached when the client is dropped, as after a VM's crash.
    #[track_caller]
    pub fn start_guest(&self, host: usize, disk: &str) -> nbd::Client {
        self.connect(host, &self.attach_on(host, disk).export)
    }

    /// Hangs up, and detaches the disk.
    #[track_caller]
    pub fn stop_guest(&self, guest: nbd::Client, disk: &str) {
        drop(guest);
        self.detach_all(disk);
    }

    #[track_caller]
    pub fn detach_all(&self, disk: &str) {
        for attachment in self.disk(disk)["attachments"].as_array().unwrap() {
            self.ok(&format!("disk detach {disk} {}", attachment["token"].as_str().unwrap()));
        }
    }

    /// A whole life of a VM that makes one write.
    #[track_caller]
    pub fn write(&self, host: usize, disk: &str, offset: usize, data: &[u8]) {
        let attached = self.attach_on(host, disk);
        self.connect(host, &attached.export).write(offset, data);
        self.detach(disk, attached.token).unwrap();
    }
}
