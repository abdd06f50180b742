# moved-seat-spoils-join-token

**Found** by a model, as tester newsite. A site is set up rack by rack. Once the first host's seat in etcd has moved to another rack, the command that `init` has printed lets no more hosts join.

**Cause,** in an earlier fix. `join` tried only the members that the invitation listed, and seats had just begun to move between racks.

**Fix.** If none of those answers, it looks for etcd as the keeper's scout does. It saves the present members.

**Test.** The script `moved-seat-spoils-join-token`.

**Cost.** None.
