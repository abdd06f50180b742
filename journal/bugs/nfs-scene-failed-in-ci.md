# nfs-scene-failed-in-ci

**Found by** CI, in which `every_scene_passes_on_nfs_4_2` failed once. Its output was cut, so the scene is not known.

**What was tried.** About 380 scenes were played on NFS 4.2, most of them with two machines to a core, and many with pauses of up to 2.2 s. Two failed, both at the reopen in `the_whole_site_loses_power`.
With three machines to a core, that scene failed in 12 of 18 runs.

**Likely cause.** On a slow machine etcd lets the memberships lapse, and a reopen didn't outlast that: see [reopen-denies-what-it-has-done](reopen-denies-what-it-has-done.md)
and [reopen-takes-lapsed-hosts-for-stopped](reopen-takes-lapsed-hosts-for-stopped.md). Nothing proves that CI met this one.

**Wrong guesses.** A short-lived `.nfs` file at a scene's end: a kernel trace of 21 scenes showed only one, for 25 ms in the middle of a scene. A busy export in `nfsctl reset`: 123 resets with files open all worked.

**Test.** The scripts of those two pages. A failed run now also ends with its panics, so that a cut output keeps them.

**The machines were also starved.** At a load of 250 the scenes took four times as long, and eight failed, several because their own etcd didn't answer.
They ran beside `interrupted_commands`, which fills every core. They now run before the other tests on real processes. No scene or limit has changed.
