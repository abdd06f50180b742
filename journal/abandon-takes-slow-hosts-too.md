# `--abandon-hosts` gave up hosts that answered

**How it showed.** The option was given for a dead host. A live one was logging 50 MiB to a slow array, and its writes were given up too.

**Cause.** A daemon's count of unlogged bytes fell only when a whole batch was flushed. After 20 s with no news it counted as stuck, and the option covered stuck hosts too.

**Fix.** A daemon reports each piece of its saved log. And a daemon that has answered at all in this run is never abandoned: the command refuses until it has finished.

**Test.** `a_daemon_that_answers_is_never_abandoned`.

**Cost.** To go on without the writes of a daemon that answers and can't save, the operator must kill it first.

**What is left.** A host that can't create even an empty file for 12 s is silent. The refusal without the option names it.
