# abandoned-hosts-key-cannot-be-revoked

Found by a model, as the tester of a site's set-up.

**How it showed.** Once a new machine had an abandoned host's name, every command refused to revoke the lost certificate.

**Cause.** Every certificate of a host's name counted as in use.

**Fix.** `ca revoke --certificate` looks which certificate the host shows in a handshake. It goes ahead if that is another one of the same name. Nothing new is stored.

**Test.** `crates/lab/tests/regressions/site/abandoned-hosts-key-cannot-be-revoked`.

**Cost.** It needs a copy of the lost certificate, and still refuses while the new host is silent.
