//! Every metric's name and meaning.

use super::{Scrape, Snapshot};
use blockpool_block::{BLOCK_BYTES, Map};
use blockpool_cluster::links::{ExportTraffic, Tally, Trouble};
use blockpool_disk::{self as disk, DiskStatus, Role, Throttled};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use std::cmp::Reverse;
use std::fmt::Result;

/// Each has eleven. This is about four times the VMs of a usual host.
const MOST_DISKS_WITH_SERIES: usize = 128;
const WINDOW: u64 = 64 << 10;
const BLOCK: u64 = BLOCK_BYTES as u64;

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> Result {
        let (page, snapshot) = (&mut Page(encoder), &self.snapshot);
        snapshot.requests(page)?;
        snapshot.pool(page)?;
        snapshot.log(page)?;
        snapshot.disks(page)?;
        snapshot.each_disk(page)?;
        self.former_owners(page)?;
        self.attachments(page)?;
        snapshot.cluster(page)?;
        snapshot.health(page)?;
        snapshot.process(page)
    }
}

impl Scrape {
    fn attachments(&self, page: &mut Page) -> Result {
        let Snapshot { status, clients, .. } = &self.snapshot;
        let help = "For each migration to this host, how long its oldest write has waited for the handover";
        let mut family = page.0.encode_descriptor("blockpool_handover_wait_seconds", help, None, MetricType::Gauge)?;
        for disk in &status.host.disks {
            let Some(name) = clients.incoming_disks.get(&disk.id) else { continue };
            // A token may have several connections.
            let Some((token, waited)) = disk.waiting_for_handover.iter().max_by_key(|(_, waited)| *waited) else {
                continue;
            };
            let labels = [("disk", name.to_string()), ("token", token.to_string())];
            family.encode_family(&labels)?.encode_gauge(&waited.as_secs_f64())?;
        }
        let help =
            "For each host that is not a member, how many attachments it has; one host of each cell reports a part";
        let mut family = page.0.encode_descriptor("blockpool_stranded_attachments", help, None, MetricType::Gauge)?;
        self.stranded.iter().try_for_each(|(name, count)| {
            family.encode_family(&[("attached_host", name.as_str())])?.encode_gauge(&(*count as f64))
        })
    }

    fn former_owners(&self, page: &mut Page) -> Result {
        let help = "For each unfenced former owner, how many plain disks can't be written back until it is fenced";
        let mut family = page.0.encode_descriptor("blockpool_unfenced_disks", help, None, MetricType::Gauge)?;
        self.unfenced.iter().try_for_each(|(name, disks)| {
            family.encode_family(&[("former_owner", name.as_str())])?.encode_gauge(&(*disks as f64))
        })
    }
}

impl Snapshot {
    fn requests(&self, page: &mut Page) -> Result {
        let ops = self.clients.requests.by_op();
        page.counters("requests", "Clients' requests", "op", ops.map(|(name, op)| (name, op.count)))?;
        page.counters("request_bytes", "Bytes that clients asked for", "op", ops.map(|(name, op)| (name, op.bytes)))?;
        page.counter("request_errors", "Requests that were refused or failed", self.clients.requests.errors)?;
        page.counter("direct_reads", "Reads that were answered without the driver", self.clients.requests.hits)?;
        page.gauge("hit_threads", "Threads that answer guests' cache hits", self.clients.hit_threads as f64)?;
        let polls = [("work", self.polling.fruitful), ("sleep", self.polling.fruitless)];
        page.counters("polls", "Times that a thread looked for a guest's work before sleeping", "end", polls)?;
        page.counter("polling_microseconds", "Time spent on that", self.polling.time.as_micros() as u64)?;
        page.gauge("polling_threads_allowed", "How many may do so at once", self.polling.allowed_threads as f64)?;
        page.gauge("clients", "NBD connections", self.status.clients.values().sum::<usize>() as f64)?;
        let buffers = [("read", self.clients.read_buffer_bytes), ("write", self.clients.write_buffer_bytes)];
        page.gauges("buffer_bytes", "Held by requests in flight", "op", buffers)?;
        let help = "From a request's arrival to its reply";
        let mut family = page.0.encode_descriptor("blockpool_request_seconds", help, None, MetricType::Histogram)?;
        ops.iter().try_for_each(|(name, op)| {
            let (seconds, buckets) = (op.time.as_secs_f64(), op.histogram());
            family.encode_family(&[("op", *name)])?.encode_histogram::<NoLabelSet>(seconds, op.count, &buckets, None)
        })
    }

