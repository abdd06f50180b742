# odd-metadata-stops-other-vm

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** The hook keeps a VM with no blockpool disk from starting, if its `<metadata>` has an undeclared prefix, which libvirt itself accepts.

**Cause.** The hook's parser is stricter about namespaces than libvirt's.

**Fix.** Other programs' metadata is blanked before the XML is parsed.

**Test.** `libvirt_hook::other_programs_metadata_need_not_declare_its_prefixes`. The script of this name needs real libvirt.

**Cost.** None known.
