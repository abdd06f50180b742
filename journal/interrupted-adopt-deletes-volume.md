# The guide's way to give an adoption up deleted the volume

**How it showed.** An adoption was killed just after its last step. The operator gave it up with `disk delete`, as the guide said, and lost the volume.

**Cause.** A delete keeps the volume of a half-adopted name, but the operator can't tell that from a finished adoption.

**Fix.** The guide advises `disk release`, which keeps the volume in both cases.

**Test.** `guide::running_vms::an_adoption_that_is_given_up_keeps_its_volume_even_if_it_had_finished`, which reads the command from the page.

**Cost.** None. Only the guide has changed.

**What is left.** `disk delete` of an adopted disk deletes its volume, as it is meant to.
