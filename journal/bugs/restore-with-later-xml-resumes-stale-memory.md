# restore-with-later-xml-resumes-stale-memory

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** An old save file is restored with `--xml` and the VM's latest `virsh dumpxml`. The hook accepts it, and the old memory overwrites what the VM
has flushed since.

**Cause.** The hook sees only the XML that replaces the file's.

**Fix.** `restore` finds the save file among libvirt's open files, and goes by the stamp in its header. If it finds none, it goes by the XML.

**Test.** `libvirt_hook::saves::a_restore_goes_by_the_stamp_of_its_file_whatever_xml_it_is_given`. The script of this name needs real libvirt.

**Cost.** It depends on the header of libvirt's save files. The time is not measured.
