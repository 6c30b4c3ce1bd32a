"""The faults of a run on one machine. Each is a context: in force while it is entered, and mended on leaving."""

import dataclasses
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from random import Random
from typing import Callable, Iterator

from history import Fault, role_of
from links import OUTSIDE
from local_cluster import LocalCluster, wait_until

Span = Iterator[None]
# With no other fault, on a small map.
LONGEST_SWITCH_S = 20


class Nemesis:
    def __init__(
        self, cluster: LocalCluster, log: Path, foreign_disk: Path, next_map: Path | None, random: Random
    ) -> None:
        self.cluster = cluster
        self.random = random
        self._log = log.open("w", buffering=1)
        self._foreign_disk = foreign_disk
        self._next_map = next_map
        self._switches = 0
        # Nodes in the hands of a fault, which another must leave alone.
        self._busy: set[str] = set()

    def plain_faults(self) -> dict[str, Callable[[], AbstractContextManager[None]]]:
        """Those that may be in force together."""
        return {
            "kill-query": lambda: self.kill(self.some("query")),
            "kill-traffic": lambda: self.kill(self.some("traffic")),
            "kill-minority": lambda: self.kill(self.minority()),
            "kill-majority": lambda: self.kill(self.majority()),
            "kill-helpers": lambda: self.kill(self.all("traffic")),
            "kill-all": lambda: self.kill(self.all("ingest", "traffic", "query")),
            "restart": lambda: self.kill(
                self.some("ingest") + self.some("traffic") + self.some("query"), signal.SIGTERM
            ),
            "pause-query": lambda: self.pause(self.some("query")),
            "pause-traffic": lambda: self.pause(self.some("traffic")),
            "pause-minority": lambda: self.pause(self.minority()),
            "pause-majority": lambda: self.pause(self.majority()),
            "cut-query": lambda: self.cut(self.some("query"), from_clients=True),
            "cut-query-from-nodes": lambda: self.cut(self.some("query")),
            "cut-minority": lambda: self.cut(self.minority()),
            "cut-zone": lambda: self.cut(self.zone()),
            "mute-zone": lambda: self.cut(self.zone(), inward=False),
            "deafen-zone": lambda: self.cut(self.zone(), outward=False),
            "cut-one-link": self.cut_one_link,
            "overload": self.overload,
        }

    def disk_faults(self) -> dict[str, Callable[[], AbstractContextManager[None]]]:
        """Each costs an ingest node its data, and ends when the cluster has made up for that."""
        return {
            "wipe": lambda: self.spoil("wipe", self.minority(), shutil.rmtree),
            "damage": lambda: self.spoil("damage", self.minority(), self._damage),
            "foreign-disk": lambda: self.spoil("foreign-disk", self.some("ingest"), self._swap_disk),
            "rollback": lambda: self.roll_back(self.minority()),
            "wipe-last-holder": self.wipe_beside_laggard,
            "replace": lambda: self.change_members(add=1, remove=self.some("ingest")),
            "grow": lambda: self.change_members(add=5 - len(self.cluster.members), remove=[]),
        }

    def map_faults(self) -> dict[str, Callable[[], AbstractContextManager[None]]]:
        return {"switch-map": self.switch_map} if self._next_map else {}

    def all(self, *roles: str) -> list[str]:
        return [name for role in roles for name in self.cluster.named(role) if name not in self._busy]

    def some(self, role: str, count: int = 1) -> list[str]:
        return sorted(self.random.sample(self.all(role), min(count, len(self.all(role)))))

    def minority(self) -> list[str]:
        return self.some("ingest", len(self.cluster.members) // 2)

    def majority(self) -> list[str]:
        return self.some("ingest", len(self.cluster.members) // 2 + 1)

    def zone(self) -> list[str]:
        return self.minority() + self.some("traffic") + self.some("query")

    @contextmanager
    def logged(self, kind: str, impaired: list[str]) -> Iterator[Fault]:
        fault = Fault(kind, time.time(), 0, impaired)
        if not impaired:
            fault.evidence = "no node was free for it"
        self._busy |= set(impaired)
        try:
            yield fault
        finally:
            self._busy -= set(impaired)
            fault.end = time.time()
            self._log.write(json.dumps(dataclasses.asdict(fault)) + "\n")

    @contextmanager
    def kill(self, names: list[str], number: int = signal.SIGKILL) -> Span:
        with self.logged("kill", names) as fault:
            self.cluster.stop(names, number)
            fault.evidence = "the processes were seen to end"
            yield
            self.cluster.start(names)

    @contextmanager
    def pause(self, names: list[str]) -> Span:
        with self.logged("pause", names) as fault:
            self.cluster.send(names, signal.SIGSTOP)
            processes = [process for name in names if (process := self.cluster.nodes[name].process)]
            for process in processes:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            fault.evidence = "the processes were seen to stop"
            yield
            self.cluster.send(names, signal.SIGCONT)

    def cut(
        self, side: list[str], inward: bool = True, outward: bool = True, from_clients: bool = False
    ) -> AbstractContextManager[None]:
        rest = [name for name in self.cluster.nodes if name not in side] + [OUTSIDE] * from_clients
        pairs = [(a, b) for a in side for b in rest] * outward + [(b, a) for a in side for b in rest] * inward
        return self._hold("cut" if inward and outward else "one-way cut", side, frozenset(pairs))

    def cut_one_link(self) -> AbstractContextManager[None]:
        """Two ingest nodes lose each other, and both still reach the rest."""
        ends = self.some("ingest", 2)
        return self._hold("cut link", ends[:1], frozenset(zip(ends, reversed(ends))))

    @contextmanager
    def _hold(self, kind: str, impaired: list[str], pairs: frozenset[tuple[str, str]]) -> Span:
        with self.logged(kind, impaired) as fault:
            self.cluster.links.cut(pairs)
            time.sleep(1)  # For it to bite, before another fault silences the far side.
            yield
            if held := self.cluster.links.held(pairs):
                fault.evidence = f"{held} bytes were held back"
            self.cluster.links.mend(pairs)

    @contextmanager
    def overload(self) -> Span:
        cluster = self.cluster
        with self.logged("overload", []) as fault:
            argv = cluster.command_line("load", "--json", "--map", cluster.map_file, "--scale", 0.2, "--dispatch")
            argv += ["--url", cluster.urls(cluster.named("query")), "--window", "1"]
            with subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True) as load:
                try:
                    assert load.stdout and load.stdout.readline(), "the load did not start"
                    yield
                finally:
                    load.terminate()
                timings = json.loads(load.stdout.readlines()[-1])["timings"]
            fault.evidence = f"{sum(timing['failed'] for timing in timings)} of its calls failed"

    @contextmanager
    def switch_map(self) -> Span:
        """Goes to the next map, or from there back. The round's other faults strike while that is under way."""
        cluster, goes_back = self.cluster, self._switches % 2
        self._switches += 1
        steps = [["rollback"]] if goes_back else [["stage", str(self._next_map)], ["switch"]]
        info = [cluster.kestrel, "map", "info", "--json", cluster.map_file if goes_back else str(self._next_map)]
        map_id = json.loads(subprocess.check_output(info))["id"]
        abandoned = threading.Event()

        def take_steps() -> None:
            urls = itertools.cycle([cluster.nodes[name].url for name in cluster.named("query")])
            for words in steps:
                while cluster.command("map", *words, "--url", next(urls)).returncode != 0:
                    if abandoned.wait(1):
                        return

        with self.logged("switch-map", []) as fault:
            operator = threading.Thread(target=take_steps, daemon=True)
            operator.start()
            try:
                time.sleep(self.random.uniform(0, LONGEST_SWITCH_S))
                yield
                wait_until(f"map {map_id}", lambda: not operator.is_alive() and cluster.serves(map_id))
            finally:
                abandoned.set()
            fault.evidence = f"map {map_id} was served"

    @contextmanager
    def spoil(self, kind: str, names: list[str], change: Callable[[Path], object]) -> Span:
        with self.logged(kind, names) as fault:
            self.cluster.stop(names)
            for name in names:
                change(self.cluster.nodes[name].data)
            fault.evidence = "the folders were changed"
            yield
            self._start_and_catch_up(names)

    @contextmanager
    def roll_back(self, names: list[str]) -> Span:
        """The nodes work on for the fault's time, and then return to the disks that they had at its start."""
        with self.pause(names):
            for name in names:
                shutil.copytree(self.cluster.nodes[name].data, self.cluster.nodes[name].data.with_suffix(".old"))
        self._busy |= set(names)
        yield

        def restore(data: Path) -> None:
            shutil.rmtree(data)
            data.with_suffix(".old").rename(data)

        with self.spoil("rollback", names, restore):
            pass

    @contextmanager
    def wipe_beside_laggard(self) -> Span:
        """A bare majority acknowledges batches. One of it is wiped, and all else that has them dies for a while."""
        with ExitStack() as laggards, ExitStack() as holders:
            laggards.enter_context(self.kill(self.minority()))
            time.sleep(self.random.uniform(4, 9))
            wiped = self.some("ingest")
            with self.logged("wipe", wiped) as fault:
                holders.enter_context(self.kill(self.all("ingest", "traffic")))
                self.cluster.stop(wiped)
                shutil.rmtree(self.cluster.nodes[wiped[0]].data)
                fault.evidence = "the folder was removed"
                self.cluster.start(wiped)
                laggards.close()
                time.sleep(12)
                holders.close()
                self.cluster.wait_until_counts(wiped[0])
        yield

    @contextmanager
    def change_members(self, add: int, remove: list[str]) -> Span:
        """Those removed are lost for good beforehand."""
        cluster = self.cluster
        with self.logged("members", remove) as fault:
            cluster.stop(remove)
            yield
            kept = [name for name in cluster.members if name not in remove]
            new = [cluster.add("ingest") for _ in range(add)]
            cluster.start(new)
            argv = [
                "members",
                "set",
                "--url",
                cluster.urls(kept),
                "--ingest",
                cluster.urls(kept + new),
                "--timeout",
                30,
            ]
            wait_until("the change of members", lambda: cluster.command(*argv).returncode == 0)
            cluster.members = fault.members = kept + new
            fault.evidence = "`members set` succeeded"

    def _start_and_catch_up(self, names: list[str]) -> None:
        self.cluster.start(names)
        for name in names:
            if role_of(name) == "ingest":
                self.cluster.wait_until_counts(name)

    def _swap_disk(self, data: Path) -> None:
        shutil.rmtree(data)
        shutil.copytree(self._foreign_disk, data)

    def _damage(self, data: Path) -> None:
        """Garbles, shortens or removes some of the files."""
        random = Random(self.random.random())
        files = sorted(file for file in data.rglob("*") if file.is_file() and file.stat().st_size > 0)
        for file in random.sample(files, (len(files) + 2) // 3):
            place, harm = random.randrange(min(file.stat().st_size, 1 << 20)), random.random()
            if harm < 0.6:
                with file.open("r+b") as stream:
                    stream.seek(place)
                    stream.write(random.randbytes(16))
            elif harm < 0.8:
                os.truncate(file, place)
            else:
                file.unlink()
