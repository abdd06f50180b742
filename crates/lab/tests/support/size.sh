# shellcheck shell=bash
# For the scripts about size and age. Source it after lab.sh.

# ops: how many the stand-in array has served so far
ops() { /usr/bin/python3 -c 'import json,sys,urllib.request as u
page = u.build_opener(u.ProxyHandler({})).open(json.load(open(sys.argv[1]))["array"]["metrics"]).read().decode()
print(sum(int(line.split()[-1]) for line in page.splitlines() if line.startswith("array_ops_total")))' "$L/lab.json"; }
now_ms() { date +%s%3N; }
