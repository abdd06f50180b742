# shellcheck shell=bash
# Sourced by scripts that run several commands side by side.

logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT

# part NAME COMMAND...: prints the command's output in one piece when it ends, and notes a failure for `end_parts`.
part() {
    local began=$SECONDS verdict=passed
    "${@:2}" >"$logs/$1" 2>&1 || { verdict=FAILED; echo "$1" >>"$logs/failed"; }
    echo "=== $1 $verdict, from $began s to $SECONDS s" | tee -a "$logs/times" | flock "$logs" cat "$logs/$1" -
}

# idly COMMAND...: it gets only the time that others leave.
idly() { flock --shared --close . chrt --idle 0 "$@"; }
# alone COMMAND...: it begins once all that runs idly in this checkout has ended.
alone() { flock --close . "$@"; }

# Waits for the parts in the background, and exits if any part has failed.
end_parts() {
    wait
    cat "$logs/times"
    [ -e "$logs/failed" ] || return 0
    # The end may be all that is kept of a long output.
    (cd "$logs" && xargs grep -ahEA 12 'panicked at|^---- ' <failed | cut -c -300 | tail -n 80) >&2 || true
    echo "These parts have failed: $(paste -sd ' ' "$logs/failed")" >&2
    exit 1
}
