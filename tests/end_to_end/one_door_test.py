"""What admission does for large calls, and what a call keeps when a node passes it on."""

import itertools
import json
import os
import re
import select
import signal
import socket
import unittest
from urllib.parse import urlsplit

from harness import ClusterTest, get, post, wait_for

GATHERED = {"Kestrel-Gathered": "1"}


def isochrones_counted(url, status):
    page = get(f"{url}/metrics")[1]
    return sum(map(int, re.findall(rf'calls_total{{method="Kestrel/Isochrone",status="{status}"}} (\d+)', page)))


class LargeCalls(ClusterTest):
    node_flags = ("--threads", 1)
    query_nodes = 1

    def setUp(self):
        self.url_of = {node["role"]: node["url"] for node in self.nodes}
        self.url = self.url_of["query"]
        self.before = {status: isochrones_counted(self.url, status) for status in (r"\d+", 499)}

    def start_isochrones(self, count, role="query"):
        body = json.dumps({"point": self.middles[0], "seconds": list(range(3591, 3601))})
        head = "POST /kestrel.v1.Kestrel/Isochrone HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        callers = [socket.create_connection(("127.0.0.1", urlsplit(self.url_of[role]).port)) for _ in range(count)]
        for caller in callers:
            self.enterContext(caller).sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        select.select(callers, [], [])
        return callers

    def isochrones_counted(self, status):
        return isochrones_counted(self.url, status) - self.before[status]

    def test_short_calls_pass_a_line_of_isochrones_which_is_dropped_once_its_callers_go(self):
        here = self.middles[0]
        near = {"lon": here["lon"] + 0.002, "lat": here["lat"]}
        callers = self.start_isochrones(60)
        self.call("Route", {"points": [here, near], "withSteps": True})
        self.call("Match", {"fixes": [{**here, "unixMs": 1_700_000_000_000}, {**near, "unixMs": 1_700_000_060_000}]})
        self.call("Matrix", {"sources": [near] * 101, "targets": [here]})
        self.assertLess(len(select.select(callers, [], [], 0)[0]), 30)

        for caller in callers:
            caller.close()
        wait_for("the line to end", lambda: self.isochrones_counted(r"\d+") == 60)
        self.assertGreater(self.isochrones_counted(499), 20)

    def test_a_line_is_dropped_too_if_its_callers_leave_a_node_that_has_passed_them_on(self):
        for caller in self.start_isochrones(60, "traffic"):
            caller.close()
        wait_for("the line to end", lambda: self.isochrones_counted(r"\d+") >= 60)
        self.assertGreater(self.isochrones_counted(499), 20)


class GatheredBatches(ClusterTest):
    node_flags = ("--max-segments", 25000)
    query_nodes = 2

    def test_a_lost_region_fails_only_its_own_calls_in_any_order_and_through_any_node(self):
        live, lost = (node for node in self.nodes if node["role"] == "query")
        relay = next(node["url"] for node in self.nodes if node["role"] == "ingest")
        trips = [{"matrix": {"sources": [middle], "targets": [middle]}} for middle in self.middles]
        os.kill(lost["pid"], signal.SIGKILL)
        bare = re.compile(r"^kestrel_region_replicas{.*} 0$", re.M)
        wait_for("the loss to be known", lambda: bare.search(get(f"{relay}/metrics")[1]))

        def outcomes(url, calls):
            status, reply = post(url, "Batch", {"calls": calls}, headers=GATHERED)
            self.assertEqual(status, 200, reply)
            return [result.get("error", {"code": "answered"})["code"] for result in reply["results"]]

        by_outcome = dict(zip(outcomes(live["url"], trips), trips))
        self.assertEqual(sorted(by_outcome), ["aborted", "answered"])
        for url, order in itertools.product([live["url"], relay], itertools.permutations(by_outcome)):
            self.assertEqual(outcomes(url, [by_outcome[outcome] for outcome in order]), list(order))
        # Every node lacks those regions alike, so a balancer must go on sending it the calls for the others.
        self.assertEqual(get(f"{live['url']}/ready")[0], 200)


if __name__ == "__main__":
    unittest.main()
