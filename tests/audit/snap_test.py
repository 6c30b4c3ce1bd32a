"""`audit_snap` gives the scores of a map that is small enough to work out by hand, and the rules break ties."""

import os
import struct
import tempfile
import unittest

from record import Call, Record, Scores, Setup
from resnap import score
from snap_rules import LAST_OFFSET, Candidate, points_get_all_their_positions, positions_are_on_a_road_that_scores_least

UNITS_PER_M = 1e7 / 111_195
AGAINST_POINTS, TUNNEL, BRIDGE, TINY_ISLAND = 1, 32, 64, 256
MOTORWAY, RESIDENTIAL, FERRY = 0, 6, 9


def map_file(flags, road_class, leads_on):
    """Two roads that run east for 100 m: a two-way street 8 m north of the equator, and a one-way road 2 m south."""
    segments = [(0, 1, 0, 0, RESIDENTIAL), (1, 0, 0, AGAINST_POINTS, RESIDENTIAL), (2, 3, 1, flags, road_class)]
    points = [(east_m, north_m) for north_m in (8, -2) for east_m in (-25, 75)]
    sections = {
        2: b"".join(struct.pack("<4IHBB", *each[:3], 10_000, *each[3:], 1) for each in segments) + bytes(4),
        3: struct.pack("<4I", 0, 0, 0, leads_on),
        4: struct.pack("<2I", 0, 0),
        5: b"".join(struct.pack("<q2I", 1, first_point, 0) for first_point in (0, 2, 4)),
        6: b"".join(struct.pack("<2i", *(round(m * UNITS_PER_M) for m in point)) for point in points),
    }
    header, body = bytearray(b"KESTRMAP\1".ljust(448, b"\0")), b""
    for number, section in sections.items():
        struct.pack_into("<2Q", header, 24 + 24 * number, len(header) + len(body), len(section))
        body += section
    return header + body


def candidates(point, flags=0, road_class=RESIDENTIAL, leads_on=False):
    call = Call(0, "", "", "Route", {"points": [{"lon": 0, "lat": 0, **point}]}, 0, 0, "ok", {"positions": [{}]})
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(map_file(flags, road_class, leads_on))
        return [Candidate(*each) for each in score(os.environ["AUDIT_SNAP"], file.name, False, [call])[0].candidates[0]]


class SnapTest(unittest.TestCase):
    def test_the_least_score_wins(self):
        for point, flags, road_class, scores in [
            ({}, 0, RESIDENTIAL, {2: 2}),
            ({}, 0, MOTORWAY, {0: 8, 1: 8}),
            ({}, BRIDGE, RESIDENTIAL, {0: 8, 1: 8}),
            ({"heading": 90}, 0, FERRY, {0: 8}),
            ({}, TUNNEL, RESIDENTIAL, {0: 8, 1: 8}),
            ({"heading": 90}, TUNNEL, MOTORWAY, {2: 7}),
            ({"heading": 60}, 0, RESIDENTIAL, {2: 6}),
            ({"heading": 270}, 0, RESIDENTIAL, {1: 8}),
            ({"heading": 90}, TINY_ISLAND, RESIDENTIAL, {0: 8}),
            ({"radiusM": 5}, TINY_ISLAND, MOTORWAY, {2: 602}),
            ({"radiusM": 1}, 0, RESIDENTIAL, {}),
        ]:
            with self.subTest(point=point, flags=flags, road_class=road_class):
                found = candidates(point, flags, road_class)
                self.assertEqual({each.segment: round(each.score_m, 1) for each in found}, scores)

    def test_a_driver_under_way_stays_on_an_island_that_has_a_way_out(self):
        for point, segments in [({"heading": 90}, [2]), ({}, [0, 1])]:
            self.assertEqual([each.segment for each in candidates(point, TINY_ISLAND, leads_on=True)], segments)

    def test_each_direction_has_its_own_offset_and_side(self):
        found = [(round(each.share, 2), round(each.right_m)) for each in candidates({}, TUNNEL)]
        self.assertEqual(found, [(0.25, 8), (0.75, -8)])

    def test_a_place_near_a_junction_has_its_ways_in_and_out(self):
        point = {"lon": -22 * UNITS_PER_M / 1e7, "lat": 12 * UNITS_PER_M / 1e7, "heading": 90}
        arms = [Candidate(*arm) for arm in candidates(point)[0].ends[0]]
        found = {
            arm.segment: (arm.share, round(arm.score_m), round(arm.distance_m), round(arm.right_m)) for arm in arms
        }
        self.assertEqual(found, {0: (0, 0, 5, -4), 1: (1, 60, 5, 4)})


def accepted_at_a_bollard(arms, with_hairpin_ban=()):
    """The segments that the rules let a source have alone. An arm is a one-way road: (segment, leads in, penalty)."""
    arms = [
        Candidate(segment, segment, 0, False, False, 100, int(leads_in), penalty_m, 0, 0, original=segment)
        for segment, leads_in, penalty_m in arms
    ]
    arms = [arm._replace(has_hairpin_ban=arm.segment in with_hairpin_ban) for arm in arms]
    tied = [arm._replace(score_m=0, ends=((), arms) if arm.share else (arms, ())) for arm in arms]
    # A way in has a turn that no other has, as onto a road that is too unlikely to be listed.
    arms[:] = [arm._replace(turns=(100 + arm.segment,) * arm.share) for arm in arms]

    def is_accepted(arm):
        placed = {"positions": [{"segment": arm.segment, "offset": arm.share * LAST_OFFSET}]}
        reply = {"sourcePositions": [placed], "targetPositions": []}
        call = Call(0, "", "", "Matrix", {"sources": [{"lon": 0, "lat": 0}], "targets": []}, 0, 0, "ok", reply)
        record = Record(Setup({}, 0), [call], [], [], [], [], scores=[Scores(0, False, [tied])])
        rules = points_get_all_their_positions, positions_are_on_a_road_that_scores_least
        (has_all,), (is_allowed,) = (list(rule(record, None)) for rule in rules)
        return has_all.holds and is_allowed.holds

    return [arm.segment for arm in arms if is_accepted(arm)]


class TieTest(unittest.TestCase):
    def test_a_source_is_on_a_likely_way_in_and_then_on_the_lowest_segment(self):
        for arms, accepted in [
            ([(1, False, 0), (2, True, 0)], [2]),
            ([(3, True, 0), (2, True, 5)], [2]),
            ([(1, True, 100), (2, True, 0)], [2]),
            ([(1, True, 100), (2, False, 0), (3, False, 0)], [2]),
        ]:
            with self.subTest(arms=arms):
                self.assertEqual(accepted_at_a_bollard(arms), accepted)

    def test_a_source_with_no_heading_is_on_a_way_in_with_no_ban_on_a_hairpin(self):
        self.assertEqual(accepted_at_a_bollard([(2, True, 0), (3, True, 0)], with_hairpin_ban=[2]), [3])


if __name__ == "__main__":
    unittest.main()
