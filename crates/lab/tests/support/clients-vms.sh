# shellcheck shell=bash disable=SC2034 # The scripts that source this use its variables.
# Sourced after lab.sh and core.sh: Linux VMs over vhost-user, under QEMU 10 (from libvirt's root) or, with QEMU=7, 7.2.
TARGET=${CARGO_TARGET_DIR:-$BLOCKPOOL_SRC/target}
[ -e "$TARGET/guest/initrd.img" ] || { echo "run make guest"; exit 2; }
if [ "${QEMU:-10}" = 10 ]; then
  root=$TARGET/libvirt/root; lib=$root/usr/lib/x86_64-linux-gnu; [ -x "$root/usr/bin/qemu-system-x86_64" ] || { echo "libvirt's root is not built"; exit 2; }
  qemu=(env "QEMU_MODULE_DIR=$lib/qemu" "$lib/ld-linux-x86-64.so.2" --library-path "$lib" "$root/usr/bin/qemu-system-x86_64" -L "$root/usr/share/qemu" -L "$root/usr/share/seabios")
  again=reconnect-ms=1000
else
  qemu=(env "PATH=$PATH:$BIN/../tools/bin" qemu-system-x86_64) again=reconnect=1
fi
# guest_job <SCRIPT: what the guests run, with busybox
guest_job() {
  mkdir -p "$W/more"
  { printf '#!/bin/sh\nmount -t devtmpfs dev /dev; mount -t proc proc /proc; mount -t sysfs sys /sys\n'
    # shellcheck disable=SC2016
    printf 'for module in /modules/*.ko; do insmod $module 2>/dev/null; done\n'; cat; echo 'sleep 600'; } | install /dev/stdin "$W/more/init"
  { cat "$TARGET/guest/initrd.img"; (cd "$W/more" && find . | cpio --quiet -o -H newc); } >"$W/initrd"
}
# vhost_disk ID SOCKET: adds it to $drives
drives=()
vhost_disk() { drives+=(-chardev "socket,id=$1,path=$2,$again" -device "vhost-user-blk-pci,chardev=$1"); }
# nbd_disk ID HOST EXPORT [ro]
nbd_disk() {
  drives+=(-blockdev "driver=raw,node-name=$1,${4:+read-only=on,}file.driver=nbd,file.server.type=unix,file.server.path=$L/sockets/host-$2.sock,file.reconnect-delay=600,file.export=$3"
    -device "virtio-blk-pci,drive=$1")
}
# linux_vm NAME OPTION...: with $drives. Its console is $W/NAME.serial, and QEMU's own words are in $W/NAME.log.
declare -A vm_pid
linux_vm() {
  "${qemu[@]}" -machine q35,memory-backend=ram -accel tcg -smp 2 -m 256,slots=2,maxmem=2G -nodefaults -display none \
    -object memory-backend-memfd,id=ram,size=256M,share=on -kernel "$TARGET/guest/vmlinuz" -initrd "$W/initrd" \
    -append "console=ttyS0 quiet memhp_default_state=online" -serial "file:$W/$1.serial" -qmp "unix:$W/$1.qmp,server=on,wait=off" \
    "${drives[@]}" "${@:2}" &>"$W/$1.log" & guests+=($!); vm_pid[$1]=$!; disown
  await 60 test -S "$W/$1.qmp" || { cat "$W/$1.log"; exit 2; }
}
# hmp NAME COMMAND...: prints the monitor's answer. Fails if there is none within $T seconds.
hmp() { timeout "${T:-60}" /usr/bin/python3 -c 'import json,socket,sys
s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); f = s.makefile("rw"); f.readline()
for order in {"execute": "qmp_capabilities"}, {"execute": "human-monitor-command", "arguments": {"command-line": " ".join(sys.argv[2:])}}:
    print(json.dumps(order), file=f, flush=True)
    while "event" in (answer := json.loads(f.readline())): pass
print(answer["return"].replace("\r", ""), end="")' "$W/$1.qmp" "${@:2}" 2>/dev/null; }
# said NAME PATTERN: how many lines of its console match
said() { grep -acE "$2" "$W/$1.serial" 2>/dev/null; }
# says SECONDS NAME PATTERN: two more such lines come
says() { local before; before=$(said "$2" "$3"); await "$1" eval "[ \"\$(said $2 '$3')\" -ge $((before + 2)) ] 2>/dev/null"; }
