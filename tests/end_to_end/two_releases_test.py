"""A cluster of the last release is upgraded one node at a time, under probes and queries.

`scripts/old-releases` builds that release, or $KESTREL_LAST_RELEASE names it.
"""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock
from urllib.request import Request, urlopen

from harness import KESTREL, PATIENCE_S, ClusterTest, command, get, post, run, stop, succeed, wait_for

OLD = os.environ.get("KESTREL_LAST_RELEASE", str(Path(KESTREL).parents[1] / "last-release/kestrel"))
# How long the leader waits before it raises the level, and two snapshots.
SETTLING_S = 10 + 2 * 2
OLD_LEVEL = 2
LEVEL = 4


@unittest.skipUnless(Path(OLD).exists(), "the last release has not been built")
class TwoReleases(ClusterTest):
    node_flags = ("--stop-delay", 1, "--snapshot-period", 2)

    @classmethod
    def setUpClass(cls):
        with mock.patch("harness.KESTREL", OLD):
            super().setUpClass()

    def status(self):
        return json.loads(wait_for("a leader", lambda: run("status", "--url", self.url, "--json").stdout))

    def start(self, node, program):
        process = subprocess.Popen([program, *node["argv"][1:]])
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def upgrade(self, node):
        os.kill(node["pid"], signal.SIGTERM)
        wait_for(f"{node['name']} to end", lambda: not Path(f"/proc/{node['pid']}").exists())
        process = self.start(node, KESTREL)
        wait_for(f"{node['name']} to be ready", lambda: get(node["url"] + "/ready")[0] == 200)
        return process

    @contextlib.contextmanager
    def no_failures_of(self, program, name, *more):
        log = self.folder / f"{name}-{time.monotonic()}.log"
        with log.open("w") as out:
            words = command(name, "--map", self.map, "--url", self.url, "--json", "--window", 1, *more)
            process = subprocess.Popen([program, *words[1:]], stdin=subprocess.DEVNULL, stdout=out)
        self.addCleanup(stop, process)
        wait_for(f"{name} to start", log.read_text)
        yield
        process.send_signal(signal.SIGINT)
        process.wait(PATIENCE_S)
        summary = json.loads(log.read_text().splitlines()[-1])
        self.assertEqual(process.returncode, 0, summary)
        self.assertGreater(summary["itemsPerSecond"], 0)

    @contextlib.contextmanager
    def plain_answers_never_go_back(self):
        done, ids = threading.Event(), []
        body = json.dumps({"sources": self.middles, "targets": self.middles[:1]}).encode()

        def ask_each_in_turn():
            while not done.wait(0.05):
                for url in self.urls:
                    call = Request(url + "/kestrel.v1.Kestrel/Matrix", body, {"Content-Type": "application/json"})
                    with contextlib.suppress(OSError, http.client.HTTPException), urlopen(call) as reply:
                        ids.append(int(json.load(reply)["snapshot"]["id"]))

        with ThreadPoolExecutor() as pool:
            asking = pool.submit(ask_each_in_turn)
            try:
                yield
            finally:
                done.set()
        asking.result()
        self.assertGreater(len(set(ids)), 5)
        self.assertEqual(ids, sorted(ids))

    def upgrade_all(self):
        """The last is a query node, whose process this returns."""
        last = [node for node in self.nodes if node["role"] == "query"][-1]
        for node in self.nodes:
            if node != last:
                self.upgrade(node)
        time.sleep(SETTLING_S)
        waiting = f"level {OLD_LEVEL}, until these are upgraded: {last['name']}\n"
        self.assertIn(waiting, succeed("status", "--url", self.url))
        with_layouts = self.folder / "next.map"
        succeed("map", "build", self.osm, "--out", with_layouts)
        stage = ("map", "stage", with_layouts, "--url", self.url, "--timeout", 30)
        self.assertIn(f"too old to read: {last['name']}; upgrade them first", run(*stage).stderr)
        self.assertNotIn("staged", self.status()["maps"])
        process = self.upgrade(last)
        succeed(*stage)
        wait_for("the level to rise", lambda: self.status()["level"] == LEVEL)
        return last, process

    def test_nothing_fails_or_is_lost_and_an_old_node_cannot_come_back(self):
        place = "{lon},{lat}".format(**self.middles[1])
        road = json.loads(get(f"{self.url}/nearest/v1/car/{place}")[1])["waypoints"][0]["location"]
        with mock.patch("harness.KESTREL", OLD):
            succeed("override", "close", "works", "--at={},{}".format(*road), "--for", "1h", "--url", self.url)
        record = self.folder / "record"
        calls = ("load", "--scale", 0.0005, "--deadline-ms", 60000)
        with (
            self.no_failures_of(OLD, "simulate", "--drivers", 500),
            self.no_failures_of(OLD, *calls),
            self.no_failures_of(KESTREL, *calls, "--record", record),
            self.plain_answers_never_go_back(),
        ):
            last, process = self.upgrade_all()
        succeed("verify", "--map", self.map, "--record", record, "--url", self.url)
        listed = json.loads(succeed("override", "list", "--json", "--url", self.url))["overrides"]
        self.assertEqual([(one["name"], one["inEffect"]) for one in listed], [("works", True)])

        stop(process)
        self.start(last, OLD)
        refusal = f"{last['name']} cannot join, as its release is too old; upgrade it"
        wait_for("status to name it", lambda: refusal in self.status().get("problems", []))
        self.assertEqual(get(last["url"] + "/ready")[0], 503)
        self.assertEqual(post(last["url"], "Route", {"points": self.middles[:2]})[0], 503)
        self.assertEqual(self.status()["level"], LEVEL)


if __name__ == "__main__":
    unittest.main()
