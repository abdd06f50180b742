# status-misses-host-that-lost-etcd

**Found** by a model that tested the network.

**How it showed.** A host lost only its way to etcd, and its guests worked on. `status` called it gone and its disks short of copies, and advised starting its VMs elsewhere. When a guest there really hung, `status` didn't say so.

**Cause.** A survey asked only etcd's members.

**Fix.** `status`, `disk list`, `report` and the check of a handover also ask each host that is neither forgotten nor reported off. An answer counts if it comes from the very daemon that etcd names, in this cluster. Such a host is `lapsed`, with a warning that names etcd. It is not `up`, since scripts wait for that word before they start VMs there.

A reopen, a fence and `forget` still list by the members alone. They ask the other hosts themselves, and their refusals rest on that.

**Later.** A model that tested the fix found that `status` was OK once such a host was told to stop, since `leaving` hid `lapsed`. Now `lapsed` comes first. `disk show` called the host down, and now asks it too. The test is `lapsed-host-is-told-to-stop`.

**What is left.** A host that the operator can't reach is not asked through another host. `top` lists a lapsed host as missing.

**Cost.** A dead host that drops packets now costs these commands 2 s, until it is forgotten or reported off. A command that asks repeatedly waits for it once in 10 s.

**Test.** The script of this name, and in CI `without_etcd/lapsed-host-is-asked`.
