"""A new node joins with one command, and gets the map from its peers."""

import json
import subprocess
import unittest

from harness import ClusterTest, command, run, stop, succeed, wait_for


class Join(ClusterTest):
    def node(self, map_file, ingest_urls):
        place = ["--data", self.folder / "new", "--listen", f"127.0.0.1:{self.port + 150}"]
        return ["node", "--role", "query", "--name", "new", "--map", map_file, "--ingest", ingest_urls, *place]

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

    def test_a_missing_map_and_no_cluster_is_an_error(self):
        done = run(*self.node(self.folder / "typo.map", f"127.0.0.1:{self.port + 151}"))
        self.assertEqual(done.returncode, 2)
        self.assertIn("there is no map", done.stderr)
        self.assertEqual(list(self.folder.glob("typo*")), [])


if __name__ == "__main__":
    unittest.main()
