# A restore gives an image's name to other content

**How it showed.** A clone is restored with `--reuse-name`, as the guide says. Its image is gone, and that name has since stood for other content. The image is restored under it, and an overlay elsewhere reads the wrong base. Found by a tester of the operator's tools.

**Promise.** R33, P20.

**Cause.** The option is passed on to the import of the image.

**Fix.** `--reuse-name` never waives the check of the image's plain name. The image then comes back as `NAME.IDENTITY`.

**Cost.** The image may be copied twice.

**Test.** `regressions/stored/restore-reuses-image-name`.
