# delete-ignores-readers

**Found by** a model that compared the manual with the program. A disk that a backup read by its plain name was deleted, and the backup got an I/O error. P51 promises a refusal.

**Cause.** A delete asks only the hosts of a disk's attachments. A reader has none, and may be on any host.

**Open,** and untried. The script delete-ignores-readers shows it. `image delete` asks every host, but refuses while any one is silent, which is too much for a disk.
