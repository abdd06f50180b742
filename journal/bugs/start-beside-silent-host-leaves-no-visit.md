# start-beside-silent-host-leaves-no-visit

**Found** by a model, as tester newcore. A daemon starts on a copy of the array while the other host is paused. Both arrays are used from then on, `status` says OK, and a drain confirms writes that only the copy has.

**Cause.** `follow_visits` (crates/daemon/src/copies.rs) is meant for this case, but etcd gets no new visit.
The trial waits 2 s for silent hosts, which `find_array` (lifecycle.rs) takes for a silent array: `PROBE_TIMEOUT` is 1 s. Then `leave_visit` makes a trial of its own, and `VISIT_TIMEOUT`, also 2 s, runs out first.
So the visit's file is made in the copy, but is never recorded. The trial isn't repeated either, as in unchecked-copy-stays-the-array.

**Fix.** A visit that outlasts the start's wait is finished and recorded in the background, unless another has been recorded meanwhile. The trial is still not repeated.

**Test.** The script of this name.

**Cost.** One write to etcd after such a start. The other hosts then stop using their directory, as R19 says.
