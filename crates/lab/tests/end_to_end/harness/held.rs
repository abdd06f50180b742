//! Stopping a command at one of its changes to the slow mount.

use super::{Background, Cluster, PATIENCE, Run};
use blockpool_lab::cluster::OPERATORS_MOUNT;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::mpsc;

/// A command that waits in the operator's mount, with one change sent and not yet made.
pub struct Held {
    pub run: Background,
    change: UnixStream,
}

impl Held {
    /// Holds the first change whose description begins with `lead`, after `skipped` such. All others go through.
    pub fn at(cluster: &Cluster, command: &str, lead: &'static str, skipped: usize) -> Held {
        let socket = cluster.path(&format!("supervisor-{}", rand::random::<u32>()));
        let (supervisor, (hold, held)) = (UnixListener::bind(&socket).unwrap(), mpsc::channel());
        cluster.supervise_mount(OPERATORS_MOUNT, socket.as_ref()).unwrap();
        std::thread::spawn(move || {
            let mut seen = 0;
            for mut mount in supervisor.incoming().flatten() {
                let is_meant = BufReader::new(&mount).lines().next().unwrap().unwrap().starts_with(lead);
                seen += usize::from(is_meant);
                if is_meant && seen == skipped + 1 { _ = hold.send(mount) } else { _ = mount.write_all(b"y") }
            }
        });
        let run = cluster.command(&command.split(' ').collect::<Vec<_>>()).start();
        Held { run, change: held.recv_timeout(PATIENCE).expect(lead) }
    }

    /// Lets the change be made.
    pub fn resume(mut self) -> Background {
        self.change.write_all(b"y").unwrap();
        self.run
    }

    /// Makes the change fail.
    pub fn refuse(self) -> Background {
        self.run
    }
}
