#!/bin/bash
# A test of lab.sh: scripts run side by side, so none may take another's ports or kill its processes.
. "$(dirname "$0")/lab.sh"
extra_cleanup() { "$BIN/blockpool-lab" down "$W/other" >/dev/null 2>&1; }
up --hosts 2
power_cut; kill_etcd; await 60 is_ended etcd-0 || exit 2
"$BIN/blockpool-lab" up "$W/other" --backend files --hosts 2 >/dev/null || exit 2
addresses() { grep -oE '127\.0\.0\.1:[0-9]+' "$1/lab.json"; }
! addresses "$L" | grep -xF "$(addresses "$W/other")" || { echo "two labs have these ports"; exit 1; }

# As if a guest had ended long ago, and its pid had come round.
stranger=$(L=$W/other pid etcd-0)
sleep 600 & own=$!; guests+=("$stranger" $own); disown
stop_vms; await 60 is_gone $own || { echo "a guest runs on"; exit 1; }
! is_gone "$stranger" || { echo "another lab's process has been killed"; exit 1; }
