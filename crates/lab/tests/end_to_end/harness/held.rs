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
        let mut seen = 0;
        Held::when(cluster, command, move |change| {
            seen += usize::from(change.starts_with(lead));
            change.starts_with(lead) && seen == skipped + 1
        })
    }

    /// Holds the first change whose description `is_meant` picks. All others go through.
    pub fn when(cluster: &Cluster, command: &str, mut is_meant: impl FnMut(&str) -> bool + Send + 'static) -> Held {
        let socket = cluster.path(&format!("supervisor-{}", rand::random::<u32>()));
        let (supervisor, (hold, held)) = (UnixListener::bind(&socket).unwrap(), mpsc::channel());
        cluster.supervise_mount(OPERATORS_MOUNT, socket.as_ref()).unwrap();
        std::thread::spawn(move || {
            let mut hold = Some(hold);
            for mut mount in supervisor.incoming().flatten() {
                let change = BufReader::new(&mount).lines().next().unwrap().unwrap();
                match hold.take_if(|_| is_meant(&change)) {
                    Some(hold) => _ = hold.send(mount),
                    None => _ = mount.write_all(b"y"),
                }
            }
        });
        let run = cluster.command(&command.split(' ').collect::<Vec<_>>()).start();
        Held { run, change: held.recv_timeout(PATIENCE).expect("the command should make that change") }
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
