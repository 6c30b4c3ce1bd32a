"""Batch, on query nodes that each hold part of the map. With no probes, times are the same under every snapshot."""

import base64
import json
import random
import re
import unittest

from harness import ClusterTest, get, post, succeed

OFF_MAP = {"lon": 0, "lat": 0}


def timeless(result):
    """A result without what changes with the snapshot."""
    ((kind, value),) = result.items()
    if kind != "error":
        return {kind: value | {"snapshot": value["snapshot"].get("degraded")}}
    details = [
        (one["type"], "Snapshot" in one["type"] or base64.b64decode(one["value"] + "=="))
        for one in value.get("details", [])
    ]
    return value["code"], re.sub(r"\(snapshot \d+", "", value["message"]), details


class Batches(ClusterTest):
    node_flags = ("--max-segments", 25000)

    def setUp(self):
        self.query_urls = [node["url"] for node in self.nodes if node["role"] == "query"]
        self.trip = {"matrix": {"sources": self.middles[:1], "targets": self.middles[-1:]}}

    def mixed_calls(self, count):
        draw = random.Random(count)

        def point(near):
            middle = draw.choices([near, draw.choice(self.middles), OFF_MAP, {"lon": 999, "lat": 0}], [40, 8, 1, 1])[0]
            return {axis: degrees + draw.uniform(-0.003, 0.003) for axis, degrees in middle.items()}

        def call():
            near = draw.choice(self.middles)
            terms = {"withPositions": draw.random() < 0.3}
            if draw.random() < 0.4:
                return {"route": {"points": [point(near) for _ in range(draw.choice([1, 2, 2, 2, 4]))], **terms}}
            sizes = draw.choice([(1, 1), (1, 1), (20, 1), (3, 4), (12, 12), (0, 1)])
            sources, targets = ([point(near) for _ in range(size)] for size in sizes)
            return {"matrix": {"sources": sources, "targets": targets, "withDistances": draw.random() < 0.3, **terms}}

        return [call() for _ in range(count)]

    def alone(self, call):
        ((kind, request),) = call.items()
        status, reply = post(self.url, kind.title(), request)
        return {kind if status == 200 else "error": reply}

    def counted(self, method):
        pages = "".join(get(f"{url}/metrics")[1] for url in self.query_urls)
        return sum(map(int, re.findall(rf'calls_total{{method="Kestrel/{method}",status="200"}} (\d+)', pages)))

    def test_each_call_gets_what_it_gets_alone_on_every_node_and_all_have_one_snapshot(self):
        for count in 3, 400:
            calls = self.mixed_calls(count)
            expected = [timeless(self.alone(call)) for call in calls]
            for url in self.urls:
                reply = self.call("Batch", {"calls": calls}, url)
                for result, alone in zip(reply["results"], expected, strict=True):
                    self.assertEqual(timeless(result), alone)
                answers = [value for result in reply["results"] for kind, value in result.items() if kind != "error"]
                self.assertEqual({answer["snapshot"]["id"] for answer in answers}, {reply["snapshotId"]})

    def test_batches_across_regions_keep_to_one_snapshot_while_snapshots_switch(self):
        calls = [{"route": {"points": [one, other]}} for one in self.middles for other in self.middles] * 5
        seen = []
        while len(set(seen)) < 3:
            reply = self.call("Batch", {"calls": calls}, random.choice(self.query_urls))
            self.assertEqual({result["route"]["snapshot"]["id"] for result in reply["results"]}, {reply["snapshotId"]})
            seen.append(int(reply["snapshotId"]))
        self.assertEqual(seen, sorted(seen))

    def test_it_waits_for_a_calls_floor_but_one_out_of_reach_fails_alone(self):
        def with_floor(floor):
            return {"matrix": self.trip["matrix"] | {"minSnapshot": str(floor)}}

        next_id = int(self.call("Batch", {"calls": []})["snapshotId"]) + 1
        plain, near, far, empty = self.call("Batch", {"calls": [self.trip, *map(with_floor, [next_id, 2**60]), {}]})[
            "results"
        ]
        self.assertGreaterEqual(int(near["matrix"]["snapshot"]["id"]), next_id)
        self.assertEqual(timeless(plain), timeless(near))
        self.assertEqual((far["error"]["code"], empty["error"]["code"]), ("unavailable", "invalid_argument"))

    def test_only_the_call_that_asks_for_it_is_refused_a_degraded_answer(self):
        strict = {"matrix": self.trip["matrix"] | {"refuseDegraded": True}}
        refused, answered = self.call("Batch", {"calls": [strict, self.trip]})["results"]
        self.assertIn("would be degraded", refused["error"]["message"])
        self.assertTrue(answered["matrix"]["snapshot"]["degraded"])

    def test_the_continents_mix_is_answered_exactly_through_every_interface(self):
        target = ["--map", self.map, "--url", self.url, "--record", self.folder / "continent", "--json"]
        mix = ["--continent", "--scale", 0.002, "--hints", "--batch", 3, "--seconds", 3, "--deadline-ms", 60_000]
        for via in ["library"], ["grpc", "--clients", 4], ["http", "--clients", 4, "--send-json"]:
            summary = json.loads(succeed("load", *target, *mix, "--via", *via).splitlines()[-1])
            self.assertLess(
                {"matching", "burst", "batched trip", "dispatch"}, {one["name"] for one in summary["timings"]}
            )
            verdict = json.loads(succeed("verify", *target))
            self.assertEqual(verdict["different"], 0)
            self.assertGreater(verdict["checked"], 10)

    def test_the_largest_batch_is_answered_and_a_larger_one_is_told_its_limit(self):
        results = self.call("Batch", {"calls": [self.trip] * 10_000})["results"]
        self.assertEqual(len({result["matrix"]["durationsMs"][0] for result in results}), 1)
        wide = {"matrix": {"sources": [OFF_MAP] * 1000, "targets": [OFF_MAP] * 600}}
        long = {"route": {"points": [OFF_MAP] * 500}}
        for calls, limit in ([self.trip] * 10_001, "calls"), ([wide] * 2, "pairs"), ([long] * 21, "legs"):
            status, reply = post(self.url, "Batch", {"calls": calls})
            self.assertEqual(status, 400)
            self.assertRegex(reply["message"], f"{limit} .*exceeds .*split it")

    def test_a_malformed_batch_fails_whole_whatever_its_size(self):
        for count in 1, 2000:
            status, reply = post(self.url, "Batch", {"calls": [self.trip] * count + [{"table": {}}]})
            self.assertEqual(status, 400)
            self.assertIn(f"calls[{count}]", reply["message"])
            bad_floor = {"Kestrel-Snapshot": "new"}
            self.assertEqual(post(self.url, "Batch", {"calls": [self.trip] * count}, headers=bad_floor)[0], 400)

    def test_the_metrics_count_each_of_its_calls(self):
        before = [self.counted(method) for method in ("Batch", "Matrix", "Route")]
        self.call("Batch", {"calls": [{"route": {"points": [OFF_MAP] * 2}}] + [self.trip] * 7}, self.query_urls[0])
        after = [self.counted(method) for method in ("Batch", "Matrix", "Route")]
        self.assertEqual([new - old for new, old in zip(after, before)], [1, 7, 0])

    def test_the_library_gathers_calls_and_their_answers_are_exact(self):
        before = self.counted("Batch")
        target = ["--map", self.map, "--url", self.url, "--record", self.folder / "gathered"]
        succeed("load", *target, "--saturate", 200, "--seconds", 1, "--record-rate", 200, "--deadline-ms", 60_000)
        self.assertGreater(self.counted("Batch"), before)
        self.assertEqual(json.loads(succeed("verify", *target, "--json"))["different"], 0)


if __name__ == "__main__":
    unittest.main()
