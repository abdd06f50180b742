# Results on separate machines

**A storm after a restart is much faster than at `5d7203d`. A full cold storm is still slower: 1.05 to 1.19 times as long, down from 1.9.**
The newest runs come first. All are from before the present store.

## With direct writes

`storm --desktops 1333 --spread 300s --failure-domains 6 --seed 11`, cold, on 120 hosts, with `--generators 2`. All runs were on the same 60 virtual machines of 6 cores,
in the order of the columns. Only the second was drained, and there every disk was checked on the array. No read was wrong in any.

| | `5d7203d` | `cbd57be` | `5d7203d` again | A lead of 8 MiB¹ | Target | |
|---|---:|---:|---:|---:|---|---|
| **41st longest wait, s** | **253** | **300** | **287** | 324 | 0.9 times | **missed**, at 1.19 or 1.05 |
| Worst wait, s | 271 | 322 | 327 | 343 | | |
| Median wait of those who power on in the fifth minute, s | 33 | 57 | 47 | 75 | no worse | **missed** |
| A desktop's time in writes, s | 31 | 49 | 36 | 48 | | |
| Changes of peers, and of homes | | 185, 187 | | | 50, 50 | **missed** |
| Drain, s | | 164 | | | 300 | met |
| Times that an image's block was read | | 1.01 | | | 1.05 | met |
| Written to the array, GiB | | 119 | | | | |

¹ `185be7a` with `MAX_LEAD_BLOCKS` at 2,048. It was not kept.

The same build took 13% longer 25 minutes later, so differences of that size between single runs say nothing. At most about 22 GB were waiting to be logged, which is
about a minute of the array's link. [The journal](full-links.md) has what was tried.

## With misses that go straight to the array

`storm --desktops 1333 --spread 300s --failure-domains 6`, cold, on 120 hosts. Both builds ran once, one after the other, on the same 60 virtual
machines of 6 cores, with `--generators 2`, and the images of `5d7203d` had no index. Other virtual machines ran tests nearby during both runs.
These machines were slower than the earlier sets: `5d7203d` took 251 s here, and 172 s there. Both runs drained, and every disk was checked on the array.

| | `5d7203d` | `30731d1` | Target | |
|---|---:|---:|---|---|
| **41st longest wait, s** | **251** | **296** | 0.9 times | **missed**, at 1.18 |
| Worst wait, s | 263 | 327 | | |
| Median wait of those who power on in the first minute, s | 232 | 271 | | |
| The same in the fifth minute, s | 33 | 59 | no worse | **missed** |
| Changes of peers, with no fault | 94 | 164 | 50 | **missed** |
| Changes of homes, with no fault | 0 | 2,851 | 50 | **missed** |
| Drain, s | 146 | 525 | 300 | **missed** |
| Longest stall, s | 5.2 | 3.0 | | |
| Write p99, ms | 36 | 62 | | |
| Times that an image's block was read | 1.01 | 1.13 | 1.05 | **missed** |
| CPU for a request, µs | 199 | 221 | | |
| The busiest host's CPU, times the mean | 1.15 | 1.38 | | |
| Written to the array, GiB | 95 | 187 | | |

