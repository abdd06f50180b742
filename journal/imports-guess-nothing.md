# Imports that guess nothing

## The problem

0.3.0 chose a file's format by its first bytes, which a guest can write. To limit the harm it walked each format's tables to see whether data lay beyond their end, and made an exception of `.raw`.
A raw disk of 64 MiB with a qcow2 file and zeros in it still became a disk of 4 MiB. A Bochs image passed for raw, half a pipe passed for a disk, and a file that its file system called a hole became zeros.
The scripts are in [regressions/discarding](../crates/lab/tests/regressions/discarding).

## The format

The suffixes or `--format` decide, and the content can only refuse. That deleted the search for data beyond the end of five formats.

The price is that Ubuntu's cloud images, which are qcow2 files named `.img`, need `--format qcow2`. Treating `.img` as "guess" was rejected, since raw disks have that name too. The refusal gives the option to type.
`--format` is written like the suffixes, as in `qcow2.xz`, so one option and one parser serve a pipe too.

## Whether it is whole

A container shows a cut, and a raw pipe can't, so it needs `--size` or `--sha256`. A compressed one was let through at first. But in `dd | gzip` the compressor ends its stream in order when `dd` fails, and a parallel compressor dies between two streams.
A file that was made in that way looks whole too, and so does one whose writer on another machine has paused. Only a checksum or a size shows those.

That left a file of pbzip2, pzstd or bgzip that is cut between two streams, and any raw file that is cut, to be imported as a shorter image (`cut-between-streams-is-imported`).

| Option | Result |
|---|---|
| Demand `--size` for a file with several streams | It refuses every whole file of those programs, and misses a cut after the first stream |
| Take a last stream of full length for a cut | Disks and streams are both multiples of a power of two, so whole files end like that too |
| **Compare the length with the disk's own partition table** | It needs no option, and covers uncompressed files too. A GPT's backup is not demanded, since tools that shrink images drop it |

Of 38 images that real tools had made, the first version refused four that were whole. mformat gives a whole device an entry for itself, and rounds that up to cylinders.
A shrunk image had lost the free end of its extended partition. So that entry is left out, and only logical partitions count. An MBR doesn't give its sector size, so a cut in one with sectors of 4 KiB is seldom seen.

A disk without a table can't be told. Its first streams are, byte for byte, the whole file of a shorter disk.

## Holes

| Option | Result |
|---|---|
| Read every hole | Always right, but a thin image of 1 TiB takes as long as a full one |
| Flush first | It ends the cases that ZFS has had, in which dirty data was reported as a hole. It does nothing for a file system that goes on lying |
| **Flush, and compare the reported data with the allocated size** | If more is allocated than the data explains, all of the file is read. A preallocated file, or parity on RAID-Z, costs only that time |

A fresh file also has [samples of its holes](bugs/false-hole-in-fresh-file-is-imported.md) read. This is no proof. A file system that compresses could hide a false hole in the difference, and so could any within the allowance of 16 KiB and 1/256.
The doubt is not stored. An export once believed the holes that the adoption had doubted, and gave zeros, so each command that reads a plain disk's volume now judges it again. Hosts read all that they fingerprint.
qemu-img relies on the flush for the temporary copy that it converts.

## A writer through a mapping

A shared mapping outlives its handle, so the command also reads `/proc/PID/maps`. The prototype matched text, and had no time limit, although that read waits while the process hangs on a mount. It now runs in a thread, and 10 s of silence refuses the import.
The procfs crate parses only UTF-8, so the text is converted first. Btrfs and overlayfs name another device there than `stat` does, so the mapped path is looked at too if the inode's number matches. Those two were not tried.
