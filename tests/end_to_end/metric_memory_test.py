"""A query node whose --metric-memory holds only a part of one slot."""

import time
import unittest

from harness import ClusterTest, post


class MetricMemory(ClusterTest):
    query_nodes = 1
    node_flags = ("--metric-memory", 1_500_000)

    def test_a_call_that_can_never_fit_is_refused_and_holds_up_no_other(self):
        tomorrow = int(time.time() + 86_400) * 1000
        wide = {"sources": self.middles, "targets": self.middles, "departUnixMs": tomorrow}
        status, reply = post(self.url, "Matrix", wide)
        self.assertEqual(status, 429, reply)
        self.assertIn("--metric-memory", reply["message"])
        self.call("Matrix", wide | {"sources": self.middles[:1], "targets": self.middles[:1]})


if __name__ == "__main__":
    unittest.main()
