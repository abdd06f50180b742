//! A boot storm on the real pool in virtual time, with no daemon, log or destage: the quick way to try a read policy.
//!
//! `cargo run --release -p blockpool-lab --example pool_model -- --help`

use blockpool_block::{BLOCK_BYTES, Block, Image, ImageId, Map, Random, Time, Volume, VolumeId};
use blockpool_lab::content::{self, IMAGE_BYTES, IMAGES, Pattern};
use blockpool_lab::desktops::trace::{Trace, vary};
use blockpool_lab::desktops::{Kind, Playhead, Script, Step};
use blockpool_lab::scenario::storm::popular_image;
use blockpool_pool::Stats;
use blockpool_pool::testbed::Testbed;
use clap::Parser;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// What a request costs apart from the pool.
const READ_TIME: Duration = Duration::from_micros(40);
const WRITE_TIME: Duration = Duration::from_micros(150);
/// From a host to the array and back.
const ARRAY_PATH_TIME: Duration = Duration::from_micros(400);
const MAX_IN_FLIGHT: usize = 16;

/// The defaults are `storm-small`.
#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "windows")]
    trace: Trace,
    #[arg(long, default_value_t = 16)]
    sample: u32,
    /// The whole trace, at the addresses where it was recorded: pages that were neighbours still are.
    #[arg(long)]
    as_recorded: bool,
    #[arg(long, default_value_t = 16)]
    hosts: usize,
    /// Of each host, after what its log takes.
    #[arg(long, default_value_t = 400)]
    memory_mib: usize,
    #[arg(long, default_value_t = 533)]
    desktops: usize,
    #[arg(long, default_value_t = 2667)]
    array_iops: u32,
    #[arg(long, default_value_t = 56.0)]
    spread_seconds: f64,
    /// Stop at this second, and count only the desktops that are ready. The slowest are among the first.
    #[arg(long, default_value_t = 86400)]
    until: u64,
    /// All desktops read the same 3,000 blocks, this many at a time, in place of the trace.
    #[arg(long)]
    hot_blocks: Option<u32>,
    #[arg(long, default_value_t = 120)]
    round_trip_us: u64,
    /// The mean of a random extra delay at the array.
    #[arg(long, default_value_t = 0)]
    jitter_us: u64,
    /// An earlier storm has run, and then every host has lost its memory.
    #[arg(long)]
    restart: bool,
    /// An earlier storm has run, of other desktops.
    #[arg(long)]
    warm: bool,
    /// Each desktop leaves out a tenth of the regions, and shuffles each run of 64 reads.
    #[arg(long)]
    vary: bool,
    #[arg(long)]
    per_host: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Desktop {
    host: usize,
    image: content::Image,
    playhead: Playhead,
    in_flight: usize,
    waiting_since: Duration,
    wait: Duration,
    wakes_at: Option<Duration>,
}

enum Event {
    Wake(usize),
    Finish(usize, Step),
}

struct Storm {
    bed: Testbed,
    desktops: Vec<Desktop>,
    events: BTreeMap<(Duration, u64), Event>,
    reads: Map<u64, (usize, Step)>,
    last_id: u64,
    waits: Vec<Duration>,
    as_recorded: bool,
    first: u64,
}

/// Only the pattern, so that making a block costs no more than hashing it.
fn block(pattern: Pattern) -> Block {
    let mut bytes = [1; BLOCK_BYTES];
    bytes[..8].copy_from_slice(&pattern.0.to_le_bytes());
    Block::new(&bytes)
}

impl Storm {
    fn testbed(options: &Options) -> Testbed {
        let Options { seed, .. } = *options;
        let content =
            move |volume: &str, addr| Some(block(content::Image::new(seed, volume.parse().ok()?).pattern(addr)));
        let mut bed = Testbed::new(options.hosts, options.memory_mib << 20, !options.per_host, Box::new(content));
        bed.array.op_time = Duration::from_secs(1) / options.array_iops;
        bed.round_trip = Duration::from_micros(options.round_trip_us);
        bed.array.latency += ARRAY_PATH_TIME;
        bed.array.jitter = Duration::from_micros(options.jitter_us);
        bed
    }

