# expired-token-joins-from-snapshot

**Found** by a model, as tester caveats. Only the joining machine checks a token's expiry. With a slow clock and a snapshot of the array, an expired token still gets a host's certificate.

**Cause,** at f518cb3a. `Vault::invitation` in crates/cluster/src/tls/vault.rs compares the expiry with the caller's clock. The invitation holds the vault's lasting secret, and `join` (setup/join.rs) signs its own certificate. No host ever sees the token.

**Fix.** `join` records its certificate on the array before its first call, and the members admit only what is in [the records](../recorded-certificates.md) on *their* array. That has no invitation for an expired token, and a snapshot is not that array.

**Test.** The script `expired-token-joins-from-snapshot`.

**Cost.** A `join` on a copy of the array fails only after 20 s.
