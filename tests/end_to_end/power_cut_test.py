"""Every node is killed at once under probes and calls. Within 20 s of the new start, all give fresh answers."""

import os
import signal
import subprocess
import time
import unittest
from pathlib import Path

from harness import ClusterTest, command, get, post, wait_for

PROMISED_S = 20


class PowerCut(ClusterTest):
    def start(self, words):
        process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)

    def works(self, url):
        call = {"sources": self.middles[:1], "targets": self.middles[:1], "refuseDegraded": True}
        probe = {"driver": "plain", "unixMs": int(time.time() * 1000), **self.middles[0]}
        return (
            get(url + "/ready")[0] == 200
            and post(url, "Matrix", call)[0] == 200
            and post(url, "PushProbes", {"probes": [probe]})[0] == 200
        )

    def test_the_cluster_recovers_in_time(self):
        flags = ["--map", self.map, "--url", ",".join(self.urls), "--threads", 1]
        self.start(command("simulate", *flags, "--drivers", 5000))
        self.start(command("load", *flags, "--via", "http", "--scale", 0.002))
        wait_for("fresh answers", lambda: all(map(self.works, self.urls)))
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_for("them to end", lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in self.nodes))
        back = time.monotonic()
        for node in self.nodes:
            self.start(node["argv"])
        wait_for("fresh answers again", lambda: all(map(self.works, self.urls)))
        self.assertLess(time.monotonic() - back, PROMISED_S)


if __name__ == "__main__":
    unittest.main()
