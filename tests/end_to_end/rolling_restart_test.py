"""Every node is stopped and started in turn, under probes and queries, and no call fails."""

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
from urllib.parse import urlsplit

from harness import PATIENCE_S, ClusterTest, as_admin, command, get, post, run, stop, wait_for


def ready_connection(url):
    """As a load balancer gets one. None if the node is down or not ready."""
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=PATIENCE_S)
    with contextlib.suppress(ConnectionError):
        connection.request("GET", "/ready")
        reply = connection.getresponse()
        reply.read()
        if reply.status == 200 and not reply.will_close:
            return connection
    connection.close()
    return None


class RollingRestart(ClusterTest):
    node_flags = ("--stop-delay", 2)

    def call_without_retrying(self, url, connection, done):
        """A plain HTTP client, which keeps its connection until it is told to close it. Returns how often it was."""
        probe = {"driver": "plain", "unixMs": int(time.time() * 1000), **self.middles[0]}
        calls = {"Matrix": {"sources": self.middles, "targets": self.middles[:1]}, "PushProbes": {"probes": [probe]}}
        closes = 0
        while not done.wait(0.02):
            for method, body in calls.items():
                if not (connection := connection or ready_connection(url)):
                    break
                path = f"/kestrel.v1.Kestrel/{method}"
                connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
                reply = connection.getresponse()
                text = reply.read()
                self.assertEqual(reply.status, 200, f"{url} {method} {text}")
                if reply.will_close:
                    connection, closes = None, closes + 1
        if connection:
            connection.close()
        return closes

    def start_tool(self, name, *more):
        log = self.folder / f"{name}.log"
        with log.open("w") as out:
            words = command(name, "--map", self.map, "--url", self.url, "--json", "--window", 1, *more)
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=out)
        self.addCleanup(stop, process)
        wait_for(f"{name} to start", log.read_text)
        return process, log

    def restart(self, node):
        os.kill(node["pid"], signal.SIGTERM)
        wait_for(f"{node['name']} to end", lambda: not Path(f"/proc/{node['pid']}").exists())
        process = subprocess.Popen(node["argv"])
        self.addClassCleanup(process.wait)
        self.addClassCleanup(process.kill)
        wait_for(f"{node['name']} to be ready", lambda: get(node["url"] + "/ready")[0] == 200)

    def test_no_call_fails(self):
        tools = [
            self.start_tool("simulate", "--drivers", 2000),
            self.start_tool("load", "--scale", 0.002, "--deadline-ms", 60000),
        ]
        connections = {url: wait_for(url, lambda: ready_connection(url)) for url in self.urls}
        done = threading.Event()
        with ThreadPoolExecutor(len(self.urls)) as pool:
            clients = [pool.submit(self.call_without_retrying, url, connections[url], done) for url in self.urls]
            try:
                for node in self.nodes:
                    self.restart(node)
            finally:
                done.set()
        self.assertEqual([client.result() for client in clients], [1] * len(self.urls))

        for process, log in tools:
            process.send_signal(signal.SIGINT)
            process.wait(PATIENCE_S)
            summary = json.loads(log.read_text().splitlines()[-1])
            self.assertEqual(process.returncode, 0, summary)
            self.assertGreater(summary["itemsPerSecond"], 0)
            self.assertEqual(sum(timing["failed"] for timing in summary["timings"]), 0, summary)


class StaleList(ClusterTest):
    def test_an_ingest_node_finds_the_cluster_by_the_members_on_its_disk(self):
        node = next(node for node in self.nodes if node["role"] == "ingest")
        os.kill(node["pid"], signal.SIGKILL)
        wait_for("it to end", lambda: not Path(f"/proc/{node['pid']}").exists())
        wait_for("another controller", lambda: self.controller() not in (None, node["name"]))
        argv = list(node["argv"])
        argv[argv.index("--ingest") + 1] = f"http://127.0.0.1:{self.port + 150}"
        self.addCleanup(stop, subprocess.Popen(argv))
        wait_for("it to be ready", lambda: get(node["url"] + "/ready")[0] == 200)
        self.assertIn("durationMs", self.call("Route", {"points": self.middles[:2]}, node["url"]))

    def controller(self):
        return json.loads(run("status", "--url", self.url, "--json").stdout or "{}").get("controller")


class Hurry(ClusterTest):
    node_flags = ("--stop-delay", 10 * PATIENCE_S)

    def test_a_second_signal_ends_the_stop_delay(self):
        node = self.nodes[0]
        os.kill(node["pid"], signal.SIGTERM)
        wait_for("it to fail /ready", lambda: get(node["url"] + "/ready")[0] == 503)
        self.assertIn("durationMs", self.call("Route", {"points": self.middles[:2]}, node["url"]))
        os.kill(node["pid"], signal.SIGTERM)
        wait_for("it to end", lambda: not Path(f"/proc/{node['pid']}").exists())


class HandOver(ClusterTest):
    node_flags = ("--stop-delay", 0.1)
    traffic_nodes = 2

    def owners(self):
        status, reply = post(self.url, "GetSnapshot", {}, "kestrel.snapshot.pb.Snapshots", as_admin())
        self.assertEqual(status, 200, reply)
        return {seal.get("owner") for seal in reply["manifest"]["seals"]}

    def test_a_traffic_node_stays_until_its_successor_seals(self):
        before = wait_for("both to seal", lambda: len(owners := self.owners()) == 2 and None not in owners and owners)
        leaving = next(node for node in self.nodes if node["role"] == "traffic")
        os.kill(leaving["pid"], signal.SIGTERM)
        wait_for("it to end", lambda: not Path(f"/proc/{leaving['pid']}").exists())
        self.assertLess(self.owners(), before)


if __name__ == "__main__":
    unittest.main()
