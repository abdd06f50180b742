# Splitting the program's crate

## Problem

One crate had 23,000 lines: 56 loose files of commands, both connectors and the command line. Only five crates were checked for circles of imports.

## Options

| | Result |
|---|---|
| Folders in one crate | Nothing stops a command from importing a connector |
| **Crates `admin`, `connectors` and `blockpool`** | Built. `admin` has a folder for each noun |
| A crate for upgrades too | Not built. Restores read the old formats and a recovery reads the floor, while an upgrade uses the commands. So it is a folder |

## What we had not expected

**The program grew, and the daemon's memory with it.** Its code went from 30 to 35 MB in a release build, and from 48 to 57 MB in the tests' build. That includes the new features of the same days.
We suppose that each crate now has its own copies of generic code, and did not measure that apart.

The kernel maps code in large pieces, and the daemon locks what is mapped. So a host of 64 MiB under a flood of clients took 110 to 112 MiB, where P55 allows 112, and that test failed one time in three.

| In the tests' build | Files in memory, MiB | The peak |
|---|--:|--:|
| Before | 27.5 | 110 to 112 |
| **The daemon lets go of its code once it has started** | 23.3 | 106 to 108 |
| That, and advice to read no code ahead | 23.3 | 108 |

That needs Linux 5.18. A program for the daemon alone would save more, and was not tried.
