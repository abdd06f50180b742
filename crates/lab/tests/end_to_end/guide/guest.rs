//! A stand-in for a VM that writes all the time and checks what it reads. QEMU's own NBD client carries its requests,
//! with the guide's options and as the user that runs QEMU.

use super::page::Procedure;
use super::site::{ANY, HOSTS, Site, wait_for_file};
use crate::harness::nbd::{self, Client};
use crate::harness::{Background, MIB, assert_same, random_bytes, wait_until};
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::Duration;

const BLOCK: usize = 4096;
pub const DISK_BYTES: usize = 8 * MIB;
const WRITES_BETWEEN_FLUSHES: u64 = 25;

/// What a disk holds at each moment of a guest's run. Moment `n` is after `n` writes, each of one block.
#[derive(Clone)]
pub struct History {
    seed: u64,
    at_start: Vec<u8>,
}

impl History {
    fn write(&self, number: u64) -> (usize, Vec<u8>) {
        let mut data = random_bytes(self.seed ^ number, BLOCK);
        data[..16].copy_from_slice(&[self.seed.to_le_bytes(), number.to_le_bytes()].concat());
        (self.offset(&data[16..]), data)
    }

    fn offset(&self, dice: &[u8]) -> usize {
        word(dice) as usize % (self.at_start.len() / BLOCK) * BLOCK
    }

    pub fn at(&self, moment: u64) -> Vec<u8> {
        let mut content = self.at_start.clone();
        for (offset, data) in (1..=moment).map(|number| self.write(number)) {
            content[offset..][..BLOCK].copy_from_slice(&data);
        }
        content
    }

    /// Checks that the disk once held exactly this, and no earlier than at moment `earliest`. Gives the moment.
    #[track_caller]
    pub fn assert_had(&self, what: &str, content: &[u8], earliest: u64) -> u64 {
        let written = content.chunks(BLOCK).filter(|block| word(block) == self.seed);
        let moment = written.map(|block| word(&block[8..])).max().unwrap_or(0);
        assert!(moment >= earliest, "{what} ends at write {moment}, and should have write {earliest}");
        assert_same(what, content, &self.at(moment));
        moment
    }
}

#[derive(Default)]
struct Progress {
    acknowledged: AtomicU64,
    flushed: AtomicU64,
    stop: AtomicBool,
}

pub struct Guest {
    pub disk: String,
    pub history: History,
    progress: Arc<Progress>,
    thread: JoinHandle<io::Result<()>>,
    qemu: Background,
}

impl Guest {
    /// Attaches the disk, which must hold `content` now. Returns once the guest has written for a while.
    #[track_caller]
    pub fn start(site: &Site, host: &str, disk: &str, content: Vec<u8>) -> Guest {
        let example = Procedure::read(super::VMS, &["QEMU"]).next("nbd=").text;
        let options = example.lines().find(|line| line.starts_with("nbd=")).unwrap();
        let export = site.attach(host, disk);
        let script = format!(
            "{options}; install -d -o libvirt-qemu /run/guests
            exec setpriv --reuid=libvirt-qemu --regid=nogroup --init-groups \
                qemu-nbd --socket /run/guests/{disk} --pid-file /run/guests/{disk}.pid \
                --image-opts driver=raw,$nbd,file.export={export}"
        );
        let (mut qemu, socket) = (site.start(host, &script), site.path(&format!("{host}/run/guests/{disk}")));
        wait_for_file(&mut qemu, &socket.with_added_extension("pid"));
        let client = Client::connect(&socket, "");
        std::fs::remove_file(socket.with_added_extension("pid")).unwrap();

        let seed = word(blake3::Hasher::new().update(disk.as_bytes()).update(&content).finalize().as_bytes());
        let (history, progress) = (History { seed, at_start: content }, Arc::<Progress>::default());
        let shared = (history.clone(), progress.clone());
        let thread = std::thread::spawn(move || work(client, &shared.0, &shared.1));
        let guest = Guest { disk: disk.to_owned(), history, progress, thread, qemu };
        guest.goes_on();
        guest
    }

