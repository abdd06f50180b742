# Hosts stayed with a stray member of etcd

**How it showed.** One of three members came back as a cluster of its own. Each host that failed over to it stayed there, out of the membership, beside a sound quorum.

**Cause.** The answer that etcd has been replaced counted as an answer, so the connection was kept.

**Fix.** That request still fails, and the next goes to another member.

**Test.** `records::requests_leave_a_member_that_has_become_a_cluster_of_its_own`.

**Cost.** While all of etcd really is replaced, each request makes a new connection.

**A twin.** A command that *started* on the stray member advised `array init` or `recover`, and `recover` would have run there. A daemon only tried again. Now a process whose
first member has no cluster, or a restored one, asks every endpoint for its cluster id, and uses only members that have the id which most give. The same test runs thirty commands.
With an empty or restored etcd, a command therefore needs answers from most endpoints.

**What is left.** A stray member that has the cluster's records *and* its id is believed until it lacks a change that the array knows of, as [an old folder](etcd-member-old-in-partition.md) is.
