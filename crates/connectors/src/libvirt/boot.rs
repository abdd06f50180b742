//! systemd starts libvirt after the daemon, which may wait for etcd or the array without end. VMs that need neither must
//! be able to run meanwhile, since etcd may be in one of them.

use sd_notify::NotifyState;
use std::process::Command;
use std::thread;
use std::time::Duration;

/// When a whole site boots, this gives etcd time to form, so that libvirt can start its VMs by itself.
const HOLD_LIBVIRT_FOR: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_secs(5);
const LIBVIRTS_UNITS: [&str; 3] = ["libvirtd.service", "virtqemud.service", "libvirt-guests.service"];

/// Calls the daemon ready before its time, but only if libvirt waits. Otherwise `systemctl start` still proves that it serves.
pub fn let_libvirt_start_in_time() {
    thread::spawn(|| {
        thread::sleep(HOLD_LIBVIRT_FOR);
        while let Ok(output) = Command::new("systemctl").args(["list-jobs", "--no-legend", "--full"]).output() {
            let jobs = String::from_utf8_lossy(&output.stdout);
            let has_job = |unit: &str| jobs.split_whitespace().any(|word| word == unit);
            if !has_job("blockpool.service") {
                return;
            }
            if LIBVIRTS_UNITS.into_iter().any(has_job) && sd_notify::notify(&[NotifyState::Ready]).is_ok() {
                return crate::manager::background::log(
                    "libvirt may start, although this host doesn't serve disks yet",
                );
            }
            thread::sleep(POLL);
        }
    });
}
