# With `replicas = 64`, writes were acknowledged with no copy

**How it showed.** On 65 hosts with N = 64, a write was acknowledged while all 64 peers were stopped.

**Cause.** An append has one bit for each peer that it awaits, set as `(1 << peers) - 1`. Without overflow checks that is 0 for 64 peers, so it awaited nobody.

**Fix.** A configuration with more than 63 is refused, by the daemon and by every command. `Append::await_all` asserts the same limit.

**Test.** `bad_input::a_bad_configuration_is_named_with_what_is_wrong`.

**Cost.** N can't exceed 63.
