# commit-has-no-floor

**Found** by a model that gave [each class a share](../a-share-for-each-class.md#write-back-beside-logging), in the simulator.

**How it showed.** Beside a write-back on a long or jittery path, writes stayed unlogged for up to 21 s while the array had room. A lone heavy writer also stalled for up to 4.8 s.

**Cause.** A disk writes one thing at a time, so no batch starts while a job's result is committed. The pacer knew the age of writes only from the batches under way.
A host with none was never due or late, and had no floor. The commit and the cuts that were staged meanwhile shared a window of 2.7 ops, and one commit took 16 s.

**Fix.** A commit, a checkpoint or a change counts as a batch of the disk's oldest write, also if that write comes meanwhile. It doesn't count during the wait after a failure.

| Oldest write, with `burst --write-back` and one writer | Before | After |
|---|--:|--:|
| `--path longer --seed 1` | 12.7 s | 7.5 s |
| `--path longer --seed 4` | 15.7 s | 7.9 s |
| `--path stalling --seed 4` | 12.5 s | 8.6 s |
| `--path jittery --seed 2` | 15.5 s | 9.8 s |

On the jittery path two seeds of six still reach 10.0 and 10.1 s. That load reaches 10.1 s without write-back too.

**Cost.** A checkpoint that holds up old writes presses on the array as their batch would. Fingerprinting gets no idle time meanwhile.

**Test.** `a_heavy_writer_is_logged_within_ten_seconds_while_its_write_back_is_committed` in `crates/sim/tests/pacing.rs`.
