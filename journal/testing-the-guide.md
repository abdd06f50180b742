# Testing the guide from its own pages

Of the defects of 2db79e1 that lost data, several were steps of our own guide: a `cp` whose pattern also matched another disk's redo log, a
`systemctl kill` that also hit the writer process, advice to delete a disk whose adoption might have finished. Each of those procedures had a test,
and each test passed, because it ran its own version: it copied the right file, and killed only the daemon. So the tests now read the commands
from the page (`crates/lab/tests/end_to_end/guide/`).

## What the commands run on

| Option | Between the page and the shell | Why not |
|---|---|---|
| A lab, with paths and addresses rewritten | A dozen substitutions, and stand-ins for `usermod`, `chown`, `findmnt` and the package | A path that the table missed would be the real one, and the guide has `rm -rf /var/lib/etcd/default`. The lab's own set-up would stand in for "Installing" |
| **A container for each machine** (cfaeee2) | One substitution, the tests' placeholders, and six stand-ins | Chosen. It needs root |
| The same, with the real systemd as its first process | No stand-in for `systemctl` | It needs a cgroup tree that it may write, which a machine that is itself a container often lacks |
| Emulated machines, as for NFS | Almost nothing | Without KVM, three machines with etcd for each of two dozen tests would not fit CI's time |

Only the second was built, so the others have no figures.

A container's root is the real machine's under a private layer. `dpkg` installs the real package there, at the real paths, and the hosts have the guide's
names and addresses. Each has its own machine id, boot id and mount of the slow file server, so a reboot is proved as on real machines, and the fence agent
really ends a host. Every test starts by installing a site from the page.

The stand-in for `systemctl` reads the installed unit, ours and Debian's for etcd, and refuses a setting that it doesn't know. It applies the user, the
group and the capabilities, but not `Protect…`, `PrivateTmp` or the limits.

The page also decides the order of the blocks and where each runs, by comments such as `# On every host`. A test that picked blocks by their words would have
gone on passing when the page put them in a harmful order.

## What the tests found

| Where | What happened | Now |
|---|---|---|
| After a power cut | `.sessions/v2` had never been flushed in its parent, so the array lost it. Every disk then waited for a fence of hosts that had rebooted | The folders are flushed. The tests that stop commands at each step found this at the same time |
| Failover | "Start its VMs elsewhere" failed in one of the first five runs of its test. The dead host was a member of etcd, as in the guide's example, and the new host refused the export when etcd hadn't answered in 4 s. An election is the likely reason | A host waits up to 30 s for etcd before it refuses an export that it has never seen |
| Upgrading from 0.1.0 | `disk adopt` refused every qcow2 overlay, which that version's guide recommends, and advised converting it | The step has `--as-is` |
| After a power cut | "Every disk that was in use is `waiting`" was untrue for some seconds if a host stayed off: a disk was `recovering`. By its code, `reopen --all` passes such a disk over and succeeds | The step waits for that first |
| Recovering on new machines | "Install, but leave out `array init`" leads to `systemctl enable --now`, which waits for a cluster that nothing has made. Seen while writing the test | `recover` takes the place of `array init` |

Writing the prose out as commands showed more, without a run:

- **Shutting down** said to drain and then stop. A drain succeeds while a forgotten VM runs. The block now checks that every disk is clean.
- **Moving the array** never flushed the copy, so a power cut of the new array could lose it.
- **Taking blockpool out** left overlays pointing at an export that no longer existed, and had no check that every disk was released.
- **A new address** didn't say to change the configuration, or that a member of etcd on that machine needs the old address.
- **Installing** lacked `etcdctl` and `nbdcopy`, which later steps use, and the package on the machine that makes the certificates.

I expected the drill to prove nothing, since its drain leaves the disk clean before the host is frozen. That was wrong: a clean record still names its last
owner, and the host lost its power, also with pauses of 3 s between the commands.

The upgrade from 0.1.0 passed once against a package built from 5d7203d (`BLOCKPOOL_TEST_OLD_PACKAGE`), with two clones, a blank disk, an overlay
and write-through. Without that package, the test starts from plain volumes and that version's identity in etcd.

## Can they fail?

Each of these changes was made once, to the pages or the unit of 4c8f6bd and to no test. All eight were noticed.

| Change | What the test saw |
|---|---|
| The shutdown doesn't check that disks are clean | It went on with VMs running |
| The array's copy is not flushed | After a power cut of the new array, no daemon started |
| Taking blockpool out doesn't rebase the overlay | The overlay didn't open |
| QEMU has no `reconnect-delay` | A guest's write failed in the rolling restart |
| The drill stops only the daemon | The fence agent never ran |
| The unit has no `Group` | QEMU's user couldn't connect |
| The unit has no `RuntimeDirectoryPreserve` | After `systemctl kill`, a disk took no writes |
| A new block with `blockpool disk remove` | It had no test, and didn't fit the grammar |

The 24 procedures took 720 s in all, and 190 s four at a time, on a machine that was heavily loaded. The longest, 73 s, is mostly `recover` waiting for a dead host.
All passed on two cores too, one at a time, in 642 s.

## What they don't cover

- Steps that stay prose are done by the test's own commands: mounting the array, editing the configuration, stopping and migrating VMs.
- libvirt's XML, since no test has libvirt. `make demo`, `make test` and `make build` are only looked up in the Makefile.
- A command that is quoted in a paragraph, and not after the word "run", is checked against the grammar but need not be run. Nor need an option
  that a table names without its command, as in the table of `disk restore`.
- A block runs under `bash -e`, and a reader's shell goes on after a failure. So a check that guards a harmful step ends its block.
