# lzma-and-old-tar-are-imported-as-raw

**Found** by a model, as a tester. `image import` succeeds for `desktop.img.lzma`, and for a `desktop.tar` in the v7 format. The image holds the packed bytes.

That breaks P123: archives are refused.

**Cause.** The library knows neither, and `may_be_raw` takes all that it doesn't know, whatever its name says and although its size is not whole sectors.

**Fix.** Neither has a magic number, so a file that looks raw is refused if its name says tar or LZMA. Through a pipe or under another name it still passes.

**Cost.** A raw disk with such a name needs `--as-is`.

**Test.** The script of this name, which failed before.
