"""A split that leaves the ingest nodes with too few query nodes for the whole map. The sides are frozen in turn."""

import os
import signal
import unittest
from pathlib import Path

from harness import ClusterTest, post, wait_for
from known_bug import expect_known_bug


def send(nodes, number):
    for node in nodes:
        os.kill(node["pid"], number)


def freeze(nodes):
    """A process runs on until one of its threads gets a core to take the signal."""
    send(nodes, signal.SIGSTOP)
    states = [Path(f"/proc/{node['pid']}/status") for node in nodes]
    wait_for("the freeze", lambda: all("T (stopped)" in state.read_text() for state in states))


class SplitMap(ClusterTest):
    node_flags = ("--max-segments", 25000)

    def snapshot_on(self, node, floor):
        """Of an answer in any region, or 0."""
        for point in self.middles:
            call = {"sources": [point], "targets": [point], "minSnapshot": str(floor)}
            status, reply = post(node["url"], "Matrix", call, headers={"Connect-Timeout-Ms": "500"})
            if status == 200:
                return int(reply["snapshot"]["id"])
        return 0

    def third_snapshot_on(self, node):
        """By then it votes, and no node that was frozen before has staged that snapshot."""
        seen = set()
        wait_for("three more snapshots", lambda: seen.add(self.snapshot_on(node, 0)) or len(seen - {0}) > 3)
        return max(seen)

    def test_a_caller_of_one_side_is_still_answered_by_the_other(self):
        near, *far = [node for node in self.nodes if node["role"] == "query"]
        self.third_snapshot_on(near)
        self.addCleanup(send, self.nodes, signal.SIGCONT)
        freeze(far)
        floor = self.third_snapshot_on(near)
        freeze([node for node in self.nodes if node not in far])
        send(far, signal.SIGCONT)

        wait_for("the far side", lambda: self.snapshot_on(far[0], 1))
        expect_known_bug("service-split-moves-on-without-whole-map", self.snapshot_on(far[0], floor) >= floor)


if __name__ == "__main__":
    unittest.main()
