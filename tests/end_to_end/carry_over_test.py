"""Through a map update and a roll-back, closures stay on their roads and every answer can still be audited."""

import csv
import json
import subprocess
import unittest
from collections import defaultdict

from harness import PATIENCE_S, ClusterTest, command, run, stop, succeed, wait_for


def reach(turns, start):
    onward, reached = defaultdict(list), [start]
    for source, target in turns:
        onward[source].append(target)
    for segment in reached:
        reached += onward.pop(segment, [])
    return set(reached)


class CarryOverTest(ClusterTest):
    def tool(self, *words):
        return succeed(*words, "--url", self.url)

    def background(self, *words):
        argv = command(*words, "--url", self.url)
        process = self.enterContext(subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE))
        self.addCleanup(process.kill)
        return process

    def build_next_map(self):
        osm, built = self.folder / "next.osm.pbf", self.folder / "next.map"
        succeed("map", "revise", self.osm, "--share", 0.1, "--out", osm)
        succeed("map", "build", osm, "--out", built, "--region-segments", 14000)
        return built

    def export_graph(self, snapshot="newest"):
        """Each segment's OSM way, the turns, and a segment on the open roads. It is given no map."""
        folder = self.folder / "export"
        self.tool("snapshot", "export", snapshot, "--out", folder)
        with open(folder / "segments.csv") as segments, open(folder / "turns.csv") as turns:
            way_of = {row["segment"]: int(row["osm_way"]) for row in csv.DictReader(segments)}
            pairs = [(row["from_segment"], row["to_segment"]) for row in csv.DictReader(turns)]
        start = self.call("Route", {"points": self.middles[:2], "withPositions": True})["segments"][-1]
        return way_of, pairs, str(start)

    def export(self, snapshot="newest"):
        """The OSM ways of a snapshot, and those that a car from the open roads can enter."""
        way_of, turns, start = self.export_graph(snapshot)
        # Turns within a closure lead out of it, so only a search shows what can be entered.
        return set(way_of.values()), {way_of[segment] for segment in reach(turns, start)}

    def refusal(self, *words):
        done = run(*words, "--url", self.url)
        self.assertNotEqual(done.returncode, 0, done.stdout)
        return done.stderr

    def overrides(self):
        return {listed["name"]: listed for listed in json.loads(self.tool("override", "list", "--json"))["overrides"]}

    def close(self, name, ways):
        self.tool("override", "close", name, "--way", ",".join(map(str, ways)), "--for", "1h")

    def answer_on(self, map_file):
        wanted = json.loads(succeed("map", "info", map_file, "--json"))["id"]
        trip = {"points": self.middles[:2]}
        return wait_for("the map", lambda: (route := self.call("Route", trip))["snapshot"]["map"] == wanted and route)

    def test_a_switch_and_a_roll_back(self):
        next_map, archive, record = self.build_next_map(), self.folder / "archive", self.folder / "calls.jsonl"
        archiver = self.background("snapshot", "archive", "--out", archive)
        load = self.background("load", "--map", self.map, "--scale", 0.0002, "--deadline-ms", 30000, "--record", record)
        verifier = self.background("verify", "--map", self.map, "--record", record, "--follow", "--json")
        answers = [self.answer_on(self.map)]
        old_ways, open_before = self.export()
        way_of, usual_turns, _ = self.export_graph()
        early, late = set(sorted(open_before)[::40]), set(sorted(open_before)[20::40])

        self.close("early", early)
        self.tool("map", "stage", next_map)
        self.close("late", late)
        self.assertRegex(self.refusal("map", "switch"), r"override 'early' \(OSM way \d+.*override 'late'.*--force")
        wait_for("the warning", lambda: self.tool("override", "list").count("the staged map") == 2)
        wait_for("the closures", lambda: not self.export()[1] & (early | late))
        open_with_closures = self.export()[1]
        left = [turn for turn in usual_turns if not {way_of[segment] for segment in turn} & (early | late)]
        start = self.export_graph()[2]
        there_and_back = reach(left, start) & reach((turn[::-1] for turn in left), start)
        self.assertLessEqual({way_of[segment] for segment in there_and_back}, open_with_closures)

        lacking = ",".join(self.overrides()["early"]["missing"][0]["ways"])
        self.assertIn("the cluster goes on", self.refusal("map", "switch", "--force", "--timeout", 0))
        self.refusal("override", "close", "meanwhile", "--way", lacking, "--for", "1h")
        self.tool("map", "switch")

        answers.append(self.answer_on(next_map))
        new_ways, open_after = self.export(answers[-1]["snapshot"]["id"])
        self.assertFalse(open_after & (early | late))
        self.assertLess(len((new_ways & open_with_closures) - open_after), len(early) / 2)
        self.assertLessEqual(early - new_ways, set(map(int, self.overrides()["early"]["missing"][0]["ways"])))

        self.close("new", sorted(new_ways - old_ways))
        self.assertRegex(self.refusal("map", "rollback"), r"override 'new' \(OSM way \d+.*--force")
        self.tool("override", "remove", "new")
        self.tool("map", "rollback")

        answers.append(self.answer_on(self.map))
        self.assertEqual(self.export(answers[-1]["snapshot"]["id"]), (old_ways, open_with_closures))

        stop(load)
        verdict = json.loads(verifier.communicate(timeout=PATIENCE_S)[0])
        self.assertEqual((verdict["different"], verdict["unchecked"]), (0, 0), verdict)
        wait_for("the archive", lambda: list(archive.glob(f"*/{answers[-1]['snapshot']['id']}.speeds")))
        stop(archiver)
        ends = ["--from", json.dumps(self.middles[0]), "--to", json.dumps(self.middles[1]), "--json"]
        for answer in answers:
            explained = json.loads(succeed("explain", answer["snapshot"]["id"], "--archive", archive, *ends))
            self.assertEqual(explained["map"], answer["snapshot"]["map"])
            self.assertEqual(explained["durationMs"], answer["durationMs"])


if __name__ == "__main__":
    unittest.main()
