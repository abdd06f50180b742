# A guest's header steered the operator's qemu-img

**How it showed.** A guest wrote a qcow2 header into its raw disk. `disk adopt` then advised `qemu-img convert`, which copied the host's private key into that disk. `image delete` advised `qemu-img rebase`, which copied another tenant's disk.

**Cause.** The messages took a first block for the operator's own, and advised tools that open whatever it names.

**Fix.** No such refusal names a tool any more (R33). That includes the advice to unpack a compressed file, which would have replaced the volume, and to delete the overlays. A warning beside the command was rejected, since the command would still be pasted.

**Test.** `formats::a_header_that_a_guest_has_written_…`, and `files_that_are_not_raw_are_refused_and_no_tool_is_advised_…`, which replaces the test that demanded the advice.

**Cost.** The operator looks the conversion up in the guide.

**What is left.** A guest's header still makes `image delete` ask for `--ignore-overlays`, and `disk adopt` for `--as-is`.
