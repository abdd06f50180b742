# inviters-lost-mount-stops-join

**Found** by a model, as tester newsite. While the first host's mount of the array hangs, no host can join with the command of `init`, although etcd's other two members have the array.

**Cause,** in an earlier fix. A member admits a new certificate once it has read it on the array, and the invitation named one member.

**Fix.** That of [moved-seat-spoils-join-token](moved-seat-spoils-join-token.md).

**Test.** The script `inviters-lost-mount-stops-join`.

**Cost.** Such a `join` takes 20 s longer.
