# A former owner served older data beside a second etcd

**How it showed.** A review of [the fix for an old etcd](etcd-member-old-in-partition.md) found it. A copy of etcd ran beside the first, and a host that couldn't reach a clean disk's owner took the disk over there, and wrote.
The owner went on serving the older blocks for up to 10 s.

**Cause.** An owner without a lease checks each read in etcd alone (R9), and its etcd had never heard of the takeover. The successor's notice was on the array, but the owner looked there only every 10 s.

**Fix** (R35). The owner of a clean disk hears that the record still names it only after a check of the notices that began later. The successor waits up to 0.5 s for its notice before it serves. If the notice is posted by then, that check finds it, and ends the owner's etcd.
On a slower array the owner can serve older data until the notice lands.

**Test.** `regressions/without_etcd/owner-reads-beside-second-etcd`. A read that hangs passes only if its host then logs that etcd has gone back.

**Cost.** A read of a clean disk waits for a listing and one more read of etcd: four ops of the array, shared by all such reads of that host. That is every read, even of cached blocks, while there are fewer than
N + 1 hosts, and otherwise those before a disk has its peers. If the array has just stopped answering, they wait 2 s, once.
With too few hosts, a cached read goes from about 5 ms to between 110 and 210 ms on an array of 20 ms, and takes about 1.4 s on one of 150 ms.

**What was tried.** At first every owner waited so, also one whose peers had only stopped giving leases. That held up drains too, and on a starved machine the torture's drain of a moving disk then ran out of time
in three runs of three, against none of two before. [A later fix](dirty-owner-reads-beside-second-etcd.md) covers such an owner too, and has replaced the one above: the log now asks for the check, for clients' reads alone.

**What is left.** An owner whose array is silent or failing goes on without the check. `regressions/without_etcd/etcds-side-by-side` is expected to fail for that.

No fix is possible that keeps the other promises. That owner hears from no host and not from the array, and its etcd names it. All that is the same if the other hosts are off and the array is down, and then it must serve
what it has cached (P45). The successor finds a clean disk, and an owner that is silent on the network and on the array. All that is the same if the owner has crashed, and then it must serve and write with no
fence (P36). Neither can tell the two cases apart however long it waits, so one of them would have to wait for good in the harmless case too.
