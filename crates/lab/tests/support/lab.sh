# Sourced by each script: a lab in a temporary folder, and guests. KEEP=1 keeps the folder.
set -u
BIN=${BLOCKPOOL_BIN:?set BLOCKPOOL_BIN to the folder of blockpool and blockpool-lab}
W=$(mktemp -d "${TMPDIR:-/tmp}/bp.XXXXXX"); L=$W/lab; V=$L/volumes
export BLOCKPOOL_CONFIG=$L/blockpool.toml PATH=$PATH:/usr/sbin:/sbin
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) M=$((1 << 20))
guests=() NS=
: "${BLOCKPOOL_SRC:=$(realpath "$HERE/../../../..")}"

# kill_own PID...: those that are still this script's children. Pids come round within a minute, and may then be another lab's.
kill_own() { local p; for p; do ! grep -qsx "PPid:.$$" "/proc/$p/status" || kill -9 "$p" 2>/dev/null; done; }
extra_cleanup() { :; }
finish() {
  [ -z "${LAST_WORDS:-}" ] || tail -vn 20 "$L"/logs/host-*.log >>"$LAST_WORDS" 2>&1
  kill_own "${guests[@]}"
  extra_cleanup
  "$BIN/blockpool-lab" down "$L" >/dev/null 2>&1
  [ -n "${KEEP:-}" ] || rm -rf "$W"
}
trap finish EXIT
# For a test's report, the file $LAST_WORDS gets the line at which the script has given up, and the end of each host's log.
exit() {
  local status=${1:-$?}
  [ -z "${LAST_WORDS:-}" ] || echo "exit $status after $SECONDS s in line ${BASH_LINENO[-2]}, by way of ${FUNCNAME[*]:1}" >>"$LAST_WORDS"
  builtin exit "$status"
}

up() {
  "$BIN/blockpool-lab" up "$L" --backend "${BACKEND:-files}" "$@" >/dev/null || exit 2; keep_ports
  # In a lab with namespaces, the operator's machine is the hub.
  [[ " $* " != *' --namespaces '* ]] || NS=/run/netns/$(grep -o 'blockpool-lab-[0-9a-f]*-[0-9]*' "$L/lab.json")
}
# A lab's claim on its ports ends with its last process, and some scripts kill them all. So the script joins it (see ports.rs).
keep_ports() {
  local lock; exec {lock}</tmp/blockpool-lab.ports
  grep -oE '127\.0\.0\.1:[0-9]+' "$L/lab.json" | cut -d: -f2 | /usr/bin/python3 -c 'import fcntl,struct,sys
for port in sys.stdin: fcntl.fcntl(int(sys.argv[1]), fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, int(port), 1, 0))' $lock
}
bp() { ${NS:+nsenter "--net=$NS-hub"} "$BIN/blockpool" "$@"; }
lab() { "$BIN/blockpool-lab" "$1" "$L" "${@:2}" >/dev/null; }
# within SECONDS COMMAND...: a command of blockpool's with a time limit
within() { timeout "$1" ${NS:+nsenter "--net=$NS-hub"} "$BIN/blockpool" "${@:2}"; }
# await SECONDS COMMAND...: until it succeeds
await() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.2; done; }
# field DISK NAME: of the list of disks
field() { bp disk list --json | /usr/bin/python3 -c 'import json,sys; print(*[d[sys.argv[2]] for d in json.load(sys.stdin) if d["name"]==sys.argv[1]])' "$@"; }
has() { [ "$(field "$1" "$2")" = "$3" ]; }
pid() { grep -o '"pid": [0-9]*' "$L/run/$1.json" | cut -d' ' -f2; }
# uri HOST EXPORT: a disk's plain name is read-only, and `attach` prints the export to write to.
# random_disk SIZE: random bytes, but for the first four, which could by chance be a compressor's magic number
random_disk() { { printf disk; head -c "$1" /dev/urandom 2>/dev/null; } | head -c "$1"; }
uri() { echo "nbd+unix:///$2?socket=$L/sockets/host-$1.sock"; }
disks() { bp disk list --json | /usr/bin/python3 -c "import json,sys
for d in json.load(sys.stdin): print(d['name'], d['state'], d['owner'], ','.join(d['peers']), 'short=%s' % d['short_of_copies'])"; }
hosts() { ls "$L/config" | sed -n 's/\.toml$//p'; }
# The main thread may end while others still hold the process's sockets and locks.
is_gone() { ! grep -qs '^State:.[RSDT]' "/proc/$1"/task/*/status; }
is_stopped() { grep -qs '^State:.T' "/proc/$1/status"; }
is_ended() {
  local process started; process=/proc/$(pid "$1")
  # On a busy machine another process soon has that pid, but it has another start time.
  started=$(sed 's/.*) //' "$process/stat" 2>/dev/null | cut -d' ' -f20)
  ! { grep -qsw "\"started_ticks\": ${started:-none}" "$L/run/$1.json" && grep -qs '^State:.[RSD]' "$process"/task/*/status; }
}

