# Invariants after every event

The simulator judged hosts only by what guests and the array see. A broken rule mostly does harm only if a fault comes at the right moment, and the corner tests saw even less.

Now each host's state is checked after each of its turns, in the simulator's trials and in the corner tests (`crates/disk/src/state/invariants.rs`).
The store's writer lives inside a task, so builds with debug assertions check it after each of its steps.

A trial goes on after a broken invariant, and reports it only if no harm follows. Stopping at once would hide the harm by which each planted bug must be found, and so weaken `every_planted_bug_is_found`.

`the_invariants_find_bugs_that_a_trial_survives` and `a_writers_invariants_show_a_bug_before_it_does_harm` plant four bugs.
