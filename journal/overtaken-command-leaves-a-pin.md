# A command that had been overtaken kept a deleted disk's space for good

**How it showed.** CI found it. `torture --backend mount --seconds 45 --seed 7` ended, once in many runs, with a file in `.blockpool/volumes` that had no other name and no bin.
It held all of a disk that had been released, adopted, written and deleted. No data was lost.

**Cause.** A command pinned its file whenever it got round to it. If another had taken its claim and cleared it meanwhile, only the late command knew of the pin. It removed that unless it was killed or the array failed just then.
The run's logs don't name the command. Their times fit an adoption that was paused, overtaken, and woken just before the mount vanished, and the script shows that such an adoption leaves such a file.
A new volume, its redo log and a release's draft could stay behind in the same way.

**Fix.** A command first makes the identity's bin, and then checks that it still holds its claim, or for a draft that the record is unchanged. So whoever overtakes it finds the bin, and removes that.
The pin is made in the bin and renamed out of it, so it can't appear later. A release now removes the bin before the pin, and a delete looks for the pin once more when the bin has gone.

**Cost.** One more read from etcd and one more rename for each file that these commands make. An overtaken command that is killed can leave an empty folder.

**Test.** `regressions/names/overtaken-command-leaves-a-pin`, which leaves four files without the fix.