    fn pool(&self, page: &mut Page) -> Result {
        let (pool, log) = (&self.status.host.pool, &self.status.host.log);
        let sources = [
            ("local", pool.blocks_from_local + log.blocks_from_local),
            ("remote", pool.blocks_from_remote),
            ("array", pool.blocks_from_array + log.blocks_from_array),
            ("zero", pool.blocks_zero),
            ("log", log.blocks_from_log),
        ];
        let help = "Where reads were served from, in whole blocks";
        page.counters("read_bytes", help, "source", sources.map(|(source, blocks)| (source, blocks * BLOCK)))?;
        let prefetched = |windows: u64, blocks: u64| [("array", windows * WINDOW), ("hosts", blocks * BLOCK)];
        page.counters(
            "prefetched_bytes",
            "Fetched before a guest asked; from the array in whole ops of 64 KiB",
            "source",
            prefetched(pool.windows_prefetched_from_array, pool.blocks_prefetched_from_hosts),
        )?;
        page.counters(
            "prefetched_used_bytes",
            "The part of that which a guest then read; an op counts if any of it was",
            "source",
            prefetched(pool.windows_prefetched_from_array_used, pool.blocks_prefetched_from_hosts_used),
        )?;
        page.counter("image_loaded_bytes", "Read from images' volumes, for any host", pool.blocks_loaded * BLOCK)?;
        page.counter("index_read_bytes", "Read from images' indexes", pool.index_blocks_read * BLOCK)?;
        let help = "Blocks of images' indexes that were missing or damaged";
        page.counter("index_blocks_unusable", help, pool.index_blocks_unusable)?;
        let help = "Blocks from images' volumes that didn't match their index, and were not served";
        page.counter("image_blocks_mismatched", help, pool.image_blocks_mismatched)?;
        let help = "Images' content that was brought to this host while the pool was idle";
        page.counter("prewarmed_bytes", help, pool.blocks_prewarmed * BLOCK_BYTES as u64)?;
        let help = "Images of which this host has loaded all that it can, or 0 while it is loading";
        page.gauge("prewarmed_images", help, pool.images_prewarmed as f64)?;
        page.gauge("resident_bytes", "Images' boots that this host keeps in its memory", pool.resident_bytes as f64)?;
        let help = "1 while this host has yet to get or look over the images' boots";
        page.gauge("pulling_boots", help, f64::from(u8::from(pool.is_pulling_boots)))?;
        let help = "Not fetched ahead, because this host had the content under another address";
        page.counter("found_by_fingerprint_bytes", help, pool.blocks_found_by_fingerprint * BLOCK)?;
        page.counter("boot_traces_saved", "Times that this host saved an image's boot trace", pool.boot_traces_saved)?;
        page.counter("pool_requests_served", "Directory and fetch requests of other hosts", pool.requests_served)?;
        page.counter("second_asks", "Times that a second host was asked for late blocks", pool.second_asks)?;
        page.counter(
            "homes_passed_by",
            "Times that a host's pages got other homes, because it was silent or had lost the array",
            pool.homes_passed_by,
        )?;
        page.counter(
            "directory_entries_moved",
            "Sent to a new owner, as hosts came and went",
            pool.blocks_claimed_again,
        )?;
        page.gauge("kept_bytes", "Blocks whose one kept copy is here", pool.kept_bytes as f64)?;
        page.gauge("local_copy_bytes", "Disposable copies of blocks kept elsewhere", pool.local_copy_bytes as f64)?;
        page.gauge("map_bytes", "Images' maps and boot traces", pool.map_bytes as f64)?;
        page.gauge("directory_bytes", "This host's part of the directory", pool.directory_bytes as f64)?;
        page.gauge(
            "dedup_ratio",
            "How many disks share each block in this host's memory; it errs low",
            pool.dedup_ratio,
        )
    }

