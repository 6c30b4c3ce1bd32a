"""`kestrel drain` trusts no snapshot from before its order."""

import json
import unittest

from harness import ClusterTest, succeed


class Drain(ClusterTest):
    def newest(self):
        return int(json.loads(succeed("status", "--url", self.url, "--json"))["maps"]["asOf"])

    def test_an_order_that_changes_nothing_still_waits_for_a_snapshot(self):
        name = next(node["name"] for node in self.nodes if node["name"].startswith("query"))
        for _ in range(2):
            before = self.newest()
            succeed("drain", name, "--undo", "--url", self.url)
            self.assertGreater(self.newest(), before)


if __name__ == "__main__":
    unittest.main()
