"""A local cluster, reached only through the two programs' commands, lab.json and the lab's folder."""

import collections
import contextlib
import ctypes
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
from urllib.parse import urlsplit

from block_map import read_block_map
from content import SECTOR, decode, from_runs
from nbd_client import Connection, read_once
from record import now

ETCD, ARRAY = "etcd-0", "array"
COMMAND_SECONDS = 90


class CommandFailed(Exception):
    pass


class Lab:
    def __init__(self, programs, folder, backend, replicas, host_count, record):
        self.folder, self.backend, self.replicas = folder, backend, replicas
        self.volumes = folder / "volumes"
        self.hosts = {}  # the NBD address of each, by name
        self._programs, self._host_count, self._record = programs, host_count, record
        self._pauses = collections.Counter()  # by node

    def up(self):
        """Starts the cluster, and moves the calling thread into its network. Later threads and commands inherit that."""
        options = ["--hosts", self._host_count, "--replicas", self.replicas, "--backend", self.backend]
        if self.backend != "files":
            options += ["--array-latency", "2ms", "--array-option=--volatile-cache"]
        self.command("up", *options, "--memory", "16MiB", "--namespaces")
        self.hosts = {host["name"]: host["nbd"] for host in self._manifest()["hosts"]}
        with open(self._namespace("hub")) as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0) != 0:
                raise OSError(ctypes.get_errno(), "can't enter the lab's network")

    def command(self, verb, *arguments):
        return self._run("blockpool-lab", [verb, self.folder, *arguments], COMMAND_SECONDS)

    def operate(self, *arguments, timeout=COMMAND_SECONDS):
        return self._run("blockpool", arguments, timeout)

    def disks(self):
        return json.loads(self.operate("disk", "list", "--json"))

    def attach(self, disk, host, timeout, give_up):
        """Takes the disk from whoever has it, as a manager does that starts a VM. Returns the export to write to."""
        sent, export = now(), None
        try:
            export = json.loads(self._run("blockpool", ["disk", "attach", disk, "--host", host, "--force", "--json"], timeout, give_up))["export"]
        finally:
            self._record.add("attach", disk=disk, export=export, sent=sent, done=now())
        return export

    def detach_all(self, disk):
        """For a disk whose guest is off. An attach that has failed may have left a token that it never printed."""
        for attachment in next(row for row in self.disks() if row["name"] == disk)["attachments"]:
            self.operate("disk", "detach", disk, attachment["token"])

    def is_running(self, node):
        """Looks at the process's network namespace too, since a pid may have been used again."""
        try:
            return os.path.samefile(f"/proc/{self._pid(node)}/ns/net", self._namespace(node))
        except OSError:
            return False

    def signal(self, node, number):
        """Signals the node's process group, which for a host includes its writer process."""
        if self.is_running(node):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._pid(node), number)

    def kill_daemon(self, host):
        """Spares the host's writer process."""
        if self.is_running(host):
            os.kill(self._pid(host), signal.SIGKILL)

    @contextlib.contextmanager
    def paused(self, *nodes):
        """Pauses may nest. A node goes on when the last of them ends."""
        self._pauses.update(nodes)
        try:
            for node in nodes:
                self.signal(node, signal.SIGSTOP)
            yield
        finally:
            self._pauses.subtract(nodes)
            for node in nodes:
                if not self._pauses[node]:
                    self.signal(node, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, node, others, one_way=False):
        """Drops what `others` send to `node` and, unless `one_way`, what it sends to them."""
        addresses = ", ".join(self._address(other) for other in others)
        table = f"cut{time.monotonic_ns()}"
        rules = f"chain i {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }};"
        if not one_way:
            rules += f"chain o {{ type filter hook output priority 0; ip daddr {{ {addresses} }} drop; }};"
        nft = ["nsenter", f"--net={self._namespace(node)}", "nft"]
        subprocess.run([*nft, f"table ip {table} {{ {rules} }}"], check=True)
        try:
            yield
        finally:
            subprocess.run([*nft, f"delete table ip {table}"], check=True)

    def empty_etcd(self):
        self.signal(ETCD, signal.SIGKILL)
        while self.is_running(ETCD):
            time.sleep(0.05)
        shutil.rmtree(self.folder / "etcd" / ETCD)
        self.command("restart", ETCD, "--kill")

    def cut_power_of_array(self, seed):
        """The array loses what wasn't flushed: on the mount a part of it, if `seed` is odd. Plain files lose nothing."""
        if self.backend == "stand-in":
            self.command("restart", ARRAY, "--kill")
        elif self.backend == "mount":
            self.command("mount-power-cut", *(["--seed", seed] if seed % 2 else []))

    def read_volume(self, disk, sector, count, timeout):
        """Returns the values on the array, past the cache."""
        if self.backend == "stand-in":
            return from_runs(read_once(self._manifest()["array"]["nbd"], disk, sector, count, timeout))
        with open(self.volumes / disk, "rb") as volume:
            return decode(os.pread(volume.fileno(), count * SECTOR, sector * SECTOR))

    def read_block_map(self, redo_log, timeout):
        if self.backend == "stand-in":
            with contextlib.closing(Connection(self._manifest()["array"]["nbd"], redo_log, timeout)) as connection:
                return read_block_map(lambda offset, length: connection.read_bytes(offset, length, timeout), connection.size)
        with open(self.volumes / redo_log, "rb") as file:
            return read_block_map(lambda offset, length: os.pread(file.fileno(), length, offset), file.seek(0, os.SEEK_END))

    def read_counter(self, host, name):
        """Returns the pid of the host's daemon, and what that daemon has counted."""
        entry = self._entry(host)
        url = urlsplit(entry["metrics"])
        with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=0.2)) as connection:
            connection.request("GET", url.path)
            lines = connection.getresponse().read().decode().splitlines()
        return entry["pid"], sum(float(line.split()[1]) for line in lines if line.startswith(f"{name} "))

    def _run(self, program, arguments, timeout, give_up=lambda: False):
        words = [str(argument) for argument in arguments]
        line = " ".join([program, *words])
        environment = {**os.environ, "BLOCKPOOL_CONFIG": str(self.folder / "blockpool.toml")}
        began, output = now(), None
        with subprocess.Popen([self._programs / program, *words], env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                while not output and not give_up() and now() < began + timeout:
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        output = process.communicate(timeout=0.1)
            finally:
                process.kill()
        if not output:
            self._record.add("command", line=line, status=None)
            raise CommandFailed(f"`{line}` didn't return in {now() - began:.0f} s")
        printed, errors = output
        if "--json" not in words or process.returncode != 0:
            self._record.add("command", line=line, status=process.returncode, output=printed + errors)
        if process.returncode != 0:
            raise CommandFailed(f"`{line}` failed: {errors.strip()}")
        return printed

    def _manifest(self):
        return json.loads((self.folder / "lab.json").read_text())

    def _entry(self, node):
        manifest = self._manifest()
        return {ETCD: manifest["etcd"][0], ARRAY: manifest["array"], **{host["name"]: host for host in manifest["hosts"]}}[node]

    def _pid(self, node):
        return self._entry(node)["pid"]

    def _address(self, node):
        entry = self._entry(node)
        return (entry.get("address") or entry["endpoint"].removeprefix("https://")).split(":")[0]

    def _namespace(self, node):
        return "/run/netns/" + self._manifest()["namespace"].removesuffix("hub") + node