    /// Desktops are numbered from `first`.
    fn new(options: &Options, bed: Testbed, first: u64) -> Storm {
        let Options { seed, as_recorded, .. } = *options;
        let began = bed.now.since(Time::default());
        let (events, reads) = Default::default();
        let mut storm =
            Storm { bed, desktops: Vec::new(), events, reads, last_id: 0, waits: Vec::new(), as_recorded, first };
        let requests = if as_recorded { options.trace.recorded() } else { options.trace.sample(options.sample) };
        let script = Rc::new(if let Some(blocks) = options.hot_blocks {
            let read = |n| Step::new(Kind::Read, n * BLOCK_BYTES as u64, blocks * BLOCK_BYTES as u32);
            Script::default().then(4, (0..3000).step_by(blocks as usize).map(read))
        } else {
            Script::replay(&requests)
        });
        let mut random = Random::new(seed);
        for number in 0..options.desktops {
            let varied = || Rc::new(Script::replay(&vary(&requests, &mut Random::new(first + number as u64))));
            let script = if options.vary { varied() } else { script.clone() };
            let power_on =
                began + Duration::from_secs_f64(options.spread_seconds * number as f64 / options.desktops as f64);
            storm.desktops.push(Desktop {
                host: (random.below(options.hosts as u64) + first.min(1)) as usize % options.hosts,
                image: content::Image::new(
                    seed,
                    if options.hot_blocks.is_some() {
                        0
                    } else if number < IMAGES as usize {
                        number as u32
                    } else {
                        popular_image(&mut random)
                    },
                ),
                playhead: Playhead::start(script, power_on),
                in_flight: 0,
                waiting_since: power_on,
                wait: Duration::ZERO,
                wakes_at: None,
            });
            storm.schedule(power_on, Event::Wake(number));
        }
        storm
    }

    fn now(&self) -> Duration {
        self.bed.now.since(Time::default())
    }

    fn place(&self, image: content::Image, step: Step) -> u64 {
        if self.as_recorded { step.offset } else { image.place(step.offset) }
    }

    fn schedule(&mut self, at: Duration, event: Event) {
        self.last_id += 1;
        self.events.insert((at, self.last_id), event);
    }

    fn run(&mut self, until: Duration) {
        while self.waits.len() < self.desktops.len() && self.now() < until {
            let next = self.events.first_key_value().map_or(until, |(key, _)| key.0);
            if !self.bed.step(Time::default() + next) {
                match self.events.pop_first() {
                    Some((_, Event::Wake(number))) => self.issue(number),
                    Some((_, Event::Finish(number, step))) => self.finish(number, step),
                    None => {}
                }
            }
            while let Some((tag, blocks)) = self.bed.found.pop_front() {
                let (number, step) = self.reads.remove(&tag).expect("one answer for each read");
                let image = self.desktops[number].image;
                for (block, addr) in blocks.iter().zip(self.place(image, step) / BLOCK_BYTES as u64..) {
                    assert!(block.as_ref().is_some_and(|block| block[..8] == image.pattern(addr).0.to_le_bytes()));
                }
                self.schedule(self.now() + READ_TIME, Event::Finish(number, step));
            }
        }
    }

    fn finish(&mut self, number: usize, step: Step) {
        let now = self.now();
        let desktop = &mut self.desktops[number];
        desktop.playhead.finish(&step, now);
        desktop.in_flight -= 1;
        if desktop.in_flight == 0 {
            desktop.wait += now - desktop.waiting_since;
            self.waits.extend(desktop.playhead.peek(now).is_none().then_some(desktop.wait));
        }
        self.issue(number);
    }

