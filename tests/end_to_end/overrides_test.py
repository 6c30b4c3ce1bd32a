"""An operator's overrides reach answers, and those answers can be explained from an archive."""

import csv
import json
import math
import unittest

from harness import ClusterTest, get, run, succeed, wait_for


def decode_polyline(text):
    numbers, value, shift = [], 0, 0
    for byte in text.encode():
        value |= (byte - 63) % 32 << shift
        shift += 5
        if byte - 63 < 32:
            numbers.append(~(value >> 1) if value % 2 else value >> 1)
            value, shift = 0, 0
    return [(sum(numbers[1 : i + 2 : 2]) / 1e6, sum(numbers[0 : i + 1 : 2]) / 1e6) for i in range(0, len(numbers), 2)]


class OverridesTest(ClusterTest):
    def setUp(self):
        self.trip = [self.middles[0], self.middles[1]]
        self.usual = self.route(self.trip)

    def route(self, points):
        return self.call("Route", {"points": points, "withPositions": True})

    def override(self, *words):
        return succeed("override", *words, "--url", self.url)

    def route_once_changed(self, old):
        return wait_for("a change", lambda: (new := self.route(self.trip))["durationMs"] != old["durationMs"] and new)

    def remove(self, name, changed):
        self.assertIn("removed", self.override("remove", name))
        self.assertEqual(self.route_once_changed(changed)["durationMs"], self.usual["durationMs"])

    def test_a_closed_road_may_be_left_but_not_entered(self):
        line = decode_polyline(self.usual["polyline"])
        # The longest step, since a point within a few metres of a junction is met at the junction.
        middle = line[len(line) // 4 : -len(line) // 4]
        here, there = max(zip(middle, middle[1:]), key=lambda step: math.dist(*step))
        on_it = {"lon": (here[0] + there[0]) / 2, "lat": (here[1] + there[1]) / 2}
        leaving = self.route([on_it, self.trip[1]])

        self.override("close", "works", "--at", "{lon},{lat}".format(**on_it), "--for", "1h")

        detour = self.route_once_changed(self.usual)
        self.assertGreater(detour["durationMs"], self.usual["durationMs"])
        self.assertNotIn(leaving["segments"][0], detour["segments"])
        floor = {"minSnapshot": detour["snapshot"]["id"]}
        way_out = self.call("Route", {"points": [on_it, self.trip[1]], **floor})
        self.assertEqual(decode_polyline(way_out["polyline"])[0], decode_polyline(leaving["polyline"])[0])
        self.assertGreaterEqual(way_out["durationMs"], leaving["durationMs"])
        pickup = self.call("Route", {"points": [self.trip[0], on_it], "withPositions": True, **floor})
        self.assertEqual([(moved["side"], moved["index"]) for moved in pickup["moved"]], [("point", 1)])
        self.assertNotIn(leaving["segments"][0], pickup["segments"])
        places = ";".join("{lon},{lat}".format(**point) for point in (self.trip[0], on_it))
        for service, options in (("route", ""), ("table", "?sources=0&destinations=1")):
            (moved,) = json.loads(get(f"{self.url}/{service}/v1/car/{places}{options}")[1])["moved"]
            self.assertEqual(moved["coordinate"], 1)
            self.assertLess(math.dist(moved["location"], [pickup["moved"][0][axis] for axis in ("lon", "lat")]), 1e-6)
        archive = self.folder / "closed"
        succeed("snapshot", "archive", "--once", "--url", self.url, "--map", self.map, "--out", archive)
        ends = ["--from", json.dumps(self.trip[0]), "--to", json.dumps(on_it)]
        explained = json.loads(succeed("explain", pickup["snapshot"]["id"], "--archive", archive, *ends, "--json"))
        self.assertEqual(explained["durationMs"], pickup["durationMs"])
        self.assertIn("works: close", self.override("list"))
        start, end = places.split(";")
        self.assertIn("it was moved", succeed("eta", "--url", self.url, "--from", start, "--to", end))
        self.remove("works", detour)

    def test_an_empty_speed_file_replaces_the_last_one(self):
        succeed("snapshot", "export", "newest", "--url", self.url, "--map", self.map, "--out", self.folder / "export")
        with open(self.folder / "export/segments.csv") as rows:
            driven = [row for row in csv.DictReader(rows) if int(row["segment"]) in self.usual["segments"]]
        feed = self.folder / "feed.csv"
        feed.write_text("".join(f"{row['from_osm_node']},{row['to_osm_node']},5\n" for row in driven))
        self.override("load", "emptied", feed, "--for", "1h")
        slowed = self.route_once_changed(self.usual)
        feed.write_text("")
        self.override("load", "emptied", feed, "--for", "1h")
        wait_for("the old speeds to go", lambda: self.route(self.trip)["durationMs"] == self.usual["durationMs"])
        self.assertGreater(slowed["durationMs"], self.usual["durationMs"])
        self.override("remove", "emptied")

    def test_a_speed_file_that_may_be_cut_short_is_refused(self):
        feed = self.folder / "cut.csv"
        feed.write_text("1001,1002,30\n1002,1003,3")
        refused = run("override", "load", "cut", feed, "--for", "1h", "--url", self.url)
        self.assertIn("line 2: the file ends within this row", refused.stderr)

    def test_an_answer_under_a_speed_file_is_explained_from_the_archive(self):
        succeed("snapshot", "export", "newest", "--url", self.url, "--map", self.map, "--out", self.folder / "export")
        with open(self.folder / "export/segments.csv") as rows:
            lines = [
                f"{row['from_osm_node']};{row['to_osm_node']};7,5;;chuva forte à tarde" for row in csv.DictReader(rows)
            ]
        (self.folder / "rain.csv").write_bytes("\r\n".join([*lines, "-1;-2;5;;"]).encode("latin-1"))

        self.assertIn("on no road", self.override("load", "rain", self.folder / "rain.csv", "--for", "30m"))

        slow = self.route_once_changed(self.usual)
        self.remove("rain", slow)
        archive = self.folder / "archive"
        succeed("snapshot", "archive", "--once", "--url", self.url, "--map", self.map, "--out", archive)
        ends = ["--from", json.dumps(self.trip[0]), "--to", "{lon},{lat}".format(**self.trip[1])]
        for answer in (self.usual, slow):
            explained = json.loads(succeed("explain", answer["snapshot"]["id"], "--archive", archive, *ends, "--json"))
            self.assertEqual(explained["durationMs"], answer["durationMs"])
        self.assertEqual(explained["overrides"], ["rain"])

    def test_a_mistake_is_named_and_changes_nothing(self):
        (self.folder / "minus.csv").write_bytes("1,2,5\n2,3,\u22121\n".encode())
        (self.folder / "half.csv").write_bytes("1,2,5\n2,3,7½\n".encode("latin-1"))
        for words, cause in [
            (["close", "x", "--way", 1, "--for", "1h"], "OSM way 1"),
            (["close", "x", "--way", "0777777777777", "--for", "1h"], "OSM way 777777777777"),
            (["close", "x", "--at", "north", "--for", "1h"], "LON,LAT"),
            (["close", "x", "--way", 1, "--for", "30"], "unit"),
            (["load", "x", self.folder / "absent.csv", "--for", "1h"], "absent.csv"),
            (["load", "x", self.folder / "minus.csv", "--for", "1h"], "line 2"),
            (["load", "x", self.folder / "half.csv", "--for", "1h"], "line 2"),
        ]:
            done = run("override", *words, "--url", self.url)
            self.assertEqual(done.returncode, 2, words)
            self.assertIn(cause, done.stderr)
        self.assertNotIn("overrides", json.loads(self.override("list", "--json")))


if __name__ == "__main__":
    unittest.main()
