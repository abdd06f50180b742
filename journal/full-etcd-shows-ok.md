# `status` said OK while etcd was full

**How it showed.** With its alarm `NOSPACE`, etcd refused every change. New VMs hung, and `status` exited with 0.

**Cause.** `status` only reads, which a full etcd allows.

**Fix.** It asks etcd for its alarms too. That one is critical, and the next step says how to make room.

**Test.** `regressions/operating/full-etcd-shows-ok`, which also follows that step and sees the VM served.

**Cost.** One more request to etcd for each `status`.
