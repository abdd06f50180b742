"""A cluster of real processes, reached through the two programs' commands, signals, nftables and the lab's folder."""

import contextlib
import ctypes
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path


class SceneFailed(Exception):
    """The episode couldn't be played. That is no verdict."""


class Lab:
    def __init__(self, programs, folder, backend, replicas, record):
        self.programs, self.folder, self.backend, self.replicas, self._record = programs, folder, backend, replicas, record
        self.volumes = folder / "volumes"
        self.should_run = set()  # hosts whose end would be a crash of their own
        self._starting = {}

    def up(self, hosts, memory_mib, iops, etcd_members, settings, latency_ms, racks, switches):
        """Also moves this thread into the lab's network, and with it all threads and commands that start later."""
        options = ["--hosts", hosts, "--memory", f"{memory_mib}MiB", "--replicas", self.replicas, "--backend", self.backend]
        options += ["--etcd-members", etcd_members, "--namespaces", "--programs", self.programs, *(word for line in settings for word in ["--set", line])]
        if self.backend != "files":
            options += ["--array-iops", iops, "--array-latency", f"{latency_ms}ms", "--array-option=--volatile-cache"]
        if racks:
            options += ["--failure-domains", racks]
        self.control("up", *options, *switches)
        self.manifest = json.loads((self.folder / "lab.json").read_text())
        self.sockets = {host["name"]: host["socket"] for host in self.manifest["hosts"]}
        self.hosts, self.etcd = list(self.sockets), [f"etcd-{n}" for n in range(etcd_members)]
        self.addresses = {host["name"]: host["address"] for host in self.manifest["hosts"]}
        self.addresses |= {name: member["endpoint"].split("//")[1] for name, member in zip(self.etcd, self.manifest["etcd"])}
        if self.backend == "stand-in":
            self.addresses["array"] = self.manifest["array"]["address"]
        self.should_run = set(self.hosts)
        with open(self._namespace("hub")) as hub:
            if ctypes.CDLL(None).setns(hub.fileno(), 0):
                raise SceneFailed("can't enter the lab's network")

    def control(self, verb, *words, limit=150):
        succeeded, output = self._run(["blockpool-lab", verb, self.folder, *words], limit)
        if not succeeded:
            raise SceneFailed(f"blockpool-lab {verb} {words}: {output}")

    def attempt(self, *words, limit=90):
        """Runs an operator's command. Returns whether it succeeded, and what it printed."""
        return self._run(["blockpool", *words], limit)

    def interrupt(self, removal, *words):
        """Runs a command, and kills it as one of its threads comes to remove a file for that many times. Returns whether it was not refused."""
        calls = "unlink,unlinkat,rmdir"
        strace = ["strace", "-f", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL:when={removal}"]
        succeeded, output = self._run(["blockpool", *words], 90, strace)
        if not succeeded and not output:
            self._record.add("fault", what="a command is killed", nodes=["operator"])
        return succeeded or not output

    def kill_when(self, is_due, *words):
        """Runs a command, and kills it once `is_due()`. Returns whether it ended by itself before that."""
        environment = os.environ | {"BLOCKPOOL_CONFIG": str(self.folder / "blockpool.toml")}
        with subprocess.Popen([self.programs / "blockpool", *words], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
            while not (has_ended := command.poll() is not None) and not is_due():
                time.sleep(0.01)
            command.kill()
        if not has_ended:
            self._record.add("fault", what=f"`{' '.join(words)}` is killed", nodes=["operator"])
        return has_ended

    @contextlib.contextmanager
    def suspended(self, seconds, *words):
        """Runs a command for that long and stops it. It goes on when the block ends. Gives its process."""
        environment = os.environ | {"BLOCKPOOL_CONFIG": str(self.folder / "blockpool.toml")}
        command = subprocess.Popen([self.programs / "blockpool", *words], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(seconds)
        if command.poll() is None:
            command.send_signal(signal.SIGSTOP)
            self._record.add("fault", what=f"`{' '.join(words)}` is suspended", nodes=["operator"])
        try:
            yield command
        finally:
            command.send_signal(signal.SIGCONT)

    def operate(self, *words):
        succeeded, output = self.attempt(*words)
        if not succeeded:
            raise SceneFailed(f"blockpool {words}: {output}")

    def listing(self):
        succeeded, output = self.attempt("disk", "list", "--json", limit=15)
        return {row["name"]: row for row in json.loads(output.splitlines()[0])} if succeeded else {}

    def status(self):
        """Empty if it can't be had. Its exit code tells of the cluster's health, and so is ignored."""
        with contextlib.suppress(ValueError):
            return json.loads(self.attempt("status", "--json", limit=15)[1].partition("\n")[0])
        return {}

    def pid(self, node):
        """None unless the node runs, or is paused."""
        try:
            process = json.loads((self.folder / "run" / f"{node}.json").read_text())
            fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
        except (OSError, ValueError):
            return None
        return process["pid"] if int(fields[19]) == process["started_ticks"] and fields[0] not in "ZX" else None

    def signal(self, node, number, with_writer=True):
        if pid := self.pid(node):
            with contextlib.suppress(ProcessLookupError):
                (os.killpg if with_writer else os.kill)(pid, number)

    def writers(self, host):
        """The pids of its daemon's children."""
        with contextlib.suppress(OSError):
            return [int(pid) for path in Path(f"/proc/{self.pid(host)}/task").glob("*/children") for pid in path.read_text().split()]
        return []

    def power_off(self, *hosts):
        """All at the same moment."""
        self._record.add("fault", what="power off", nodes=hosts)
        self.should_run -= set(hosts)
        for host in hosts:
            self.signal(host, signal.SIGSTOP)
        for host in hosts:
            self.control("power-off", host)

    def kill(self, *nodes):
        """A host's writer process lives on."""
        self._record.add("fault", what="kill", nodes=nodes)
        self.should_run -= set(nodes)
        for node in nodes:
            self.signal(node, signal.SIGKILL, with_writer=False)
        while any(map(self.pid, nodes)):
            time.sleep(0.02)

    def start(self, *nodes, wait=True):
        """Starts those that don't run. A daemon may wait for etcd, so the wait for it can be left to a later call."""
        for node in nodes:
            if not self.pid(node) and not (node in self._starting and self._starting[node].poll() is None):
                self._record.add("fault", what="start", nodes=[node])
                words = [self.programs / "blockpool-lab", "restart", self.folder, node, "--kill", *(["--daemon-only"] if node in self.hosts else [])]
                self._starting[node] = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
                for _ in range(100):  # The lab's commands are not made to run side by side.
                    if not self.pid(node) and self._starting[node].poll() is None:
                        time.sleep(0.05)
        for node in nodes if wait else []:
            if command := self._starting.pop(node, None):
                complaint = command.communicate()[1]
                if not self.pid(node):
                    raise SceneFailed(f"{node} didn't start: {complaint}")
            self.should_run |= {node} & set(self.hosts)

    def stop_waiting(self):
        for command in self._starting.values():
            command.kill()
        self._starting.clear()

    @contextlib.contextmanager
    def paused(self, *nodes):
        self._record.add("fault", what="pause", nodes=nodes)
        for node in nodes:
            self.signal(node, signal.SIGSTOP)
        try:
            yield
        finally:
            self._record.add("fault", what="resume", nodes=nodes)
            for node in nodes:
                self.signal(node, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, node, others=None, one_way=False, rule="drop"):
        """By default from every other node. A mount is not on the network. `rule` is what nftables does with a packet."""
        others = others or [other for other in self.addresses if other != node]
        self._record.add("fault", what="one-way cut" if one_way else "cut", nodes=[node], others=others, rule=rule)
        addresses, table = ", ".join(self.addresses[other].split(":")[0] for other in others), f"t{time.monotonic_ns()}"
        chains = [("input", "saddr"), ("output", "daddr")][: 1 if one_way else 2]
        rules = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {{ {addresses} }} {rule}; }}; " for hook, end in chains)
        nft = ["nsenter", f"--net={self._namespace(node)}", "nft"]
        subprocess.run([*nft, f"table ip {table} {{ {rules} }}"], check=True)
        try:
            yield
        finally:
            self._record.add("fault", what="end of the cut", nodes=[node])
            subprocess.run([*nft, f"delete table ip {table}"], check=True)

    @contextlib.contextmanager
    def mount_fault(self, fault, host=None, volume=None):
        only_host = ["--host", host] if host else []
        self.control("mount-fault", fault, *only_host, *(["--volume", volume] if volume else []))
        try:
            yield
        finally:
            self.control("mount-heal", *only_host)

    def etcdctl(self, *words):
        """Returns what it prints, which is nothing if it fails."""
        tls, endpoints = self.folder / "tls" / "operator", ",".join(f"https://{self.addresses[member]}" for member in self.etcd)
        options = ["--endpoints", endpoints, "--cacert", tls / "ca.pem", "--cert", tls / "cert.pem", "--key", tls / "key.pem"]
        return subprocess.run(["etcdctl", *options, "--command-timeout=2s", *words], text=True, capture_output=True).stdout

    def empty_etcd(self):
        self.kill(*self.etcd)
        self._record.add("fault", what="etcd is emptied", nodes=self.etcd)
        for member in self.etcd:
            shutil.rmtree(self.folder / "etcd" / member, ignore_errors=True)
        self.start(*self.etcd)

    def raise_revision(self, member, folder, least):
        """Of a member's folder that is not in use, by writes that no host sees. Returns the revision."""
        client, peer = "http://127.0.0.1:2379", "http://127.0.0.1:2380"  # The lab's network has a loopback of its own.
        options = ["--name", member, "--data-dir", folder, "--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer]
        etcd, revision, deadline = subprocess.Popen(["etcd", *options], stderr=subprocess.DEVNULL), -1, time.monotonic() + 90
        try:
            while revision < least:
                if time.monotonic() > deadline:
                    raise SceneFailed(f"the revision of {folder} couldn't be raised")
                try:
                    with contextlib.closing(http.client.HTTPConnection(client.split("//")[1], timeout=10)) as connection:
                        connection.request("POST", "/v3/kv/put", '{"key": "YnVtcA=="}')
                        revision = int(json.load(connection.getresponse())["header"]["revision"])
                except (OSError, KeyError, ValueError):
                    time.sleep(0.1)
            return revision
        finally:
            etcd.terminate()
            etcd.wait()

    def _namespace(self, node):
        return "/run/netns/" + self.manifest["namespace"].removesuffix("hub") + node

    def _run(self, words, limit, wrapper=()):
        words = [str(word) for word in words]
        environment = os.environ | {"BLOCKPOOL_CONFIG": str(self.folder / "blockpool.toml")}
        try:
            result = subprocess.run([*wrapper, self.programs / words[0], *words[1:]], env=environment, timeout=limit, text=True, capture_output=True)
            status, output = result.returncode, (result.stdout + result.stderr).strip()
        except subprocess.TimeoutExpired:
            status, output = None, f"no end in {limit} s"
        if "--json" not in words:
            self._record.add("command", line=" ".join(words), status=status, output=output)
        return status == 0, output
