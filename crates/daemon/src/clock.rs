//! The clock that leases count on. It runs through suspend (R9).

use blockpool_block::Time;
use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

pub fn now() -> Time {
    let reading = time::clock_gettime(ClockId::Boottime);
    Time { nanos: reading.tv_sec.cast_unsigned() * NANOS_PER_SECOND + reading.tv_nsec.cast_unsigned() }
}

/// Whether this machine may be a VM, whose clocks stand still while it is paused. Only an x86 processor says.
pub fn may_stop() -> bool {
    let processors = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let flags = processors.lines().find(|line| line.starts_with("flags"));
    flags.is_none_or(|flags| flags.split_whitespace().any(|flag| flag == "hypervisor"))
}

pub fn thread_cpu_time() -> Duration {
    time::clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// A descriptor that becomes readable at a given time.
pub struct Alarm {
    fd: OwnedFd,
    set_for: Option<Time>,
}

impl Alarm {
    pub fn new() -> io::Result<Alarm> {
        let fd = time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Alarm { fd, set_for: None })
    }

    /// It may ring earlier. Deadlines move later with nearly every request, and one needless ring costs less than
    /// setting the timer each time.
    pub fn ring_by(&mut self, deadline: Time) -> io::Result<()> {
        if self.set_for.is_some_and(|set_for| set_for <= deadline) {
            return Ok(());
        }
        self.set_for = Some(deadline);
        let (seconds, nanos) = (deadline.nanos / NANOS_PER_SECOND, deadline.nanos % NANOS_PER_SECOND);
        let it_value = Timespec { tv_sec: seconds.cast_signed(), tv_nsec: nanos.cast_signed() };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        Ok(time::timerfd_settime(&self.fd, TimerfdTimerFlags::ABSTIME, &once).map(drop)?)
    }

    /// It has rung. The next `ring_by`, which must follow, makes it unreadable again.
    pub fn acknowledge(&mut self) {
        self.set_for = None;
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}