# The VM manager. It keeps each disk's tokens in $W/DISK.current and $W/DISK.incoming.

# attach HOST DISK OPTION...: as for a VM's start, or with --incoming for a migration's destination. Prints DISK@TOKEN.
attach() {
  local said slot=current force=--force
  [[ " $* " != *' --incoming '* ]] || slot=incoming force=
  said=$(within "${T:-90}" disk attach "$2" --host "host-$1" --json $force "${@:3}") && [[ $said =~ \"token\":\ *\"([0-9a-f]{16})\" ]] || return
  echo "${BASH_REMATCH[1]}" >"$W/$2.$slot"; echo "$2@${BASH_REMATCH[1]}"
}
# current DISK: the export of its running VM
current() { echo "$1@$(<"$W/$1.current")"; }
# detach DISK [incoming]: after its VM has been stopped
detach() { within 90 disk detach "$1" "$(<"$W/$1.${2:-current}")" >/dev/null; }
# hand_over DISK: ends a migration. As with a real manager, the destination doesn't wait for the command, but its writes do.
hand_over() {
  local source; source=$(<"$W/$1.current") && mv "$W/$1.incoming" "$W/$1.current" || exit 2
  ${NS:+nsenter "--net=$NS-hub"} "$BIN/blockpool" disk handover "$1" "$source" >/dev/null & guests+=($!); disown
}
# A scene in Python calls these through `bash -c`.
export -f attach hand_over within; export BIN W NS
# tool HOST DISK COMMAND...: with the disk attached for as long as it runs. {} stands for the URI.
tool() { within "${T:-20}" disk run "$2" --host "host-$1" --force -- "${@:3}"; }

# Guests. Killing one runs no command, as when its manager is late or has gone with its host.

# io HOST DISK COMMAND...: a tool. With RO=1 it needs no attachment, and DISK@TOKEN shares one.
io() {
  local h=$1 d=$2 a=(); shift 2; for c; do a+=(-c "$c"); done
  if [[ -n ${RO:-} || $d = *@* ]]; then timeout "${T:-20}" qemu-io ${RO:+-r} -f raw "${a[@]}" "$(uri "$h" "$d")"
  else tool "$h" "$d" qemu-io -f raw "${a[@]}" {}; fi
}
# guest HOST DISK: starts a VM that writes 4 KiB of sevens, and stays connected.
guest() {
  local name; name=$(attach "$1" "$2") || exit 2
  qemu-io -f raw -c "write -P 7 0 4k" -c 'sleep 600000' "$(uri "$1" "$name")" >/dev/null 2>&1 & guests+=($!); disown
}
# vm HOST DISK COMMAND...: starts a VM that runs the commands, flushes, and stays connected.
vm() {
  local h=$1 d a=() out; d=$(attach "$1" "$2") || exit 2; shift 2; for c; do a+=(-c "$c"); done; out=$(mktemp "$W/vm.XXXX")
  stdbuf -oL qemu-io -f raw "${a[@]}" -c flush -c length -c 'sleep 600000' "$(uri "$h" "$d")" >"$out" 2>&1 & guests+=($!); disown
  for _ in $(seq 300); do grep -qE '^[0-9.]+ [KMGT]iB$' "$out" && return; sleep 0.1; done; exit 2
}
stop_vms() { kill_own "${guests[@]}"; guests=(); sleep 0.5; }
# seen HOST DISK OFFSET LENGTH BYTE: how many bytes that a guest reads there are not BYTE
seen() { timeout 30 nbdcopy "$(uri "$1" "$2")" "$W/seen" && differing "$W/seen" "$3" "$4" "$5" || echo unreadable; }

# connect GUEST HOST DISK OPTION...: attaches with these options, and starts a VM that stays connected.
# `ask GUEST COMMAND` prints its answer, or `hung`; `must` demands `ok`. See guest.py.
connect() { local name; name=$(attach "${@:2}") || exit 2; connect_to "$1" "$2" "$name"; }
# connect_to GUEST HOST EXPORT: the same with no command, for a reader or with a token that exists.
declare -A to_guest from_guest guest_pid
connect_to() {
  local in out; rm -f "$W/$1".{in,out}; mkfifo "$W/$1".{in,out}; exec {in}<>"$W/$1.in" {out}<>"$W/$1.out"
  /usr/bin/python3 "$HERE/guest.py" "$(uri "$2" "$3")" <"$W/$1.in" >"$W/$1.out" 2>/dev/null & guests+=($!); guest_pid[$1]=$!; disown
  to_guest[$1]=$in from_guest[$1]=$out; [ "$(answer "$1")" = ok ] || exit 2
}
tell() { echo "${*:2}" >&"${to_guest[$1]}"; }
answer() { local line; read -r -t "${T:-20}" line <&"${from_guest[$1]}" && echo "$line" || echo hung; }
ask() { tell "$@"; answer "$1"; }
must() { [ "$(ask "$@")" = ok ] || { echo "the guest can't ${*:2}"; exit 2; }; }
hang_up() { kill_own "${guest_pid[$1]}"; sleep 0.2; }

# Files

# differing FILE OFFSET LENGTH BYTE: how many bytes there are not BYTE
differing() { /usr/bin/python3 -c 'import sys; f=open(sys.argv[1],"rb"); o,n,b=map(lambda x:int(x,0),sys.argv[2:]); f.seek(o); print(n-f.read(n).count(b))' "$@"; }
fill() { /usr/bin/python3 -c 'import sys; open(sys.argv[1],"wb").write(bytes([int(sys.argv[3],0)])*int(sys.argv[2],0))' "$@"; }
# flip FILE OFFSET: one bit
flip() { /usr/bin/python3 -c 'import sys; f=open(sys.argv[1],"r+b"); o=int(sys.argv[2]); f.seek(o); b=f.read(1)[0]; f.seek(o); f.write(bytes([b^1]))' "$@"; }
# snapshot FOLDER: of an array that nothing is writing just now.
snapshot() { mkdir "$1" && await 30 cp -rL --sparse=always "$V"/* "$1" || exit 2; }
# put_back SNAPSHOT NAME...: overwrites these files of the array in place, as a NAS does when it reverts to a snapshot
put_back() { local f; for f in "${@:2}"; do cp --sparse=always "$1/$f" "$V/$f" || exit 2; done; }
# keep_folder DISK COPY, set_folder DISK COPY: copies a disk's folder, and puts such a copy in its place
keep_folder() { local folder; folder=$V/$(field "$1" folder); await 30 cp -aT "$folder" "$W/$1.$2" 2>/dev/null || exit 2; }
set_folder() { local folder; folder=$(field "$1" folder); find "$V/${folder:?}" -type f -delete; cp -aT "$W/$1.$2" "$V/$folder" || exit 2; }
# damage_code NAME...: the code for the damage that a reopen shows and refuses to give up
damage_code() { within 90 disk reopen "$@" --accept-data-loss 2>&1 | tee -a "$W/shown" | grep -oP -- '--accept-damage \K\w+'; }
# new_files NAME COMMAND...: runs a command of blockpool's, and lists the files that it adds to the array in $W/NAME.files
new_files() { ls -d "$V"/* >"$W/before"; bp "${@:2}" || exit 2; ls -d "$V"/* | grep -vxFf "$W/before" >"$W/$1.files"; }
# drop_digest NAME...: from the manifests in these lists
drop_digest() { local n; for n; do /usr/bin/python3 "$HERE/drop_digest.py" $(grep _manifest "$W/$n.files") || exit 2; done; }
# shim NAME <SOURCE: builds a library for LD_PRELOAD
shim() { cc -shared -fPIC -D_GNU_SOURCE -o "$W/$1.so" -x c - || exit 2; }

# Faults

power_cut() {
  local h; for h in $(hosts); do kill -STOP "$(pid $h)"; done
  for h in $(hosts); do "$BIN/blockpool-lab" power-off "$L" $h >/dev/null || exit 2; done; stop_vms
}
# move_array_to_ext4: of a lab whose hosts are idle. Its folder becomes a small file system, which `fill_ext4` fills for real.
move_array_to_ext4() {
  power_cut; mv "$V" "$W/former" && mkdir "$V" && mkfs.ext4 -q -m 0 -b 4096 "$W/ext4" 96M >/dev/null && mount -o loop "$W/ext4" "$V" || exit 2
  extra_cleanup() { umount -l "$V"; }
  cp -a "$W/former/." "$V" || exit 2; start_hosts
}
fill_ext4() { local step; for step in 1M 4k 4k; do dd if=/dev/zero of="$V/.filler" bs=$step oflag=append,direct conv=notrunc 2>/dev/null; sync -f "$V"; done; }
# is_sent_to HOST BYTES: so much waits unread in one connection of that daemon, which is paused
is_sent_to() { /usr/bin/python3 -c 'import glob,os,sys
own = {os.readlink(fd) for fd in glob.glob(f"/proc/{sys.argv[1]}/fd/*")}
rows = [line.split() for line in open(f"/proc/{sys.argv[1]}/net/tcp")][1:]
sys.exit(not any(f"socket:[{row[9]}]" in own and int(row[4][9:], 16) >= int(sys.argv[2]) for row in rows))' "$(pid "$1")" "$2"; }
# reopen_damaged NAME|--all: gives up whatever damage the command shows
reopen_damaged() {
  local said; said=$(within 90 disk reopen "$@" --accept-data-loss 2>&1) && { echo "$said"; return; }
  [[ $said =~ --accept-damage\ ([0-9a-f]+) ]] || { echo "$said" >&2; return 1; }
  within 90 disk reopen "$@" --accept-data-loss --accept-damage "${BASH_REMATCH[1]}"
}
# waits_for_reopen GUEST DISK: the guest's request hangs for no other reason. The disk is listed as waiting, and a reopen brings an answer.
waits_for_reopen() {
  await 60 has "$2" state waiting || { echo "a request hangs, but $2 is not listed as waiting"; return 1; }
  [[ $(T=1 answer "$1") =~ ^(hung|error)$ ]] || { echo "$2 is served although it waits"; return 1; }
  [ "${BASH_REMATCH[1]}" = hung ] || return 0
  within 90 disk reopen "$2" --accept-data-loss || return 1
  [ "$(T=60 answer "$1")" != hung ] || { echo "a request still hangs after the reopen"; return 1; }
}
start_hosts() { local h; for h in $(hosts); do "$BIN/blockpool-lab" restart "$L" $h --kill >/dev/null || exit 2; done; }
etcd_ctl() {
  local t=$L/tls/operator
  etcdctl --endpoints "$(grep -o 'https://[0-9.:]*' "$BLOCKPOOL_CONFIG" | head -1)" --cacert $t/ca.pem --cert $t/cert.pem --key $t/key.pem "$@"
}
empty_etcd() { etcd_ctl del --prefix /blockpool/ >/dev/null || exit 2; }
kill_etcd() { kill -9 "$(pid etcd-0)"; }
# hide_etcds_age ARRAY: as if it had been too full to note how far etcd has come. An old copy of etcd then passes.
hide_etcds_age() { find "$1" -path '*.generations/*' -type f -delete || exit 2; }
# "Empty etcd" in docs/recovery.md
new_etcd() { sleep 0.3; rm -rf "$L/etcd/etcd-0"; lab restart etcd-0 --kill || exit 2; }
# folder_has DISK OFFSET LENGTH BYTE: as read from the array alone
folder_has() { rm -f "$W/exported"; bp disk export "$1" "$W/exported" --from "$V" &>/dev/null && [ "$(differing "$W/exported" "${@:2}")" = 0 ]; }
# log_shim NAME: builds $W/NAME.so. While $W/NAME.hold exists, its daemon's writes to disks' folders wait, and make $W/NAME.held.
# While $W/NAME.full exists, they fail. While $W/NAME.unlogged exists, all fail but those to rescue files, whose numbers begin with f.
log_shim() { shim "$1" <<END
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
  char link[32], path[4096] = ""; sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/_blockpool-disks/") && !strstr(path, ".given-up/")) {
    while (!access("$W/$1.hold", F_OK)) close(creat("$W/$1.held", 0600)), usleep(10000);
    if (!access("$W/$1.full", F_OK)) return errno = ENOSPC, -1;
    if (!access("$W/$1.unlogged", F_OK) && strrchr(path, '-')[1] != 'f') return errno = EIO, -1;
  }
  return syscall(SYS_pwrite64, fd, bytes, length, at);
}
END
}
# killed_recover: a run that is killed once it has replaced the marker, as it opens a manifest
killed_recover() {
  shim killed <<'END'
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
  __builtin_va_list rest; __builtin_va_start(rest, flags);
  if (strstr(path, "_manifest.")) raise(SIGKILL);
  return syscall(SYS_openat, AT_FDCWD, path, flags, __builtin_va_arg(rest, int));
}
END
  LD_PRELOAD=$W/killed.so "$BIN/blockpool" recover --abandon-hosts; [ $? = 137 ] || exit 2
}
# Follows docs/recovery.md to the end. Hosts that are named were switched off, and come back.
recover_by_the_guide() {
  local h
  if ! bp recover; then echo "-- so, as the guide says:"; bp recover --abandon-hosts || exit 2; fi
  for h in $(hosts); do await 10 is_ended "$h"; lab restart "$h" --kill || exit 2; done
  within 90 disk reopen --all --accept-data-loss
}
