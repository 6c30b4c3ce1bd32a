"""A new node joins with one command, and gets the map from its peers."""

import json
import shutil
import subprocess
import unittest

from harness import ClusterTest, command, stop, succeed, wait_for


class Join(ClusterTest):
    def node(self, map_file, ingest_urls, name="new"):
        place = ["--data", self.folder / name, "--listen", f"127.0.0.1:{self.port + 150}"]
        return ["node", "--role", "query", "--name", name, "--map", map_file, "--ingest", ingest_urls, *place]

    def test_a_new_node_fetches_the_map_and_takes_regions(self):
        copy = self.folder / "copy.map"
        ingest_urls = ",".join(node["url"] for node in self.nodes if node["role"] == "ingest")
        self.addCleanup(stop, subprocess.Popen(command(*self.node(copy, ingest_urls))))

        def serves():
            regions = json.loads(succeed("status", "--url", self.url, "--json"))["regions"]
            return any("new" in region.get("replicas", []) for region in regions)

        wait_for("the new node to serve", serves)
        self.assertEqual(copy.read_bytes(), self.map.read_bytes())
        trip = {"points": [self.middles[0], self.middles[-1]]}
        there = self.call("Route", trip, f"http://127.0.0.1:{self.port + 150}")
        self.assertEqual(there["durationMs"], self.call("Route", trip)["durationMs"])

    def start_waiting(self, map_file, port):
        log = self.folder / f"waiting-{map_file.stem}.log"
        with log.open("w") as out:
            node = subprocess.Popen(command(*self.node(map_file, f"127.0.0.1:{port}", log.stem)), stderr=out)
        self.addCleanup(stop, node)
        wait_for("its warning", lambda: f"there is no map {map_file}; waiting for a cluster" in log.read_text())
        return node

    def test_a_node_that_starts_first_says_what_it_lacks_and_can_be_stopped(self):
        node = self.start_waiting(self.folder / "typo.map", self.port + 151)
        self.assertIsNone(node.poll())
        node.terminate()
        node.wait(10)
        self.assertEqual(list(self.folder.glob("typo*")), [])

    def test_a_node_that_waits_takes_a_map_that_is_put_in_place(self):
        given = self.folder / "given.map"
        self.start_waiting(given, self.port + 151)
        shutil.copy(self.map, self.folder / "draft").rename(given)
        wait_for("its own copy", lambda: list(self.folder.glob("waiting-given/maps/*.map")))

    def test_a_node_that_waits_outlasts_the_copying_of_its_map(self):
        given, whole = self.folder / "copied.map", self.map.read_bytes()
        node = self.start_waiting(given, self.port + 151)
        log = self.folder / "waiting-copied.log"
        with given.open("wb", buffering=0) as out:
            out.write(whole[: len(whole) // 2])
            wait_for("its look at the file", lambda: node.poll() is not None or "to be whole" in log.read_text())
            self.assertIsNone(node.poll())
            out.write(whole[len(whole) // 2 :])
        wait_for("its own copy", lambda: list(self.folder.glob("waiting-copied/maps/*.map")))

    def test_a_node_that_starts_first_gets_the_map_once_its_cluster_is_up(self):
        copy, address = self.folder / "early.map", f"127.0.0.1:{self.port + 152}"
        self.start_waiting(copy, self.port + 152)
        place = ["--name", "late", "--data", self.folder / "late", "--listen", address, "--ingest", address]
        self.addCleanup(stop, subprocess.Popen(command("node", "--role", "ingest", "--map", self.map, *place)))
        wait_for("the map", copy.exists)
        self.assertEqual(copy.read_bytes(), self.map.read_bytes())


if __name__ == "__main__":
    unittest.main()
