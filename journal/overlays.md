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

The last two cover each other's gaps, so both are built (2036e45). An overlay outside blockpool that uses the plain name stayed
unprotected until 3eb6356, below.

The search reads the first block of each disk. A new overlay's header is still dirty, and a drain would make `image delete` hang on
a full array, so the command asks the owner for that block. A guest can write any header it likes and so hold up a delete. The
refusal names the disk, and `--ignore-overlays` passes it.

## Three holes (3eb6356)

The search passed over images, so the base under an imported qcow2 layer could be deleted. It now reads their headers too.

It also took a volume that was gone for one that is no overlay. That was suspected to include a LUN that only this machine can't see, and a test
showed it. The command now refuses. The price is `--ignore-overlays` while any disk's volume is really gone.

An overlay elsewhere that used the plain name read all 8 MiB of a test from the name's next image. Where should the name be remembered?

- *In etcd.* Recovery starts from an empty one.
- *On the array, by the delete.* A delete must work on a full array.
- *On the array, before the image is published.* Chosen. It is a volume of one block for each name, which both back ends could already keep.

That volume holds a fingerprint of the content, taken from the index's header without the image's identity. So releasing and adopting an unchanged
file, or importing the same file again, needs no flag. A disk is refused the name as well, since its export would serve the overlay just the same.
The first draft let `--reuse-name` erase the memory before the command began. A command that then failed would have lost it, and one that was paused could
have erased the next image's, so the flag now acts under the name's claim.

The costs: an import is refused only after it has copied the file, each new disk looks one name up, and 4 KiB stay for every name that an image has had.

## Formats

`import` and `adopt` look for magic numbers in the first block, and don't run `qemu-img info`: that would parse a file that a guest
may have written, and make QEMU a dependency. A fixed VHD and a flat VMDK extent have no header, and pass as the raw data that they
are. A released overlay is a disk that rightly begins with qcow2's magic, hence `--as-is`.
