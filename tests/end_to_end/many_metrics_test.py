"""`avoid` and departures on a cluster whose nodes each hold a part of the map. `verify` judges the answers."""

import itertools
import json
import os
import random
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import ClusterTest, get, post, run, succeed, wait_for

SLOT_MS = 1_800_000
BUDGET = 20_000_000


def slot_start(ahead):
    return (int(time.time() * 1000) // SLOT_MS + ahead) * SLOT_MS


class ManyMetrics(ClusterTest):
    node_flags = ("--max-segments", 33000, "--metric-memory", BUDGET)

    def setUp(self):
        self.random = random.Random(1)
        self.queries = [node for node in self.nodes if node["role"] == "query"]
        # Trips of over four minutes are in a later slot.
        soon, tomorrow = slot_start(2) - 120_000, slot_start(48) - 120_000
        self.choices = [
            {"avoid": ["toll"]},
            {"avoid": ["ferry", "motorway"]},
            {"departUnixMs": soon},
            {"departUnixMs": tomorrow, "avoid": ["toll"]},
        ]

    def points(self, count):
        near = self.random.sample(self.middles, self.random.choice([1, 3]))
        return [
            {axis: middle[axis] + self.random.uniform(-0.02, 0.02) for axis in middle}
            for middle in self.random.choices(near, k=count)
        ]

    def record(self, urls, rounds):
        lines = []
        for _, url, choice in itertools.product(range(rounds), urls, self.choices):
            points = self.points(9)
            request = {"sources": points[:7], "targets": points[7:], "withPositions": True, **choice}
            lines.append({"matrix": {"request": request, "answer": (matrix := self.call("Matrix", request, url))}})
            request = {"points": points[:2], "withPositions": True, **choice}
            if "departUnixMs" in request and self.random.random() < 0.5:
                request["arriveUnixMs"] = request.pop("departUnixMs") + 240_000
            status, reply = post(url, "Route", request)
            self.assertIn(status, [200, 404], reply)
            outcome = {"answer": reply} if status == 200 else {"nearbySnapshot": matrix["snapshot"]["id"]}
            lines.append({"route": {"request": request, **outcome}})
        return lines

    def verdict(self, lines):
        record = self.folder / "record.jsonl"
        record.write_text("".join(json.dumps(line) + "\n" for line in [{"version": 3}, *lines]))
        return json.loads(run("verify", "--url", self.url, "--map", self.map, "--record", record, "--json").stdout)

    def assert_exact(self, lines):
        verdict = self.verdict(lines)
        self.assertEqual((verdict["checked"], verdict["different"]), (len(lines), 0), verdict)
        self.assertGreater(verdict["crossRegion"], len(lines) / 4, verdict)

    def test_a_flood_of_metrics_stays_within_the_budget_and_fails_no_live_call(self):
        url = self.queries[0]["url"]
        call = {"sources": self.middles, "targets": self.middles[:1]}
        with ThreadPoolExecutor(8) as pool:
            flood = [pool.submit(post, url, "Matrix", {**call, "departUnixMs": slot_start(9 * n)}) for n in range(40)]
            while not all(asked.done() for asked in flood):
                self.assertNotIn("metric", self.call("Matrix", call, url)["snapshot"])
        self.assertLessEqual({asked.result()[0] for asked in flood} - {429, 503}, {200})
        self.assertIn(200, [asked.result()[0] for asked in flood])
        for node in self.queries:
            lines = get(node["url"] + "/metrics")[1].splitlines()
            (used,) = [float(line.split()[1]) for line in lines if line.startswith("kestrel_metric_bytes ")]
            self.assertLess(used, BUDGET * 1.1)

    def test_answers_are_exact_with_closures_and_a_wrong_slot_is_found_out(self):
        trip = {"points": self.middles[1::-1]}
        self.addCleanup(wait_for, "the open roads", lambda: "moved" not in self.call("Route", trip))
        for name, middle, start in [
            ("now", self.middles[0], []),
            ("later", self.middles[1], ["--from", slot_start(2)]),
        ]:
            box = ",".join(str(middle[axis] + step) for step in (-0.004, 0.004) for axis in ("lon", "lat"))
            succeed("override", "close", name, f"--box={box}", "--for", "2h", *start, "--url", self.url)
            self.addCleanup(succeed, "override", "remove", name, "--url", self.url)
        wait_for("the closure", lambda: succeed("override", "list", "--url", self.url).count("NOT YET") == 1)
        wait_for("its points", lambda: "moved" in post(self.url, "Route", trip)[1])
        lines = self.record([node["url"] for node in self.queries], rounds=4)
        self.assert_exact(lines)

        mixed = next(line for line in lines if "metrics" in line.get("matrix", {}).get("answer", {}))
        mixed["matrix"]["answer"]["metrics"].reverse()
        self.assertEqual(self.verdict([mixed])["different"], 1)

    def test_a_call_with_no_pairs_places_its_points_as_a_warm_node_does(self):
        pickup, start = self.middles[0], slot_start(700)
        box = ",".join(str(pickup[axis] + step) for step in (-0.004, 0.004) for axis in ("lon", "lat"))
        succeed("override", "close", "far", f"--box={box}", "--for", "2h", "--from", start, "--url", self.url)
        self.addCleanup(succeed, "override", "remove", "far", "--url", self.url)
        call = {"sources": [pickup], "targets": [pickup], "departUnixMs": start}
        wait_for("the closure", lambda: "moved" in self.call("Matrix", call))
        cold = call | {"sources": [{"lon": 0, "lat": 89}], "departUnixMs": start + 2 * SLOT_MS}
        cold["minSnapshot"] = (warm := self.call("Matrix", call))["snapshot"]["id"]
        self.assertEqual(self.call("Matrix", cold).get("moved"), [at for at in warm["moved"] if at["side"] == "target"])

    def test_a_pair_has_one_time_and_one_metric_in_every_call(self):
        for choice in self.choices:
            whole = self.call("Matrix", {"sources": self.middles, "targets": self.middles[:1], **choice})
            calls = [{"route": {"points": [source, self.middles[0]], **choice}} for source in self.middles]
            for row, result in enumerate(self.call("Batch", {"calls": calls})["results"]):
                if whole["durationsMs"][row] == -1:
                    self.assertEqual(result["error"]["code"], "not_found")
                    continue
                name = whole["metrics"][whole["metricIndexes"][row]] if "metrics" in whole else None
                self.assertEqual(result["route"].get("durationMs", 0), whole["durationsMs"][row])
                self.assertEqual(result["route"]["snapshot"]["metric"], name or whole["snapshot"]["metric"])

    def test_every_query_gives_its_live_answer_under_a_new_slot_with_the_same_speeds(self):
        """No probes come. Each call has a slot of its own, whose regions have only lower bounds at first."""
        slots, answered = itertools.count(1000, 20), set()
        for node, _ in itertools.product(self.queries, range(4)):
            points = self.points(6)
            calls = [
                ("Matrix", {"sources": points, "targets": points, "withDistances": True}),
                ("Route", {"points": points[:2], "alternatives": 2, "withSteps": True}),
                ("Route", {"points": points[:4], "continueStraight": True, "withSegmentTimes": True}),
                ("Isochrone", {"point": points[0], "seconds": [300, 3000], "inbound": self.random.random() < 0.5}),
            ]
            for kind, (method, call) in enumerate(calls):
                replies = [
                    post(node["url"], method, call | when) for when in ({}, {"departUnixMs": slot_start(next(slots))})
                ]
                live, later = [(status, status == 200 and reply | {"snapshot": None}) for status, reply in replies]
                self.assertTrue(live == later, f"{method} {call}: {[str(reply)[:300] for reply in replies]}")
                if live[0] == 200:
                    answered.add(kind)
        self.assertEqual(answered, set(range(len(calls))))

    def test_the_loss_of_a_node_fails_no_call_and_changes_no_answer(self):
        *left, lost = self.queries
        urls = [node["url"] for node in left]
        with ThreadPoolExecutor(1) as pool:
            recording = pool.submit(self.record, urls, 5)
            time.sleep(0.2)
            os.kill(lost["pid"], signal.SIGKILL)
            self.assert_exact(recording.result() + self.record(urls, 1))


if __name__ == "__main__":
    unittest.main()
