# light-guest-yields-to-starters

**Found** by a model that tested [the line of starting guests](../first-come-first-served.md) on real processes.

**How it showed.** For five minutes after it had connected, a guest that wrote 40 KiB/s in a backlog waited 0.2 s for a write, and at worst 0.9 s. An equal share was 180 KiB/s, and with 0.4.0 it waited 0.01 s. That broke P91.

**Cause.** A guest that yields counts as light only with an eighth of a light writer's log. Nothing asked whether it wanted more than its share at all.

**Fix.** A guest yields only once it has written 256 KiB more than an equal share of the time in which it had no write waiting.

**Cost.** In the model, `login` has a p99 of 23.9, 26.3 and 27.5 s with seeds 1 to 3. It had 27.0, 24.7 and 22.7, on slightly different code.

**Test.** `a_guest_that_starts_in_a_backlog_and_asks_for_little_does_not_yield`. Without the fix, a write waits 68 ms there.