    fn log(&self, page: &mut Page) -> Result {
        let log = &self.status.host.log;
        page.gauge("dirty_bytes", "In the logs of the disks that this host owns", log.dirty_bytes as f64)?;
        let logs = || self.status.host.disks.iter().filter_map(DiskStatus::unlogged);
        let unlogged_bytes: u64 = logs().map(|it| it.unlogged_bytes).sum();
        let help = "Acknowledged and not yet on the array: what the loss of every host would cost";
        page.gauge("unlogged_bytes", help, unlogged_bytes as f64)?;
        let oldest = logs().map(|it| it.oldest_unlogged).max().unwrap_or_default();
        page.gauge("oldest_unlogged_seconds", "The age of the oldest such write", oldest.as_secs_f64())?;
        page.gauge("unlogged_limit_seconds", "A write that is older is late", log.unlogged_limit.as_secs_f64())?;
        page.gauge("inherited_bytes", "Dirty data that takeovers have brought here", log.inherited_bytes as f64)?;
        page.gauge("mirrored_bytes", "Dirty data held for other hosts", log.mirrored_bytes as f64)?;
        page.gauge("pinned_bytes", "Dirty and mirrored data after deduplication", log.pinned_bytes as f64)?;
        page.gauge("dirty_limit_bytes", "Writes wait when unlogged data reaches this", log.dirty_limit_bytes as f64)?;
        page.gauge("drain_estimate_seconds", "A drain at the recent pace", log.drain_estimate.as_secs_f64())?;
        page.gauge("paced_ops_per_second", "The pace of logging and upkeep", log.paced_ops_per_second)?;
        let mirrored = [("content", log.blocks_mirrored_whole), ("fingerprint", log.blocks_mirrored_by_fingerprint)];
        page.counters("mirrored_blocks", "Blocks sent to peers", "by", mirrored)?;
        page.counter("written_blocks", "Blocks that clients wrote", log.blocks_written)?;
        page.counter("logged_blocks", "Blocks written to disks' folders", log.blocks_logged)?;
        page.counter("batches", "Batches written to disks' folders", log.batches)?;
        page.counter("deleted_files", "Files that disks no longer needed", log.files_deleted)?;
        page.counter("reads_forwarded", "Reads passed on to a disk's owner", log.reads_forwarded)?;
        page.counter("takeovers", "Changes of a disk's owner, peers or attachments, and closes", log.takeovers)?;
        page.counter("peers_replaced", "Those in which a disk only left a peer", log.peers_replaced)?;
        page.counter("rescues", "Logs that were written to rescue files", log.rescues)?;
        page.counter("array_sessions", "Sessions opened at the array", log.sessions_opened)
    }

    fn disks(&self, page: &mut Page) -> Result {
        let count =
            |test: &dyn Fn(&DiskStatus) -> bool| self.status.host.disks.iter().filter(|disk| test(disk)).count();
        let has = |disk: &DiskStatus, role| disk.logs.iter().any(|log| log.role == role);
        let is_damaged = |disk: &DiskStatus| {
            matches!(
                disk.trouble,
                Some(
                    disk::Trouble::Damaged(_)
                        | disk::Trouble::HomeDiffers(_)
                        | disk::Trouble::NoFolder
                        | disk::Trouble::WentBack { .. }
                )
            )
        };
        let waits = |disk: &DiskStatus| is_damaged(disk) || matches!(disk.trouble, Some(disk::Trouble::NoHolder(_)));
        let recovers =
            |disk: &DiskStatus| has(disk, Role::Candidate) || has(disk, Role::Sealed) || disk.trouble.is_some();
        let help = "Disks whose files are damaged, missing or older than they were";
        page.gauge("damaged_disks", help, count(&is_damaged) as f64)?;
        let help = "Disks of which a read has failed in the last ten minutes";
        page.gauge("disks_with_failed_reads", help, count(&|disk| disk.has_failed_reads) as f64)?;
        let states = [
            ("serving", count(&|disk| has(disk, Role::Owner) && !waits(disk))),
            ("recovering", count(&|disk| !has(disk, Role::Owner) && !waits(disk) && recovers(disk))),
            ("waiting", count(&waits)),
            ("short_of_copies", count(&|disk| disk.short_of_copies)),
            ("unfenced", count(&|disk| matches!(disk.trouble, Some(disk::Trouble::Unfenced(_))))),
        ];
        let help =
            "Disks that this host serves or tries to; one that is short of copies or unfenced is in another state too";
        page.gauges("disks", help, "state", states)?;
        let reasons = [
            ("heavy_writer", Throttled::HeavyWriter),
            ("buffers_full", Throttled::BuffersFull),
            ("peer_full", Throttled::PeerFull),
            ("no_peers", Throttled::NoPeers),
        ];
        let throttled = reasons.map(|(name, reason)| (name, count(&|disk| disk.throttled == Some(reason))));
        page.gauges("disks_throttled", "Disks whose writes are waiting", "reason", throttled)
    }

