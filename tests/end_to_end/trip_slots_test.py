"""Each trip is answered under a slot that it is under way in. `verify` agrees."""

import json
import time
import unittest

from harness import ClusterTest, run, succeed, wait_for

MINUTE = 60_000
CLOSES = (int(time.time()) // 3600 + 48) * 60 * MINUTE
OPENS = CLOSES + 120 * MINUTE
BRIDGE, WAY_ROUND, LANE = 2, 4, 5


def place(x, y):
    """In hundreds of metres."""
    return {"lon": 10 + x / 1112, "lat": y / 1112}


WEST, EAST, ON_THE_WAY_ROUND = place(0, 0), place(9, 0), place(2, 100)
PICKUP, NEAR_PICKUP = place(39, 0), place(38, 0)


def draw_town(folder):
    """A bridge, a way round of half an hour, and a lane to a pickup. The bridge and the lane close together."""
    places = [(0, 0), (2, 0), (7, 0), (10, 0), (2, 140), (7, 140), (40, 0)]
    lines = ['<node id="{}" lon="{lon}" lat="{lat}"/>'.format(id, **place(*at)) for id, at in enumerate(places, 1)]
    for id, nodes in enumerate([[1, 2], [2, 3], [3, 4], [2, 5, 6, 3], [4, 7]], 1):
        lines += [f'<way id="{id}">', *(f'<nd ref="{node}"/>' for node in nodes)]
        lines += ['<tag k="highway" v="primary"/></way>']
    (folder / "town.osm").write_text(f'<osm version="0.6">{"".join(lines)}</osm>')
    return folder / "town.osm"


class TripSlots(ClusterTest):
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        return draw_town(cls.folder)

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        ways = ["--way", BRIDGE, "--way", LANE]
        succeed("override", "close", "works", *ways, "--from", CLOSES, "--for", "2h", "--url", cls.url)

    def setUp(self):
        trip = {"points": [WEST, EAST], "departUnixMs": CLOSES}
        wait_for("the closure", lambda: self.call("Route", trip)["distanceM"] > 20_000)

    def verified(self, method, **request):
        request["withPositions"] = True
        answer = self.call(method, request)
        record = self.folder / "record.jsonl"
        lines = [{"version": 3}, {method.lower(): {"request": request, "answer": answer}}]
        record.write_text("".join(json.dumps(line) + "\n" for line in lines))
        verdict = json.loads(run("verify", "--url", self.url, "--map", self.map, "--record", record, "--json").stdout)
        self.assertEqual((verdict["checked"], verdict["different"]), (1, 0), verdict)
        return answer

    def test_no_trip_crosses_a_bridge_that_is_closed_throughout_it(self):
        for when in {"departUnixMs": OPENS - 10 * MINUTE}, {"arriveUnixMs": CLOSES + 10 * MINUTE}:
            self.assertGreater(self.verified("Route", points=[WEST, EAST], **when)["distanceM"], 20_000)
        for sources in [WEST], [WEST, EAST]:
            matrix = self.verified("Matrix", sources=sources, targets=[EAST], departUnixMs=OPENS - 10 * MINUTE)
            self.assertGreater(matrix["durationsMs"][0], 20 * MINUTE)

    def test_an_arrival_at_closing_time_is_not_timed_under_the_closure(self):
        route = self.verified("Route", points=[PICKUP, PICKUP], arriveUnixMs=CLOSES)
        self.assertNotIn("moved", route)
        on_time, early = (self.verified("Route", points=[WEST, WEST], arriveUnixMs=CLOSES - ms) for ms in (0, 1))
        self.assertEqual(on_time["snapshot"]["metric"], early["snapshot"]["metric"])

    def test_a_matrix_times_no_pair_to_a_place_that_it_does_not_list(self):
        call = {"sources": [ON_THE_WAY_ROUND, NEAR_PICKUP], "targets": [PICKUP]}
        whole = self.verified("Matrix", **call, departUnixMs=OPENS)
        mixed = self.verified("Matrix", **call, departUnixMs=CLOSES - MINUTE)
        call["sources"].pop()
        alone = self.verified("Matrix", **call, departUnixMs=CLOSES - MINUTE)
        self.assertEqual(mixed["durationsMs"], [alone["durationsMs"][0], whole["durationsMs"][1]])
        self.assertEqual(mixed["moved"], alone["moved"])
        (pickup,) = mixed["targetPositions"]
        (later,) = pickup["others"]
        self.assertEqual(pickup["positions"], whole["targetPositions"][0]["positions"])
        self.assertEqual(later["positions"], alone["targetPositions"][0]["positions"])
        self.assertEqual(later["metricIndexes"], mixed["metricIndexes"][:1])

    def test_an_area_does_not_depend_on_those_that_are_asked_with_it(self):
        def areas(*seconds):
            reply = self.call("Isochrone", {"point": WEST, "seconds": seconds, "departUnixMs": OPENS - 20 * MINUTE})
            features = json.loads(reply["geojson"])["features"]
            return [(one["properties"].get("metric", reply["snapshot"]["metric"]), one["geometry"]) for one in features]

        self.assertTrue(areas(3600, 300, 60) == areas(3600) + areas(300) + areas(60))


if __name__ == "__main__":
    unittest.main()
