# Export, check and restore without a host

## The problem

A layered disk has no file that holds it, so "the array alone gives the disk" needs a program that reads a folder. It meets folders that no host would:
copied file by file, without hard links or hidden names, read-only, or still in use. It has no etcd to say what is current.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How a restore makes its folder | Copy the files and give them a closed head; or read the blocks and write a new folder | The blocks. Each is checked on the way, dead segments stay behind, and the origin and the home volume get their new identities in the first checkpoint. Snapshots are left out, and the command says so |
| How it fills a plain disk's volume | Write it directly and adopt it; or log the blocks and use the store's write-back | Write-back. It writes twice, but the disk has its fingerprints at once, and both layouts share the code |
| A clone's image | Trust it; hash all of it; or walk its index | The index, so that a bad block costs only itself. If the index is lost, the image is hashed whole and compared with the digest |
| A folder that is in use | Pin a position through the owner; or read, and look again | Look again, which needs no host. An error counts only if the folder's end has not moved. Blocks without fingerprints are read twice. After four readings the command gives up |
| The output file | A temporary name; or none | None (`O_TMPFILE`), so a kill leaves nothing. NFS lacks that, and gets a hidden name. Either way the last step fails if the name is taken |
| Damage | One switch; or two | Two. `--skip-bad-blocks` and `--allow-older` give up different things, and both are off because the guide deletes a disk once a trial restore has succeeded |

S10 alone would take an old head beside newer files for the truth, as a backup has them that copied `head` first. Only an epoch that was the head's writes
batches, so a file of a later epoch proves that the head is old. `store::latest_epoch` looks for one.

What nothing can notice: a folder that is old as a whole, and a volume that was copied later than its folder while part of it had no fingerprints.

## The sweep

`end_to_end/stored/sweep.rs` garbles, zeroes, sets back and cuts each block of each file of a disk that real hosts have written, and removes, misnames and sets back each file.
That includes the head, the volume, the image, its index and the manifests. A sample of 28 harms is played under a connected guest, and 28 more across a power cut and a reopen.

One run played 1,343 harms on four disks. `export` refused 503 and gave the right disk for all others. `check` failed for those 503, and for 395 more that had cost nothing yet.
The rest hit bytes that nothing needs. The four sweeps took 19 to 27 s each, side by side on a busy machine.

The sweep found no wrong data. It found the last of these gaps, and the older, hand-picked tests found the others:

| Found | Cause | Fix |
|---|---|---|
| With 12 MiB free, a plain disk stopped logging for good. A drained one kept up to 64 MiB of segments | No job may drop the segment that batches go to. And a failed batch kept its place in the pacer, so upkeep got no turn | A plain disk's checkpoint, and cleaning on a full array, begin a new segment once the open one has 1 MiB. A failed batch gives its place up |
| A drain succeeded on a volume that had gone back | With nothing to write, nothing was read | A drain reads its position and a block of the last write-back |
| Reads failed on a bad block, and `status` said nothing | Only failed requests to the array were reported | A failed read shows for ten minutes |
| The damaged last block of a disk that ends inside it could never be written again | Every write of it is partial, and needed its old content | A write up to the disk's end does without |
