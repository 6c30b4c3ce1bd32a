"""A running cluster takes a new map and goes back, under load and through the loss of nodes and files."""

import contextlib
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from harness import PATIENCE_S, ClusterTest, command, get, post, run, stop, succeed, wait_for


class TwoMaps(ClusterTest):
    node_flags = ("--snapshot-period", 2)

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.next_map = cls.folder / "next.map"
        succeed("map", "revise", cls.osm, "--share", 0.05, "--out", cls.folder / "next.osm.pbf")
        succeed("map", "build", cls.folder / "next.osm.pbf", "--out", cls.next_map, "--region-segments", 5000)
        cls.old, cls.new = (
            json.loads(succeed("map", "info", file, "--json"))["id"] for file in (cls.map, cls.next_map)
        )

    def tool(self, *words):
        return succeed(*words, "--url", self.url)

    def matrix(self, url=None):
        return self.call("Matrix", {"sources": self.middles, "targets": self.middles[:2]}, url)

    def push(self, url=None):
        probes = [{"driver": str(at), "unixMs": int(time.time() * 1000), **at} for at in self.middles[:2]]
        return self.call("PushProbes", {"probes": probes}, url)["receipt"]

    def wait_until_covered(self, receipt):
        wait_for("the batch", lambda: post(self.url, "CheckReceipt", {"receipt": receipt})[1].get("snapshotId"))

    def node(self, name):
        return next(node for node in self.nodes if node["name"] == name)

    def kill(self, node):
        os.kill(node["pid"], signal.SIGKILL)
        wait_for(f"{node['name']} to end", lambda: get(node["url"] + "/live")[0] == 0)

    def start(self, node):
        process = subprocess.Popen(node["argv"])
        self.addClassCleanup(process.wait)
        self.addClassCleanup(process.kill)
        node["pid"] = process.pid

    def wait_until_all_serve(self, map_id):
        for url in self.urls:
            wait_for(f"{url} to be ready", lambda: get(url + "/ready")[0] == 200)
            body = {"points": self.middles[:2]}
            wait_for(f"{url} to answer", lambda: post(url, "Route", body)[1].get("snapshot", {}).get("map") == map_id)
        self.wait_until_covered(self.push())


class UnderLoad(TwoMaps):
    def start_tool(self, name, *more):
        log = self.folder / f"{name}.log"
        with log.open("w") as out:
            words = command(name, "--map", self.map, "--url", self.url, "--json", *more)
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=out)
        self.addCleanup(stop, process)
        return process, log

    def summary_of(self, tool):
        process, log = tool
        self.assertEqual(process.wait(PATIENCE_S), 0, log.read_text())
        return json.loads(log.read_text().splitlines()[-1])

    def ask_every_node(self, done):
        """A plain client that never retries. Returns the maps that it was answered from, in turn."""
        floor, maps = 0, []
        while not done.wait(0.02):
            for url in self.urls:
                body = {"sources": self.middles, "targets": self.middles[:1], "minSnapshot": floor}
                snapshot = self.call("Matrix", {**body, "refuseDegraded": True}, url)["snapshot"]
                self.assertGreaterEqual(int(snapshot["id"]), floor)
                floor = int(snapshot["id"])
                maps += [snapshot["map"]] if maps[-1:] != [snapshot["map"]] else []
                status, text = get(url + "/route/v1/driving/{lon},{lat};{lon},{lat}".format(**self.middles[0]))
                self.assertEqual(status, 200, text)
        return maps

    def test_no_call_fails_and_every_answer_is_exact(self):
        simulate = self.start_tool("simulate", "--drivers", 4000)
        wait_for("traffic", lambda: not any(self.matrix(url)["snapshot"].get("degraded") for url in self.urls))
        record = self.folder / "calls.jsonl"
        load = self.start_tool("load", "--scale", 0.002, "--deadline-ms", 60000, "--record", record)
        verify = self.start_tool("verify", "--record", record, "--follow")
        trips = []
        for start in self.middles:
            end = {**start, "lon": start["lon"] + 0.002}
            route = self.call("Route", {"points": [start, end], "withPositions": True})
            sent = {"segments": route["segments"], "map": self.old, "progress": route["progress"]}
            trips.append({"position": start, "destination": end, **sent})

        done = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            client = pool.submit(self.ask_every_node, done)
            try:
                self.tool("map", "stage", self.next_map)
                self.assertEqual(self.matrix()["snapshot"]["map"], self.old)
                receipt = self.push()
                self.tool("map", "switch")
                self.wait_until_covered(receipt)
                replies = [post(self.url, "Navigate", trip) for trip in trips]
                receipt = self.push()
                self.tool("map", "rollback")
                self.wait_until_covered(receipt)
                self.tool("map", "rollback")
            finally:
                done.set()
        self.assertEqual(client.result(), [self.old, self.new, self.old])
        # The new map may have cut a trip's ends apart.
        self.assertLessEqual({status for status, _ in replies}, {200, 404})
        advice = [reply for status, reply in replies if status == 200]
        outcomes = [(one["current"].get("problem"), "segments" in one["current"]) for one in advice]
        self.assertIn((None, True), outcomes)
        self.assertLessEqual(set(outcomes), {(None, True), ("other_map", False)})
        self.assertTrue(all(one["changeRoute"] for one in advice if "problem" in one["current"]))

        for tool in (load, simulate):
            tool[0].send_signal(signal.SIGINT)
            self.assertEqual(sum(timing["failed"] for timing in self.summary_of(tool)["timings"]), 0)
        verdict = self.summary_of(verify)
        self.assertEqual((verdict["different"], verdict["unchecked"]), (0, 0), verdict)
        self.assertIn(self.new, record.read_text())


