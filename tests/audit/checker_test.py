"""The checker passes a faultless record, and each of its rules catches a violation that is planted in that record."""

import os
import tempfile
import unittest
from pathlib import Path

from checker import judge
from recompute import solve
from record import Call, Export, Fault, Record, Setup, Truth, Window

NODES = {f"{role}-{n}": {"role": role} for role in ("ingest", "query") for n in range(3)}
SITES = {"sources": [{}] * 10, "targets": [{}] * 10}
ONE_PAIR = {"sources": [{}], "targets": [{}], "refuseDegraded": False}
# From (0, 0) to 0.001 degrees north, which is 111 m.
POLYLINE = "??o}@?"


class Story:
    """A faultless record, whose entries have names to doctor them by. Snapshot N is published at second N."""

    def __init__(self):
        self.calls = {}
        self.record = Record(Setup(NODES, 600), [], [Fault("kill", ["ingest-1", "ingest-2"], 500, 1200)], [], [], [])
        self._queries()
        self._jams()
        self._override()
        self._outage()
        self.record.exports += [Export(10, "query-0", second, second + 5, "digest") for second in (20, 300)]
        for stream in ("matching", "route", "probes to snap"):
            self.record.windows.append(Window("load", stream, 200, 210, 1000, 0, 20))

    def call(self, name, second, method, request, reply, node="query-0", code="ok", **about):
        call = Call(len(self.calls), name, node, method, dict(request), second, second + 0.1, code, reply, about=about)
        call.header, call.floor = call.snapshot, name
        self.calls[name] = call
        self.record.calls.append(call)
        return call

    def answer(self, name, second, snapshot, times, request=ONE_PAIR, **rest):
        named = {"id": snapshot, "ageMs": (second - snapshot + 5) * 1000, "map": "city"}
        return self.call(name, second, "Matrix", request, {"snapshot": named, "durationsMs": times}, **rest)

    def _queries(self):
        for n in range(3):
            self.answer(f"trip {n}", 11 + n, 10, [700], node=f"query-{n}", trip=0).floor = "client"
        self.answer("newer trip", 26, 25, [710], {**ONE_PAIR, "refuseDegraded": True}).floor = "client"
        self.answer("last trip", 27, 25, [710]).floor = "client"
        reply = {"snapshot": {"id": 10, "ageMs": 9000, "map": "city"}, "durationMs": 700}
        route = self.call(
            "route", 14, "Route", {"withPositions": True}, {**reply, "polyline": POLYLINE, "distanceM": 111}
        )
        self.record.truths += [Truth(route.id, [700], 700), Truth(self.calls["trip 0"].id, [700])]

    def _jam(self, jam, second, looks, **push):
        """`looks` has a second, a snapshot and the time along every site."""
        reply = {"accepted": 9, "rejected": [{"index": 3}]}
        request = {"probes": 10, "bad": [3]}
        self.call(jam, second, "PushProbes", request, reply, "ingest-0", jam=jam, batch=jam, **push)
        for area in (0, 1):
            for name, (at, snapshot, ms) in looks.items():
                self.answer(f"{jam} {name} {area}", at, snapshot, [ms] * 100, SITES, jam=jam, area=area)

    def _jams(self):
        self._jam("jam", 100, {"before": (99, 95, 1000), "lacking": (108, 99, 1000), "covering": (112, 110, 20_000)})
        self.call("receipt", 111, "CheckReceipt", {}, {"snapshotId": "110"}, batch="jam")
        self.call("receipt again", 200, "CheckReceipt", {}, {"snapshotId": "195"}, batch="jam")

    def _override(self):
        self.call("set", 300, "SetOverride", {"speedKmh": 1}, {}, override="slow")
        self.answer("override shows", 311, 310, [72_000], override="slow")
        self.answer("override stays", 316, 315, [72_000], override="slow")
        self.call("remove", 320, "RemoveOverride", {}, {}, override="slow")
        self.answer("override gone", 331, 330, [1500], override="slow")

    def _outage(self):
        self._jam("refused", 510, {"before": (509, 495, 1000), "after": (520, 495, 1000)}, code="unavailable")
        self.answer("stale", 1150, 495, [700]).reply["snapshot"].update(degraded=True, degradedReason="old")

    def name_snapshot(self, name, snapshot):
        self.calls[name].reply["snapshot"]["id"] = self.calls[name].header = snapshot

    def set_times(self, ms, *names):
        for name in names:
            reply = self.calls[name].reply
            reply["durationsMs"] = [ms] * len(reply["durationsMs"])

    def jam_sites(self, count, name):
        for site in range(count):
            self.calls[name].reply["durationsMs"][11 * site] = 20_000

    def fail(self, *names, code="unavailable"):
        for name in names:
            self.calls[name].code = code

    def delay(self, seconds, *names):
        for name in names:
            self.calls[name].sent += seconds
            self.calls[name].received += seconds

    def broken_rules(self):
        self.record.calls.sort(key=lambda call: call.sent)
        return {outcome.rule for outcome in judge(self.record) if outcome.broken}