    fn issue(&mut self, number: usize) {
        let now = self.now();
        while self.desktops[number].in_flight < MAX_IN_FLIGHT {
            let desktop = &mut self.desktops[number];
            let Some((due, step)) = desktop.playhead.peek(now) else { return };
            if due > now {
                if desktop.wakes_at.replace(due) != Some(due) {
                    self.schedule(due, Event::Wake(number));
                }
                return;
            }
            desktop.playhead.advance();
            if desktop.in_flight == 0 {
                desktop.waiting_since = now;
            }
            desktop.in_flight += 1;
            self.send(number, step);
        }
    }

    fn send(&mut self, number: usize, step: Step) {
        let Desktop { host, image, .. } = self.desktops[number];
        let offset = self.place(image, step);
        let range = offset / BLOCK_BYTES as u64..(offset + u64::from(step.length)).div_ceil(BLOCK_BYTES as u64);
        if step.kind != Kind::Read {
            let written = range.filter(|_| step.kind == Kind::Write);
            let blocks = written.map(|addr| block(Pattern::of(&[self.first + number as u64, addr]))).collect();
            self.bed.call(host, |pool, now| pool.keep(now, blocks));
            return self.schedule(self.now() + WRITE_TIME, Event::Finish(number, step));
        }
        self.last_id += 1;
        self.reads.insert(self.last_id, (number, step));
        let size_bytes = if self.as_recorded { u64::MAX } else { IMAGE_BYTES };
        let volume = Volume::new(image.index.to_string(), VolumeId(image.index.into()), size_bytes);
        let image = Image::new(ImageId(image.index.into()), volume);
        self.bed.call(host, |pool, now| pool.read_image(now, self.last_id, self.first + number as u64, &image, range));
    }

    fn report(&mut self) {
        self.waits.sort_by(|a, b| b.cmp(a));
        let slowest = |rank: usize| self.waits[rank].as_secs_f64();
        let stats: Vec<Stats> = self.bed.hosts.iter().map(|host| host.pool.stats()).collect();
        let sum = |figure: fn(&Stats) -> u64| stats.iter().map(figure).sum::<u64>() as f64;
        let blocks = sum(|s| s.blocks_from_local + s.blocks_from_remote + s.blocks_from_array);
        let busiest = stats.iter().map(|s| s.requests_served).max().unwrap_or(0) as f64;
        println!(
            "wait p99 {:.2} s, worst {:.2}, median {:.3}; array ops {}; local {:.1}%; requests {}, busiest {:.2}x; \
             messages {}; MiB sent {}; prefetch used {:.0}% from the array, {:.0}% from hosts",
            slowest(self.desktops.len() / 100),
            slowest(0),
            slowest(self.waits.len() / 2),
            self.bed.array.ops,
            100.0 * sum(|s| s.blocks_from_local) / blocks,
            sum(|s| s.requests_served),
            busiest * stats.len() as f64 / sum(|s| s.requests_served),
            self.bed.hosts.iter().map(|host| host.messages_sent).sum::<u64>(),
            self.bed.blocks_sent / 256,
            100.0 * sum(|s| s.windows_prefetched_from_array_used) / sum(|s| s.windows_prefetched_from_array),
            100.0 * sum(|s| s.blocks_prefetched_from_hosts_used) / sum(|s| s.blocks_prefetched_from_hosts),
        );
    }
}

fn main() {
    let options = Options::parse();
    let mut storm = Storm::new(&options, Storm::testbed(&options), 0);
    storm.run(Duration::from_secs(options.until));
    storm.report();
    if options.restart || options.warm {
        let mut bed = storm.bed;
        // Desktops that were not ready at `until` still have reads open.
        bed.run_for(Duration::from_secs(2));
        bed.found.clear();
        if options.restart {
            bed.restart();
            (bed.array.ops, bed.blocks_sent) = (0, 0);
        }
        let mut storm = Storm::new(&options, bed, 1 << 20);
        storm.run(storm.now() + Duration::from_secs(options.until));
        storm.report();
    }
}
