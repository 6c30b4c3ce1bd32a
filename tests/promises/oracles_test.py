"""The oracles give the times and places of maps that are small enough to work out by hand."""

import struct
import tempfile
import unittest
from pathlib import Path

from oracles.snapping import LAST_OFFSET, Candidate, Snap, score
from oracles.truth import Truth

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
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(map_file(flags, road_class, leads_on))
        return score(file.name, [Snap({"lon": 0, "lat": 0, **point}, False, {})])[0].candidates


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
            ({"heading": 90}, TINY_ISLAND, MOTORWAY, {0: 8}),
            ({"heading": 90, "radiusM": 5}, TINY_ISLAND, MOTORWAY, {2: 27}),
            ({"heading": 90, "radiusM": 5}, TINY_ISLAND, RESIDENTIAL, {2: 502}),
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


def accepted_at_a_bollard(arms, with_hairpin_ban=(), just_short=()):
    """The segments that the rules let a source have alone. An arm is a one-way road: (segment, leads in, penalty)."""
    arms = [
        Candidate(segment, segment, 0, False, False, 100, int(leads_in), penalty_m, 0, 0, original=segment)
        for segment, leads_in, penalty_m in arms
    ]
    arms = [arm._replace(has_hairpin_ban=arm.segment in with_hairpin_ban) for arm in arms]
    tied = [arm._replace(score_m=0, ends=((), arms) if arm.share else (arms, ())) for arm in arms]
    tied = [arm._replace(share=0.99999) if arm.segment in just_short else arm for arm in tied]
    # A way in has a turn that no other has, as onto a road that is too unlikely to be listed.
    arms[:] = [arm._replace(turns=(100 + arm.segment,) * arm.share) for arm in arms]

    def is_accepted(arm):
        placed = {"positions": [{"segment": arm.segment, "offset": arm.share * LAST_OFFSET}]}
        return not Snap({}, False, placed).take_scores(tied).faults()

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

    def test_a_place_a_millimetre_short_of_the_junction_may_win_or_lose(self):
        self.assertEqual(accepted_at_a_bollard([(2, True, 0), (3, True, 0), (4, True, 0)], just_short=[2]), [2, 3])


# A two-way street 8 m from the point, a fifth of the way along, and a copy of its first direction.
FORWARD = Candidate(1, 0, 0, False, False, 100, 0.2, 8, 8, 8)
BACKWARD = FORWARD._replace(segment=2, is_against_points=True, share=0.8, right_m=-8)
COPY = FORWARD._replace(segment=3, is_copy=True)
WRONG, MISSING = "wrong road", "missing position"


def position_of(place):
    return {"segment": place.segment, "offset": round(place.share * LAST_OFFSET)}


def start_faults(roads, start, stop, barred=()):
    """Of a route whose driver is on these roads. Its first leg ends at `stop`."""
    snap = Snap({}, False, {"positions": [position_of(start)]}, False).take_scores(roads)
    snap.stop = position_of(stop)
    return snap.faults(set(barred))


def faults(places, roads=(FORWARD, BACKWARD, COPY), is_target=False, stated_m=8, nearer=(), barred=(), **more):
    """Of a source, or a pickup at the kerb, that an answer has put on these places."""
    positions = list(map(position_of, places))
    snap = Snap({"curb": is_target}, is_target, {"positions": positions, "distanceM": stated_m}, **more)
    return snap.take_scores(roads, nearer).faults(set(barred), set(barred))