class ThroughLosses(TwoMaps):
    def test_nodes_that_miss_a_switch_catch_up_and_the_first_file_is_not_needed(self):
        dead, frozen = [self.node("ingest-2"), self.node("query-2")], self.node("query-3")
        for node in dead:
            self.kill(node)
        os.kill(frozen["pid"], signal.SIGSTOP)
        try:
            self.tool("map", "stage", self.next_map)
            self.tool("map", "switch")
        finally:
            os.kill(frozen["pid"], signal.SIGCONT)
        for node in dead:
            shutil.rmtree(node["data"])
            self.start(node)
        self.wait_until_all_serve(self.new)
        everyone = self.nodes
        copies = {node["name"]: Path(node["data"], "maps", f"{self.new}.map") for node in everyone}
        wait_for("the copies", lambda: all(copy.exists() for copy in copies.values()))

        for node in everyone:
            self.kill(node)
        put_away = self.map.rename(self.folder / "put-away.map")
        for copy in copies.values():
            copy.with_stem(self.old).unlink()
        os.truncate(copies[frozen["name"]], 1000)
        for node in everyone:
            if node is not frozen:
                self.start(node)
        # With no sound map at all, it needs a cluster to start from.
        wait_for("the others", lambda: get(self.url + "/ready")[0] == 200)
        self.start(frozen)
        self.wait_until_all_serve(self.new)
        self.assertIn(f"no live node has map {self.old}", run("map", "rollback", "--url", self.url).stderr)
        self.tool("map", "stage", put_away)
        self.tool("map", "switch")
        self.wait_until_all_serve(self.old)


