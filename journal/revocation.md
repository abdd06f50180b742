# Revoking certificates

## The problem

A forgotten host's key could still delete a disk, and the only remedy for a lost key was a new authority, with the site shut down. A check in the handshake is not
enough, since links, NBD connections and etcd's streams stay open for months.

Only the chosen designs were built, and their cost in time was not measured.

## At hosts

Serial numbers are revoked, and not names, so that a replacement can have the old name. The list is in etcd, and in notices on the array, from which `recover` fills etcd
again. The command tells every host, so it has taken effect when it returns. Hosts also read the list every 5 s.

Connections live on several threads. Telling each of those would have needed a new event in every table of connections. Instead the gate keeps a second descriptor
of each socket and shuts that down, and the owner sees an ordinary end. Requests don't pass through it. It costs a descriptor for each TLS connection.

## At etcd

| Option | Open connections | Why, or why not |
|---|---|---|
| etcd's CRL files | Stay until the member restarts | After a host has died there are two members, so each restart loses the quorum. **Used for a site's own etcd,** by hand |
| etcd's users, by the certificate's name | Requests are checked | It goes by name, so a replacement revives the old key. The peers' port is not covered |
| **blockpool ends TLS, and etcd listens on Unix sockets** | Are cut | The same gate as at hosts, and no restart. It also keeps operators off the peers' port. etcd's traffic takes one more hop, and no guest's read or write is in it |

Every transaction of blockpool's also compares its own certificate's key in that list. That stops no attacker, but on a site's own etcd it stops a forgotten daemon from
counting itself in again, and a script on a retired machine. It adds no request.

A list of *admitted* certificates would also stop those that a thief has signed. It was not built: a joining host would have to add itself, and nobody knows which
certificates 0.2.0 has issued.

## `forget` has two meanings

0.2.0's guide also used it for a host that comes back: for a new address, and to change N while a host is off. Revoking only with an option would have left the hole open
by default. So it revokes unless given `--keep-certificate`. It spares the certificate that the command itself uses, which keeps 0.2.0's procedure for a new address working
as written. That for changing N now needs the option.

## What failed

Stopping `forget` at each step found two mistakes:

- A run that was overtaken, and woke when the host had joined again, reported success and that the host shared its certificates with itself. It now fails. It also reads
  the certificates before it retires the host, so a successor's is never among them.
- It posted all of a name's old revocations again, so each replacement of a host made it longer, and the series had no last step.
