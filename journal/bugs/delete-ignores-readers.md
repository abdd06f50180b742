# delete-ignores-readers

**Found by** a model that compared the manual with the program. A disk that a backup read by its plain name was deleted, and the backup got an I/O error. P51 promises a refusal.

**Cause.** A delete asks only the hosts of a disk's attachments. A reader has none, and may be on any host.

**Fix.** A delete asks every member for its readers, once for all its disks, and names the process in its refusal. `--force` goes ahead, as does Proxmox's free.
A silent host is no obstacle, or one failed host would stop every delete. Its readers get errors.

**Test.** The script delete-ignores-readers.

**Cost.** One question to each host, and up to 5 s while a member is silent. A script that deletes disks under their readers needs `--force`.
