# recover-takes-old-copy-with-own-etcd

**Found** by a model that tested recoveries. A site with its own etcd lost that, `recover` found an old copy of the array, and disks then served older data.

**Cause.** Only hosts that `init` or `join` had set up left traces on the array.

**Fix.** All hosts do, and the others keep their last one beside their records. `recover` on such a host refuses an array that has only earlier traces of it.
Such a site may recover from any machine, and demanding `--allow-older` there would end the attachments of every ordinary recovery. So a daemon also checks at its first start in a new cluster, and refuses to serve.
`recover --allow-older` removes all traces, so that no host has evidence left. A host's name with no trace shows nothing, since the array may be a new one.

**A regression of that fix,** found by a model that tested it: a machine that had run in another site never started again in its own, whose trace of it was older than its last one.
It now also keeps its last trace on each other array, with that cluster, and neither counts as an older copy. `lent-host-cannot-return` shows it.
The first move is still refused if the other site has an earlier trace under the same host name, and the refusal names the file to delete. Telling traces apart by machine would end that, but miss a copy from before a machine was replaced.

**What is left.** The same model showed that a host which has been off since before the copy finds its trace there, and serves: `off-host-serves-old-copy` is open. The hosts that refuse would have to tell it through etcd, and it may start first.
A copy passes if it has each host's last trace, which is up to a minute old after a crash, or if it is from before this release. So does any copy on new machines. A daemon that finds the array silent for 10 s starts unchecked.

**Cost.** About four ops a minute for each host. After 0.4.0's `recover --allow-older`, new daemons refuse the copy until it is repeated with the new program.

**Test.** The script of this name, in `regressions/going_back`. Two tests of an old folder under a LUN now delete the hosts' traces, since their scene needs a copy that nobody can tell.
