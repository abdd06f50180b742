//! What the driver has the background thread do, because it takes milliseconds: the array, etcd, the fence agent and
//! dialling.

use super::addresses::Addresses;
use super::array_watch::{Probe, Probed};
use super::clock;
use super::compute::Compute;
use super::fence_agent::FenceAgent;
use super::log_limit::LogLimit;
use super::mailbox::{Event, Mailbox};
use super::metrics::BackgroundStats;
use super::progress::LocalRecords;
use blockpool_array::{Array, Operation, Outcome, Requests};
use blockpool_block::{ArrayOp, BLOCK_BYTES, DiskId, Folder, FolderOp, Incarnation};
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::links::{self, Dial};
use blockpool_cluster::tls::Gate;
use blockpool_disk::{EtcdOp, Work};
use blockpool_figures::ops_of;
use blockpool_store::Position;
use futures::FutureExt;
use rustls::ClientConfig;
use std::sync::{Arc, Mutex};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

pub struct BackgroundIo {
    pub me: Incarnation,
    pub runtime: Handle,
    pub mailbox: Mailbox,
    pub array: Array,
    pub fence_agent: Option<Arc<FenceAgent>>,
    pub etcd: Etcd,
    pub records: LocalRecords,
    pub compute: Compute,
    pub addresses: Addresses,
    pub tls: Arc<ClientConfig>,
    pub gate: Gate,
    pub missing_volumes: Arc<Mutex<LogLimit>>,
    pub stats: BackgroundStats,
}

impl BackgroundIo {
    pub fn stats(&self) -> BackgroundStats {
        let mut stats = self.stats;
        stats.etcd_failures += self.etcd.failed_renewals();
        if let Some(Requests { reads, writes, others, ops }) = self.array.requests() {
            (stats.array_reads, stats.array_writes, stats.array_others, stats.array_ops) = (reads, writes, others, ops);
        }
        stats
    }

    pub fn array(&mut self, tag: u64, op: ArrayOp) -> AbortHandle {
        match op {
            ArrayOp::Read { .. } => self.stats.array_reads += 1,
            ArrayOp::Write { .. } | ArrayOp::Discard { .. } => self.stats.array_writes += 1,
            _ => self.stats.array_others += 1,
        }
        self.stats.array_ops += match &op {
            ArrayOp::Read { range, .. } => ops_of((range.end - range.start) * BLOCK_BYTES as u64),
            ArrayOp::Write { blocks, .. } | ArrayOp::SaveTrace { blocks, .. } => {
                ops_of((blocks.len() * BLOCK_BYTES) as u64)
            }
            ArrayOp::Close { .. } => 0,
            _ => 1,
        };
        let if_silent = match op {
            ArrayOp::Fence { session } => self.fence_agent.clone().zip(Some(session)),
            _ => None,
        };
        let (array, operation, missing_volumes) =
            (self.array.clone(), Operation::from(op), self.missing_volumes.clone());
        self.run(async move {
            let outcome = array.run(operation).await;
            match &outcome {
                // That is asked several times a second for as long as a volume hangs.
                Outcome::Failed(blockpool_array::Error::StillWriting { .. }) => {}
                // `blockpool status` and the metrics tell of a host that stays unfenced.
                Outcome::Failed(blockpool_array::Error::Silent) => {
                    if let Some((agent, session)) = if_silent {
                        tokio::spawn(async move { agent.handle_silence(session).await });
                    }
                }
                // Hosts go on loading an image for some seconds after it has been deleted.
                Outcome::Failed(blockpool_array::Error::NotFound(volume) | blockpool_array::Error::Gone(volume))
                    if !missing_volumes
                        .lock()
                        .expect("nothing panics under this lock")
                        .is_due(clock::now(), volume) => {}
                Outcome::Failed(error) => tracing::warn!(%error, "the array failed a request"),
                _ => {}
            }
            Event::Array { tag, outcome }
        })
    }

    pub fn folder(&mut self, tag: u64, op: FolderOp) -> AbortHandle {
        match op {
            FolderOp::Read { .. } | FolderOp::ReadBack { .. } => self.stats.array_reads += 1,
            FolderOp::Write { .. } => self.stats.array_writes += 1,
            _ => self.stats.array_others += 1,
        }
        self.stats.array_ops += match &op {
            FolderOp::Write { payload, .. } => ops_of(payload.iter().map(|part| part.bytes().len() as u64).sum()),
            // A read may ask for more than its file has, so the rest is counted with the answer.
            _ => u64::from(!matches!(op, FolderOp::Close { .. })),
        };
        let array = self.array.clone();
        self.run(async move { Event::Folder { tag, result: array.folder(op).await } })
    }

    pub fn keep_record(&self, tag: u64, disk: DiskId, position: Position) {
        let records = self.records.clone();
        self.run(async move {
            records.keep(disk, position).await;
            Event::Computed { tag }
        });
    }

    pub fn compute(&self, tag: u64, work: Work) {
        let mailbox = self.mailbox.clone();
        self.compute.run(move || {
            work.run();
            mailbox.post(Event::Computed { tag });
        });
    }

    pub fn probe(&self, probe: Probe) {
        let array = self.array.clone();
        self.run(async move {
            let result = match &probe {
                Probe::Marker => Probed::Volume(array.probe().await),
                Probe::Volume(volume) => Probed::Volume(array.read(volume, 0, BLOCK_BYTES).await.map(drop)),
                Probe::Folder(disk) => {
                    Probed::Folder(array.folder(FolderOp::Find { folder: Folder::Disk(*disk) }).await)
                }
                Probe::Room => Probed::Folder(array.folder(FolderOp::Room).await),
            };
            Event::Probed(probe, result)
        });
    }

    pub fn etcd(&self, tag: u64, op: EtcdOp) {
        let etcd = self.etcd.clone();
        self.run(async move { Event::Etcd { tag, reply: etcd.execute(op).await } });
    }

    pub fn dial(&self, dial: Dial) {
        let (me, addresses, tls, gate) = (self.me, self.addresses.clone(), self.tls.clone(), self.gate.clone());
        self.run(async move {
            if !dial.after.is_zero() {
                tokio::time::sleep(dial.after).await;
            }
            let attempt = async { links::dial(tls, addresses.find(dial.peer).await?, me, dial.peer, dial.lane).await };
            Event::Dialled(dial, async { attempt.await?.through(&gate).await }.await.map(Box::new))
        });
    }

    fn run(&self, work: impl Future<Output = Event> + Send + 'static) -> AbortHandle {
        let mailbox = self.mailbox.clone();
        self.runtime.spawn(work.map(move |event| mailbox.post(event))).abort_handle()
    }
}
