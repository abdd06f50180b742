//! systemd starts libvirt and Proxmox's guests after the daemon, which may wait for etcd or the array without end. VMs
//! that need neither must be able to run meanwhile, since etcd may be in one of them.

use super::background::log;
use sd_notify::NotifyState;
use std::process::Command;
use std::thread;
use std::time::Duration;

/// When a whole site boots, this gives etcd time to form, so that the manager can start its VMs by itself.
const HOLD_GUESTS_FOR: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_secs(5);
/// Those that the package's unit holds back.
const MANAGERS_UNITS: &str =
    "libvirtd.service virtqemud.service libvirt-guests.service pve-guests.service pve-ha-lrm.service";

/// Calls the daemon ready before its time, but only if a manager waits. Otherwise `systemctl start` still proves that it serves.
pub fn let_guests_start_in_time() {
    thread::spawn(|| {
        thread::sleep(HOLD_GUESTS_FOR);
        while let Ok(output) = Command::new("systemctl").args(["list-jobs", "--no-legend", "--full"]).output() {
            let jobs = String::from_utf8_lossy(&output.stdout);
            let has_job = |unit: &str| jobs.split_whitespace().any(|word| word == unit);
            if !has_job("blockpool.service") {
                return;
            }
            if MANAGERS_UNITS.split(' ').any(has_job) && sd_notify::notify(&[NotifyState::Ready]).is_ok() {
                return log("guests may start, although this host doesn't serve disks yet");
            }
            thread::sleep(POLL);
        }
    });
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_unit_that_the_daemon_holds_back_is_let_go() {
        let unit = include_str!("../../../../packaging/blockpool.service");
        assert_eq!(unit.lines().find_map(|line| line.strip_prefix("Before=")), Some(super::MANAGERS_UNITS));
    }
}
