"""A lab under load: many guests that check every byte (guests.c), and what the hosts say meanwhile."""

import atexit
import ctypes
import json
import mmap
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn

BIN = os.environ["BLOCKPOOL_BIN"]
MiB = 1 << 20
CONTROL = bool(os.environ.get("CONTROL"))


def each(f: Callable[[Any], Any], items: Iterable[Any], n: int = 16) -> list[Any]:
    with ThreadPoolExecutor(n) as pool:
        return list(pool.map(f, items))


def fail_with_2(*error: Any) -> NoReturn:
    sys.__excepthook__(*error)
    sys.exit(2)


sys.excepthook = fail_with_2


def end(is_wrong: object, words: str) -> NoReturn:
    print(words, flush=True)
    sys.exit(int(bool(is_wrong)))


def give_up(why: str) -> NoReturn:
    print("can't set the scene:", why, flush=True)
    sys.exit(2)


def scrape(url: str) -> dict[str, float]:
    try:
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=1.5).read().decode()
    except Exception:
        return {}
    found: dict[str, float] = {}
    for line in text.splitlines():
        if line and line[0] != "#":
            key, value = line.replace("blockpool_", "").rsplit(" ", 1)
            found[key] = float(value)
            if "{" in key:
                found[key.split("{")[0]] = found.get(key.split("{")[0], 0) + float(value)
    return found


