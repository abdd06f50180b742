# advised-import-keeps-compression

**Found** by a model, as a tester. The import of a compressed raw disk that begins like another format is refused, with the advice to add `--as-is`. That succeeds with no remark, and makes an image of the compressed bytes.

That breaks P122, and the advice is false.

**Cause.** The refusals that come after decompression advise the same option as those before it, and `--as-is` switches decompression off too.

**Fix.** A refusal after decompression says to decompress the file first. The option keeps its meaning, which the preview's manual gives.

**Cost.** Such a disk takes two commands, or a pipe.

**Test.** The script of this name.
