# garbling-path-gives-up-sound-blocks-now-and-then

**Found** by CI, once, on a crowded machine. A model then read the code for every way in which a reopen goes by one host.

**How it showed.** A reopen of a disk whose owner garbles reads went ahead, where the script expected a refusal.

**The script had a race.** With a pause of 12 s before the garbling, the disk is written back first. With one of 15 s after it, the disk moves to a sound host. Then nobody sees damage, and no byte was lost in four such runs.
Those runs ended in "nothing to reopen". CI's went ahead, as it would between a listing and such a move, and that very run was not repeated.

**The reading found a real loss,** and three narrower ways to one.

| Way | Now |
|---|---|
| A second host looked only at damage. A garbled batch that has no record looks torn, and a garbled spare copy is passed over, so neither showed any. After a power cut, 1 MiB of logged writes were lost | A second host looks whenever the reopen goes on from the folder |
| Either survey could take a detour through the other host | A survey names its helpers, and up to three looks are made until one shares no path with the first |
| A stall of etcd ends all memberships, which passed for a site of one host. Hosts that are leaving were not asked either | Hosts that have answered the roll call get 12 s to join again, and leaving ones are asked last |
| A holder dropped its log if one read of its mark was garbled, although its survey had opened that position | The reopen fails as changed |

If the first host finds no damage, and the second differs without getting further, a third decides. At first that took damage, but a tester showed that a garbling second host may only see a torn batch: `garbling-second-host-blocks-reopen`. So one bad path doesn't stop all reopens of a larger site. Where only one path works, the reopen goes by that, and says so if it has found damage.

**Cost.** A reopen after a power cut takes three surveys in the place of two. A host of 0.4.0 names no helpers.

**Test.** `lone_bugs/garbling-path-hides-last-batch` for the first row, and `a_survey_names_the_hosts_whose_paths_it_has_used` for the hosts' part of the second. The last two rows were only read.
`garbling-path-gives-up-sound-blocks` now lets a reopen succeed that offers no damage and loses no byte. Any other error than the refusal still fails it. The new script demands its refusal, in a scene without the race.