def edit(entry, **fields):
    vars(entry).update(fields)


def snapshot_of(story, name):
    return story.calls[name].reply["snapshot"]


COVERING = "jam covering 0", "jam covering 1"
PLANTED = {
    "answers_name_their_snapshot": lambda s: edit(s.calls["trip 0"], header=9),
    "times_equal_dijkstra": lambda s: s.set_times(701, "trip 0"),
    "routes_can_be_driven_in_their_time": lambda s: edit(s.record.truths[0], path_ms=-1),
    "connected_places_have_routes": lambda s: s.fail("route", code="not_found"),
    "snapshots_stay_exportable": lambda s: edit(s.record.exports[1], digest="", error="gone"),
    "a_trip_has_one_time_under_a_snapshot": lambda s: s.set_times(699, "trip 2"),
    "a_snapshot_has_one_map": lambda s: snapshot_of(s, "trip 2").update(map="town"),
    "a_snapshot_exports_the_same_each_time": lambda s: edit(s.record.exports[1], digest="other"),
    "later_batches_get_later_snapshots": lambda s: s.calls["receipt"].reply.update(snapshotId="95"),
    "clients_never_go_back": lambda s: s.name_snapshot("last trip", 24),
    "ages_are_no_less_than_the_snapshot_has_been_known": lambda s: snapshot_of(s, "trip 2").update(ageMs=1800),
    "ages_count_from_a_batch_that_is_lacking": lambda s: snapshot_of(s, "jam lacking 1").update(ageMs=7000),
    "old_answers_are_marked_with_a_reason": lambda s: snapshot_of(s, "stale").update(degraded=False),
    "degraded_answers_are_refused_on_request": lambda s: s.calls["stale"].request.update(refuseDegraded=True),
    "matrices_have_every_pair": lambda s: s.calls["jam lacking 0"].reply["durationsMs"].pop(),
    "routes_have_all_their_geometry": lambda s: s.calls["route"].reply.update(distanceM=150),
    "a_batch_counts_in_all_its_areas": lambda s: s.set_times(1000, "jam covering 1"),
    "pushes_reject_the_bad_probes_and_no_other": lambda s: s.calls["jam"].reply.update(accepted=8),
    "acknowledged_jams_reach_answers": lambda s: s.set_times(1000, *COVERING),
    "refused_batches_are_not_stored": lambda s: s.jam_sites(2, "refused after 0"),
    "covered_batches_stay_covered": lambda s: s.calls["receipt again"].reply.clear(),
    "batches_are_in_a_snapshot_within_two_minutes": lambda s: s.delay(115, "receipt", "receipt again"),
    "answers_follow_within_two_minutes": lambda s: s.delay(115, *COVERING),
    "the_loads_batches_reach_snapshots": lambda s: edit(s.record.windows[2], failed=1),
    "overrides_show_within_ten_seconds": lambda s: s.set_times(1500, "override shows"),
    "overrides_are_in_every_later_snapshot": lambda s: s.set_times(1500, "override stays"),
    "removed_overrides_are_gone_within_ten_seconds": lambda s: s.set_times(72_000, "override gone"),
    "pushes_are_taken_while_a_majority_is_up": lambda s: s.fail("jam"),
    "queries_are_answered_while_a_replica_is_up": lambda s: s.fail("trip 0", "trip 1", "trip 2"),
    "matching_calls_survive_the_loss_of_a_query_node": lambda s: edit(s.record.windows[0], slowest_ms=301),
    "recorded_calls_succeed_in_calm": lambda s: s.fail("last trip", code="no_reply"),
    "the_load_succeeds_in_calm": lambda s: edit(s.record.windows[1], failed=1),
}


