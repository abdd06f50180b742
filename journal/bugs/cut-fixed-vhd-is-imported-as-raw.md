# cut-fixed-vhd-is-imported-as-raw

**Found by** a model, as the tester `admin`. A fixed VHD whose download had ended early became a short image, with no remark.

**Cause.** Only its last sector marks a fixed VHD. Without that it passed for a raw disk.

**Fix.** A file that is named `.vhd` and has no VHD's header or end is refused, also inside a compressed file. Through a pipe or under another name it can't be told from a raw disk.

**Test.** The script cut-fixed-vhd-is-imported-as-raw.

**Cost.** A raw disk that is named `.vhd` needs `--as-is`.
