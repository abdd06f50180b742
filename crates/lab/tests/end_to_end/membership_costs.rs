//! A measurement, not a test: `HOSTS=1000 cargo test --test end_to_end membership_costs -- --ignored --nocapture`.
//!
//! One real etcd, and the hosts' membership code in this process, each host with a connection of its own.

use crate::harness::{Cluster, PATIENCE};
use crate::records::start;
use blockpool_block::Incarnation;
use blockpool_cluster::etcd::Membership;
use blockpool_lab::cluster::Node;
use futures::future::join_all;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// What etcd has spent so far.
struct Spent {
    cpu_seconds: f64,
    sent_bytes: f64,
    events: f64,
}

impl Spent {
    fn by(cluster: &Cluster) -> Spent {
        let metrics = cluster.etcd_metrics();
        Spent {
            cpu_seconds: metrics.sum("process_cpu_seconds_total"),
            sent_bytes: metrics.sum("etcd_network_client_grpc_sent_bytes_total"),
            events: metrics.sum("etcd_debugging_mvcc_events_total"),
        }
    }

    fn print_since(&mut self, cluster: &Cluster, hosts: usize) {
        let before = std::mem::replace(self, Spent::by(cluster));
        println!(
            "    etcd took {:.1} s of CPU, and sent each host {:.0} changes and {:.1} KiB",
            self.cpu_seconds - before.cpu_seconds,
            (self.events - before.events) / hosts as f64,
            (self.sent_bytes - before.sent_bytes) / hosts as f64 / 1024.0
        );
    }
}

fn view(host: &Membership) -> Vec<Incarnation> {
    host.members().borrow().hosts.iter().map(|live| live.member.id).collect()
}

/// Until the hosts' views, without repeats, hold every member once.
async fn until_all_agree(all: &[Membership], members: usize) {
    let began = Instant::now();
    loop {
        let views: BTreeSet<_> = all.iter().map(view).collect();
        let seen: BTreeSet<_> = views.iter().flatten().collect();
        if seen.len() == members && views.iter().map(Vec::len).sum::<usize>() == members {
            return;
        }
        assert!(began.elapsed() < PATIENCE, "the hosts never agreed");
        sleep(Duration::from_millis(50)).await;
    }
}

/// How many hosts are told of a death that didn't happen.
async fn misled_by_stall(cluster: &Cluster, all: &[Membership], stall: Duration) -> usize {
    let size = |host: usize| all[host].members().borrow().hosts.len();
    let before: Vec<usize> = (0..all.len()).map(size).collect();
    cluster.pause(Node::Etcd(0));
    sleep(stall).await;
    cluster.resume(Node::Etcd(0));
    let (mut misled, resumed) = (BTreeSet::new(), Instant::now());
    while resumed.elapsed() < Duration::from_secs(20) {
        misled.extend((0..all.len()).filter(|host| size(*host) < before[*host]));
        sleep(Duration::from_millis(10)).await;
    }
    misled.len()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
#[ignore = "a measurement, which `make bench` runs"]
async fn membership_costs() {
    let hosts: usize = std::env::var("HOSTS").map_or(120, |hosts| hosts.parse().unwrap());
    let cluster = Cluster::start();
    let (mut spent, began) = (Spent::by(&cluster), Instant::now());
    let join = async |index| start(&cluster.connect_etcd().await, &format!("new-{index}")).await.1;
    let mut all = join_all((0..hosts).map(join)).await;
    until_all_agree(&all, hosts + 3).await;
    let most = all.iter().map(|host| view(host).len()).max().unwrap();
    println!("{hosts} hosts agreed after {:.1?}, and hold at most {most} members", began.elapsed());
    spent.print_since(&cluster, hosts);

    sleep(Duration::from_secs(20)).await;
    println!("20 s at rest");
    spent.print_since(&cluster, hosts);

    let began = Instant::now();
    drop(all.pop());
    until_all_agree(&all, hosts + 2).await;
    println!("a silent death was known after {:.1?}", began.elapsed());
    spent.print_since(&cluster, hosts);

    for stall in [2700, 6000].map(Duration::from_millis) {
        println!("a stall of {stall:?} misled {} hosts", misled_by_stall(&cluster, &all, stall).await);
        spent.print_since(&cluster, hosts);
        until_all_agree(&all, hosts + 2).await;
    }
}
