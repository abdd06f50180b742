# unproven-alert-ends-site

Found by a model, as the tester of a site's set-up.

**How it showed.** A listener with no key, on a stopped member's port, sent the TLS alert `certificate_revoked`. Daemons ended, and etcd's members resigned.

**Cause.** The alert was believed, although it can come before the server has shown a certificate.

**Fix.** The alert counts as silence, unless a second handshake gets it from a host that has proven itself and is not known to be revoked (`tls/probe.rs`). Counting a majority of alerts was rejected: after `etcd reset` a host knows one endpoint, and in a shutdown all ports are free.

**Test.** `crates/lab/tests/regressions/site/unproven-alert-ends-site`.

**Cost.** One more handshake after such an alert, of at most 2 s.
