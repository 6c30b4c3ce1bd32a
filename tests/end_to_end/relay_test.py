"""Query nodes that are cut from each other send the pieces of their calls through an ingest node."""

import functools
import itertools
import json
import tempfile
import unittest
from pathlib import Path

from harness import KESTREL, ClusterTest, as_admin, free_ports, post, succeed, wait_for
from local_cluster import LocalCluster

SERVED_MAP = 2**32 - 1


class Relay(ClusterTest):
    query_nodes = 1
    traffic_nodes = 0

    def is_known_to(self, role, piece):
        url = next(node["url"] for node in self.nodes if node["role"] == role)
        _, reply = post(url, piece, {}, "kestrel.query.pb.Region", as_admin())
        return reply.get("code") != "unimplemented"

    def test_an_ingest_node_takes_every_kind_of_piece(self):
        for piece in "Label", "Block", "Leg", "Fill", "Weigh", "Share", "Draw", "Plateaus", "Border":
            self.assertTrue(self.is_known_to("query", piece), piece)
            self.assertTrue(self.is_known_to("ingest", piece), piece)


class CutOffRelay(unittest.TestCase):
    def test_a_piece_goes_on_through_another_ingest_node(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        osm, town = folder / "town.osm", folder / "town.map"
        succeed("map", "generate", "--segments", 4000, "--metros", 1, "--out", osm)
        succeed("map", "build", osm, "--out", town)
        middle = json.loads(succeed("map", "info", town, "--json"))["regions"][0]
        points = [{axis: middle[axis] for axis in ("lon", "lat")}]
        cluster = LocalCluster(Path(KESTREL).parent, town, folder, itertools.count(free_ports(), 2), [])
        self.addCleanup(lambda: cluster.stop(cluster.everyone()))
        cluster.bring_up({"ingest": 3, "query": 1})
        cluster.links.cut(frozenset(itertools.permutations(["ingest-0", "query-0"])))
        headers = {"Authorization": f"Bearer {cluster.secret_file.read_text()}", "Connect-Timeout-Ms": "5000"}

        def weigh(lane):
            trip = {"sources": points, "targets": points}
            _, answer = post(cluster.nodes["query-0"].url, "Matrix", trip, headers=headers)
            piece = {"snapshot": answer.get("snapshot", {}).get("id"), "segments": [0]}
            url, method = cluster.nodes["ingest-0"].url, f"Weigh?{SERVED_MAP}.0{lane}"
            return post(url, method, piece, "kestrel.query.pb.Region", headers)[1].get("weights")

        for lane in "", "&bulk":
            self.assertEqual(len(wait_for("the piece's answer", functools.partial(weigh, lane))), 1)


if __name__ == "__main__":
    unittest.main()
