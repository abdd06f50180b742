# shellcheck shell=bash
# Sourced by scripts that run several commands side by side.

logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT

# part NAME COMMAND...: prints the command's output in one piece when it ends, and notes a failure for `end_parts`.
part() {
    local began=$SECONDS verdict=passed
    "${@:2}" >"$logs/$1" 2>&1 || { verdict=FAILED; echo "$1" >>"$logs/failed"; }
    flock "$logs" cat "$logs/$1" - <<<"=== $1 $verdict, from $began s to $SECONDS s"
}

# Waits for the parts in the background, and exits if any part has failed.
end_parts() {
    wait
    [ -e "$logs/failed" ] || return 0
    # The end may be all that is kept of a long output.
    (cd "$logs" && xargs grep -ahEA 12 'panicked at|^---- ' <failed | cut -c -300 | tail -n 80) >&2 || true
    echo "These parts have failed: $(paste -sd ' ' "$logs/failed")" >&2
    exit 1
}
