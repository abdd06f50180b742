# Real VMs, and following the guide

## A guest for the tests

The tests need a real kernel and file system, since QEMU's own behaviour in a migration and ext4's after a crash are what
is being tested. They must also pass on two cores with no KVM.

| Guest | To build | Boot, two migrations, a second boot and fsck, against nbdkit | Needs |
|---|---|---|---|
| The distribution's kernel, busybox on ext4 | under 10 s | 15 s | nothing |
| Debian server with systemd, by debootstrap | under 5 min | 86 s | root |

Both were timed once, on a busy machine. CI uses the small one. `scripts/build-guest debian DIR` makes the other, and the
same tests take it through `BLOCKPOOL_TEST_GUEST`: both passed with it on c3e1a8e, raw and qcow2, in 140 s.

The test was first run against nbdkit, so that a failure against blockpool could only be blockpool's. The list of synced
files is kept in the guest's memory and read over the serial port, so the disk is never its own witness.

A wrong guess: that an overlay's backing file could be described inside the overlay's own `-blockdev`. QEMU then merges
those options with the file name in the qcow2 header, and refuses the mix. The image has to be a node of its own, and the
guide and the test now use the same words.

## Installing without harm

`apt-get install qemu-system-x86` would have removed a `qemu-utils` from backports on the first machine that we tried. The
choices were to downgrade the user's package, or to unpack QEMU under `target/`. `scripts/install-tools` unpacks it, but only
when apt's plan removes something. It was also run as a user with sudo, in a minimal Debian 12 made by debootstrap.

CI on a machine that already has everything can hide a missing install step, so `.ci/run` was run on 5504e8b in such a new
minimal system, held to two cores, with only Rust and its downloaded crates lent to it. It passed in 25 minutes; on 32 busy
cores it takes 5 to 8. The end-to-end tests also passed on Debian 13, with etcd 3.5 and QEMU 10. Ubuntu was not tried.

## The guide, followed on three hosts

docs/operations.md was followed on four emulated Debian 12 machines on a private bridge: three hosts with systemd, the
package and a three-member etcd, and Linux's NFS 4.2 server. The fence agent ended a host's emulator. What worked as
written: the install, the unit's sandbox with memory locked, a restart with dirty data (2.5 s), the fence drill (the read
waited 6.2 s and was right), and a guest booted and live-migrated by libvirt 9.0 with its checksum intact.

**One crashed daemon cost two hosts.** We killed hv3's daemon with dirty data. On NFS that must end with hv3 powered off,
and it did. But then hv2 powered off hv1 too, which was healthy and had begun the recovery; etcd lost its quorum with it. No
write was lost: the disk read back right once the hosts were up again.

- hv2's own fence of hv3 was held up for 75 s after that. The server's state showed read delegations on the small files that
  carry a session's state. A dead client can't return one, so the server makes writers wait until its lease ends.
- That explains why hv1 had not finished, and so was pre-empted and asked to give up its session. Why it then failed to
  answer within the 3 s of grace we don't know, as its last log lines were lost with it. The machine was badly overloaded.

With delegations off and the same build, the same kill powered off hv3 alone, and the log was gathered 6 s after it. That
is one run of each, and the second was on a quieter machine. So we did two things. The guide requires delegations off. And
the default grace went from 3 s to 15 s: a dead host's VMs have to boot again anyway, so 12 s more costs them little, while a
host wrongly powered off costs every VM on it.

Not done, and better: never running the agent on a host whose holder of the session is still a live member of etcd. The
array's crate knows nothing of membership.

Smaller things that tripped: Debian has no `/etc/etcd`, and libvirt 9.0 accepts `<reconnect>` on an NBD disk and silently
drops it. The guide now says both.

## A disk that was called clean, and wasn't

The test that drains a disk, waits until it is `clean` and then kills every process passed at first, and later hung twice:
the disk was `waiting`. `disk list` called a disk clean as soon as its owner had no dirty bytes, while the record kept its
segment for another half second, or for as long as a client stayed. The test had passed only when the kills were slow enough.
No data was lost, but an operator who had done everything right would have had to say `--accept-data-loss`.

Now `clean` means that the record is, and a drain of a disk with no client returns only once that holds. The price is that an
idle disk with a client is listed as `dirty` with 0 dirty bytes, and one more etcd swap in each such drain. The test no longer
waits after the drain, so it is stricter than it was.
