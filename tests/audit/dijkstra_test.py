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
        f"{segment},{ms},1,2,3\n" for segment, ms in enumerate([1000, 2000, 4000, 1500, 500])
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

    def test_it_works_out_what_closing_a_watched_road_would_do(self):
        self.TURNS += "1,0,0\n"
        start, end = ({"positions": [{"segment": 2, "offset": at}]} for at in (1, 2))
        reply = {"sourcePositions": [start], "targetPositions": [end], "distancesM": [20]}
        look = Call(0, "", "", "Matrix", {}, 0, 0, "ok", reply, about={"map": "city"})
        (truth,) = self.solve([look])[2]
        self.assertEqual((truth.connected, truth.shut_in, truth.cut_off), (2, [2, 3], [2]))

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
