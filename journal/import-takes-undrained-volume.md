# `image import` took the volume of a disk that was not drained

**How it showed.** A template's VM flushed its writes and was stopped. `image import gold /srv/blockpool/template` then succeeded without a word, and the image lacked those writes. That needs no fault, and shows with the default
`redo.interval` too. After a drain the image was right. Found by a tester of the operator's tools.

**Promise.** No numbered one. R33: a command checks what it is given. The guide says that a volume alone is no usable disk, but only where it speaks of backups.

**Cause.** An adoption refuses a file that is a disk already, and an import refuses a linked clone's volume. But `import_image` in `commands/create.rs` never asked whether its source was another disk's volume.

**Fix.** If the source is the file or LUN of a disk in etcd, the import refuses unless that disk is clean and has no leftovers. It fails if the record has changed by the end of the copy.

**Test.** `regressions/names/import-takes-undrained-volume`.

**Cost.** An import reads every record twice, and looks up each volume that is no larger than its source. A volume is recognised only through the mount that the command is configured with, so a copy or a snapshot is taken as it is.
