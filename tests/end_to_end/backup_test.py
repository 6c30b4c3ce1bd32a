"""A backup brings a cluster back at other addresses, with its closures."""

import contextlib
import itertools
import json
import select
import shutil
import socket
import socketserver
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BROKEN_OFF, KESTREL, free_ports, post, succeed, wait_for
from local_cluster import LocalCluster

METRES_PER_DEGREE = 111_195
BRIEF_S = 12


def at(metres):
    return {"lon": 10 + metres / METRES_PER_DEGREE, "lat": 0.01}


def call(cluster, method, body):
    """An empty reply if the node refuses, or is not up."""
    headers = {"Authorization": f"Bearer {cluster.secret_file.read_text()}"}
    try:
        status, reply = post(cluster.nodes["query-0"].url, method, body, headers=headers)
    except BROKEN_OFF:
        return {}
    return reply if status == 200 else {}


def ask(cluster):
    return call(cluster, "Matrix", {"sources": [at(100)], "targets": [at(700), at(1900)]})


class CountingProxy(socketserver.ThreadingTCPServer):
    """Counts how often the server's bytes follow the client's."""

    daemon_threads = True

    def __init__(self, url):
        super().__init__(("127.0.0.1", 0), None)
        self.target = ("127.0.0.1", int(url.rsplit(":", 1)[1]))
        self.round_trips = 0
        self.requests = b""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, client, _):
        with socket.create_connection(self.target) as server, contextlib.suppress(ConnectionError):
            last = None
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 20):
                self.requests += data if source is client else b""
                (client if source is server else server).sendall(data)
                self.round_trips += source is server and last is client
                last = source


class Clusters(unittest.TestCase):
    def build_map(self, name, kind):
        """Five roads in a row. A bypass goes round the third."""
        nodes = [f'<node id="{n + 1}" lon="{at(400 * n)["lon"]:.7f}" lat="0.01"/>' for n in range(6)]
        nodes.append(f'<node id="7" lon="{at(1000)["lon"]:.7f}" lat="0.02"/>')
        tag = f'<tag k="highway" v="{kind}"/></way>'
        ways = [f'<way id="{n}"><nd ref="{n}"/><nd ref="{n + 1}"/>{tag}' for n in range(1, 6)]
        ways.append(f'<way id="6"><nd ref="3"/><nd ref="7"/><nd ref="4"/>{tag}')
        (self.folder / "road.osm").write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
        succeed("map", "build", self.folder / "road.osm", "--out", self.folder / name)
        return self.folder / name

    def new_cluster(self, name, map_file):
        (self.folder / name).mkdir()
        flags = ["--snapshot-period", "1"]
        cluster = LocalCluster(Path(KESTREL).parent, map_file, self.folder / name, self.ports, flags)
        self.addCleanup(lambda: cluster.stop(cluster.everyone()))
        return cluster

    def start_blank(self, name, map_file):
        cluster = self.new_cluster(name, map_file)
        cluster.members = [cluster.add("ingest") for _ in range(3)]
        cluster.start([*cluster.members, cluster.add("query")])
        return cluster

    def do(self, cluster, *words):
        done = cluster.command(*words, "--url", cluster.nodes["query-0"].url)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def restore(self, cluster, folder, *flags):
        return cluster.command("init", "--ingest", cluster.urls(cluster.members), "--from", folder, *flags)

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.ports = itertools.count(free_ports(), 2)


class FarBackup(Clusters):
    def test_a_backup_takes_far_fewer_round_trips_than_it_has_overrides(self):
        cluster = self.new_cluster("old", self.build_map("first.map", "residential"))
        cluster.bring_up({"ingest": 1, "query": 1})
        for kmh in range(1, 101):
            order = {"name": f"limit-{kmh}", "durationS": 3600, "roads": {"ways": [2]}, "speedKmh": kmh}
            wait_for("an override", lambda: call(cluster, "SetOverride", order))
        proxy = self.enterContext(CountingProxy(cluster.nodes["ingest-0"].url))
        self.addCleanup(proxy.shutdown)
        url = f"http://127.0.0.1:{proxy.server_address[1]}"
        done = cluster.command("backup", "--out", self.folder / "backup", "--json", "--url", url)
        self.assertEqual(json.loads(done.stdout)["overrides"], 100)
        self.assertLess(proxy.round_trips, 50)
        # Or another cluster that took the address halfway would answer them.
        later_calls = proxy.requests[proxy.requests.index(b"Backups/Take") :].split(b"POST /")
        self.assertTrue(all(b"Kestrel-Cluster:" in request for request in later_calls[:3]))


