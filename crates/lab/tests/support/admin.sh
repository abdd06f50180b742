# shellcheck shell=bash
# Sourced after lab.sh.
no_scene() { echo "no scene: $*"; exit 2; }
say() { echo "-- ${SECONDS} s: $*"; }
is_control() { [ -n "${CONTROL:-}" ]; }
# lab_hosts KEY: of each host in lab.json
lab_hosts() { /usr/bin/python3 -c 'import json,sys; print(*[h[sys.argv[2]] for h in json.load(open(sys.argv[1]))["hosts"]])' "$L/lab.json" "$1"; }
get() { /usr/bin/python3 -c 'import sys,urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open(sys.argv[1], timeout=5).read().decode())' "$1" 2>/dev/null; }
metrics() { local all; read -ra all < <(lab_hosts metrics); get "${all[$1]}"; }
# start_prometheus: with the packaged rules and the settings of docs/monitoring.md. It evaluates all rules every 2 s, so that none is late.
start_prometheus() {
  command -v prometheus >/dev/null || no_scene "Prometheus is not installed"
  printf 'rule_files: [%s]\nscrape_configs:\n  - job_name: blockpool\n    scrape_interval: 2s\n    static_configs:\n      - targets: [%s]\n' \
    "$BLOCKPOOL_SRC/packaging/monitoring/alerts.yml" "$(lab_hosts metrics | grep -oE '[0-9.]+:[0-9]+' | paste -sd,)" >"$W/prometheus.yml"
  echo "global: {evaluation_interval: 2s}" >>"$W/prometheus.yml"
  PROMETHEUS=127.0.0.1:$(/usr/bin/python3 -c 'import socket; s=socket.socket(); s.bind(("127.0.0.1",0)); print(s.getsockname()[1])')
  GOMAXPROCS=2 prometheus --config.file="$W/prometheus.yml" --storage.tsdb.path="$W/prometheus" --web.listen-address="$PROMETHEUS" &>"$W/prometheus.log" &
  prometheus_pid=$!; disown
  # shellcheck disable=SC2317 # lab.sh calls it.
  extra_cleanup() { kill_own "$prometheus_pid"; }
  await 60 is_scraped || no_scene "Prometheus scrapes nothing"
}
is_scraped() { get "http://$PROMETHEUS/api/v1/query?query=blockpool_members" | grep -q instance; }
# alerts [STATE]: the names of those that fire, or are pending
alerts() { get "http://$PROMETHEUS/api/v1/alerts" | /usr/bin/python3 -c 'import json,sys
print(*sorted({a["labels"]["alertname"] for a in json.load(sys.stdin)["data"]["alerts"] if a["state"] == sys.argv[1]}))' "${1:-firing}"; }