class Site:
    def __init__(self, *options: object, image: int = 0, random_percent: int = 100) -> None:
        """So much of each written block is random, and the rest compresses."""
        self.W = os.environ.get("W", "")
        self.began = time.time()
        self.lock = threading.Lock()
        self.g: Any = None
        if not self.W:
            self.W = tempfile.mkdtemp(prefix="bp.")
            atexit.register(self.down)
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.L = self.W + "/lab"
        os.environ["BLOCKPOOL_CONFIG"] = self.L + "/blockpool.toml"
        if subprocess.run(
            [BIN + "/blockpool-lab", "up", self.L, *map(str, options)], stdout=subprocess.DEVNULL
        ).returncode:
            give_up("no lab")
        text = open(self.L + "/lab.json").read()
        self.info = json.loads(text)
        self.n = len(self.info["hosts"])
        self.host: dict[int, int] = {}
        self.token: dict[int, str] = {}
        if "--namespaces" in options:
            self.ns = re.findall(r"blockpool-lab-[0-9a-f]*-[0-9]*", text)[0]
            if ctypes.CDLL(None).setns(os.open(f"/run/netns/{self.ns}-hub", os.O_RDONLY), 0):
                give_up("no hub")
        self.image = []
        if image:
            self.image = [self.W + "/gold.raw"]
            open(self.image[0], "wb").write(b"disk" + os.urandom(image - 4))
            self.must("image", "import", "gold", self.image[0])
        flags = ["-O2", "-pthread", f"-DRANDOM_WORDS={512 * random_percent // 100}"]
        if subprocess.run(["cc", *flags, "-o", self.W + "/guests", os.path.dirname(__file__) + "/guests.c"]).returncode:
            give_up("no compiler")
        self.g = subprocess.Popen(
            [self.W + "/guests", *self.image], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def down(self) -> None:
        if self.g:
            self.g.kill()
        self.lab("down")
        if os.environ.get("KEEP"):
            shutil.rmtree(self.L + "/volumes", ignore_errors=True)
            print("kept", self.W)
        else:
            shutil.rmtree(self.W, ignore_errors=True)

    def say(self, *words: object) -> None:
        print(f"[{time.time() - self.began:5.0f}]", *words, flush=True)

    def lab(self, verb: str, *rest: str, limit: float | None = None) -> tuple[int, str]:
        done = subprocess.run(
            [BIN + "/blockpool-lab", verb, self.L, *rest], capture_output=True, text=True, timeout=limit
        )
        return done.returncode, done.stderr.strip()

    def bp(self, *words: object, limit: float = 120) -> tuple[int, str, str, float]:
        began = time.time()
        try:
            done = subprocess.run([BIN + "/blockpool", *map(str, words)], capture_output=True, text=True, timeout=limit)
        except subprocess.TimeoutExpired:
            return 124, "", "no end", limit
        return done.returncode, done.stdout, done.stderr.strip(), time.time() - began

    def must(self, *words: object) -> str:
        code, out, err, _ = self.bp(*words)
        if code:
            give_up(f"{words}: {err}")
        return out

    def disks(self) -> Any:
        return json.loads(self.bp("disk", "list", "--json")[1] or "[]")

    def pid(self, node: str) -> int | None:
        noted = json.load(open(f"{self.L}/run/{node}.json"))
        try:
            started = int(open(f"/proc/{noted['pid']}/stat").read().rsplit(") ", 1)[1].split()[19])
        except OSError:
            return None
        return int(noted["pid"]) if started == noted["started_ticks"] else None

    def runs(self, node: str) -> bool:
        try:
            return open(f"/proc/{self.pid(node)}/stat").read().rsplit(") ", 1)[1][0] != "Z"
        except OSError:
            return False

    def signal(self, node: str, number: int) -> None:
        if pid := self.pid(node):
            os.kill(pid, number)

    def narrow(self, node: str, rate: str | None, latency: str = "20ms") -> None:
        """Both ways, in the lab's own namespaces."""
        for side, device in ((node, "eth0"), ("hub", node)):
            how = (
                ["replace", "dev", device, "root", "tbf", "rate", rate, "burst", "256kb", "latency", latency]
                if rate
                else ["del", "dev", device, "root"]
            )
            if subprocess.run(["tc", "-netns", f"{self.ns}-{side}", "qdisc", *how]).returncode:
                give_up("no tbf")

    def crowd(self, readers: int) -> None:
        """Other users of the slow mount's server, who keep so many reads open there."""
        open(self.L + "/volumes/crowd", "wb").write(os.urandom(MiB))
        file = os.open(self.L + "/mounts/operator/crowd", os.O_RDONLY | os.O_DIRECT)

        def read() -> None:
            try:
                while os.preadv(file, [mmap.mmap(-1, 4096)], 0):
                    pass
            except OSError:
                pass

        for _ in range(readers):
            threading.Thread(target=read, daemon=True).start()

    def tell(self, *words: object) -> Any:
        with self.lock:
            print(*words, file=self.g.stdin, flush=True)
            if words[0] in ("stats", "file"):
                return json.loads(self.g.stdout.readline())

    def create(self, ids: Collection[int], size: int, *options: str) -> None:
        if self.image:
            self.must("disk", "clone", "--from", "gold", *options, *[f"d{i}" for i in ids])
        else:
            each(lambda i: self.must("disk", "create", f"d{i}", "--size", size, *(options or ["--layered"])), ids, 8)
        for i in ids:
            self.tell("new", i, size // 4096)

    def attach(self, i: int, host: int, *options: str) -> tuple[int, str, float]:
        """As a VM manager does at a start. Gives the command's code, message and time."""
        self.tell("off", i)
        code, out, err, took = self.bp(
            "disk", "attach", f"d{i}", "--host", f"host-{host}", "--json", "--force", *options
        )
        if not code:
            self.host[i], self.token[i] = host, json.loads(out)["token"]
            self.tell("to", i, f"{self.L}/sockets/host-{host}.sock", f"d{i}@{self.token[i]}")
        return code, err, took

    def migrate(self, i: int, host: int) -> tuple[int, str, float]:
        code, out, err, took = self.bp("disk", "attach", f"d{i}", "--host", f"host-{host}", "--json", "--incoming")
        if code:
            return code, "incoming: " + err, took
        old, self.host[i], self.token[i] = self.token[i], host, json.loads(out)["token"]
        self.tell("to", i, f"{self.L}/sockets/host-{host}.sock", f"d{i}@{self.token[i]}")
        code, out, err, more = self.bp("disk", "handover", f"d{i}", old)
        return code, err and "handover: " + err, took + more

    def start(self, places: dict[int, int]) -> None:
        for code, err, _ in each(lambda i: self.attach(i, places[i]), places, 8):
            if code:
                give_up(err)

    def load(
        self, ids: Iterable[int], depth: int, kib: int = 4, writes: int = 100, rate: float = 0, flush: int = 0
    ) -> None:
        for i in ids:
            self.tell("load", i, depth, kib // 4, writes, rate, flush)

    def stats(self) -> dict[int, Any]:
        return {int(i): it for i, it in self.tell("stats").items()}

    def metrics(self) -> list[dict[str, float]]:
        return each(lambda host: scrape(host["metrics"]), self.info["hosts"])

    def longest(self, ids: Collection[int], seconds: float, enough: float | None = None) -> float:
        """The longest that a request of these guests waits in that time."""
        until, worst = time.time() + seconds, 0.0
        while time.time() < until and worst < (enough or 1e9):
            time.sleep(1)
            st = self.stats()
            worst = max(worst, *(st[i][key] for i in ids for key in ("wait", "rwait", "worst", "rworst")))
            if any(g["err"] or g["bad"] for g in st.values()):
                end(True, "a guest has got an error or a wrong block")
        return worst

    def oldest(self, host: int) -> float:
        return scrape(self.info["hosts"][host]["metrics"]).get("oldest_unlogged_seconds", 0)

    def await_backlog(self, host: int, seconds: float) -> None:
        end = time.time() + seconds + 40
        while self.oldest(host) < seconds:
            time.sleep(1)
            if time.time() >= end:
                give_up("no backlog")

    def report(self, what: str, results: list[Any]) -> None:
        failed = [it for it in results if it[0]]
        times = sorted(it[-1] for it in results)
        self.say(
            f"{what}: {len(failed)} of {len(results)} failed;",
            f"median {times[len(times) // 2]:.1f} s, longest {times[-1]:.1f} s",
            *{re.sub(r"\d+", "N", it[-2])[:400] for it in failed},
        )

    def status(self) -> None:
        code, out, err, took = self.bp("status")
        self.say(
            f"status {code} in {took:.1f} s:",
            "\n".join(
                line[:260]
                for line in (out + err).splitlines()
                if line and not re.match(r"host-\d+ +\S+ +up|HOST|Reads|Pool| +\d+% ", line)
            )[:1500],
        )

    def verify(self, limit: float = 90) -> None:
        for i in self.host:
            self.tell("verify", i)
        end = time.time() + limit
        while (left := [i for i, g in self.stats().items() if g["verify"]]) and time.time() < end:
            time.sleep(1)
        st = self.stats()
        self.say(
            "verified; unfinished",
            left,
            {key: sum(g[key] for g in st.values()) for key in ("w", "r", "err", "bad")},
            "dead",
            [h for h in range(self.n) if not self.runs(f"host-{h}")],
        )