class RepeatedRestore(Clusters):
    def test_nodes_that_start_with_their_folders_while_it_waits_are_not_said_to_be_restored(self):
        cluster = self.new_cluster("old", self.build_map("first.map", "residential"))
        cluster.bring_up({"ingest": 3, "query": 1})
        self.do(cluster, "backup", "--out", self.folder / "backup")
        cluster.stop(cluster.everyone())
        new = self.start_blank("new", self.folder / "first.map")
        self.assertIn("Restored", self.restore(new, self.folder / "backup").stdout)
        for _ in range(3):
            new.stop(new.everyone())
            with ThreadPoolExecutor() as pool:
                restoring = pool.submit(self.restore, new, self.folder / "backup")
                time.sleep(0.5)
                new.start(new.everyone())
                self.assertIn("nothing was changed", restoring.result().stdout)


class EmptiedCluster(Clusters):
    def test_its_backup_does_not_replace_the_one_that_could_restore_it(self):
        old = self.new_cluster("old", self.build_map("first.map", "residential"))
        old.bring_up({"ingest": 1, "query": 1})
        self.do(old, "override", "close", "works", "--way", "3", "--for", "1h")
        self.do(old, "backup", "--out", self.folder / "backup")
        saved = (self.folder / "backup/state").read_bytes()
        old.stop(old.everyone())
        new = self.new_cluster("new", self.folder / "first.map")
        new.bring_up({"ingest": 1, "query": 1})
        refused = new.command("backup", "--out", self.folder / "backup", "--url", new.nodes["query-0"].url)
        self.assertIn("lacks the override 'works'", refused.stderr)
        self.assertEqual((self.folder / "backup/state").read_bytes(), saved)


class Backup(Clusters):
    def test_the_first_answer_after_a_restore_has_the_overrides_and_a_higher_id(self):
        backup = self.folder / "backup"
        first_map = self.build_map("first.map", "residential")
        old = self.new_cluster("old", first_map)
        old.bring_up({"ingest": 3, "query": 1})
        self.do(old, "map", "stage", self.build_map("second.map", "primary"))
        self.do(old, "map", "switch")
        free = wait_for("an answer", lambda: ask(old))["durationsMs"]
        for name, way, seconds, action in [
            ("works", 2, 3600, {"speedKmh": 5}),
            ("marathon", 3, 3600, {"close": True}),
            ("brief", 4, BRIEF_S, {"speedKmh": 5}),
        ]:
            order = {"name": name, "durationS": seconds, "roads": {"ways": [way]}, **action}
            self.assertTrue(call(old, "SetOverride", order))
        brief_ends = time.time() + BRIEF_S
        saved = json.loads(self.do(old, "backup", "--out", backup, "--json"))

        wrong = self.start_blank("wrong", first_map)
        self.assertIn(Path(saved["map"]).name, self.restore(wrong, backup).stderr)
        wrong.stop(wrong.everyone())
        new = self.start_blank("new", Path(saved["map"]))
        damaged = shutil.copytree(backup, self.folder / "damaged")
        (damaged / "state").write_bytes((backup / "state").read_bytes()[:-1])
        self.assertIn("damaged", self.restore(new, damaged).stderr)
        self.assertIn("cannot read", self.restore(new, self.folder).stderr)

        wait_for("the brief override's end", lambda: time.time() > brief_ends)
        wait_for("its removal", lambda: len(call(old, "ListOverrides", {}).get("overrides", [])) == 2)
        newest = int(call(old, "ListOverrides", {})["snapshotId"])
        last = wait_for("an answer", lambda: (got := ask(old)) and int(got["snapshot"]["id"]) > newest and got)
        self.assertGreater(last["durationsMs"][1] - last["durationsMs"][0], free[1] - free[0] + 100_000)
        old.stop(old.everyone())

        self.assertIn("Restored", self.restore(new, backup).stdout)
        first = wait_for("an answer", lambda: ask(new))
        self.assertEqual(first["durationsMs"], last["durationsMs"])
        self.assertGreater(int(first["snapshot"]["id"]), int(last["snapshot"]["id"]))

        for name in ("works", "marathon"):
            self.assertTrue(call(new, "RemoveOverride", {"name": name})["wasListed"])
        self.assertIn("nothing was changed", self.restore(new, backup).stdout)
        wait_for("the open road", lambda: ask(new).get("durationsMs") == free)

        self.do(new, "backup", "--out", self.folder / "another")
        refused = self.restore(new, self.folder / "another")
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("another backup", refused.stderr)
        self.assertIn("Only if all that it holds may be lost", refused.stderr)


if __name__ == "__main__":
    unittest.main()