class RuleTest(unittest.TestCase):
    def test_the_two_directions_may_be_on_either_side_of_a_bend_only_if_those_tie(self):
        near = [each._replace(score_m=924, distance_m=924) for each in (FORWARD, BACKWARD)]
        for more_m, wanted in (5e-5, []), (0.01, [MISSING]):
            beyond = [
                each._replace(piece=1, share=share, score_m=924 + more_m) for each, share in zip(near, (0.21, 0.79))
            ]
            self.assertEqual(faults([near[0], beyond[1]], near + beyond, stated_m=924), wanted)
            self.assertEqual(faults([near[0]], near + beyond, stated_m=924), [MISSING])

    def test_with_a_heading_two_pieces_may_tie_by_different_directions(self):
        near = [FORWARD._replace(score_m=950, distance_m=924), BACKWARD._replace(score_m=958, distance_m=924)]
        for more_m, wanted in (5e-5, []), (0.01, [MISSING]):
            beyond = [
                each._replace(piece=1, share=share, score_m=other.score_m + more_m)
                for each, other, share in zip(near, reversed(near), (0.21, 0.79))
            ]
            self.assertEqual(faults([near[0], beyond[1]], near + beyond, stated_m=924), wanted)
            self.assertEqual(faults([near[0]], near + beyond, stated_m=924), [MISSING])

    def test_a_missing_tie_is_a_fault_also_with_a_road_that_is_drawn_the_other_way(self):
        twin = FORWARD._replace(segment=8, road=4, is_against_points=True)
        self.assertEqual(faults([FORWARD], [FORWARD, twin]), [MISSING])
        self.assertEqual(faults([FORWARD], [FORWARD, BACKWARD, twin]), [MISSING])
        self.assertEqual(faults([FORWARD], [each._replace(right_m=7) for each in (FORWARD, twin)]), [MISSING])

    def test_a_point_gets_each_direction_and_copy_that_the_rule_gives_it_and_no_other(self):
        self.assertEqual(faults([FORWARD, BACKWARD]) + faults([FORWARD, COPY], is_target=True), [])
        self.assertEqual(faults([FORWARD._replace(share=0.203), BACKWARD]), [WRONG, MISSING])
        self.assertEqual(faults([FORWARD, BACKWARD, COPY]), [WRONG])
        self.assertEqual(faults([FORWARD], is_target=True), [MISSING])
        self.assertEqual(faults([FORWARD, COPY, BACKWARD], is_target=True), [WRONG])
        self.assertEqual(faults([FORWARD, COPY], is_target=True, keeps_left=True), [WRONG, MISSING])
        self.assertEqual(faults([FORWARD, BACKWARD], [FORWARD, BACKWARD._replace(score_m=27)]), [])
        self.assertEqual(faults([FORWARD, BACKWARD], [FORWARD, BACKWARD._replace(score_m=29)]), [WRONG])
        self.assertEqual(faults([FORWARD], [FORWARD, FORWARD._replace(segment=8, road=4)]), [MISSING])

    def test_a_source_near_a_junction_gets_its_likely_arms_that_are_in_reach(self):
        def near_junction(along_m, arms_given, **third):
            """One-way segment 9 arrives where the street begins. With no arms given, the source stays on the street."""
            arms = [FORWARD._replace(share=0, score_m=0), BACKWARD._replace(share=1, score_m=0)]
            arms.append(Candidate(9, 5, 0, False, False, 100, 1, 0, 8, 8, line_m=11)._replace(**third))
            roads = [
                FORWARD._replace(share=along_m / 100, ends=(arms, [])),
                BACKWARD._replace(share=1 - along_m / 100, ends=([], arms)),
            ]
            return faults(arms[:arms_given] or roads, roads)

        self.assertEqual(near_junction(5, 3) + near_junction(5, 2, turns=[1, 4]), [])
        self.assertEqual(near_junction(5, 0), [WRONG, MISSING])
        self.assertEqual(near_junction(7, 3), [WRONG, MISSING])
        self.assertEqual(near_junction(5, 2), [MISSING])
        self.assertEqual(near_junction(5, 3, score_m=11), [WRONG])
        self.assertEqual(near_junction(5, 3, turns=[1, 4]), [WRONG])

    def test_a_point_is_listed_only_with_no_road_and_is_as_far_off_as_stated(self):
        self.assertEqual(faults([], [], is_unplaced=True), [])
        self.assertEqual(faults([], is_unplaced=True), [MISSING, "wrongly listed"])
        self.assertEqual(faults([FORWARD, BACKWARD], stated_m=9), ["wrong distance"])

    def test_a_closure_excuses_only_points_that_it_bars_and_they_keep_to_their_road(self):
        self.assertEqual(faults([BACKWARD], barred=[1]), [])
        self.assertEqual(faults([BACKWARD], barred=[15]), [MISSING])
        self.assertEqual(faults([FORWARD._replace(segment=9)], barred=[1]), ["off its closed road"])

    def test_a_route_starts_behind_its_driver_only_at_a_stop_that_is_just_behind(self):
        driver = FORWARD._replace(share=0.5)
        for start, stop, found in (0.3, 0.3, []), (0.3, 0.35, [WRONG]), (0.2, 0.2, [WRONG]), (0.6, 0.6, [WRONG]):
            start, stop = (FORWARD._replace(share=share) for share in (start, stop))
            self.assertEqual(start_faults([driver], start, stop), found)

    def test_that_stop_may_be_before_the_last_junction_only_on_a_way_that_leads_straight_on(self):
        roads = [FORWARD._replace(share=0.1, ways_behind=[(7, 50)]), BACKWARD._replace(score_m=50)]
        for segment, share, found in (7, 0.8, []), (7, 0.7, [WRONG]), (BACKWARD.segment, 0.95, [WRONG]):
            stop = FORWARD._replace(segment=segment, share=share)
            self.assertEqual(start_faults(roads, stop, stop), found)

    def test_that_stop_may_not_be_made_on_a_later_pass(self):
        self.assertEqual(start_faults([FORWARD._replace(share=0.3)], FORWARD, BACKWARD), [WRONG])

    def test_that_stop_may_be_behind_a_driver_who_has_turned_round_only_on_a_closed_road(self):
        driver, stop = FORWARD._replace(joined=[(BACKWARD.segment, 0.8, 100, [])]), BACKWARD._replace(share=0.6)
        self.assertEqual(start_faults([driver], stop, stop, barred=[driver.segment]), [])
        self.assertEqual(start_faults([driver], stop, stop), [WRONG])

    def test_a_pickup_is_moved_to_an_open_road_and_past_none(self):
        for segment, nearer, found in [
            (9, [[1, 8], [9, 25]], []),
            (9, [[7, 23]], ["moved past an open road"]),
            (1, [], ["moved to a closed road"]),
        ]:
            place = FORWARD._replace(segment=segment)
            self.assertEqual(
                faults([place, FORWARD, COPY], is_target=True, barred=[1], moved_m=30, nearer=nearer), found
            )

    def test_only_the_mouth_of_a_one_way_street_may_lie_past_an_open_road(self):
        passed, mouth = ["moved past an open road"], FORWARD._replace(segment=9, share=1)
        for road, moved_m, found in (
            (FORWARD, 28, []),
            (FORWARD, 34, passed),
            (FORWARD._replace(share=0.26), 28, passed),
            (FORWARD._replace(joined=[(BACKWARD.segment, 0.8, 100, [])]), 28, passed),
        ):
            self.assertEqual(faults([mouth, road], [road], True, barred=[1], moved_m=moved_m, nearer=[[7, 9]]), found)

    def test_a_moved_pickup_keeps_its_own_positions_and_gains_no_other_that_is_cut_off(self):
        for kept, found in [([1], []), ([], ["lost its own position"]), ([1, 7], ["moved to a closed road"])]:
            positions = [{"segment": segment, "offset": round(0.2 * LAST_OFFSET)} for segment in (9, *kept)]
            snap = Snap({}, True, {"positions": positions}, moved_m=30).take_scores([FORWARD])
            self.assertEqual(snap.faults({1, 7}, {1, 7}), found)


