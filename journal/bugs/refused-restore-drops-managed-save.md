# refused-restore-drops-managed-save

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** When the hook fails libvirt's `restore` call, here for a typing mistake in blockpool.toml, libvirt deletes the managed save and reports
success. The memory is lost.

**Cause.** The hook failed the `restore` call, upon which libvirt deletes a managed save.

**Fix.** `restore` always succeeds and marks the XML, even with no configuration. `prepare` refuses in its place.

**Test.** `libvirt_hook::saves::the_restore_call_never_fails_and_prepare_refuses_in_its_place`. The script of this name needs real libvirt.

**Cost.** None known.