class CheckerTest(unittest.TestCase):
    def test_a_faultless_record_meets_every_rule_and_breaks_none(self):
        story = Story()
        self.assertEqual(story.broken_rules(), set())
        self.assertEqual({outcome.rule for outcome in judge(story.record) if outcome.judged}, set(PLANTED))

    def test_every_rule_catches_its_planted_violation(self):
        for outcome in judge(Story().record):
            with self.subTest(outcome.rule):
                PLANTED[outcome.rule](story := Story())
                self.assertIn(outcome.rule, story.broken_rules())

    def test_a_batch_that_is_never_covered_is_not_fresh(self):
        story = Story()
        story.fail("receipt", "receipt again")
        self.assertIn("batches_are_in_a_snapshot_within_two_minutes", story.broken_rules())

    def test_a_failed_call_is_excused_only_by_what_the_promises_name(self):
        for fault, is_excused in [
            (Fault("kill", ["query-1"], 5, 8), True),
            (Fault("kill", ["query-1"], 1, 6), False),
            (Fault("restart", ["query-0"], 26, 28), True),
            (Fault("restart", ["query-1"], 26, 28), False),
            (Fault("switch", [], 20, 30), False),
        ]:
            with self.subTest(fault):
                story = Story()
                story.record.faults.append(fault)
                story.fail("last trip")
                self.assertEqual(story.broken_rules(), set() if is_excused else {"recorded_calls_succeed_in_calm"})

    def test_a_lost_override_is_excused_only_if_its_road_is_both_reported_and_seen_to_be_gone(self):
        for is_reported, metres, end_offset, is_excused in [
            (True, 40, 900, True),
            (True, 0, 100, True),
            (True, 4, 900, False),
            (False, 40, 900, False),
        ]:
            with self.subTest(is_reported=is_reported, metres=metres, end_offset=end_offset):
                story = Story()
                listed = {"name": "slow", "missing": [{"map": "town"}] * is_reported}
                story.call("list", 317, "ListOverrides", {}, {"overrides": [listed]}, override="slow")
                snapshot_of(story, "override stays").update(map="town")
                story.calls["override stays"].reply.update(
                    durationsMs=[1500],
                    sourcePositions=[{"positions": [{"segment": 1, "offset": 500}], "distanceM": metres}],
                    targetPositions=[{"positions": [{"segment": 1, "offset": end_offset}], "distanceM": metres}],
                )
                self.assertEqual("overrides_are_in_every_later_snapshot" not in story.broken_rules(), is_excused)

    def test_the_loads_start_excuses_only_its_first_trips_and_routes(self):
        for stream, begin, is_excused in [("route", -30, True), ("matching", -30, False), ("route", -8, False)]:
            with self.subTest(stream=stream, begin=begin):
                story = Story()
                story.record.windows.append(Window("early", "route", -32, -30, 1000, 0, 20))
                story.record.windows.append(Window("early", stream, begin, begin + 2, 1000, 1, 20))
                self.assertEqual("the_load_succeeds_in_calm" not in story.broken_rules(), is_excused)

    def test_restarts_do_not_excuse_a_slow_matching_call(self):
        for kind, is_excused in [("kill", True), ("restart", False)]:
            with self.subTest(kind):
                story = Story()
                story.record.faults += [Fault(kind, ["query-0"], 200, 204), Fault(kind, ["query-1"], 205, 209)]
                edit(story.record.windows[0], slowest_ms=301)
                self.assertEqual(story.broken_rules() == set(), is_excused)


class DijkstraTest(unittest.TestCase):
    """A ring 0 > 1 > 2 > 0, a slow way 0 > 3 > 2 beside it, and a segment 4 that nothing enters."""

    SEGMENTS = "segment,weight_ms,osm_way,from_osm_node,to_osm_node\n" + "".join(
        f"{segment},{ms},1,2,3\n" for segment, ms in enumerate([1000, 2000, 4000, 1500, 500])
    )
    TURNS = "from_segment,to_segment,cost_ms\n0,1,10\n1,2,20\n2,0,30\n0,3,900\n3,2,0\n4,0,0\n"

    def solve(self, method, reply):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "segments.csv").write_text(self.SEGMENTS)
            Path(folder, "turns.csv").write_text(self.TURNS)
            return solve(os.environ["AUDIT_DIJKSTRA"], folder, [Call(0, "", "", method, {}, 0, 0, "ok", reply)])[1][0]

    def test_times_follow_the_documented_rule(self):
        half, end = {"segment": 0, "offset": 32768}, {"segment": 0, "offset": 65535}
        targets = [[end], [{"segment": 0}], [{"segment": 2}], [{"segment": 4}, {"segment": 3}], [{"segment": 4}]]
        reply = {"sourcePositions": [{"positions": [half]}, {}], "targetPositions": [{"positions": t} for t in targets]}
        ahead, round_the_ring, by_the_fast_way, the_nearer_position = 500, 6560, 2530, 1400
        first_row = [ahead, round_the_ring, by_the_fast_way, the_nearer_position, -1]
        self.assertEqual(self.solve("Matrix", reply).durations_ms, first_row + [-1] * 5)

    def test_a_route_is_timed_along_its_own_segments(self):
        for segments, path_ms in [([0, 1, 2], 3030), ([0, 3, 2], 3400), ([0, 2], -1)]:
            truth = self.solve("Route", {"positions": [{"segment": 0}, {"segment": 2}], "segments": segments})
            self.assertEqual((truth.durations_ms, truth.path_ms), ([3030], path_ms))


if __name__ == "__main__":
    unittest.main()
