# What a directory may answer before it is proven

Seven bugs let a copy of the array take writes or give answers. In each, the host had already seen that the new directory was another than the former: its marker was another file, or the former still took a file that it lacked.

| Option | Verdict |
|---|---|
| No directory answers anything until a trial has proven it | Not built. A full or read-only array takes no trial file, so a host that starts on one could never read. Any silent member would also stop all reads after an ordinary remount |
| An unproven directory gives only what a fingerprint checks | Not built. A copy has zeros where a segment was still unwritten, which the reader would call damage. Adopted volumes have no fingerprints at first |
| A visit gives only a provisional proof, and the trial is repeated | Not built. Beside a dead member, each write would wait 2 s for a trial. `dead-newcomer-stops-logging` is that case |
| **Only a doubted directory is silenced, and then for every request** | Chosen. It is one check, in the one place where folders and volumes get their directory |

A doubted directory is cleared by a host that has the array, or by every host that is neither off nor forgotten. That replaced `may_lack_a_host`, which asked etcd a second time and got another list.

Two things had to follow. A lone survivor's verdict is now kept, or each of its reads would take a trial. And a host that refuses its mount point still says if it sees a trial file there, or two such hosts would wait for each other.

The first version never let a visit count in such a directory, even after all hosts had agreed on it. `dead-newcomer-stops-logging` failed, and so a doubt now ends with the trial that clears it.

## What it costs

- After a failover to a replica while a host is away, reads wait too, and not only writes, until that host is back or reported off.
- A new mount is doubted for up to 30 s while the former one hangs. If all hosts have one, and a host is away, reads now wait that long as well.
- A trial in a doubted directory calls every host, and not 16.

A copy whose marker has the same inode and birth time is still not doubted once the former mount has failed. That is `perfect-copy-passes-for-failed-mount`.