    /// An image that clients read directly counts as a disk.
    fn each_disk(&self, page: &mut Page) -> Result {
        let mut exports = Vec::from_iter(&self.status.traffic);
        exports.sort_by_key(|(_, export)| Reverse(export.traffic.requests()));
        let help = "Disks with clients that have no series of their own, since others have had more requests";
        page.gauge("disks_without_series", help, exports.len().saturating_sub(MOST_DISKS_WITH_SERIES) as f64)?;
        exports.truncate(MOST_DISKS_WITH_SERIES);
        let mut by_op = |name: &str, help: &str, ops: usize, value: fn(Tally) -> f64| {
            let mut family = page.0.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (disk, ExportTraffic { traffic, .. }) in &exports {
                for (op, tally) in &[("read", traffic.read), ("write", traffic.write), ("flush", traffic.flush)][..ops]
                {
                    let labels = [("disk", disk.as_str()), ("op", op)];
                    family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&value(*tally), None)?;
                }
            }
            Ok(())
        };
        by_op("blockpool_disk_requests", "Each disk's requests on this host", 3, |it| it.requests as f64)?;
        by_op("blockpool_disk_request_bytes", "The data that they carried", 2, |it| it.bytes as f64)?;
        by_op("blockpool_disk_request_seconds", "The sum of their latencies", 3, |it| it.micros as f64 / 1e6)?;
        let help = "Those that were refused or failed";
        let mut family = page.0.encode_descriptor("blockpool_disk_request_errors", help, None, MetricType::Counter)?;
        for (disk, export) in &exports {
            let labels = [("disk", disk.as_str())];
            family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&export.traffic.errors, None)?;
        }
        let disks = Map::from_iter(self.status.host.disks.iter().map(|disk| (disk.id, disk)));
        let mut gauge = |name: &str, help: &str, value: fn(&DiskStatus) -> u64| {
            let mut family = page.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
            let mut known =
                exports.iter().filter_map(|(name, export)| Some((name.as_str(), *disks.get(&export.disk?)?)));
            known.try_for_each(|(name, disk)| {
                family.encode_family(&[("disk", name)])?.encode_gauge(&(value(disk) as f64))
            })
        };
        gauge(
            "blockpool_disk_unlogged_bytes",
            "Each disk's writes that the array doesn't have yet",
            DiskStatus::dirty_bytes,
        )?;
        gauge("blockpool_disk_throttled", "1 while its writes are waiting", |disk| disk.throttled.is_some().into())
    }

    fn cluster(&self, page: &mut Page) -> Result {
        let (links, background) = (&self.links, &self.background);
        page.gauge("members", "Members of this host's cell, itself included", self.status.members as f64)?;
        page.gauge("cells", "Cells that the cluster is split into: 1, up to 128 hosts", self.status.cells as f64)?;
        page.gauge("links", "Open connections with other hosts", links.open as f64)?;
        let lanes = [("log", links.sent_log_bytes), ("pool", links.sent_pool_bytes)];
        page.counters("link_sent_bytes", "Sent to other hosts", "lane", lanes)?;
        page.counter("link_sent_messages", "Sent to other hosts", links.sent_messages)?;
        page.counter("link_dropped_messages", "Dropped because a link was down or full", links.dropped_messages)?;
        page.counter("link_failures", "Links that broke or could not be made", links.failures)?;
        page.counter("etcd_ops", "Operations on disks' heads in etcd", self.status.host.log.etcd_ops)?;
        let help = "Operations on heads, and renewals of this host's membership, that etcd has failed";
        page.counter("etcd_failures", help, background.etcd_failures)?;
        let ops =
            [("read", background.array_reads), ("write", background.array_writes), ("other", background.array_others)];
        page.counters("array_ops", "Requests to the array", "op", ops)?;
        page.counter("array_errors", "Requests that the array failed", background.array_errors)
    }

    fn health(&self, page: &mut Page) -> Result {
        let health = &self.status.array;
        let help = "1 if the array, or this host's path to it, has that trouble";
        page.gauges("array_trouble", help, "kind", count_by_kind(health.array.iter()))?;
        let help = "Volumes and disks' folders that have that trouble while the rest of the array works";
        page.gauges(
            "volumes_in_trouble",
            help,
            "kind",
            count_by_kind(health.volumes.values().chain(health.folders.values())),
        )?;
        let [free, size] = health.room.map_or([f64::NAN; 2], |room| [room.free_bytes as f64, room.total_bytes as f64]);
        page.gauge("array_free_bytes", "The room that the array has left, once it has said", free)?;
        page.gauge("array_size_bytes", "All the room that it has", size)?;
        let help = "Hosts that answer this one far later than the others do";
        page.gauge("slow_peers", help, self.status.host.log.slow_peers.len() as f64)
    }

    fn process(&self, page: &mut Page) -> Result {
        let usage = &self.usage;
        page.gauge("memory_limit_bytes", "The configured memory", self.status.memory_bytes as f64)?;
        page.gauge("uptime_seconds", "The age of this incarnation", self.status.uptime.as_secs_f64())?;
        page.unprefixed_gauge("process_resident_memory_bytes", "Resident memory", usage.rss_bytes as f64)?;
        page.unprefixed_gauge("process_resident_memory_max_bytes", "Its peak", usage.peak_rss_bytes as f64)?;
        let mut cpu = page.0.encode_descriptor("process_cpu_seconds", "User and system", None, MetricType::Counter)?;
        cpu.encode_counter::<NoLabelSet, _, u64>(&usage.cpu.as_secs_f64(), None)
    }
}

