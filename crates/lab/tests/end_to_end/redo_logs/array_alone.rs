//! Bringing disks back with etcd and all hosts gone.

use super::redo_logs;
use crate::harness::{Cluster, wait_until};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::time::Duration;

#[test]
fn a_host_that_was_wrongly_thought_gone_cannot_write_once_the_array_is_taken_over() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = Cluster::with(|spec| {
            spec.backend = backend;
            spec.settings = vec!["redo.interval='100ms'".into()];
        });
        cluster.ok("disk create vm --size 1MiB");
        let mut client = cluster.connect(0, "vm");
        client.write(0, &[1; 4096]);
        cluster.ok("drain");
        cluster.kill(Node::Host(if cluster.disk("vm")["peers"][0] == "host-1" { 2 } else { 1 })).unwrap();
        let errors = || cluster.metrics(0).sum("blockpool_array_errors_total");
        assert_eq!(errors(), 0.0);
        cluster.lose_etcd();
        let said = cluster.ok("array init --take-over");
        assert!(!said.contains("host-0"), "{said}");

        let read = |name: &str| match backend {
            Backend::StandIn => cluster.content(&cluster.array_uri(name)),
            _ => fs::read(cluster.volumes_dir().join(name)).unwrap(),
        };
        let on_array = || [read("vm"), read(&redo_logs(&cluster)[0])];
        let before = on_array();
        client.write(0, &[2; 4096]);
        wait_until("the host has tried to write", || errors() > 0.0);
        std::thread::sleep(Duration::from_secs(1));
        assert!(on_array() == before, "a host of the old cluster has written to the array");
    }
}
