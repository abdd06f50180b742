# revert-resets-redefined-desktop

**Found** by a model, as tester guests. A running desktop is defined anew from its live XML. A revert to its next snapshot then resets its disk.

**Cause.** A revert is known by a stamp that the definition lacks, and this definition had it.

**Fix.** The watcher removes the stamp from the definition. Giving the VM a new one would have spoilt a `virsh save --xml` with the same XML.

**Test.** The script of this name, and `a_definition_that_is_made_from_live_xml_loses_its_stamp`.

**Cost.** One call to libvirt for each such definition. One that is made while the VM is saved keeps its stamp until the VM runs.