fn count_by_kind<'a>(troubles: impl Iterator<Item = &'a Trouble>) -> [(&'static str, usize); 3] {
    let (mut hung, mut missing, mut failing) = (0, 0, 0);
    for trouble in troubles {
        match trouble {
            Trouble::Hung => hung += 1,
            Trouble::Missing(_) => missing += 1,
            Trouble::Failing(_) | Trouble::WriteLost => failing += 1,
        }
    }
    [("hung", hung), ("missing", missing), ("failing", failing)]
}

/// Puts `blockpool_` before each name, and `_total` after a counter's.
struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn counter(&mut self, name: &str, help: &str, value: u64) -> Result {
        let name = format!("blockpool_{name}");
        self.0
            .encode_descriptor(&name, help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    fn counters<const N: usize>(&mut self, name: &str, help: &str, label: &str, values: [(&str, u64); N]) -> Result {
        let name = format!("blockpool_{name}");
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Counter)?;
        values.iter().try_for_each(|(kind, value)| {
            family.encode_family(&[(label, *kind)])?.encode_counter::<NoLabelSet, _, u64>(value, None)
        })
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) -> Result {
        self.unprefixed_gauge(&format!("blockpool_{name}"), help, value)
    }

    fn unprefixed_gauge(&mut self, name: &str, help: &str, value: f64) -> Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn gauges<const N: usize>(&mut self, name: &str, help: &str, label: &str, values: [(&str, usize); N]) -> Result {
        let name = format!("blockpool_{name}");
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?;
        values
            .iter()
            .try_for_each(|(kind, value)| family.encode_family(&[(label, *kind)])?.encode_gauge(&(*value as f64)))
    }
}
