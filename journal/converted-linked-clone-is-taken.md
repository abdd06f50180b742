# A converted copy of a linked clone was taken for a whole disk

**How it showed.** `qemu-img convert` rounded the file up to a sector. The copy was adopted and imported, with zeros where the image should show.

**Cause.** The label was looked for only in a file of exactly a labelled size.

**Fix.** It is looked for at the start of every file's last block. A plain disk's guest can write there, and sizes such as 10 GB can't be forbidden. So the refusal is final if the label names an image in use, and otherwise `--as-is` overrides it (R33).

**Test.** `linked_clones::nor_is_a_copy_whose_size_has_been_rounded_up`.

**Cost.** An adoption reads 1,000 bytes more. Two tests that count its reads exactly have the new figure.

**A twin.** A copy that had been grown passed. The label is now also looked for just beyond the size of each smaller image of the cluster, which costs a listing of the names and a read
for each such size (`linked_clones::nor_is_a_copy_that_has_been_grown`).

**What is left** has [a page of its own](cut-linked-clone-is-taken.md).
