# errand-sticks-on-second-hung-mount

**Found** by a model, as a tester. The mounts of an owner and of some bystanders hang, and its peer has an idle array. The peer makes no spare copy, and the VM can't be migrated. This breaks P35 and P98.

**Cause.** `send_errand` picks one healthy host by chance, and `ask_patiently` waits for as long as that says that it is working. One whose own mount hangs says so for ever. So `test_path` never finds the path lost, and no other helper is tried.

**Open,** and untried. The script of this name shows it. An errand that gets no answer for some seconds should go to another host too.