Soon after the last desktop, the oldest write that wasn't logged was 279 s old. [The model](../docs/scoreboard.md) had predicted 0.83 times the
wait, and no change of peers or homes: see [the journal](real-machines.md#the-model-promised-a-win).

## With boot traces, the index and the redo log

The hosts ran `353de54` unless a column says otherwise, under the load generator of `4e6f949`. Nothing after `53d575a` was run on
separate machines. `5d7203d` ran under the same generator, with `--programs`. N was 1, links used TLS, and the hosts were dealt to six racks. The commands
are those of [lab.md](../docs/lab.md#separate-machines), with `fleet init plan SCENARIO --failure-domains 6` and the options given here.

There were three sets of virtual machines, in use at the same time, which may have slowed each other. Each had three of 1 core for etcd, and one of 8 cores for the array.

| set | hosts | Writes that the array's machine took under a backlog |
|---|---|---|
| A | 120, on 60 machines of 6 cores and 24 GiB, with `--generators 2` | 260 to 340 MB/s; up to 500 once set B had stopped |
| B | the same | 350 to 470 MB/s |
| C | 12, each on a machine of 3 cores and 12 GiB | no backlog |

They were noisy. A round trip took about 1.2 ms at best, and 5 to 16 ms in the median between busy machines, and a machine lost up to 2.6 of its
cores to its neighbours. The desktops of a full storm write about 380 MB/s, so **the path to the array was too narrow for the redo log**, which
sends each write twice. Every byte that a desktop read was checked in every run that has a wait below, and none was wrong. **No run of the new
code on 120 hosts had its array checked**: each was stopped before it had drained. The reports of the runs that were checked to the end are in
[results/fleet.json](results/fleet.json). The other figures are from the desktops' records, and from metrics read every 10 to 30 s.

### The full storm, cold

Single runs. The shortened ones have the full storm's rate of power-ons, and its slowest desktops, who are the first. So
their 41st longest wait stands for the full storm's p99, though with less load after the last power-on.

| | `353de54` | `5d7203d` | `2fcddea`¹ | `2fcddea`¹, `--index none` |
|---|---:|---:|---:|---:|
| `storm` with `--desktops`, `--spread` | whole | 1333, 300s | 1333, 300s | 800, 180s |
| Set | A | A | B | A |
| **41st longest wait, s** | **328** | **172** | 279 | at least 179² |
| Worst wait, s | 376 | 185 | 301 | at least 209² |
| Median wait of those who power on in the first minute, s | 285 | 149 | 237 | 161² |
| The same in the fifth minute, s | 46 | 17 | 26 | |
| Longest stall, s | 2.6 | 1.0 | 1.1 | at least 0.9² |
| Times that an image's block was read | 1.32 | 1.001 | 1.43 | 1.43 |
| Changes of peers, with no fault | 7,717 | 9 | about 650 | 362 |
| Between hosts, for the pool, TiB | 4.4 | 2.1 | 2.2 | 2.0 |
| Array checked | no | yes | no | no |

¹ With the rule of `53d575a`, which put misses before late logging and was taken out again.

² Stopped 260 s after the start, with results from only 575 desktops, on the 43 machines that finished first. Set B was idle for its second half.

The target for the p99 was 0.7 times that of `5d7203d`. It is **missed**, at 1.9 times on the same machines, and 2.1 times the 154 s that
`5d7203d` took for a whole storm on others like them. The whole run's median was 28 s, against 13.6 s there. Two more things went badly:

- *An image's block is read at most 1.05 times* is **missed**. Hosts passed a home by as slow 14,000 times.
- *At most 10 s of writes are unlogged* holds only while the array keeps up, and it didn't. At the last desktop, 976 s in, 62 GiB were not logged and 260 GiB not applied.
  **The oldest write that wasn't logged was 590 s old**, which is what a power cut would have lost. Applying had all but stopped since 230 s.
  The run was stopped there, so the times until all was logged and applied are not known.
  `5d7203d` had drained 79 s after the last desktop of its shorter run.

Peak RSS was 21 MiB over `--memory`. [The journal](real-machines.md#the-index-halves-a-cold-storms-pace) has where the time went.

### `rush`, after a restart

`rush --start restart --earlier-desktops 60`, once, on set B. So the boot traces were learned from 60 desktops, and not from a whole storm.
`5d7203d` was **not run in turn**: its figures are from one earlier run on other machines of the same size.

| | `353de54` | `5d7203d` |
|---|---:|---:|
| **Storage wait, p99, s** | **365** | 904 |
| Storage wait, median, s | 146 | 420 |
| Longest stall, s | 15.8 | 16 |
| Most reads in a second | 3.9 million | 1.6 million |
| Between hosts, for the pool, TiB | 2.2 | 2.1 |
| Changes of peers, with no fault | 6,053 | |

The images were loaded within 30 s. From 110 s on the buffers were full, and desktops went as fast as the array's machine took the redo
logs. The last was ready at 468 s, with 106 GiB not logged and 271 GiB not applied. The run was stopped about 100 s later, with about 70 GiB not logged
and next to nothing applied, so **neither time is known, and the array was not checked**. Peak RSS was 34 MiB over `--memory`.

### Twelve hosts

`storm --hosts 12 --desktops 36 --spread 8s --sample 4` on set C, the builds in turn, with one seed for each start. All were checked to the end.

| | `353de54` | `353de54`, `--index none` | `5d7203d` |
|---|---|---|---|
| **`cold`: p99, s** | 41.5, 42.8, 44.6 | 36.1, 38.9, 38.4 | 37.1, 42.4, 41.3 |
| `cold`: median, s | 37.1, 39.3, 39.1 | 32.7, 35.0, 34.1 | 33.4, 39.4, 38.1 |
| `cold`: between hosts, for the pool, GiB | 29, 29, 29 | 28, 28, 28 | 34, 32, 33 |
| `cold`: written to the array, GiB | 1.5 | 1.5 | 0.7 |
| **`restart`: p99, s** | 10.8 | | 39.8 |
| `restart`: median, s | 7.5 | | 35.5 |
| `restart`: between hosts, for the pool, GiB | 19 | | 32 |

With `--set host.polling=true` one cold run had a p99 of 41.0 s. No disk changed its peers.

## Before boot traces, the index and the redo log

120 hosts, each on a virtual machine of its own with 3 cores and 12 GiB, with its desktops beside it. Three more ran etcd, and
one with 8 cores ran the stand-in array. The hosts were dealt to six racks. N was 1, links used TLS, and every run began cold.
Every byte read was checked, and so was the array after the drain, with the one exception named below.

**Each figure is from a single run**, except under [Sixteen hosts](#sixteen-hosts), and each run had a new seed. The processors
of such machines differ by up to a factor of two. The runs of `879b5b6`, `e9c5a19` and `07abbf4` shared one set of machines,
and those of `312b95b`, `a3a7ab6` and `6b41257` were made earlier, on others. The reports are in
[results/fleet.json](results/fleet.json). The commands are those of [lab.md](../docs/lab.md#separate-machines), with
`fleet init plan SCENARIO --failure-domains 6` and the options given here.

The network is slower than a real site's, and uses the machines' own cores: a round trip of about 1 ms, 247 MiB/s for one stream,
and about 1,000 MiB/s for eight into the array's machine. That machine has not been seen to deliver all its 20,000 ops a second
at 5 ms; the most over 100 s was about 16,000.

### The full storm

`storm`, not scaled: 4,000 desktops read 8.8 TiB and write 321 GiB, powering on over 15 minutes. The newest run is first.

| | `07abbf4` | `e9c5a19` | `6b41257` | `312b95b` | target |
|---|---:|---:|---:|---:|---|
| **Storage wait, p99, s** | **127** | 150 | 151 | 161 | |
| Storage wait, median, s | 12.3 | 13.5 | 17.6 | 16.4 | |
| Storage wait, worst, s | 138 | 163 | 238 | 172 | |
| Last desktop ready, s | 943 | 939 | 945 | 965 | |
| Drained after that, s | 3.8 | 11 | 98 | 193 | ≤ 300: met |
| Read p50 / p99 / p99.9, ms | 0.07 / 9.5 / 36 | 0.07 / 11.0 / 36 | 0.12 / 11.8 / 34 | 0.10 / 12.6 / 35 | |
| Write p50 / p99 / p99.9, ms | 1.1 / 10.8 / 24 | 1.2 / 11.8 / 25 | 1.4 / 10.1 / 22 | 1.3 / 10.9 / 26 | |
| Longest stall, s | 1.0 | 1.0 | 1.0 | 2.6 | |
| Array ops, reads | 543,162 | 495,658 | 446,321 | 373,780 | |
| Array ops, writes | 13.0 million | 12.9 million | 13.1 million | 13.2 million | |
| Times that an image's block was read | 1.003 | 1.002 | 1.001 | 1.002 | ≤ 1.05: met |
| Peak dirty, GiB | 19 | 25 | 35 | 59 | |
| Busiest host against the mean: CPU / pool requests | 1.20 / 1.12 | 1.26 / 1.12 | 1.59 / 1.18 | 1.48 / 1.17 | ≤ 2: met |
| CPU of a host, s | 304 | 309 | 266 | 241 | |
| Peak RSS over `--memory`, MiB | 3 | −5 | 90 | 7 | ≤ 48: met, but **missed** at `6b41257` |

The bare array would need 402 million ops, or 5.6 hours; that was computed and not run. The two newest runs' reads include
up to 1,900 of a probe that timed the array. The destage of 321 GiB keeps the array's machine near its limit, so some of the
shorter drain may be due to a faster machine.

Neither the RSS of `6b41257` nor its one very slow desktop has come back. Hosts have since learned to
[shrink their cache](memory-limit.md) when they overrun. The slow desktop was never explained.

**The slowest desktops are the first.** Their images take about 160 s to load, and all who power on before then end together:
the median wait is 127 s for those of the first 20 s, 49 s for those that start at 80 s, and 10 to 12 s from 160 s on. Meanwhile
the array has no queue, and reads take at most a fifth or so of its ops. Each new page costs a round trip to its home and one to the
array, one after another. [The journal](real-machines.md#where-a-cold-miss-goes) has the parts.

### Against `per-host`

At full size `per-host` needs at least 40 minutes of the array, and was not run. This is `storm-wide`: the same fleet with 1/64
of the boot, 128 MiB a host and 5,000 ops a second, at `07abbf4`. In brackets is `a3a7ab6`.

| | blockpool | `--against per-host` | target |
|---|---:|---:|---|
| **Storage wait, p99, s** | 3.18 (3.18) | 160 (157) | ≥ 10 times shorter: met, 50 times |
| Storage wait, median, s | 0.22 (0.29) | 128 (126) | |
| Array ops, reads | 12,770 (12,308) | 758,966 (749,986) | |
| Drain, s | 4.3 (3.8) | 10.7 (10.6) | ≤ 20: met |

A run of `879b5b6` had a p99 of 3.54 s.

### Fifteen times faster

`storm-wide --spread 4s`, at `07abbf4` (and `a3a7ab6`): p99 18.4 s (19.7), median 15.0 s (13.7), longest stall 2.0 s (2.0), and
drained 34 s (31) after the last desktop. A third of this spread is 1.3 s, so it doesn't count as a storm that was carried.

**Writes limit it.** The images are loaded after 5 s. By then the write buffers are full, and desktops go as fast as destage makes
room. Destage is slow to take up what the reads leave: from 4 s to 11 s the array is only 40% busy, and from 12 s on 98%.

### Faults

Nothing was lost or stale in any of these.

| Fault | Run | Longest stall of others | of its own desktops | |
|---|---|---:|---:|---|
| A machine destroyed, 27 s in | `storm-wide --carbon-port 6999`, `e9c5a19` | 0.8 s | | Its 16 disks in use were taken over within 4 s, one of them with dirty data. All 4,000 disks were checked. The others' p99 was 3.3 s |
| A rack of 20 cut off from 35 s to about 48 s | `storm-wide`, `07abbf4` | 1.7 s | 14.1 s | The rack's own desktops had to sit the cut out. 106 of them had 191 errors, and tried again; the 170 that were logged were all refusals to open a disk. p99 7.3 s, and 3.4 s in the other racks |
| A host killed 35 s into a tenfold burst, buffers full, and restarted after 7 s | `burst-wide --array-iops 8000 --spread 50s`, `e9c5a19` | 1.7 s | 7.1 s | Within the 2 s that are the target for a burst with no fault. Array 97% busy, Jain's index 0.95. Its desktops were served again after 8.0 s |

The same faults earlier:

- *Destroyed* (`6b41257`): longest stall 1.0 s, p99 2.7 s. The machine's own 14 disks were drained but **not checked**, since the
  record of what they had been sent died with it.
- *Cut off* for 12 s (`a3a7ab6`): longest stall 13.3 s, p99 5.9 s, and 87 desktops refused.
- *Killed in a burst* (`a3a7ab6`): others stalled for up to 6.2 s, and Jain's index was 0.89.

### Sixteen hosts

`storm-small` on 16 of those machines, three runs of each build in turn. Between the two came the bulk lane, shared boot orders,
computed deputies and more polling. They even the load out, cost a quarter more CPU, and leave the p99 where it was.

| | `879b5b6` | `695fdb3` |
|---|---|---|
| **Storage wait, p99, s** | 12.9, 12.6, 12.9 | 13.1, 12.4, 12.8 |
| Storage wait, median, s | 0.94, 1.02, 1.01 | 1.05, 1.06, 1.12 |
| CPU of a host, s | 18.9, 19.1, 18.6 | 14.6, 14.7, 15.3 |
| Busiest host's CPU against the mean | 1.12, 1.09, 1.08 | 1.31, 1.23, 1.25 |
| Peak RSS over `--memory`, MiB | 29, 28, 30 | 21, 22, 20 |
