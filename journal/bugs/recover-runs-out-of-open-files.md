# recover-runs-out-of-open-files

**Found by** a model, as the tester `admin`. With 1,100 used disks and a shell's usual limit of 1,024 open files, `recover` failed every time.

**Cause.** The array kept up to 1,024 files of folders open, whatever the limit. Only the daemon raises that.

**Fix.** It keeps at most a quarter of the limit open.

**Test.** The script recover-runs-out-of-open-files.

**Cost.** A command opens some files again. Not measured. The daemon's limit is high enough to keep 1,024.
