"""Boot storms: the lab and guests of overload.py, whose guests here can also play their image's boot."""

import json
import os
import time
from collections.abc import Collection
from typing import Any

from overload import MiB, Site, end, give_up, scrape

READ, WRITE = '{op="read"}', '{op="write"}'


class Storm(Site):
    def array(self) -> dict[str, float]:
        return scrape(self.info["array"]["metrics"])

    def total(self, key: str) -> float:
        return sum(m.get(key, 0) for m in self.metrics())

    def slow(self, iops: int, bandwidth: int | None = None) -> None:
        """Gives the stand-in array its real speed, once the scene is set. That only saves time."""
        layout = json.load(open(self.L + "/run/layout.json"))
        layout["spec"]["array"].update(iops=iops, bandwidth=bandwidth)
        json.dump(layout, open(self.L + "/run/layout.json", "w"))
        if self.lab("restart", "array")[0]:
            give_up("no array")
        time.sleep(3)

    def gold(self, name: str, size: int, dense: int | None = None) -> None:
        """Imports an image whose first `dense` bytes are random."""
        with open(f"{self.W}/{name}.raw", "wb") as file:
            for _ in range((dense or size) // MiB):
                file.write(b"disk" + os.urandom(MiB - 4))
            file.truncate(size)
        self.must("image", "import", name, f"{self.W}/{name}.raw")

    def clones(self, name: str, ids: Collection[int], *options: str) -> None:
        self.must("disk", "clone", "--from", name, *options, *[f"d{i}" for i in ids])
        for i in ids:
            self.tell("new", i, os.path.getsize(f"{self.W}/{name}.raw") // 4096)
            self.tell("image", i, f"{self.W}/{name}.raw")

    def boot(
        self,
        ids: Collection[int],
        steps: int,
        depth: int = 4,
        kib: int = 32,
        writes: int = 0,
        rate: float = 0,
        seed: int = 1,
        start: int = 0,
        span: int = 0,
    ) -> None:
        """`steps` reads, at places that follow from `seed`. With seed 0 none comes twice."""
        for i in ids:
            self.tell("boot", i, steps, seed, start // 4096, span // 4096)
            self.load([i], depth, kib, writes, rate)

    def booted(self, ids: Collection[int], limit: float, every: float = 0) -> list[float | None]:
        """Waits for the boots, and gives how long each has taken, or None."""
        until = shown = time.time()
        until += limit
        while True:
            time.sleep(0.5)
            if every and time.time() >= shown + every:
                shown = time.time()
                st = self.show()
            elif every:
                continue
            else:
                st = self.stats()
            if any(g["err"] or g["bad"] for g in st.values()):
                end(True, "a guest has got an error or a wrong block")
            if all(st[i]["took"] for i in ids) or time.time() > until:
                return [st[i]["took"] or None for i in ids]

    def show(self) -> dict[int, Any]:
        """Prints how far the boots have come, and gives the guests' figures."""
        st = self.stats()
        steps = sorted(g["step"] for g in st.values())
        queue = self.array().get("array_queue_seconds", 0) if self.info.get("array") else 0
        self.say(f"steps {steps[0]} to {steps[-1]}, a queue of {queue:.2f} s")
        return st
