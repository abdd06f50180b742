# A guest's header steered an import

**Found by** a model, as the tester `caveats`.

**How it showed.** An exported disk that began with a small qcow2 was imported as that qcow2's content.

**Cause.** The first block alone chose the format.

**Fix.** A file named `.raw` is never converted. Any other must have no data beyond its format's end, unless its suffix names that format. Demanding the suffix always was rejected, since cloud images are named `.img`, and pipes have no name. So a disk with no such name, which holds one container and only zeros besides, is still converted. No data is left out then.

**Test.** The script [guests-header-steers-import](../../crates/lab/tests/regressions/proofs/guests-header-steers-import), and `unpacking::a_guests_header_hides_none_of_a_raw_disk`.

**Cost.** A qcow2 that is named `.raw` must be renamed.
