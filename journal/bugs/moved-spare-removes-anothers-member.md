# moved-spare-removes-anothers-member

**Found** by a model, as tester admin. A host without a member of etcd has got a new address by the manual's steps. When another machine has its old address and a seat, it removes that sound member from etcd.

**Cause,** at 3bd29fad. A keeper took any member at its configured address for its own lost one.

**Fix.** It does so only while its machine has that address. A keeper that gives a broken member up removes it by its id.

**Test.** The script `moved-spare-removes-anothers-member`.

**Cost.** None.
