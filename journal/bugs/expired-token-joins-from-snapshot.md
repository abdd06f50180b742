# expired-token-joins-from-snapshot

**Found** by a model, as tester caveats. Only the joining machine checks a token's expiry. With a slow clock and a snapshot of the array, an expired token still gets a host's certificate.

**Cause,** at f518cb3a. `Vault::invitation` in crates/cluster/src/tls/vault.rs compares the expiry with the caller's clock. The invitation holds the vault's lasting secret, and `join` (setup/join.rs) signs its own certificate. No host ever sees the token.

**Open,** and untried. The script of this name shows it.