    /// The last write that was acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.progress.acknowledged.load(SeqCst)
    }

    /// Returns once 100 more writes and reads have been answered rightly.
    #[track_caller]
    pub fn goes_on(&self) {
        let goal = self.acknowledged() + 100;
        wait_until("the guest goes on", || {
            assert!(!self.thread.is_finished(), "the guest of {} has failed", self.disk);
            self.acknowledged() >= goal
        });
    }

    /// Gives the disk's name and what it must now hold. No request may have failed. The disk stays attached.
    #[track_caller]
    pub fn stop(mut self) -> (String, Vec<u8>) {
        self.goes_on();
        self.progress.stop.store(true, SeqCst);
        self.thread.join().expect("the guest has failed").expect("the guest has lost its disk");
        self.qemu.succeeds();
        (self.disk, self.history.at(self.progress.acknowledged.load(SeqCst)))
    }

    /// For a guest whose host has lost power. Nothing may have failed until then.
    #[track_caller]
    pub fn died(self) -> DeadGuest {
        self.thread.join().expect("the guest has failed").expect_err("the guest wasn't told to stop");
        let (acknowledged, flushed) = (self.progress.acknowledged.load(SeqCst), self.progress.flushed.load(SeqCst));
        DeadGuest { disk: self.disk, history: self.history, acknowledged, flushed }
    }
}

pub struct DeadGuest {
    pub disk: String,
    pub history: History,
    pub acknowledged: u64,
    /// The last write before a flush that was acknowledged.
    pub flushed: u64,
}

/// Panics on a wrong answer, and gives an error if the connection ends.
fn work(mut client: Client, history: &History, progress: &Progress) -> io::Result<()> {
    let mut content = history.at_start.clone();
    let mut ask = |command, offset: usize, length: usize, data: &[u8]| {
        client.send(&[&nbd::request(command, offset as u64, length as u32), data].concat())?;
        assert_eq!(client.reply()?, 0, "the error of request {command} at {offset}");
        let mut answer = vec![0; if command == nbd::READ { length } else { 0 }];
        client.stream.read_exact(&mut answer).map(|()| answer)
    };
    for number in (1..).take_while(|_| !progress.stop.load(SeqCst)) {
        let (offset, data) = history.write(number);
        ask(nbd::WRITE, offset, BLOCK, &data)?;
        content[offset..][..BLOCK].copy_from_slice(&data);
        progress.acknowledged.store(number, SeqCst);
        if number % WRITES_BETWEEN_FLUSHES == 0 {
            ask(nbd::FLUSH, 0, 0, &[])?;
            progress.flushed.store(number, SeqCst);
        }
        let offset = history.offset(&data[24..]);
        assert_same(&format!("a read at {offset}"), &ask(nbd::READ, offset, BLOCK, &[])?, &content[offset..][..BLOCK]);
        // Leaves a machine with two cores time for the hosts.
        std::thread::sleep(Duration::from_millis(3));
    }
    Ok(())
}

fn word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes[..8].try_into().unwrap())
}

pub fn desktop_image() -> Vec<u8> {
    random_bytes(1, DISK_BYTES)
}

/// Imports the image `desktop`, and starts a guest on each host: vm1 and vm2 on clones, and vm3 on a blank disk.
pub fn start_guests(site: &Site) -> [Guest; 3] {
    start_guests_on(site, "--layered")
}

pub fn start_guests_on(site: &Site, layout_of_clones: &str) -> [Guest; 3] {
    std::fs::write(site.home(ANY).join("desktop.raw"), desktop_image()).unwrap();
    site.sh(ANY, "blockpool image import desktop desktop.raw");
    site.sh(ANY, &format!("blockpool disk clone vm1 vm2 --from desktop {layout_of_clones}"));
    site.sh(ANY, &format!("blockpool disk create vm3 --size {DISK_BYTES}"));
    let disks = [("vm1", desktop_image()), ("vm2", desktop_image()), ("vm3", vec![0; DISK_BYTES])];
    restart_guests(site, disks.map(|(disk, content)| (disk.to_owned(), content)))
}

/// Checks each disk, and starts a guest on it: the first on hv1, and so on.
#[track_caller]
pub fn restart_guests(site: &Site, disks: [(String, Vec<u8>); 3]) -> [Guest; 3] {
    let mut hosts = HOSTS.into_iter();
    disks.map(|(disk, content)| {
        let host = hosts.next().unwrap();
        site.assert_holds(host, &disk, &content);
        Guest::start(site, host, &disk, content)
    })
}

/// Stops the guests, and checks every byte of their disks: through a host, and then as released files on the array.
#[track_caller]
pub fn assert_nothing_lost(site: &Site, array: &str, guests: impl IntoIterator<Item = Guest>) {
    for (disk, content) in guests.into_iter().map(Guest::stop) {
        site.assert_holds(ANY, &disk, &content);
        site.detach(&disk);
        site.sh(ANY, &format!("blockpool disk release {disk}"));
        site.assert_file_holds(&format!("{array}/{disk}"), &content);
    }
}
