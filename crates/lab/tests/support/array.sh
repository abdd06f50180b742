# shellcheck shell=bash
# Helpers for scenes about disks' folders. Source it after lab.sh.
signal_hosts() { local h; for h in $(hosts); do kill "-$1" "$(pid "$h")"; done; }
stop_hosts() { local h; signal_hosts TERM; for h in $(hosts); do await 90 is_ended "$h" || exit 2; done; }
# at_one_instant COMMAND...: with all hosts paused, as a snapshot of the array sees them
at_one_instant() { local h status; signal_hosts STOP; for h in $(hosts); do await 10 is_stopped "$(pid "$h")"; done; "$@"; status=$?; signal_hosts CONT; return $status; }
# lay FROM FOLDER: the folder then has exactly the copy's files
lay() { find "${2:?}" -type f -delete && cp -aT "$1" "$2" || exit 2; }
head_of() { ls "$1/head"; }
epoch_of() { echo $((10#$(head_of "$1" | cut -d- -f2))); }
has_spare() { compgen -G "$1/????????????????????????f[89a-f]*.header" >/dev/null; }
has_rescue() { compgen -G "$1/????????????????????????f[0-7]*.header" >/dev/null; }
# exported_byte DISK LENGTH: 1 or 2, if an export begins with so many of that
exported_byte() { local byte; folder_has "$1" 0 "$2" 2; for byte in 1 2; do [ "$(differing "$W/exported" 0 "$2" $byte)" != 0 ] || { echo $byte; return; }; done; return 1; }
# sample NAME BYTES: random bytes in $W/NAME, which the store keeps as they are
sample() { random_disk "$2" >"$W/$1"; }
# holding NAME [FOLDER]: lists the files of the array that have the sample's first block
holding() { /usr/bin/python3 -c 'import pathlib,sys
block = open(sys.argv[1], "rb").read(4096)
def has(path):
    try: return block in path.read_bytes()
    except OSError: return False
found = sorted(str(path) for path in pathlib.Path(sys.argv[2]).rglob("*") if path.is_file() and has(path))
print(*found, sep="\n"); sys.exit(not found)' "$W/$1" "${2:-$V/_blockpool-disks}"; }
is_stored() { holding "$@" >/dev/null; }
# reads HOST DISK NAME [OFFSET]: says `right`, `wrong` or `unreadable` of the sample there
reads() { timeout "${T:-15}" /usr/bin/python3 -c 'import nbd,sys
want = open(sys.argv[2], "rb").read(); disk = nbd.NBD(); disk.connect_uri(sys.argv[1])
print("right" if disk.pread(len(want), int(sys.argv[3])) == want else "wrong")' "$(uri "$1" "$2")" "$W/$3" "${4:-0}" 2>/dev/null || echo unreadable; }
reads_right() { [ "$(reads "$@")" = right ]; }
# exports DISK NAME: the array alone gives the sample at the disk's start
exports() { rm -f "$W/exported"; bp disk export "$1" "$W/exported" --from "$V" &>/dev/null && cmp -s -n "$(stat -c %s "$W/$2")" "$W/exported" "$W/$2"; }
# is_at_rest FOLDER: nothing in it changes for two seconds
is_at_rest() { local before; before=$(ls -lR --full-time "$1" 2>&1); sleep 2; [ "$before" = "$(ls -lR --full-time "$1" 2>&1)" ]; }
