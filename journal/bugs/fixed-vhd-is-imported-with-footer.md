# A fixed VHD was imported with its footer

**Found by** a model, as the tester `tools`.

**How it showed.** The image was one sector too long.

**Cause.** Only a file's first block was looked at, and a fixed VHD has its header at the end.

**Fix.** A last sector that is the footer for just the bytes before it is dropped by an import, and refused by an adoption.

**Test.** The script [fixed-vhd-is-imported-with-footer](../../crates/lab/tests/regressions/proofs/fixed-vhd-is-imported-with-footer).

**Cost.** A fixed VHD now goes through a temporary file.
