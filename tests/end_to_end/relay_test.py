"""Query nodes that are cut from each other send the pieces of their calls through an ingest node."""

import unittest

from harness import ClusterTest, as_admin, post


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


if __name__ == "__main__":
    unittest.main()
