# shellcheck shell=bash
# Sourced after lab.sh: hypervisors with real libvirt and QEMU (check/libvirt/boot-host), and Proxmox nodes (the tests' stand-in).
SRC=${BLOCKPOOL_SRC:?set BLOCKPOOL_SRC to a checkout}
TARGET=${CARGO_TARGET_DIR:-$SRC/target}
declare -A outermost=() first=()
no_scene() { echo "no scene: $*"; exit 2; }
# The verdict comes last, after whatever the dying processes say.
verdict=
bug() { verdict=$*; exit 1; }
trap 'finish 2>/dev/null; [ -z "$verdict" ] || echo "$verdict"' EXIT
is_control() { [ -n "${CONTROL:-}" ]; }
extra_cleanup() { local h; for h in "${!outermost[@]}"; do hv_off "$h"; done; rm -rf "$L"/sockets/*.proxmox; }

# image NAME: of 16 MiB. The block that guests `put` and `get` holds the image's name.
image() {
  /usr/bin/python3 -c 'import sys; open(sys.argv[1], "wb").write((b"\1" * 2**20 + sys.argv[2].encode()).ljust(2**24, b"\0"))' "$W/$1.raw" "$1"
  bp image import "$1" "$W/$1.raw" &>/dev/null || no_scene "can't import $1"
}
# clones NAME...: of the image `gold`. desktops NAME...: the same, with auto-reset.
clones() { local d; for d; do bp disk clone "$d" --from gold &>/dev/null || no_scene "can't clone $d"; done; }
desktops() { clones "$@"; bp disk auto-reset "$@" on &>/dev/null || no_scene "can't switch auto-reset on"; }
# on_disk HOST DISK: that block, as read by the plain name
on_disk() { timeout 60 /usr/bin/python3 -c 'import nbd,sys
disk = nbd.NBD(); disk.connect_uri(sys.argv[1]); print(bytes(disk.pread(4096, 2**20)).rstrip(b"\0").decode())' "$(uri "$1" "$2")" 2>/dev/null || echo unreadable; }
is_detached() { has "$1" attachments '[]'; }
has_copies() { ! disks | grep -qE 'recovering|waiting|short=True'; }

# libvirt

# site HOST...: a lab of three hosts with the image `gold`, and libvirt on these
site() {
  local h
  { mkdir -p "$TARGET/libvirt" && flock "$TARGET/libvirt" "$SRC/check/libvirt/build-root" "$TARGET/libvirt/root" &>"$W/root.log"; } || no_scene "can't build libvirt's root"
  [ -e "$TARGET/guest/initrd.img" ] || no_scene "run make guest"
  mkdir "$W/initrd"; install /dev/stdin "$W/initrd/start" <<'END'
#!/bin/sh
mount -t devtmpfs dev /dev; mount -t proc proc /proc; mount -t sysfs sys /sys
for module in /modules/*.ko; do insmod "$module" 2>/dev/null; done
there() { until [ -b /dev/$1 ]; do sleep 0.1; done; }
put() { there $1; printf %s "$2" | dd of=/dev/$1 bs=4096 seek=256 oflag=direct conv=sync,fsync 2>/dev/null; }
get() { there $1; dd if=/dev/$1 bs=4096 skip=256 count=1 iflag=direct 2>/dev/null | tr -d '\0'; }
exec </dev/ttyS1 >/dev/ttyS1; stty -echo
while :; do read -r mark line && [ "$line" ] && { output=$(eval "$line" 2>&1 </dev/null); echo "=$mark $?" $output; }; done
END
  { cat "$TARGET/guest/initrd.img"; (cd "$W/initrd" && echo start | cpio --quiet -o -H newc); } >"$W/initrd.img"; cp "$TARGET/guest/vmlinuz" "$W"
  up --hosts 3 --memory 128MiB --namespaces
  image gold
  for h; do hv_on "$h"; done
}
hv_on() {
  local folder=$W/host-$1; mkdir -p "$folder"; rm -rf "$folder/run"
  [ -S "$folder/syslog" ] || { /usr/bin/python3 "$HERE/managers.py" syslog "$folder/syslog" >>"$folder/log" & guests+=($!); disown; }
  env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin LC_ALL=C nsenter "--net=$NS-host-$1" unshare --mount --uts --ipc --pid --fork --kill-child \
    "$SRC/check/libvirt/boot-host" "$TARGET/libvirt/root" "$W" "$folder" "host-$1" "$L/config/host-$1.toml" "$BIN/blockpool" &>>"$folder/boot.log" &
  outermost[$1]=$!; disown
  await 90 test -e "$folder/run/up" || no_scene "libvirt doesn't start on host-$1"
  first[$1]=$(tr -d ' ' <"/proc/${outermost[$1]}/task/${outermost[$1]}/children")
}
# hv_off HOST: ends its libvirt and its VMs at once, and empties its /run, as a crash does. The daemon is apart from that.
hv_off() { kill_own "${outermost[$1]}"; [ -z "${first[$1]:-}" ] || await 20 is_gone "${first[$1]}"; unset "outermost[$1]" "first[$1]"; }
crash_host() { lab power-off "host-$1" || exit 2; hv_off "$1"; }
boot_host() { lab restart "host-$1" || exit 2; hv_on "$1"; }
# on HOST COMMAND...: on that hypervisor
on() { timeout "${T:-120}" env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin LC_ALL=C nsenter "--target=${first[$1]}" --mount --uts --ipc --net --pid --root --wd "${@:2}"; }
vsh() { on "$1" virsh --quiet --connect qemu:///system "${@:2}"; }
must_vsh() { vsh "$@" || no_scene "virsh ${*:2} fails on host-$1"; }
state() { vsh "$1" domstate --reason "$2" 2>&1 | head -1; }
is_in_state() { [[ $(state "$1" "$2") = "$3"* ]]; }
# define HOST VM DISK...: they become vda, vdb and so on, by `blockpool libvirt xml`. Without disks it defines the same VM on another host.
define() {
  local h=$1 vm=$2 devices='' letters=(a b c d e f g h) n=0 d words; shift 2
  for d; do read -ra words <<<"$d"; devices+=$(on "$h" blockpool libvirt xml "${words[@]}" --target "vd${letters[n]}") || no_scene "no XML for $d"; n=$((n + 1)); done
  [ -e "$W/$vm.xml" ] || cat >"$W/$vm.xml" <<END
<domain type='qemu'><name>$vm</name><uuid>$(</proc/sys/kernel/random/uuid)</uuid><memory unit='MiB'>160</memory><vcpu>1</vcpu>
<os><type arch='x86_64' machine='pc'>hvm</type><kernel>$W/vmlinuz</kernel><initrd>$W/initrd.img</initrd><cmdline>console=ttyS0 quiet no_timer_check rdinit=/start</cmdline>${MORE_OS:-}</os>
<features><acpi/></features>${MORE:-}
<devices>$devices${MORE_DEVICES:-}<memballoon model='none'/><controller type='usb' model='none'/>
<serial type='file'><source path='/run/libvirt/$vm.console' append='on'/></serial><serial type='unix'><source mode='bind' path='/run/libvirt/$vm.shell'/></serial></devices></domain>
END
  must_vsh "$h" define "$W/$vm.xml"
}
# say HOST VM LINE: the guest runs it. `put DEVICE TEXT` writes a block and flushes, and `get DEVICE` reads it past the guest's cache.
say() { /usr/bin/python3 "$HERE/managers.py" say "$W/host-$1/run/$2.shell" "${T:-60}" "${*:3}"; }
must_say() { say "$@" >/dev/null || no_scene "the guest of $2 can't ${*:3}"; }
answers() { T=2 say "$1" "$2" true >/dev/null; }
booted() { await 150 answers "$@" || no_scene "$2 doesn't boot on host-$1"; }
is_stamped() { vsh "$1" dumpxml "$2" | grep -q urn:blockpool; }
# A VM that reads plain names stands for one that 0.3.0 has started. Only a stamp that lists them lets it start now.
stamp_plain_names() {
  local entries
  entries=$(vsh "$1" dumpxml --inactive "$2" | sed -n "s|.*<source protocol='nbd' name='\([^@']*\)'.*|<shared name='\1' version='0000000000000000'/>|p")
  [ -z "$entries" ] || must_vsh "$1" metadata --config "$2" --uri urn:blockpool:libvirt:1 --key blockpool --set "<attachments>$entries</attachments>"
}
start() { stamp_plain_names "$@"; must_vsh "$1" start "$2"; booted "$@"; await 10 is_stamped "$@" || :; }
address() { /usr/bin/python3 -c 'import json,sys; print(json.load(open(sys.argv[1]))["hosts"][int(sys.argv[2])]["address"].split(":")[0])' "$L/lab.json" "$1"; }
# migrate FROM TO VM OPTION...
migrate() { vsh "$1" migrate --live "${@:4}" --migrateuri "tcp://$(address "$2")" "$3" "qemu+unix:///system?socket=$W/host-$2/run/libvirt-sock"; }
# stop_libvirtd HOST [SIGNAL], start_libvirtd HOST: VMs run on meanwhile
# shellcheck disable=SC2016 # It is expanded later.
stop_libvirtd() { on "$1" sh -c 'p=$(cat /run/libvirtd.pid); kill -$0 $p; while kill -0 $p 2>/dev/null; do sleep 0.1; done' "${2:-TERM}" || exit 2; }
start_libvirtd() { on "$1" libvirtd -d && await 60 vsh "$1" list >/dev/null || exit 2; }
has_no_qemu() { ! on "$1" sh -c 'grep -qs "^qemu-system" /proc/[0-9]*/comm'; }
# hold_at HOST CALL: a site's own hook, which only waits, so that a fault hits that step of libvirt's. See `is_held` and `let_go`.
hold_at() {
  touch "$W/hold"; rm -f "$W/held"; on "$1" install /dev/stdin /etc/libvirt/hooks/qemu.d/slow <<END
#!/bin/sh
cat >/dev/null
[ "\$2" != $2 ] || while [ -e $W/hold ]; do touch $W/held; sleep 0.1; done
END
  stop_libvirtd "$1"; start_libvirtd "$1"
}
is_held() { [ -e "$W/held" ]; }
let_go() { rm -f "$W/hold"; }
has_managed_save() { vsh "$1" dominfo "$2" | grep -q 'Managed save: *yes'; }
# A variable of the guest's shell stands for work that is only in memory.
remember() { must_say "$1" "$2" 'echo unsaved >/memory'; }
remembers() { is_in_state "$1" "$2" running && booted "$1" "$2" && [ "$(say "$1" "$2" cat /memory)" = unsaved ]; }
# reboot_host HOST: in order. The hook's notes lie beside the socket, which is in /run on a real host.
reboot_host() { hv_off "$1"; rm -rf "$L/sockets/host-$1.sock".*; boot_host "$1"; }
# slow_migration FROM TO VM: returns while it is under way. `wait $migration` gives its outcome.
# shellcheck disable=SC2034 # Another file uses it.
slow_migration() {
  must_vsh "$1" migrate-setspeed "$3" 1; migrate "$@" & migration=$!; guests+=($!)
  await 60 is_sending "$1" "$3" || no_scene "the migration doesn't begin"
}
is_sending() { vsh "$1" domjobinfo "$2" | grep -qE 'Memory processed: +[1-9]'; }

# Proxmox

# pve_site: a lab of three hosts, each with a node's folders
pve_site() { local h; up --hosts 3 --memory 128MiB; for h in 0 1 2; do mkdir -p "$W/pve$h"/{etc/pve,run}/qemu-server; done; }
# pve HOST CALL...: one task, whose calls of PVE::Storage are JSON lists. Prints the first value that the last one returns.
pve() {
  local perl=$SRC/crates/lab/tests/end_to_end/proxmox/perl calls said; calls=$(IFS=,; echo "[${*:2}]")
  said=$(BLOCKPOOL_CONFIG=$L/config/host-$1.toml timeout "${T:-120}" ${NS:+nsenter "--net=$NS-host-$1"} perl -T -I "$perl" "$perl/task.pl" "$SRC/packaging/proxmox/BlockpoolPlugin.pm" "$calls" \
    "$BIN/blockpool" proxmox call --root "$W/pve$1") || return
  /usr/bin/python3 -c 'import json,sys; it = (json.loads(sys.argv[1]) + [None])[0]; it is None or print(it if isinstance(it, str) else json.dumps(it))' "$said"
}
# pve_create HOST VMID: with one volume of 16 MiB, pool:vm-VMID-disk-0
pve_create() {
  local volume; volume=$(pve "$1" "[\"vdisk_alloc\",\"pool\",$2,\"raw\",null,16384]") || no_scene "can't allocate a volume"
  echo "scsi0: $volume,discard=on" >"$W/pve$1/etc/pve/qemu-server/$2.conf"
}
# pve_prepare HOST VOLUME [SOURCE]: the activation for a start, or for a migration from that host
pve_prepare() { PVE_MIGRATED_FROM=${3:+host-$3} pve "$1" "[\"activate_volumes\",[\"$2\"],null,{\"plugin-may-deactivate-volume\":1}]"; }
# pve_qemu HOST VMID VOLUME: a QEMU without a CPU. pve_start HOST VMID [SOURCE]: both, for the VM's first volume.
declare -A qemu_pid=()
# shellcheck disable=SC2034 # Another file uses it.
pve_qemu() {
  local files=$W/pve$1/run/qemu-server/$2 file; file=$(pve "$1" "[\"qemu_blockdev_options\",\"$3\",\"10.0\",{}]") || return
  qemu-system-x86_64 -machine none -nodefaults -display none -qmp "unix:$files.qmp,server=on,wait=off" -pidfile "$files.pid" \
    -blockdev "{\"driver\":\"raw\",\"node-name\":\"drive\",\"file\":${file%\}},\"node-name\":\"file\"}}" &>"$files.log" & guests+=($!); qemu_pid[$1.$2]=$!; disown
  await 30 hmp "$1" "$2" "nbd_server_start unix:$files.nbd" >/dev/null && hmp "$1" "$2" "nbd_server_add -w drive" >/dev/null
}
pve_start() { { pve_prepare "$1" "pool:vm-$2-disk-0" "${3:-}" && pve_qemu "$1" "$2" "pool:vm-$2-disk-0"; } || no_scene "VM $2 doesn't start on host-$1"; }
hmp() { /usr/bin/python3 "$HERE/managers.py" hmp "$W/pve$1/run/qemu-server/$2.qmp" "${T:-30}" "$3"; }
# pve_put HOST VMID TEXT, pve_get HOST VMID: as its guest, through that QEMU
pve_guest() { timeout "${T:-30}" /usr/bin/python3 -c "import nbd,sys
disk = nbd.NBD(); disk.connect_uri('nbd+unix:///drive?socket=$W/pve$1/run/qemu-server/$2.nbd'); $3" 2>/dev/null; }
pve_put() { pve_guest "$1" "$2" "disk.pwrite(b'$3'.ljust(4096, b'\0'), 2**20); disk.flush()"; }
pve_get() { pve_guest "$1" "$2" "print(bytes(disk.pread(4096, 2**20)).rstrip(b'\0').decode())" || echo unreadable; }
