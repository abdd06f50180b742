# A starting host refused a sound mount

**Found** by one series of `interrupted_commands`, on a machine with a load of up to 178. A host said "a name can be made twice there". Another 930 trials didn't show it.

**Cause,** from reading the code. A starting host makes a name twice in a folder of its own, and the second time must fail. A command removes the folders of such trials, since killed processes leave them.
It renames each first, which was meant to fail a running trial's later calls. But a call that has already found the folder goes on. If the file is removed just then, that call makes the name again.

**Fix.** A trial ends by renaming its own folder. If that fails, another process has had the folder, and the trial says nothing. It costs one rename at a daemon's start.

**Test.** `a_flaw_counts_only_if_nobody_has_removed_the_trial_meanwhile` removes the folder in the middle of a trial. The race itself was not reproduced: 48,000 trials beside a remover never met it,
since the gap lies inside one system call. `interrupted_commands` now repeats each failure's step and error in its last message, so that a shortened log keeps them.
