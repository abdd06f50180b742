//! The stand-in array as a process, through the same client that hosts use.

use blockpool_array::{Array, ArrayConfig, Error};
use blockpool_block::{ClusterId, Random, Volume, VolumeId};
use blockpool_lab::array::{Control, Written};
use blockpool_lab::content::{Image, Pattern};
use blockpool_nbd::{Client, ClientError, Errno};
use bytes::Bytes;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const FAST: &str = "--iops 1000000 --latency 0ms";

struct Server {
    dir: tempfile::TempDir,
    flags: String,
    address: SocketAddr,
    process: Option<Child>,
}

impl Server {
    fn start(flags: &str) -> Server {
        // An address of its own, so that no other test takes the port during a restart.
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let address = SocketAddr::from(([127, 77, high, low], 0));
        let mut server = Server { dir: tempfile::tempdir().unwrap(), flags: flags.into(), address, process: None };
        server.restart();
        server
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    fn restart(&mut self) {
        self.kill();
        let mut command = Command::new(env!("CARGO_BIN_EXE_blockpool-lab"));
        command.args(["array", "--listen", &self.address.to_string(), "--dir"]).arg(self.dir.path());
        let process = self.process.insert(command.args(self.flags.split(' ')).stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        self.address = line.rsplit(' ').next().unwrap().parse().unwrap();
    }

    async fn array(&self) -> Array {
        let array = Array::new(&ArrayConfig::StandIn { address: self.address.to_string() }, Some(ClusterId(1)));
        array.write_marker(ClusterId(1), None).await.unwrap();
        array
    }

    async fn client(&self, volume: &str) -> Client {
        Client::connect(&format!("nbd://{}/{volume}", self.address).parse().unwrap()).await.unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

fn volume(name: &str, size_bytes: u64) -> Volume {
    Volume::new(name, VolumeId(rand::random()), size_bytes)
}

fn blocks(count: usize, byte: u8) -> Bytes {
    vec![byte; count * 4096].into()
}

/// A busy machine can only make things slower, so the lower bounds are exact, and the upper ones are on the best try.
#[tokio::test]
async fn the_latency_and_the_ceiling_are_what_they_are_set_to() {
    let server = Server::start("--iops 1000 --latency 20ms");
    server.array().await.create(&volume("a", 1 << 20)).await.unwrap();
    let clients = [server.client("a").await, server.client("a").await];
    for (requests, length, expected_ms) in [(1, 4096, 20), (400, 4096, 419), (200, 65537, 419)] {
        let (expected, mut best) = (Duration::from_millis(expected_ms), Duration::MAX);
        for _ in 0..30 {
            let started = Instant::now();
            for read in (0..requests).map(|index| clients[index % 2].read(0, length)).collect::<Vec<_>>() {
                read.await.unwrap();
            }
            best = best.min(started.elapsed());
            if best < expected * 11 / 10 {
                break;
            }
        }
        assert!((expected..expected * 11 / 10).contains(&best), "{requests} of {length} bytes took {best:?}");
    }
}

#[tokio::test]
async fn a_fenced_sessions_writes_dont_land() {
    let server = Server::start(FAST);
    let array = server.array().await;
    let a = volume("a", 8192);
    array.create(&a).await.unwrap();
    let (old, new) = (array.open_session().await.unwrap(), array.open_session().await.unwrap());
    array.write(old, &a, 0, blocks(2, 1)).await.unwrap();
    array.fence(old).await.unwrap();
    array.write(new, &a, 0, blocks(2, 2)).await.unwrap();
    assert_eq!(array.write(old, &a, 0, blocks(1, 3)).await, Err(Error::Fenced));
    assert_eq!(array.discard(old, &a, 4096..8192).await, Err(Error::Fenced));
    assert_eq!(array.flush(old, &a).await, Err(Error::Fenced));
    assert_eq!(array.fence(old).await, Ok(()));
    assert_eq!(array.read(&a, 0, 8192).await.unwrap(), blocks(2, 2));
}

#[tokio::test]
async fn a_crash_loses_unflushed_writes_and_fences_every_session_while_reads_wait() {
    let mut server = Server::start(&format!("{FAST} --volatile-cache"));
    let array = server.array().await;
    let a = volume("a", 1 << 20);
    array.create(&a).await.unwrap();
    let session = array.open_session().await.unwrap();
    array.write(session, &a, 0, blocks(128, 1)).await.unwrap();
    array.flush(session, &a).await.unwrap();
    array.write(session, &a, 0, blocks(64, 2)).await.unwrap();
    server.kill();
    let mut read = Box::pin(array.read(&a, 0, 128 * 4096));
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut read).await.is_err());
    server.restart();
    let bytes = read.await.unwrap();
    let (overwritten, flushed) = bytes.split_at(64 * 4096);
    assert!(overwritten.contains(&1) && overwritten.contains(&2) && !overwritten.contains(&0));
    assert!(flushed == blocks(64, 1));
    assert!(array.flush(session, &a).await.is_err());
    assert_eq!(array.flush(session, &a).await, Err(Error::Fenced));
}

#[tokio::test]
async fn clones_match_a_model_through_any_requests_and_restarts() {
    const SIZE: u64 = 40 * 4096 + 100;
    for flags in ["--write-cost=1", "--volatile-cache", "--store-patterns"] {
        let mut server = Server::start(&format!("{FAST} {flags}"));
        let (array, mut random) = (server.array().await, Random::new(1));
        let first = volume("0", SIZE);
        array.create(&first).await.unwrap();
        let mut models = vec![(first, vec![0; SIZE as usize])];
        for round in 1..30 {
            let (from, content) = models[random.below(models.len() as u64) as usize].clone();
            let clone = volume(&round.to_string(), SIZE);
            array.create_unnamed(&clone, Some(&from)).await.unwrap();
            models.push((clone, content));
            if models.len() > 3 {
                let (old, _) = models.remove(random.below(4) as usize);
                array.delete(&old.name, old.id).await.unwrap();
            }
            for (volume, model) in &mut models {
                let client = server.client(&volume.name).await;
                assert!(client.read(0, SIZE as u32).await.unwrap() == *model, "{flags}, round {round}");
                for _ in 0..3 {
                    let offset = random.below(SIZE);
                    let part = &mut model[offset as usize..][..1 + random.below(30_000.min(SIZE - offset)) as usize];
                    if random.below(3) == 0 {
                        part.fill(0);
                        client.trim(offset, part.len() as u32).await.unwrap();
                    } else {
                        blockpool_lab::content::fill(offset, part, |block| Pattern::of(&[round, offset, block]));
                        client.write(offset, part).await.unwrap();
                    }
                }
                client.flush().await.unwrap();
            }
            if round % 5 == 0 {
                server.restart();
            }
        }
        for (volume, _) in models {
            array.delete(&volume.name, volume.id).await.unwrap();
        }
        let left: Vec<_> = std::fs::read_dir(server.dir.path()).unwrap().map(|it| it.unwrap().file_name()).collect();
        assert_eq!(left, [".marker"]);
    }
}

#[tokio::test]
async fn bad_names_and_requests_are_refused_and_disturb_nothing() {
    let server = Server::start(FAST);
    let array = server.array().await;
    let a = volume("a", 5000);
    array.create(&a).await.unwrap();
    assert_eq!(array.create(&volume("a", 1)).await, Err(Error::Exists("a".into())));
    assert_eq!(array.create(&volume("../a", 1)).await, Err(Error::BadName("../a".into())));
    assert_eq!(array.read(&volume("b", 4096), 0, 4096).await, Err(Error::Gone("b".into())));
    let client = server.client("a").await;
    assert_eq!(client.write(4096, &blocks(1, 1)).await, Err(ClientError::Server(Errno::NO_SPACE)));
    assert_eq!(client.write(0, &blocks(9000, 1)).await, Err(ClientError::Server(Errno::INVALID)));
    assert_eq!(client.read(u64::MAX, 2).await, Err(ClientError::Server(Errno::INVALID)));
    assert_eq!(client.read(4999, 1).await.unwrap(), [0][..]);

    // The rest of the last block is not written, and reads as zeros.
    array.store(&a, 0, blocks(2, 7)).await.unwrap();
    assert!(array.read(&a, 0, 8192).await.unwrap() == [vec![7; 5000], vec![0; 3192]].concat());
    assert!(array.read(&a, 8192, 4096).await.is_err());
    assert_eq!(array.list().await.unwrap(), ["a"]);
}

#[tokio::test]
async fn the_lab_sees_what_was_written_without_being_counted() {
    let server = Server::start(&format!("{FAST} --store-patterns"));
    let (control, image) = (Control::connect(server.address).await.unwrap(), Image::new(7, 2));
    control.create_image("image", image).await.unwrap();
    control.clone_volume("clone", "image").await.unwrap();
    let (client, mut bytes) = (server.client("clone").await, vec![0; 4000 * 4096]);
    image.fill(1 << 30, &mut bytes);
    assert!(client.read(1 << 30, 4000 * 4096).await.unwrap() == bytes);
    bytes[100] ^= 1;
    client.write(0, &bytes).await.unwrap();

    let written = control.written("clone").await.unwrap();
    assert_eq!(written.len(), 4000);
    assert_eq!(written[0], (0, Written::Bytes(bytes[..4096].into())));
    assert_eq!(written[3999], (3999, Written::Pattern(image.pattern((1 << 18) + 3999))));
    let counters = control.counters().await.unwrap();
    assert_eq!((counters.read.ops, counters.write.ops, counters.ops()), (250, 250, 500));
    assert_eq!(counters.distinct_image_blocks_read, 4000);
}

#[tokio::test]
async fn a_session_that_was_opened_while_the_marker_changed_is_never_used() {
    // The marker is read at once, and the session is opened a second later.
    let server = Server::start("--iops 1000000 --latency 1s");
    let old = server.array().await;
    let new = Array::new(&ArrayConfig::StandIn { address: server.address.to_string() }, Some(ClusterId(2)));
    let recover = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        new.write_marker(ClusterId(2), Some(ClusterId(1))).await.unwrap();
        Instant::now()
    };
    let open = async {
        let session = tokio::time::timeout(Duration::from_secs(3), old.open_session()).await;
        matches!(session, Ok(Ok(_))).then(Instant::now)
    };
    let (changed_at, opened_at) = tokio::join!(recover, open);
    assert!(opened_at.is_none_or(|opened_at| opened_at <= changed_at));
}