class DijkstraTest(unittest.TestCase):
    """A ring 0 > 1 > 2 > 0, a slow way 0 > 3 > 2 beside it, and a segment 4 that nothing enters."""

    SEGMENTS = "segment,weight_ms,osm_way,from_osm_node,to_osm_node\n" + "".join(
        f"{segment},{ms},{segment + 1},2,3\n" for segment, ms in enumerate([1000, 2000, 4000, 1500, 500])
    )
    TURNS = "from_segment,to_segment,cost_ms\n0,1,10\n1,2,20\n2,0,30\n0,3,900\n3,2,0\n4,0,0\n"

    def truth(self, more_turns=""):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "segments.csv").write_text(self.SEGMENTS)
            Path(folder, "turns.csv").write_text(self.TURNS + more_turns)
            self.addCleanup((truth := Truth(folder)).close)
            return truth

    def test_it_works_out_what_a_closure_shuts_in_and_cuts_off(self):
        truth = self.truth("1,0,0\n")
        self.assertEqual([truth.segments(side, []) for side in ("shut-in", "cut-off")], [set(), {4}])
        self.assertEqual([truth.segments(side, [2]) for side in ("shut-in", "cut-off")], [{2, 3}, {2, 4}])

    def test_it_finds_where_some_ways_are_entered_from_others(self):
        truth = self.truth()
        self.assertEqual(truth.segments("entered", truth.segments("ways", [2, 3, 4, 5])), {1, 3})

    def test_times_follow_the_documented_rule(self):
        half, end = {"segment": 0, "offset": 32768}, {"segment": 0, "offset": 65535}
        targets = [[end], [{"segment": 0}], [{"segment": 2}], [{"segment": 4}, {"segment": 3}], [{"segment": 4}]]
        ahead, round_the_ring, by_the_fast_way, the_nearer_position = 500, 6560, 2530, 1400
        first_row = [ahead, round_the_ring, by_the_fast_way, the_nearer_position, -1]
        self.assertEqual(self.truth().matrix([[half], []], targets), first_row + [-1] * 5)

    def test_a_route_is_timed_along_its_own_segments(self):
        for segments, path_ms in [([0, 1, 2], 3030), ([0, 3, 2], 3400), ([0, 2], -1)]:
            self.assertEqual(self.truth().path({"segment": 0}, {"segment": 2}, segments), path_ms)


if __name__ == "__main__":
    unittest.main()
