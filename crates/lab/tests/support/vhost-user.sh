# shellcheck shell=bash
# Sourced after lab.sh and core.sh: a VM over vhost-user, whose boot sector keeps writing a counter through the firmware.

# counting_vm: on the disk vm at host-0. `monitor COMMAND` goes to its QEMU.
counting_vm() {
  local socket
  # xor ax,ax; mov es,ax; mov ds,ax; again: inc dword [7e00h]; write that sector as the disk's second by int 13h; jmp again
  printf '\x31\xc0\x8e\xc0\x8e\xd8\x66\xff\x06\x00\x7e\xb8\x01\x03\xbb\x00\x7e\xb9\x02\x00\xba\x80\x00\xcd\x13\xeb\xeb' >"$W/sector"
  truncate -s 510 "$W/sector"; printf '\x55\xaa' >>"$W/sector"
  bp disk create vm --size 8MiB && T=90 io 0 vm "write -s $W/sector 0 512" >/dev/null || exit 2
  socket=$(within 90 disk attach vm --host host-0 --vhost-user) || exit 2
  mkfifo "$W/monitor"; exec {to_monitor}<>"$W/monitor"
  PATH=$PATH:$BIN/../tools/bin qemu-system-x86_64 -machine q35,memory-backend=ram -accel tcg -m 32 -nodefaults -display none \
    -object memory-backend-memfd,id=ram,size=32M,share=on -monitor stdio -chardev "socket,id=disk,path=$socket,reconnect=1" \
    -device vhost-user-blk-pci,chardev=disk <"$W/monitor" &>"$W/qemu.log" & guests+=($!); disown
  counts 120 || { cat "$W/qemu.log"; exit 2; }
}
monitor() { echo "$1" >&"$to_monitor"; }
counter() { RO=1 io 0 vm 'read -v 512 4' | grep '^0'; }
has_counted_past() { local now; now=$(counter) && [ "$now" != "$1" ]; }
# counts SECONDS: two more of its writes land
counts() { local seen; for _ in 1 2; do seen=$(await 60 counter) || exit 2; await "$1" has_counted_past "$seen" || return; done; }
has_client() { [ "$(metric host-0 blockpool_clients)" -gt 0 ]; }
# restart_under_paused_vm: and resumes it once QEMU has connected again
restart_under_paused_vm() {
  monitor stop; monitor 'info status'
  await 90 grep -q 'status: paused' "$W/qemu.log" && lab restart host-0 && await 90 has_client || exit 2
  monitor cont
}
