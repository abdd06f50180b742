//! Hosts that are short of cores, as hypervisors are in a storm.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::{Lab, LabSpec, Node};

/// The host's own, among those that this process may use. Each machine deals them to its hosts in order.
fn cores_of(spec: &LabSpec, host: usize) -> Result<CpuSet> {
    let allowed = sched_getaffinity(None)?;
    let Some(count) = spec.host_cores else { return Ok(allowed) };
    let is_here = |host: &usize| spec.placement.as_ref().is_none_or(|placement| placement.is_here(Node::Host(*host)));
    let (earlier, mut cores) = ((0..host).filter(is_here).count(), CpuSet::new());
    let all = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core));
    all.skip(earlier * count).take(count).for_each(|core| cores.set(core));
    ensure!(cores.count() as usize == count, "{} cores are too few to give each host {count}", allowed.count());
    Ok(cores)
}

pub(super) fn confine(command: &mut Command, spec: &LabSpec, node: Node) -> Result<()> {
    if let (Node::Host(host), Some(_)) = (node, spec.host_cores) {
        let cores = cores_of(spec, host)?;
        // SAFETY: between fork and exec, this makes one system call and allocates nothing.
        unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &cores)?)) };
    }
    Ok(())
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Lab {
    /// Runs `work` while so many threads spin on the cores of each host, as its guests' processors would.
    pub fn with_busy_guests<T>(&self, threads: usize, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let is_over = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            let _ending = SetOnDrop(is_over);
            for host in (0..self.spec().hosts).flat_map(|host| std::iter::repeat_n(host, threads)) {
                let cores = cores_of(self.spec(), host)?;
                scope.spawn(move || {
                    sched_setaffinity(None, &cores).expect("this process may use those cores");
                    while !is_over.load(Ordering::Relaxed) {
                        std::hint::black_box(());
                    }
                });
            }
            work()
        })
    }
}
