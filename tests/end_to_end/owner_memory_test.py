"""Traffic nodes that lack the memory for the map give its regions turns, and refuse and lose no batch."""

import json
import time
import unittest

from harness import ClusterTest, run, wait_for


class ShortOfMemory(ClusterTest):
    query_nodes = 1
    traffic_nodes = 5
    node_flags = ("--owner-memory", "1MB")

    def status(self):
        return json.loads(run("status", "--url", self.url, "--json").stdout)

    def test_regions_take_turns_and_status_says_so(self):
        wait_for("the problem", lambda: any("take turns" in line for line in self.status().get("problems", [])))
        time.sleep(3)  # The regions that lack room have then been dropped.
        now_ms = int(time.time() * 1000)
        probes = [{"driver": str(place), "unixMs": now_ms, **place} for place in self.middles]
        reply = self.call("PushProbes", {"probes": probes})
        self.assertGreater(reply["accepted"], self.traffic_nodes)

        def is_covered():
            for node in self.status()["nodes"]:
                if node["node"]["role"] == "TRAFFIC":
                    self.assertLessEqual(node.get("regions", 0), 1)
                if node["node"]["role"] == "INGEST":
                    self.assertNotIn("segments", node["report"]["ownerMemory"])
            return "snapshotId" in self.call("CheckReceipt", {"receipt": reply["receipt"]})

        wait_for("the batch", is_covered, within_s=120)


if __name__ == "__main__":
    unittest.main()
