# Admitting only certificates that are on record

## The problem

Where `init` has set a site up, a host's secret and any copy of the array unseal the authority. So a forgotten host with a backup could sign a new certificate
([forgotten-host-makes-new-certificate](bugs/forgotten-host-makes-new-certificate.md)), and so could an expired token with a snapshot
([expired-token-joins-from-snapshot](bugs/expired-token-joins-from-snapshot.md)). A list of revocations can't name a certificate that nobody has seen.

## The options

Only the chosen one was built.

| Option | Why, or why not |
|---|---|
| Seal the authority anew at each `forget` | Backups keep the old file |
| A new authority at each `forget` | Every host and client needs a new certificate, also those that are off |
| Admit only what etcd has recorded. A running host checks the token, and signs | A port must talk to strangers. And after etcd is lost, nobody is admitted to recover it |
| **Admit only what the host's own array, etcd or disk has recorded** | `join` and `ca enrol` have always recorded there. A newcomer proves itself by a write to the real array, which a backup or a snapshot can't take |

The gate looks a certificate up when it first meets it, so a new one works at once. Each host keeps what it has learnt, so it knows the others while the array and etcd are down.

Whoever can write to the real array and unseal the authority can still enrol. They could also destroy every disk.
A site with its own authority keeps that off the hosts, and has no record of what 0.2.0 issued. There a signature is enough, as before.
