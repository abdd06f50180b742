# qcow2 overlays, and files that are not raw

## The problem

The guide recommends qcow2 overlays where the array can't clone. blockpool knew nothing of them, so it deleted their image. An
overlay names its base by export name, and a new image of that name silently became the base of every old overlay.

## Options

- *Never reuse an image's name.* Safe, but importing a corrected image under the same name is everyday work.
- *Have the operator register each overlay.* Those who forget are the ones who need it.
- *An export name with the image's identity in it.* It protects an overlay wherever it is kept, but not one that was made with the
  plain name. And it only turns corruption into a VM that won't start: the base is still gone.
- *Look for overlays, and refuse.* It keeps the base, under either name, but sees only blockpool's own disks.

The last two cover each other's gaps, so both are built (2036e45). An overlay outside blockpool that uses the plain name stays
unprotected.

The search reads the first block of each disk. A new overlay's header is still dirty, and a drain would make `image delete` hang on
a full array, so the command asks the owner for that block. A guest can write any header it likes and so hold up a delete. The
refusal names the disk, and `--ignore-overlays` passes it.

## Formats

`import` and `adopt` look for magic numbers in the first block, and don't run `qemu-img info`: that would parse a file that a guest
may have written, and make QEMU a dependency. A fixed VHD and a flat VMDK extent have no header, and pass as the raw data that they
are. A released overlay is a disk that rightly begins with qcow2's magic, hence `--as-is`.
