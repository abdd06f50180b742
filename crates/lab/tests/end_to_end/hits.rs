//! Reads that guests' own threads answer are never stale (S17), and count as hits.

use crate::harness::nbd::{Client, READ, request};
use crate::harness::{Cluster, MIB, assert_same, random_bytes, wait_until};
use blockpool_lab::cluster::Node;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

const BLOCK: usize = 4096;
/// Writes go to so many places at the disk's start, and each covers two blocks.
const PLACES: usize = 64;
const PLACE_BYTES: usize = 2 * BLOCK;
const DEPTH: usize = 16;

/// Its clone `vm` has zeros in all places.
fn site(image_bytes: usize) -> (Cluster, Vec<u8>) {
    let cluster = Cluster::with(|spec| spec.is_bare_metal = true);
    let mut image = random_bytes(1, image_bytes);
    image[..PLACES * PLACE_BYTES].fill(0);
    cluster.import("golden", &image);
    cluster.ok("disk clone vm --from golden");
    (cluster, image)
}

/// For each place, the number of its last write that has been answered.
struct Answered([AtomicU64; PLACES]);

impl Answered {
    fn write(&self, client: &mut Client, place: usize) {
        let number = self.0[place].load(SeqCst) + 1;
        client.write(place * PLACE_BYTES, &number.to_le_bytes().repeat(PLACE_BYTES / 8));
        self.0[place].store(number, SeqCst);
    }

    /// Reads one place many times over. A refusal or a hang-up is an error, and wrong data is a panic.
    fn check(&self, client: &mut Client, place: usize) -> io::Result<()> {
        let floor = self.0[place].load(SeqCst);
        client.send(&request(READ, (place * PLACE_BYTES) as u64, PLACE_BYTES as u32).repeat(DEPTH))?;
        (0..DEPTH).try_for_each(|_| {
            if client.reply()? != 0 {
                return Err(io::Error::other("refused"));
            }
            let bytes = client.take(PLACE_BYTES)?;
            let number = u64::from_le_bytes(bytes.as_chunks().0[0]);
            assert!(bytes[8..] == bytes[..PLACE_BYTES - 8], "place {place} is torn");
            assert!(number >= floor, "place {place} has write {number}, and {floor} was answered before");
            Ok(())
        })
    }

    fn check_all(&self, client: &mut Client) -> io::Result<()> {
        (0..PLACES).try_for_each(|place| self.check(client, place))
    }
}

/// Ends the readers also if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

fn direct_reads(cluster: &Cluster) -> f64 {
    cluster.metrics(0).sum("blockpool_direct_reads_total")
}

#[test]
fn hits_that_race_with_writes_evictions_and_takeovers_are_never_stale() {
    let (cluster, image) = site(160 * MIB);
    let (answered, is_over) = (Answered([0; PLACES].map(AtomicU64::new)), AtomicBool::new(false));
    let export = cluster.attach_multi_conn(0, "vm").export;
    std::thread::scope(|scope| {
        let _stop = Stop(&is_over);
        // The first three are refused once the disk has moved. The others then read through its new owner.
        for name in [&export, &export, &export, "vm", "vm"] {
            let (mut client, answered, is_over) = (cluster.connect(0, name), &answered, &is_over);
            scope.spawn(move || while !is_over.load(SeqCst) && answered.check_all(&mut client).is_ok() {});
        }
        let mut writer = cluster.connect(0, &export);
        wait_until("readers have threads", || {
            (0..4 * PLACES).for_each(|write| answered.write(&mut writer, write % PLACES));
            cluster.metrics(0).sum("blockpool_hit_threads") > 0.0
        });
        // The image is larger than the host's memory. Each part is read until it is a hit.
        for offset in (MIB..image.len()).step_by(MIB) {
            (0..3).for_each(|_| assert_same("the image", &writer.read(offset, MIB), &image[offset..][..MIB]));
            (0..8).for_each(|place| answered.write(&mut writer, (offset / MIB + place) % PLACES));
        }
        cluster.pause(Node::Host(0));
        let mut successor = cluster.start_guest(1, "vm");
        (0..PLACES).for_each(|place| answered.write(&mut successor, place));
        cluster.resume(Node::Host(0));
        assert!(answered.check_all(&mut writer).is_err());
        // Back on the first host, whose map still has rows from before.
        let mut returned = cluster.start_guest(0, "vm");
        let before = direct_reads(&cluster);
        wait_until("there are hits again", || {
            answered.check_all(&mut returned).unwrap();
            (0..PLACES).for_each(|place| answered.write(&mut returned, place));
            direct_reads(&cluster) > before
        });
    });
    wait_until("the threads have ended", || cluster.metrics(0).sum("blockpool_hit_threads") == 0.0);
}

#[test]
fn a_reset_ends_the_hits_of_a_reader() {
    let (cluster, image) = site(MIB);
    cluster.write(0, "vm", 0, &[7; BLOCK]);
    let (guest, mut reader) = (cluster.start_guest(0, "vm"), cluster.connect(0, "vm"));
    drop(guest);
    wait_until("its reads are hits", || reader.read(0, BLOCK) == [7; BLOCK] && direct_reads(&cluster) > 0.0);
    cluster.ok("disk reset vm --force");
    reader.send(&request(READ, 0, BLOCK as u32)).unwrap();
    assert!(!matches!(reader.reply(), Ok(0)));
    assert_same("the disk", &cluster.start_guest(0, "vm").read(0, MIB), &image);
}

#[test]
fn first_reads_of_an_images_blocks_are_hits_once_a_neighbour_has_been_read() {
    let (cluster, image) = site(8 * MIB);
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &[7; BLOCK]);
    // A read that had to wait publishes nothing, so this only fills the cache.
    assert_same("the image", &guest.read(2 * MIB, MIB / 8), &image[2 * MIB..][..MIB / 8]);
    let mut offsets = (2 * MIB..2 * MIB + MIB / 8).step_by(BLOCK);
    while direct_reads(&cluster) == 0.0 {
        let offset = offsets.next().expect("each block's first read went to the driver");
        assert_same("a block", &guest.read(offset, BLOCK), &image[offset..][..BLOCK]);
    }
}

#[test]
fn every_read_of_a_disks_own_blocks_is_counted_once() {
    for is_bare_metal in [false, true] {
        let cluster = Cluster::with(|spec| spec.is_bare_metal = is_bare_metal);
        cluster.ok("disk create vm --size 1MiB --layered");
        let (mut guest, content) = (cluster.start_guest(0, "vm"), random_bytes(1, MIB));
        guest.write(0, &content);
        cluster.ok("drain vm");
        (0..20).for_each(|_| assert_same("the disk", &guest.read(0, MIB), &content));
        let metrics = cluster.metrics(0);
        assert_eq!(metrics.sum("blockpool_read_bytes_total"), (20 * MIB) as f64);
        assert_eq!(metrics.get("blockpool_read_bytes_total", "source=\"local\""), (20 * MIB) as f64);
    }
}
