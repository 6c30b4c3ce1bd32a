"""Probes go in, snapshots come out, and answers are exact under them."""

import csv
import heapq
import json
import math
import random
import subprocess
import unittest
from collections import defaultdict

from harness import ClusterTest, command, run, stop, succeed, wait_for


class Export:
    """Travel times from `snapshot export`'s two files alone, by the documented formula."""

    def __init__(self, folder):
        with open(folder / "segments.csv") as rows:
            self.weight = {int(row["segment"]): int(row["weight_ms"]) for row in csv.DictReader(rows)}
        self.turns = defaultdict(list)
        with open(folder / "turns.csv") as rows:
            for row in csv.DictReader(rows):
                self.turns[int(row["from_segment"])].append((int(row["to_segment"]), int(row["cost_ms"])))

    def part(self, segment, offset):
        return self.weight[segment] * offset // 65535

    def times_onto_segments(self, sources):
        queue = [(self.weight[s] - self.part(s, at) + cost, to) for s, at in sources for to, cost in self.turns[s]]
        heapq.heapify(queue)
        onto = {}
        while queue:
            time, segment = heapq.heappop(queue)
            if segment not in onto:
                onto[segment] = time
                for to, cost in self.turns[segment]:
                    heapq.heappush(queue, (time + self.weight[segment] + cost, to))
        return onto

    def row(self, sources, all_targets):
        onto = self.times_onto_segments(sources)
        for targets in all_targets:
            times = [onto[t] + self.part(t, end) for t, end in targets if t in onto]
            along = [(t, at, end) for s, at in sources for t, end in targets if s == t and at <= end]
            yield min(times + [self.part(t, end) - self.part(t, at) for t, at, end in along], default=-1)


def positions(placements):
    return [[(p.get("segment", 0), p.get("offset", 0)) for p in each.get("positions", [])] for each in placements]


class MainJob(ClusterTest):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.tool = ("--map", cls.map, "--url", cls.url)
        cls.log = cls.folder / "simulate.log"
        with open(cls.log, "w") as log:
            words = command("simulate", *cls.tool, "--json", "--window", 2)
            cls.simulate = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True)
        cls.addClassCleanup(stop, cls.simulate)
        wait_for("probes to reach a snapshot", lambda: "probes to snap" in cls.log.read_text())

    def test_recorded_answers_equal_dijkstras_and_a_forged_one_does_not(self):
        record = self.folder / "calls.jsonl"
        words = command("verify", *self.tool, "--record", record, "--follow", "--json")
        with subprocess.Popen(words, stdout=subprocess.PIPE) as verify:
            mix = ("--scale", 0.001, "--matching", 20, "--dispatch", "--deadline-ms", 30000)
            succeed("load", *self.tool, *mix, "--seconds", 12, "--record", record, "--record-rate", 90)
            verdict = json.loads(verify.communicate()[0])
        self.assertEqual((verify.returncode, verdict["different"], verdict["unchecked"]), (0, 0, 0), verdict)
        self.assertGreater(verdict["checked"], 200)
        self.assertGreater(verdict["crossRegion"], 20)
        self.assertGreater(verdict["routes"], 50)

        lines = [json.loads(line) for line in record.read_text().splitlines()]
        forged = next(line for line in lines if "matrix" in line)
        forged["matrix"]["answer"]["durationsMs"][0] += 1
        record.write_text(f"{json.dumps(lines[0])}\n{json.dumps(forged)}\n")
        done = run("verify", *self.tool, "--record", record)
        self.assertEqual(done.returncode, 1)
        self.assertIn("but Dijkstra finds", done.stdout)

    def test_json_calls_are_answered_too(self):
        succeed("load", *self.tool, "--scale", 0.001, "--seconds", 2, "--send-json", "--deadline-ms", 30000)

    def test_answers_follow_from_the_export_on_every_node(self):
        draw = random.Random(1)
        points = [
            {"lon": middle["lon"] + draw.uniform(-0.004, 0.004), "lat": middle["lat"] + draw.uniform(-0.004, 0.004)}
            for middle in self.middles * 3
        ]
        for point in points[::2]:
            point["heading"] = draw.uniform(0, 359)
        points.append({"lon": 100, "lat": -60})
        for number, url in enumerate(self.urls):
            sources = draw.sample(points, 4)
            reply = self.call("Matrix", {"sources": sources, "targets": points, "withPositions": True}, url)
            out = self.folder / f"export-{number}"
            succeed("snapshot", "export", reply["snapshot"]["id"], "--url", url, "--map", self.map, "--out", out)
            export = Export(out)
            targets = positions(reply["targetPositions"])
            expected = [time for source in positions(reply["sourcePositions"]) for time in export.row(source, targets)]
            self.assertEqual(reply["durationsMs"], expected)
            self.assertGreater(max(expected), 0)

    def test_a_route_takes_the_matrixs_time(self):
        ends = [self.middles[0], self.middles[-1]]

        def under_one_snapshot():
            matrix = self.call("Matrix", {"sources": ends[:1], "targets": ends[1:], "withDistances": True})
            route = self.call("Route", {"points": ends})
            return (matrix, route) if matrix["snapshot"]["id"] == route["snapshot"]["id"] else None

        matrix, route = wait_for("two answers under one snapshot", under_one_snapshot)
        self.assertEqual(matrix["durationsMs"], [route["durationMs"]])
        self.assertTrue(math.isclose(matrix["distancesM"][0], route["distanceM"]))

    def test_a_planted_jam_shows_in_answers(self):
        print("jam", file=self.simulate.stdin, flush=True)
        wait_for("the jam to show", lambda: "is in answers after" in self.log.read_text(), within_s=120)

        print("jams", file=self.simulate.stdin, flush=True)
        wait_for("the jam to be listed", lambda: "jam 1 from" in self.log.read_text())
        print("clear jam=1\njams", file=self.simulate.stdin, flush=True)
        wait_for("the jam to end", lambda: "no jam is running" in self.log.read_text())


if __name__ == "__main__":
    unittest.main()
