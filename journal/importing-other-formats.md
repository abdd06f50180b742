# Importing images as they come

## The problem

`image import` took only raw files. It refused qcow2 and left the conversion to the operator, whose `qemu-img convert` opens any file that a header names. It took a tar or a zip for a raw disk, and a pipe got "Illegal seek".

## Recognising

`file-format` recognises compressions, archives and other files. It has no signature for QED, Parallels, a VMDK's descriptor or a VDI that QEMU wrote, and its signature for VHD is misspelt, so our table of disk formats stays in front of it.
Some of its signatures have two bytes. So a file that is neither an archive nor compressed is refused only if it also isn't whole sectors.

## Converting

| Option | |
|---|---|
| A crate for each format | Not tried. Five readers would each have to be as right as QEMU's |
| `qemu-nbd` on the file, read straight to the array | Not tried. It saves the temporary copies, but pipes and compressed files still need one, and the header could change after it was checked |
| **`qemu-img convert` between two nameless temporary files** | One path for every source, and the result is checked and imported like any raw file. It costs up to two more copies, on the local disk |

Decompression is in the program, with flate2, liblzma, zstd and bzip2. No speed was measured.

## No name is followed

qemu-img is told the format, and that there is no backing file. A file that names one is refused. Three things are read from the header first, since qemu-img would act before it told us:
a qcow2's bit for a data file, a VMDK that is a list of extents (also a sparse one of capacity 0), and a differencing VHD, which QEMU reads as a whole disk.
The test watches the named files with inotify, and shows that a plain `qemu-img convert` does open them.

A block device and a disk's home volume are never converted, since a guest wrote their first bytes (R33). Any other raw file whose guest wrote a whole qcow2 at its start can't be told from a qcow2.
The command says what it has converted, and `--as-is` takes the bytes.

## Downloads that were cut short

QEMU reads what is missing at a file's end as zeros. So `qemu-img check` must pass, and no extent of `qemu-img map` may lie past the end. A raw disk has nothing that would show a cut.
