# shellcheck shell=bash disable=SC2154 # lab.sh sets the variables.
# Sourced after lab.sh and managers.sh: a QEMU that reads `disk` by its plain name through host-2, and reconnects.

has_answers() { [ "$(grep -cE 'read [0-9]|read failed' "$W/said")" -ge "$1" ]; }

# Restarts host-2's daemon in order. The port that the lab keeps for its metrics serves NBD instead.
restart_with_tcp() {
  local config=$L/config/host-2.toml
  port=$(sed -n 's/^metrics_listen = ".*:\([0-9]*\)"/\1/p' "$config"); daemon=${daemon:-$(pid host-2)}
  sed 's/^metrics_listen/nbd_listen/' "$config" >"$W/tcp.toml"
  kill "$daemon"; await 60 is_gone "$daemon" || exit 2
  : >"$W/tcp.log"; "$BIN/blockpool" --config "$W/tcp.toml" host 2>"$W/tcp.log" & daemon=$!; guests+=($!); disown
  await 60 grep -q serving "$W/tcp.log" || exit 2
}

# begin_tcp_reader RECONNECT_DELAY: it has read sevens when this returns. $reader is its process, and $in takes its commands.
begin_tcp_reader() {
  T=90 io 0 disk 'write -P 7 0 8M' >/dev/null || exit 2
  touch "$W/said"; mkfifo "$W/in"; exec {in}<>"$W/in"
  stdbuf -oL qemu-io -r --image-opts "driver=nbd,server.type=inet,server.host=127.0.0.1,server.port=$port,export=disk,reconnect-delay=$1" \
    <"$W/in" >"$W/said" 2>&1 & reader=$!; guests+=("$reader"); disown
  echo 'read -P 7 0 1M' >&"$in"; await 60 has_answers 1 && ! grep -q failed "$W/said" || exit 2
}
