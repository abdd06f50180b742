//! Stands between one NFS client and the server, and can hold that client's writes back while all else goes on.
//!
//! Losing packets can't do this, since a client sends all its calls over one TCP connection.

use super::site::nfsctl;
use crate::harness::wait_until;
use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;

const SERVER_IP: &str = "10.99.0.1";
const NFS_PORT: u16 = 2049;

/// A call this long is a WRITE of at least one block. The few bytes that hosts leave each other on the array pass.
const LEAST_HELD_BYTES: usize = 4096;

/// RPC's number for a call, which its reply repeats.
type Xid = [u8; 4];

#[derive(Clone, Default)]
pub struct Relay(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    is_holding: bool,
    /// If only one file's writes are held: a part of its handle.
    only_file: Option<Vec<u8>>,
    /// The calls that were held, until the server has answered them.
    late: HashSet<Xid>,
}

impl Relay {
    /// Mounts the client's folder again, through this relay.
    pub fn put_in_front_of(&self, client: &str) {
        let listener = TcpListener::bind((SERVER_IP, 0)).unwrap();
        let (relay, port) = (self.clone(), listener.local_addr().unwrap().port());
        thread::spawn(move || listener.incoming().flatten().for_each(|client| _ = relay.join_to_server(client)));
        nfsctl(&format!("unmount {client}"));
        nfsctl(&format!("mount {client} port={port}"));
    }

    pub fn hold_writes(&self) {
        self.state().is_holding = true;
    }

    /// `file` is as the server sees it. Linux's handle of a file on ext4 ends with its inode's number and generation.
    pub fn hold_writes_to(&self, file: &Path) {
        let (file, mut generation) = (File::open(file).unwrap(), 0u64);
        // SAFETY: this request takes a pointer to a long, which outlives the call.
        assert_eq!(unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, &mut generation) }, 0);
        let words = [file.metadata().unwrap().ino(), generation].map(|word| (word as u32).to_le_bytes());
        self.state().only_file = Some(words.concat());
        self.hold_writes();
    }

    pub fn held_writes(&self) -> usize {
        self.state().late.len()
    }

    /// Returns when the server has answered every write that was held.
    #[track_caller]
    pub fn let_writes_land(&self) {
        self.state().is_holding = false;
        self.0.1.notify_all();
        wait_until("the writes that were held back have landed", || self.held_writes() == 0);
    }

    fn join_to_server(&self, client: TcpStream) -> io::Result<()> {
        let server = TcpStream::connect((SERVER_IP, NFS_PORT))?;
        for stream in [&client, &server] {
            stream.set_nodelay(true)?;
        }
        let (relay, from, to) = (self.clone(), client.try_clone()?, server.try_clone()?);
        thread::spawn(move || relay.pass_calls(&from, to));
        let relay = self.clone();
        thread::spawn(move || relay.pass_replies(&server, &client));
        Ok(())
    }

    fn pass_calls(&self, client: &TcpStream, server: TcpStream) {
        let server = Arc::new(Mutex::new(server));
        while let Ok((xid, call)) = read_record(client) {
            let mut state = self.state();
            let names = |handle: &Vec<u8>| call[..LEAST_HELD_BYTES].windows(handle.len()).any(|bytes| bytes == handle);
            if state.is_holding && call.len() >= LEAST_HELD_BYTES && state.only_file.as_ref().is_none_or(names) {
                state.late.insert(xid);
                let (relay, server) = (self.clone(), server.clone());
                thread::spawn(move || {
                    drop(relay.0.1.wait_while(relay.state(), |state| state.is_holding));
                    server.lock().unwrap().write_all(&call)
                });
            } else {
                drop(state);
                _ = server.lock().unwrap().write_all(&call);
            }
        }
    }

    fn pass_replies(&self, server: &TcpStream, mut client: &TcpStream) {
        while let Ok((xid, reply)) = read_record(server) {
            self.state().late.remove(&xid);
            _ = client.write_all(&reply);
        }
        _ = client.shutdown(Shutdown::Both);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().unwrap()
    }
}

/// One message of RPC over TCP, with the word of length before it. Linux never splits a message into fragments.
fn read_record(mut stream: &TcpStream) -> io::Result<(Xid, Vec<u8>)> {
    const LAST_FRAGMENT: u32 = 1 << 31;
    let mut mark = [0; 4];
    stream.read_exact(&mut mark)?;
    let mut record = mark.to_vec();
    record.resize(4 + (u32::from_be_bytes(mark) & !LAST_FRAGMENT) as usize, 0);
    stream.read_exact(&mut record[4..])?;
    Ok((record[4..8].try_into().unwrap(), record))
}
