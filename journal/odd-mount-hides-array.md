# An unrelated mount hid the array

**How it showed.** With a USB stick mounted under a Latin-1 label, a host took the array for unreachable.

**Cause.** The check for `soft` parsed the whole mount table as UTF-8.

**Fix.** `MountTable` reads it as bytes, and skips a line that it can't parse.

**Test.** `mounts::a_mount_whose_path_is_not_utf_8_does_not_hide_the_array`.

**Cost.** None.