class WithEveryIngestDiskReplaced(TwoMaps):
    def test_old_snapshots_can_be_exported_and_a_roll_back_is_checked_against_the_closures(self):
        first = self.matrix()["snapshot"]["id"]
        third_map = self.folder / "third.map"
        succeed("map", "build", self.folder / "next.osm.pbf", "--out", third_map, "--region-segments", 3000)
        for file in (self.next_map, third_map):
            self.tool("map", "stage", file)
            self.tool("map", "switch")
        lon, lat = self.middles[0]["lon"], self.middles[0]["lat"]
        box = f"--box={lon - 0.002},{lat - 0.002},{lon + 0.002},{lat + 0.002}"
        self.tool("override", "close", "works", box, "--for", "1h")
        for name in ("ingest-0", "ingest-1", "ingest-2"):
            node = self.node(name)
            self.kill(node)
            shutil.rmtree(node["data"])
            node["argv"] = [str(third_map) if word == str(self.map) else word for word in node["argv"]]
            self.start(node)
            wait_for(name, lambda: run("members", "list", "--url", node["url"]).stdout.count("serving") == 3)
            wait_for("the first map", Path(node["data"], "maps", f"{self.old}.map").exists)
        self.tool("snapshot", "export", first, "--out", self.folder / "export")
        self.tool("map", "rollback", "--timeout", PATIENCE_S)
        self.wait_until_all_serve(self.new)


class WithTheOldMapLost(TwoMaps):
    def test_a_forced_switch_gets_out(self):
        everyone = self.nodes
        for node in everyone:
            self.kill(node)
            shutil.rmtree(Path(node["data"], "maps"))
        shutil.copy(self.next_map, self.map)
        for node in everyone:
            self.start(node)
        wait_for("the complaint", lambda: f"no node has map {self.old}" in run("status", "--url", self.url).stdout)
        self.tool("map", "stage", self.next_map)
        self.tool("map", "switch", "--force")
        self.wait_until_all_serve(self.new)


class ThroughAPowerCut(TwoMaps):
    def test_a_switch_does_not_take_the_leaders_own_file_for_the_map_in_service(self):
        self.tool("map", "stage", self.next_map)
        first, last = self.node("ingest-0"), self.node("query-0")
        # So that the switch cannot end yet.
        for node in self.nodes:
            if node["name"].startswith("query"):
                self.kill(node)
        switch = subprocess.Popen(command("map", "switch", "--url", first["url"]))
        self.addCleanup(stop, switch)
        wait_for("the order", lambda: "Switching" in run("status", "--url", first["url"]).stdout)
        for node in self.nodes:
            if not node["name"].startswith("query"):
                self.kill(node)

        shutil.copy(self.next_map, self.map)
        late = [self.node("ingest-1"), self.node("ingest-2")]
        for node in self.nodes:
            if node not in late:
                self.start(node)
        wait_for("a leader", lambda: "Leader" in run("status", "--url", first["url"]).stdout)
        self.assertRaises(subprocess.TimeoutExpired, switch.wait, 5)
        for node in late:
            self.start(node)
        self.assertEqual(switch.wait(PATIENCE_S), 0)
        body = {"points": self.middles[:2]}
        snapshot = wait_for("an answer", lambda: post(last["url"], "Route", body)[1].get("snapshot"))
        self.assertEqual(snapshot["map"], self.new)


class WithOneNodeUnfit(TwoMaps):
    def test_an_ingest_node_that_cannot_get_the_map_says_why_and_passes_pushes_on(self):
        unfit = self.node("ingest-2")
        folder = Path(unfit["data"], "maps")
        shutil.rmtree(folder)
        folder.write_text("not a folder")
        done = run("map", "stage", self.next_map, "--url", self.url, "--timeout", 0)
        self.assertIn("the cluster goes on", done.stderr)
        wait_for("the complaint", lambda: "ingest-2: it cannot get a map" in self.tool("status"))
        self.tool("map", "switch")
        wait_for("it to hear of the switch", lambda: get(unfit["url"] + "/ready")[0] == 503)
        self.wait_until_covered(self.push(unfit["url"]))
        succeed("override", "speed", "slow", "--box=-180,-80,180,80", "--kmh", 9, "--for", "1s", "--url", unfit["url"])

        folder.unlink()
        self.wait_until_all_serve(self.new)


