//! The runs behind `journal/results.md`.

pub struct Measurement {
    pub name: &'static str,
    /// What follows `blockpool-lab run`.
    pub arguments: &'static str,
}

const fn run(name: &'static str, arguments: &'static str) -> Measurement {
    Measurement { name, arguments }
}

pub const MEASUREMENTS: &[Measurement] = &[
    run("storm-small", "storm-small"),
    run("per-host", "storm-small --against per-host"),
    run("array", "storm-small --against array"),
    run("alone", "alone"),
    run("morning", "morning"),
    run("storm-debian", "storm-debian"),
    // Half of the 167 MiB/s that the array's ops could otherwise carry.
    run("harsh-array", "storm-small --array-write-cost 2 --array-bandwidth 83MiB"),
    run("short-spread", "storm-small --spread 4s"),
    run("head-cold", "storm-head --start cold"),
    run("head-warm", "storm-head --start warm"),
    run("head-restart", "storm-head --start restart"),
    run("head-rollout", "storm-head --start rollout"),
    run("head-cold-varied", "storm-head --start cold --vary"),
    run("head-warm-varied", "storm-head --start warm --vary"),
    run("head-restart-varied", "storm-head --start restart --vary"),
    run("head-rollout-varied", "storm-head --start rollout --vary"),
    run("debian-rollout", "storm-debian --start rollout --vary"),
    run("login", "login"),
    run("workday", "workday"),
    run("workday-40s", "workday --spread 40s"),
    run("own-files", "own-files"),
    run("unaligned", "unaligned"),
    run("stream", "stream"),
    run("qemu", "qemu"),
    run("storm-wide", "storm-wide"),
    // These two compare CPU at the same load for each host, so they are made together.
    run("wide-cpu", "storm-wide"),
    run("narrow-cpu", "storm-wide --hosts 16 --desktops 533 --array-iops 667"),
    run("hot-blocks", "hot-blocks"),
    run("one-pool", "one-pool"),
    run("leave-and-join", "leave-and-join"),
    run("patch", "patch"),
    run("scan", "scan"),
    run("burst", "burst"),
    run("burst-wide", "burst-wide"),
    run("array-stopped", "burst-array-stopped"),
    run("one-kill", "storm-kill"),
    run("kills", "storm-kill --faults 5"),
    run("pauses", "storm-pause --faults 5"),
    run("cuts", "storm-cut --faults 5"),
    run("handover", "handover"),
];
