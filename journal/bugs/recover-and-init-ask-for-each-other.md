# recover-and-init-ask-for-each-other

**Found** by a model, from a suspicion in the journal. A `recover` was killed, and all of `.blockpool` was lost. `recover` asked for `array init`, which asked for `recover`.

**Cause.** `array init` puts the marker back only if the folder has a trace of the unfinished run, since a bare mount point has none. Without one it fell through to etcd's general refusal.

**Fix.** It can't tell this folder from a wrong one, so it still refuses. It now says why, and that emptying etcd once more is the way out.

**Cost.** None.

**Test.** The script of this name, which failed before. It follows the advice as far as the disk's data.
