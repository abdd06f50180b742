# A refused `image delete` gave back the name of an image that was being deleted

**How it showed.** `image delete --ignore-overlays` is held up before it retires the manifest. A plain `image delete` takes its claim, finds the overlay, and gives the name back. A linked clone is made and written.
The first command goes on and removes the volume. The image is still listed, and the clone has lost all that it had not written. Found by a tester of [the fix that caused it](killed-delete-misses-overlay.md).

**Promise.** P15 and P50.

**Cause.** `give_back_if_overlaid` takes a manifest for proof that the removal has not begun. But a run that has passed `ensure_held` in `Claims::clear` can't be stopped any more.
By reading, no pause is needed to get a listed image without a volume: the first run may finish during the second's search.

**Fix.** The claim says whether it is revocable. A run ends that in etcd before it removes anything, and only a revocable claim is given back.

**Cost.** One more write to etcd for each removal of an image, and one more field in a claim, which earlier versions ignore.

**Test.** `regressions/names/refused-delete-revives-lost-image`.
