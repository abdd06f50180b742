# A VM that restarts on a small host kept its dead owner's writes unlogged until the fence

**How it showed.** An owner of 1 GiB hangs with 80 MiB unlogged. Its peer, as large, has them all. The VM is started on a host of 64 MiB, which takes the disk. The guest's write had no answer in 35 s, and
nothing was logged, although both live hosts had the array and etcd. A power cut then lost the 80 MiB. With a third host of 1 GiB the guest is served and nothing is lost. In a like scene with no VM started, the peer
took the disk and had logged all within 6 s. Found by a tester of [the fix for full peers](full-peers-keep-writes-unlogged.md).

**Promise.** P35 and P38. [operations.md](../docs/fencing.md#while-a-former-owner-is-unfenced) says that such a disk isn't served before the fence. No document said that its writes stay unlogged.

**Cause.** A log that doesn't fit is recovered in slices, which need every fence (`Takeover::has_fenced_enough`). The small host only tried again for room (`try_again_for_room`), and never left the disk to the peer that held the log.

**Fix** (R7). Once such a takeover has waited a second for a fence, it asks the largest of the log's peers to take the disk over, if that has more memory than its own host (`Disk::seek_room_elsewhere`).
It lets that peer serve for 10 s, in which the inherited writes are logged, and then takes the disk back. Only who takes the disk over and when has changed, which the rules allow at any time.
It asks nobody if the flag *fence first* would stop the peer too, or after five takeovers in a row that didn't end.

**Test.** `regressions/operating/small-host-waits-for-fence`. In one run the peer had the disk after 4 s, and the guest was served after 15 s.

**Cost.** Two more takeovers. If the fence comes just after the peer was asked, the guest waits some 15 s longer than it had to.

**Limit.** By reading: a host that lacks room because it is full, and is no smaller than the peers, asks nobody. Nor does one whose peers are in another cell. Those writes stay unlogged until there is room or a fence.
