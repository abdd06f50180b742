# A pause of its owner stops a disk until etcd is back, if its peer is leaving (open)

**How it shows.** etcd is down. A disk's peer has had SIGTERM, and stays for its own guest. The owner is paused for 7 s. After that even its guest's reads hang, although no peer has failed (P44). Once etcd is back they are answered, and rightly.

**Found by** a tester of [the fix for a guest that stays connected](departed-clients-keep-hosts.md#a-guest-that-stays-connected), which brought it. That fix stays, since without it acknowledged writes were lost.

**Cause.** The peer takes the silent owner's mirror for one that serves nobody, and closes and posts it (`Replicas::close_idle`). A closed mirror gives no lease, and without a lease only etcd can confirm a read (R9).

**The fix to try.** A posted log stands in for its host, so the mirror could be used again only once its notice has been taken back for good, and no takeover can have heard of it. No such way has been worked out, and nothing has been tried.

**Test.** `regressions/without_etcd/paused-owner-waits-for-etcd` is expected to fail.
