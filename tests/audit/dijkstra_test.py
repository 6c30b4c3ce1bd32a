"""`audit_dijkstra` gives the times of a graph that is small enough to work out by hand."""

import os
import tempfile
import unittest
from pathlib import Path

from recompute import solve
from record import Call


class DijkstraTest(unittest.TestCase):
    """A ring 0 > 1 > 2 > 0, a slow way 0 > 3 > 2 beside it, and a segment 4 that nothing enters."""

    SEGMENTS = "segment,weight_ms,osm_way,from_osm_node,to_osm_node\n" + "".join(
        f"{segment},{ms},{segment + 1},2,3\n" for segment, ms in enumerate([1000, 2000, 4000, 1500, 500])
    )
    TURNS = "from_segment,to_segment,cost_ms\n0,1,10\n1,2,20\n2,0,30\n0,3,900\n3,2,0\n4,0,0\n"

    def solve(self, calls):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "segments.csv").write_text(self.SEGMENTS)
            Path(folder, "turns.csv").write_text(self.TURNS)
            return solve(os.environ["AUDIT_DIJKSTRA"], folder, calls)

    def truth(self, method, reply):
        return self.solve([Call(0, "", "", method, {}, 0, 0, "ok", reply)])[2][0]

    def test_it_counts_the_segments_of_the_main_network(self):
        self.assertEqual(self.solve([])[1], 4)
        self.assertEqual(self.solve([])[3], {4})

    def closing(self, segment):
        start, end = ({"positions": [{"segment": segment, "offset": at}]} for at in (1, 2))
        reply = {"sourcePositions": [start], "targetPositions": [end], "distancesM": [20]}
        return self.solve([Call(0, "", "", "Matrix", {}, 0, 0, "ok", reply, about={"map": "city"})])[2][0]

    def draw(self, ways, paths):
        """`ways` has each segment's way."""
        self.SEGMENTS = "header\n" + "".join(f"{segment},1,{way},2,3\n" for segment, way in enumerate(ways))
        self.TURNS = "header\n" + "".join(f"{a},{b},0\n" for path in paths for a, b in zip(path, path[1:]))

    def test_it_works_out_what_closing_a_watched_road_would_do(self):
        self.TURNS += "1,0,0\n"
        truth = self.closing(2)
        self.assertEqual((truth.connected, truth.shut_in, truth.cut_off), (2, [2, 3], [2]))
        self.assertEqual((truth.changed, truth.may_keep), ([2, 3], []))

    def test_only_a_zone_that_serves_the_lost_streets_may_join_the_main_network(self):
        """A ring 0 > 1 > 2, and a street 4 that 3 leads to and 5 leads from. Each zone is entered on its second twin:
        6 and 7 lead to that street, 8 and 9 from it, and 10 and 11 along the ring."""
        streets = [[0, 1, 2, 0], [0, 3, 4, 5, 1], [0, 11], [10, 2]]
        for zones, by_closing in [
            ([], {3: [], 5: []}),
            ([[0, 7], [6, 4, 9], [8, 1]], {3: [4, 5, 6, 7, 8], 5: [3, 4, 8]}),
        ]:
            self.draw([1, 2, 3, 4, 5, 6, 7, 7, 8, 8, 9, 9], streets + zones)
            self.assertEqual({road: self.closing(road).may_keep for road in by_closing}, by_closing)

    def test_a_zone_that_is_cut_off_may_be_entered_on_its_other_twin(self):
        """Cars came to the road of 6 and 7 by 3. Another zone, 4 and 5, leads there too."""
        self.draw([1, 2, 3, 4, 5, 5, 6, 6], [[0, 1, 2, 0], [0, 3, 7], [1, 5], [4, 6, 2]])
        self.assertEqual(self.closing(3).may_keep, [4, 5, 6])

    def test_only_a_town_may_be_left_by_the_closed_road(self):
        """Rings of 2,000 segments and fewer, with a road 0 out of the smaller one and a road 1 into it."""
        for size, road, may_keep in [(1000, 0, 1002), (1000, 1, 0), (900, 0, 0)]:
            city, town = range(2, 2002), range(2002, 2002 + size)
            self.draw(range(1, town.stop + 1), [[*city, 2, 1, *town, 2002, 0, 2]])
            self.assertEqual(len(self.closing(road).may_keep), may_keep)

    def test_times_follow_the_documented_rule(self):
        half, end = {"segment": 0, "offset": 32768}, {"segment": 0, "offset": 65535}
        targets = [[end], [{"segment": 0}], [{"segment": 2}], [{"segment": 4}, {"segment": 3}], [{"segment": 4}]]
        reply = {"sourcePositions": [{"positions": [half]}, {}], "targetPositions": [{"positions": t} for t in targets]}
        ahead, round_the_ring, by_the_fast_way, the_nearer_position = 500, 6560, 2530, 1400
        first_row = [ahead, round_the_ring, by_the_fast_way, the_nearer_position, -1]
        self.assertEqual(self.truth("Matrix", reply).durations_ms, first_row + [-1] * 5)

    def test_a_route_is_timed_along_its_own_segments(self):
        for segments, path_ms in [([0, 1, 2], 3030), ([0, 3, 2], 3400), ([0, 2], -1)]:
            truth = self.truth("Route", {"positions": [{"segment": 0}, {"segment": 2}], "segments": segments})
            self.assertEqual((truth.durations_ms, truth.path_ms), ([3030], path_ms))


if __name__ == "__main__":
    unittest.main()
