# packed-files-still-pass-for-raw

**Found** by a model, as a tester. `image import` takes an LZMA file from a pipe for a raw disk, and so an old tar file that is named `.tbz2`, `.tbz`, `.tzst` or `.ova`, and a file of `lz4 -l`. The image holds the packed bytes. `disk adopt` takes an old tar file too.

That breaks P123. It is what [lzma-and-old-tar-are-imported-as-raw](lzma-and-old-tar-are-imported-as-raw.md) has left.

**Cause.** `ensure_name_allows_raw` goes by five suffixes, and a pipe has none. An old tar header has a checksum that would tell it. An LZMA file begins with 5d 00 00, and is seldom whole sectors.

**Fix.** The three are now told by their content: an old tar file by its header's checksum, `lz4 -l` by its magic number, and LZMA by the header that `xz` and `lzma` write. An LZMA file with other settings or a stated length is still told only by its name.

**Test.** The script of this name.

**Cost.** A raw disk that begins just like one of them needs `--as-is`.
