# shellcheck shell=bash
# Sourced after lab.sh, by the scripts about the operator's tools.
# step PAGE WORDS: the manual's first commands after these words, for the lab's first host
step() { awk -v words="$2" 'index($0, words) { found = 1 } found && /^```$/ { exit } inside; found && /^```sh/ { inside = 1 }' "${BLOCKPOOL_SRC:?}/docs/$1" | sed "s|/run/blockpool/nbd.sock|$L/sockets/host-0.sock|"; }
full_backup() { step snapshots.md '**A full backup' | PATH=$BIN:$PATH bash; }
# incremental_backup OLD NEW
incremental_backup() { step snapshots.md '**An incremental backup**' | sed "s/^old=.*/old=$1 new=$2/" | PATH=$BIN:$PATH bash; }
# noise FILE BYTES SEED: bytes that don't compress
noise() { /usr/bin/python3 -c 'import random,sys; open(sys.argv[1],"wb").write(random.Random(int(sys.argv[3])).randbytes(int(sys.argv[2])))' "$@"; }
# blocks_apart FILE FILE: how many blocks of 4 KiB differ
blocks_apart() { /usr/bin/python3 -c 'import sys
a, b = (open(name, "rb") for name in sys.argv[1:])
print(sum(x != y for x, y in iter(lambda: (a.read(4096), b.read(4096)), (b"", b""))))' "$@"; }

# A site of version 0.2.0. `install FOLDER` gives its hosts that folder's program from their next start on.
install() { mkdir -p "$W/programs"; ln -sfn "$BIN/blockpool-lab" "$W/programs/blockpool-lab"; ln -sfn "$1/blockpool" "$W/programs/blockpool"; }
old_up() { install "${BLOCKPOOL_OLD:?}"; up --programs "$W/programs" "$@"; }
old() { timeout 90 "$BLOCKPOOL_OLD/blockpool" "$@"; }
# old_io DISK COMMAND...
old_io() { local c a=(); for c in "${@:2}"; do a+=(-c "$c"); done; timeout 90 qemu-io -f raw "${a[@]}" "$(uri 0 "$1")" >/dev/null; }
is_old_clean() { old drain && old disk list --json | jq -e 'all(.state == "clean")' >/dev/null; }
stop_hosts() { local h; for h in $(hosts); do is_ended "$h" || kill "$(pid "$h")"; done; for h in $(hosts); do await 60 is_ended "$h" || exit 2; done; }
# Steps 1 and 2 of docs/upgrading.md
drain_and_stop() { await 60 is_old_clean || exit 2; stop_hosts; install "$BIN"; }