class ThroughABusyNode(TwoMaps):
    def relay(self, lets_pass):
        """The URL of a stand-in for a node. It refuses a call unless `lets_pass`, which is given the path."""
        node = urlsplit(self.url).netloc

        class Relay(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                if not lets_pass(self.path):
                    return self.send_error(503)
                with contextlib.closing(http.client.HTTPConnection(node)) as connection:
                    connection.request(self.command, self.path, body, dict(self.headers))
                    reply = connection.getresponse()
                    self.send_response(reply.status)
                    self.send_header("Content-Type", reply.headers["Content-Type"])
                    self.end_headers()
                    self.wfile.write(reply.read())

            def log_message(self, *_):
                pass

        relay = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Relay))
        threading.Thread(target=relay.serve_forever).start()
        self.addCleanup(relay.shutdown)
        return f"http://127.0.0.1:{relay.server_port}"

    def test_a_map_is_staged_though_the_nodes_delete_it_before_the_order_arrives(self):
        def is_deleted():
            nodes = json.loads(self.tool("status", "--json"))["nodes"]
            return not any(self.new in node["report"]["mapsHeld"] for node in nodes)

        self.tool("map", "stage", self.next_map)
        self.tool("map", "stage", self.map)
        url = self.relay(lambda path: not path.endswith("/OrderMap") or is_deleted())
        self.assertIn("every live node", succeed("map", "stage", self.next_map, "--url", url, "--timeout", 120))

    def test_an_upload_to_a_node_that_hangs_ends_with_the_timeout(self):
        hangs, released = threading.Event(), threading.Event()

        def lets_pass(path):
            if path.endswith("/Upload"):
                hangs.set()
                released.wait()
            return not hangs.is_set()

        unknown_map = self.folder / "unknown.map"
        succeed("map", "build", self.osm, "--out", unknown_map, "--region-segments", 3000)
        stage = subprocess.Popen(command("map", "stage", unknown_map, "--url", self.relay(lets_pass), "--timeout", 2))
        self.addCleanup(released.set)
        self.addCleanup(stage.wait)
        self.addCleanup(stage.kill)
        wait_for("the upload", hangs.is_set)
        self.assertEqual(stage.wait(12), 3)

    def test_a_roll_back_reports_its_end_though_the_status_is_long_unavailable(self):
        busy_until = [0.0]

        def lets_pass(path):
            is_busy = time.monotonic() < busy_until[0]
            if path.endswith("/OrderMap") and not is_busy:
                busy_until[0] = time.monotonic() + 18
            return not is_busy

        self.tool("map", "stage", self.next_map)
        self.tool("map", "switch")
        self.assertIn(self.old, succeed("map", "rollback", "--url", self.relay(lets_pass)))

    def test_a_switch_ends_if_it_is_cancelled_before_it_has_seen_its_order(self):
        calls = []

        def lets_pass(path):
            if calls and calls[-1].endswith("/OrderMap") and not path.endswith("/OrderMap"):
                self.tool("map", "rollback")
            calls.append(path)
            return True

        self.tool("map", "stage", self.next_map)
        self.assertIn("a later order", run("map", "switch", "--url", self.relay(lets_pass), "--timeout", 60).stderr)


class Mistakes(TwoMaps):
    def refusal(self, *words):
        done = run("map", *words, "--url", self.url)
        self.assertNotEqual(done.returncode, 0, done.stdout)
        return done.stderr

    def test_each_is_named_and_changes_nothing(self):
        self.assertIn("no map is staged", self.refusal("switch"))
        self.assertIn("never had another map", self.refusal("rollback"))
        self.assertIn("not a Kestrel map", self.refusal("stage", self.osm))

        elsewhere = self.folder / "elsewhere.map"
        succeed("map", "generate", "--segments", 3000, "--metros", 1, "--out", self.folder / "elsewhere.osm.pbf")
        succeed("map", "build", self.folder / "elsewhere.osm.pbf", "--out", elsewhere)
        self.tool("map", "stage", elsewhere)
        self.assertIn("add --force", self.refusal("switch"))
        self.assertIn("nothing is staged", self.tool("map", "stage", self.map))
        self.assertEqual(self.matrix()["snapshot"]["map"], self.old)


if __name__ == "__main__":
    unittest.main()
