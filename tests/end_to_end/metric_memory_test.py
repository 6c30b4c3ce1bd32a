"""A query node whose --metric-memory is too small for what is asked."""

import re
import time
import unittest

from harness import ClusterTest, get, post, wait_for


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

    def test_in_a_batch_that_refusal_is_only_its_result(self):
        live = {"sources": self.middles, "targets": self.middles}
        wide = live | {"departUnixMs": int(time.time() + 86_400) * 1000}
        answered, refused = self.call("Batch", {"calls": [{"matrix": live}, {"matrix": wide}]})["results"]
        self.assertEqual(len(answered["matrix"]["durationsMs"]), len(self.middles) ** 2)
        self.assertEqual(refused["error"]["message"], post(self.url, "Matrix", wide)[1]["message"])


class RoomForAFewSlots(ClusterTest):
    query_nodes = 1
    node_flags = ("--metric-memory", 9_000_000)

    def test_a_batch_of_departures_leaves_room_for_its_own_calls(self):
        tomorrow = int(time.time() + 86_400) * 1000
        points = [self.middles[0], self.middles[-1]]
        calls = [{"route": {"points": points, "departUnixMs": tomorrow + slot * 1_800_000}} for slot in range(48)]
        results = self.call("Batch", {"calls": calls})["results"]
        self.assertEqual([list(result) for result in results], [["route"]] * len(calls))


class TheFollowingSlot(ClusterTest):
    query_nodes = 1

    def test_it_is_made_for_matching_calls_that_near_their_slots_end(self):
        start_ms = (int(time.time()) // 1800 + 1) * 1_800_000

        def bytes_after_a_call(minute):
            pair = {"sources": self.middles[:1], "targets": self.middles[:1]}
            self.call("Matrix", pair | {"departUnixMs": start_ms + minute * 60_000})
            return float(re.search(r"^kestrel_metric_bytes\S* (\S+)", get(self.url + "/metrics")[1], re.M)[1])

        one_slot, until = bytes_after_a_call(5), time.monotonic() + 3
        wait_for("steady calls", lambda: bytes_after_a_call(5) and time.monotonic() > until)
        self.assertLess(bytes_after_a_call(5), 1.5 * one_slot)
        wait_for("the following slot", lambda: bytes_after_a_call(25) > 1.5 * one_slot)


if __name__ == "__main__":
    unittest.main()
