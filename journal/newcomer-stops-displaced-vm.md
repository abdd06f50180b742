# A newcomer's long write stopped a tool that another had displaced, while etcd was down

**How it showed.** A tool writes to a VM's disk, and ends. etcd is lost. A program that may be a relay sends a long first write, and the VM's next write hangs (P44). Without the tool's write the VM goes on. Nothing is lost.
Found by a tester of [the fix for that VM](displaced-vm-waits-for-etcd.md).

**Cause.** The suspended VM no longer counted as a writer, so the newcomer was let in before it was counted. It then lacked room for as long as etcd was down, and the VM's write waited behind it.

**Fix** (R10). A program that is only suspended stays a writer, so a newcomer must be counted first. Real VMs are closed instead of suspended, and [wait in any case](displaced-vm-waits-for-etcd.md).
Such a writer doesn't make a later TCP client show life, though. At first it did, and `moved-blocking-client-waits` failed, since that client was closed each time.

**Test.** `regressions/clients/newcomer-stops-displaced-vm`, in which `qemu-io` stands for the VM.

**Cost.** A newcomer beside such a program sends one empty write first.
