"""Query nodes restart in turn behind nginx, under a load that two cores carried until then.

The load grows only while those cores have time to spare, so on a busy machine it stays light, and the bug may not show.
"""

import json
import os
import random
import signal
import subprocess
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

from balancers import start_nginx
from harness import KESTREL, ClusterTest, command, get, stop, wait_for
from known_bug import expect_known_bug

WINDOW_S = 0.5
FIRST_SCALE = 0.005
BUSY_SHARE = 0.75
# About as long as the restarts take.
CONTROL_S = 12


def idle_s(cores):
    rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][3]) for core in cores) / os.sysconf("SC_CLK_TCK")


def busy_share(cores):
    """Over the next second, whoever uses them."""
    before = idle_s(cores)
    time.sleep(1)
    return 1 - (idle_s(cores) - before) / len(cores)


class NginxRestart(ClusterTest):
    node_flags = ("--threads", 1, "--stop-delay", 1)

    @classmethod
    def setUpClass(cls):
        allowed = list(os.sched_getaffinity(0))
        cls.cores = random.sample(allowed, min(2, len(allowed)))
        os.sched_setaffinity(0, cls.cores)
        super().setUpClass()

    def start_load(self, url):
        self.log = self.folder / "load.jsonl"
        flags = ["--url", url, "--via", "grpc", "--clients", 400, "--scale", FIRST_SCALE, "--json"]
        with self.log.open("w") as out:
            load = subprocess.Popen(
                command("load", "--map", self.map, "--window", WINDOW_S, *flags),
                stdin=subprocess.PIPE,
                stdout=out,
                text=True,
            )
        self.addCleanup(stop, load)
        self.next_window()
        for step in range(2, 14):
            if busy_share(self.cores) > BUSY_SHARE:
                break
            print(f"rate times={step}", file=load.stdin, flush=True)

    def windows(self):
        return self.log.read_text().split("\n")[:-1]

    def next_window(self):
        """Waits for the current one to end, and gives the number of the next."""
        count = len(self.windows())
        wait_for("a report of the load", lambda: len(self.windows()) > count)
        return count + 1

    def failed(self):
        return sum(timing["failed"] for line in self.windows()[self.first :] for timing in json.loads(line)["timings"])

    def fails_before(self, what, condition):
        """It returns at the first failure, so that an overload does not last."""
        wait_for(what, lambda: self.failed() or condition())
        return self.failed() > 0

    def restart_until_a_call_fails(self, nodes):
        for node in nodes:
            os.kill(node["pid"], signal.SIGTERM)
            if self.fails_before(f"{node['name']} to end", lambda: not Path(f"/proc/{node['pid']}").exists()):
                return
            self.addClassCleanup(stop, subprocess.Popen(node["argv"]))
            if self.fails_before(f"{node['name']} to be ready", lambda: get(node["url"] + "/ready")[0] == 200):
                return
        self.next_window()

    def test_no_call_fails(self):
        nodes = [node for node in self.nodes if node["role"] == "query"][:3]
        addresses = [urlsplit(node["url"]).netloc for node in nodes]
        nginx, urls = start_nginx(Path(KESTREL).parent, self.folder, self.port + 250, addresses)
        self.addCleanup(stop, nginx)
        wait_for("nginx", lambda: get(urls["http"] + "/ready")[0] == 200)
        self.start_load(urls["grpc"])

        self.first = self.next_window()
        if self.fails_before("the control", lambda: len(self.windows()) >= self.first + CONTROL_S / WINDOW_S):
            self.skipTest("the machine is too busy to tell, as calls fail with no restart")
        self.restart_until_a_call_fails(nodes)
        expect_known_bug("wire-nginx-restart-loses-calls", self.failed() == 0, always_shows=False)


if __name__ == "__main__":
    unittest.main()
