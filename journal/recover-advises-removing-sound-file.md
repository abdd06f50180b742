# On a copy without hard links, `recover` advised removing sound saved files

**How it showed.** Daemons save writes as they are stopped without etcd. The array is brought back from a backup that has `.blockpool` and no hard links. `recover` can't read their files, and says to remove each if that lasts.
Only after that does it show that the folder is a copy. A disk that is restored from it then lacks those writes. With the files it has them. A tester of the operator's tools saw it once, and another reproduced it.

**Promise.** P14 and P15.

**Cause.** The command reads a saved file by its identity, and gives the same advice for every failure. `disk restore` goes by the name.

**Fix.** If the file has its name, and that no longer leads to its identity, `recover` says to keep it, and points to the guide for such a copy.

**Cost.** One look at each saved file.

**Test.** `regressions/without_etcd/recover-advises-removing-sound-file`.
