# A compressed qcow2 that was cut short was imported

**Found by** a model, as the tester `tools`.

**How it showed.** The image's last blocks held bytes that nobody wrote.

**Cause.** qemu-img gives no place for a compressed cluster, and reads missing bytes as zeros. Deflate has no checksum.

**Fix.** blockpool reads the tables, and unpacks each cluster that reaches beyond the file's end from the bytes that are there. Comparing lengths would not do: they are rounded up to sectors, and older files are not padded.

**Test.** The script [cut-compressed-qcow2-is-imported](../../crates/lab/tests/regressions/proofs/cut-compressed-qcow2-is-imported), and `unpacking::a_compressed_qcow2_that_lacks_a_few_bytes_is_refused`.

**Cost.** The tables are read once more. Not measured.
