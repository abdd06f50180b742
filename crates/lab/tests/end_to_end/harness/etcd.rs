//! A lab's etcd, reached as a host would and as its administrator would.

use super::{Cluster, Run, tool};
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::tls::{CA_FILE, CERT_FILE, KEY_FILE};
use blockpool_config::Config;
use blockpool_lab::cluster::Metrics;
use std::process::Command;

impl Cluster {
    /// The operator's.
    pub fn config(&self) -> Config {
        Config::load(&self.config_path()).unwrap()
    }

    pub async fn connect_etcd(&self) -> Etcd {
        let config = self.config();
        Etcd::connect_patiently(&config.etcd.endpoints, &config.credentials().unwrap()).await.unwrap()
    }

    /// Those of its first member.
    pub fn etcd_metrics(&self) -> Metrics {
        let (mut curl, tls) = (tool("curl"), self.config().tls.dir);
        for (flag, file) in [("--cacert", CA_FILE), ("--cert", CERT_FILE), ("--key", KEY_FILE)] {
            curl.arg(flag).arg(tls.join(file));
        }
        Metrics(curl.arg(format!("{}/metrics", self.etcd()[0].endpoint)).succeeds())
    }

    /// With the operator's certificate.
    pub fn etcdctl(&self) -> Command {
        let (mut etcdctl, tls) = (tool("etcdctl"), self.config().tls.dir);
        etcdctl.args(["--command-timeout=60s", "--dial-timeout=60s", "--endpoints", &self.etcd()[0].endpoint]);
        for (flag, file) in [("--cacert", CA_FILE), ("--cert", CERT_FILE), ("--key", KEY_FILE)] {
            etcdctl.arg(flag).arg(tls.join(file));
        }
        etcdctl
    }
}
