# recover-calls-half-import-an-image

**Found** by a model, as a tester. An import is interrupted, and etcd is lost. `recover` warns that "no manifest names the image", and recovery.md says to adopt such an image with `--volume-only`.
That succeeds with no word, and the image has zeros wherever the import hadn't come.

That breaks P50. It came with the fix of [image-without-manifest-vanishes](image-without-manifest-vanishes.md).

**Cause.** `note_images_without_manifests` takes any volume with an index file for an image, but an import makes that file first. It doesn't ask `unfilled_identity`. And `--volume-only` skips the adoption's own check for an incomplete copy, though a whole image without a manifest doesn't need the option.

**Fix.** `recover` no longer calls a volume an image while it is marked as unfilled.

**Test.** The script of this name. With `CONTROL=1` a whole image is still named.

**Cost.** Each image without a manifest costs a look at every volume.

The first form of the fix looked at every volume anew for each such index, one at a time. After many interrupted imports `recover` then missed the limit of `interrupted_commands`. It now looks at each once, side by side.
