"""The checker passes a faultless record, and each of its rules catches a violation that is planted in that record."""

import unittest

from checker import judge, recoveries
from record import LIBRARY, Call, Disk, Export, Fault, Record, Scores, Setup, Truth, Window
from snap_rules import Candidate
from timeline import Timeline

NODES = {f"{role}-{n}": {"role": role} for role in ("ingest", "query") for n in range(3)}
SITES = {"sources": [{}] * 10, "targets": [{}] * 10}
ONE_PAIR = {"sources": [{}], "targets": [{}], "refuseDegraded": False}
# From (0, 0) to 0.001 degrees north, which is 111 m.
POLYLINE = "??o}@?"
HERE = {"lon": 0, "lat": 0}
# A two-way road of 100 m that is 8 m from the point, with the point on the right of segment 1. Segment 3 is its copy.
CANDIDATES = [
    Candidate(segment, 0, 0, segment == 2, segment == 3, 100, share, 8, 8, right_m)
    for segment, share, right_m in [(1, 0.2, 8), (2, 0.8, -8), (3, 0.2, 8)]
]
FORWARD, BACKWARD, COPY = ({"segment": each.segment, "offset": round(each.share * 65535)} for each in CANDIDATES)


class Story:
    """A faultless record, whose entries have names to doctor them by. Snapshot N is published at second N."""

    def __init__(self):
        self.calls = {}
        self.record = Record(Setup(NODES, 600), [], [Fault("kill", ["ingest-1", "ingest-2"], 500, 1200)], [], [], [])
        self._queries()
        self._jams()
        self._override()
        self._outage()
        self._other_fronts()
        self._closure()
        self._snapping()
        self._silence()
        self.call("no token", 40, "RemoveOverride", {}, {}, code="unauthenticated", tokenless=True)
        self.answer("no floor", 113, 110, [700]).floor = None
        self.record.faults.append(Fault("switch", [], 400, 410))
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
            "route",
            14,
            "Route",
            {"points": [HERE] * 2, "withPositions": True},
            {**reply, "polyline": POLYLINE, "distanceM": 111},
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

    def _silence(self):
        self.record.faults.append(Fault("silence", [], 420, 450))
        self.answer("unfed", 445, 425, [700], {**ONE_PAIR, "sources": [HERE], "targets": [HERE]}, trip=1)

    def _other_fronts(self):
        for name, method, answer in [
            ("table", "table", {"durations": [[0.7]], "data_version": "10"}),
            ("osrm route", "route", {"routes": [{"duration": 0.7}], "data_version": "10"}),
            ("library", LIBRARY, {"durationMs": 700, "floor": 10}),
        ]:
            named = {"id": 10, "ageMs": 15_000, "map": "city"}
            self.call(name, 21, method, ONE_PAIR, {"snapshot": named, **answer}, trip=0)

    def _closure(self):
        about = {"override": "shut", "map": "city"}
        self.call("close", 340, "SetOverride", {"close": True, "roads": {"points": [HERE]}}, {}, **about)
        self.call("reopen", 360, "RemoveOverride", {}, {}, **about)
        for name, snapshot, connected in [("closed", 350, 98), ("reopened", 370, 100)]:
            pairs = {"sources": [{}] * 2, "targets": [{}] * 2}
            times = [900, 4000, 5000, 9000]
            look = self.answer(name, snapshot + 1, snapshot, times, pairs, **about)
            self.show_road(name, is_closed=name == "closed")
            self.record.truths.append(Truth(look.id, list(times)))
            self.record.exports.append(Export(snapshot, "query-0", 380, 385, name, connected=connected))
        # Segment 5 is the road, and 15 leads only into it.
        self.survey = self.record.truths[-1]
        edit(self.survey, connected=98, shut_in=[5, 15], cut_off=[5])
        reply = {"snapshot": snapshot_of(self, "closed"), "current": {"problem": "closed"}, "changeRoute": True}
        self.call("detour", 352, "Navigate", {}, {**reply, "best": {"segments": [4, 7, 6]}}, **about)

    def show_road(self, name, is_closed):
        start, end = ({"positions": [{"segment": 5, "offset": offset}]} for offset in (100, 900))
        corner = {"lon": 0.0003, "distanceM": 30}
        self.calls[name].reply.update(
            distancesM=[90 if is_closed else 20] * 4,
            sourcePositions=[start],
            targetPositions=[{"positions": [{"segment": 6}], **corner} if is_closed else end],
            moved=[{"side": "target", **corner}] * is_closed,
        )

    def with_town_cut_off(self):
        """The closure now cuts off a network of its own, and a call finds no route to it."""
        self.survey.cut_off = list(range(1000, 2000))
        cut_off = self.call("cut off", 353, "Route", {"points": [HERE] * 2}, {}, code="not_found")
        self.answer("witness", 354, 350, [-1], {"sources": [dict(HERE)], "targets": [dict(HERE)]}, noRoute=cut_off.id)
        return self

    def _snapping(self):
        request = {"sources": [dict(HERE), HERE], "targets": [{**HERE, "curb": True}]}
        call = self.answer("placed", 30, 25, [700, -1], request)
        call.reply.update(
            sourcePositions=[{"positions": [FORWARD, BACKWARD], "distanceM": 8}, {}],
            targetPositions=[{"positions": [FORWARD, COPY], "distanceM": 8}],
            unplaced=[{"side": "source", "index": 1}],
        )
        self.record.scores.append(Scores(call.id, False, [list(CANDIDATES), [], CANDIDATES]))
        barred = self.answer("barred", 351, 350, [700], {"sources": [HERE], "targets": [HERE]})
        barred.reply.update(
            sourcePositions=[{"positions": [{**FORWARD, "segment": 5}]}],
            targetPositions=[{"positions": [{"segment": 6}]}],
            moved=[{"side": "target", "distanceM": 30}],
        )
        on_closed_road = [CANDIDATES[0]._replace(segment=5)]
        self.record.scores.append(Scores(barred.id, False, [on_closed_road] * 2, [[], [[5, 8], [6, 30]]]))

    def place(self, side, **fields):
        self.calls["placed"].reply[f"{side}Positions"][0].update(fields)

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
    "snapshots_stay_exportable": lambda s: edit(s.record.exports[-1], digest="", error="gone"),
    "a_trip_has_one_time_under_a_snapshot": lambda s: s.set_times(699, "trip 2"),
    "a_snapshot_has_one_map": lambda s: snapshot_of(s, "trip 2").update(map="town"),
    "a_snapshot_exports_the_same_each_time": lambda s: edit(s.record.exports[-1], digest="other"),
    "later_batches_get_later_snapshots": lambda s: s.calls["receipt"].reply.update(snapshotId="95"),
    "clients_never_go_back": lambda s: s.name_snapshot("last trip", 24),
    "no_answer_is_older_than_any_client_has_seen": lambda s: s.name_snapshot("no floor", 109),
    "no_receipt_names_an_older_snapshot_than_any_client_has_seen": lambda s: s.calls["receipt again"].reply.update(
        snapshotId="109"
    ),
    "admin_calls_need_a_token": lambda s: s.fail("no token", code="ok"),
    "ages_grow_where_the_feed_is_silent": lambda s: snapshot_of(s, "unfed").update(ageMs=20_000),
    "ages_are_no_less_than_the_snapshot_has_been_known": lambda s: snapshot_of(s, "trip 2").update(ageMs=1800),
    "ages_count_from_a_batch_that_is_lacking": lambda s: snapshot_of(s, "jam lacking 1").update(ageMs=7000),
    "old_answers_are_marked_with_a_reason": lambda s: snapshot_of(s, "stale").update(degraded=False),
    "degraded_answers_are_refused_on_request": lambda s: s.calls["stale"].request.update(refuseDegraded=True),
    "matrices_have_every_pair": lambda s: s.calls["jam lacking 0"].reply["durationsMs"].pop(),
    "routes_have_all_their_geometry": lambda s: s.calls["route"].reply.update(distanceM=150),
    "a_batch_counts_in_all_its_areas": lambda s: s.set_times(1000, "jam covering 1"),
    "pushes_reject_the_bad_probes_and_no_other": lambda s: s.calls["jam"].reply.update(accepted=8),
    "acknowledged_jams_reach_answers": lambda s: s.set_times(1000, *COVERING),
    "refused_batches_are_not_stored": lambda s: s.jam_sites(4, "refused after 0"),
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
    "routine_work_completes_in_calm": lambda s: edit(s.record.faults[-1], failed=True),
    "no_route_enters_a_closed_road": lambda s: s.calls["detour"].reply["best"].update(segments=[4, 5, 6]),
    "times_round_a_closed_road_equal_dijkstra": lambda s: s.set_times(8, "closed"),
    "a_closure_takes_its_road_and_no_other": lambda s: edit(s.record.exports[0], connected=97),
    "a_pickup_on_a_closed_road_is_met_on_an_open_one": lambda s: s.calls["closed"].reply.update(
        durationsMs=[900, 4000, -1, 9000]
    ),
    "a_moved_pickup_is_listed_with_its_place": lambda s: s.calls["closed"].reply.update(moved=[]),
    "a_driver_may_leave_a_closed_road": lambda s: s.set_times(-1, "closed"),
    "navigation_reports_a_closed_road_ahead": lambda s: s.calls["detour"].reply["current"].clear(),
    "osrm_times_equal_the_native_ones": lambda s: s.calls["table"].reply.update(durations=[[0.8]]),
    "osrm_answers_name_their_snapshot": lambda s: s.calls["osrm route"].reply.update(data_version="9"),
    "osrm_clients_never_go_back": lambda s: edit(s.calls["osrm route"], floor="client", sent=28, received=29),
    "the_librarys_times_equal_the_native_ones": lambda s: s.calls["library"].reply.update(durationMs=701),
    "the_library_never_goes_back": lambda s: s.calls["library"].request.update(minSnapshot="11"),
    "the_librarys_floor_follows_its_answers": lambda s: s.calls["library"].reply.update(floor=0),
    "positions_are_on_a_road_that_scores_least": lambda s: s.place("source", positions=[{**FORWARD, "segment": 9}]),
    "barred_points_keep_to_their_road_or_go_to_the_nearest_open_one": lambda s: s.calls["barred"].reply.update(
        sourcePositions=[{"positions": [{"segment": 9}]}]
    ),
    "points_get_all_their_positions": lambda s: s.place("source", positions=[FORWARD]),
    "points_are_unplaced_only_with_no_road_in_their_radius": lambda s: s.place("source", positions=[]),
    "points_are_as_far_from_their_road_as_stated": lambda s: s.place("source", distanceM=8.1),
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

    def test_only_a_call_with_a_floor_may_lag_and_only_while_a_query_node_is_struck(self):
        rule = "no_answer_is_older_than_any_client_has_seen"
        for floor, struck, is_excused in [
            ("own", "query-0", True),
            (None, "query-0", False),
            ("own", "ingest-0", False),
        ]:
            with self.subTest(floor=floor, struck=struck):
                (story := Story()).record.faults.append(Fault("cut", [struck], 105, 115))
                PLANTED[rule](story)
                story.calls["no floor"].floor = floor
                self.assertEqual(rule not in story.broken_rules(), is_excused)

    def test_a_receipt_binds_later_answers_unless_its_snapshot_is_not_in_service(self):
        for reply, is_binding in [({}, True), ({"notInService": True}, False)]:
            with self.subTest(reply):
                (story := Story()).calls["receipt"].reply.update(snapshotId="111", **reply)
                self.assertEqual("no_answer_is_older_than_any_client_has_seen" in story.broken_rules(), is_binding)

    def test_a_jam_must_show_though_its_batch_waited_out_an_outage(self):
        (story := Story()).record.faults.append(Fault("kill", ["ingest-1", "ingest-2"], 102, 225))
        story.delay(115, "receipt", "receipt again", *COVERING)
        self.assertNotIn("acknowledged_jams_reach_answers", story.broken_rules())
        story.set_times(1000, *COVERING)
        self.assertIn("acknowledged_jams_reach_answers", story.broken_rules())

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

    def test_a_closure_must_come_and_go_as_any_override(self):
        for look, is_closed, rule in [
            ("closed", False, "overrides_show_within_ten_seconds"),
            ("reopened", True, "removed_overrides_are_gone_within_ten_seconds"),
        ]:
            with self.subTest(look):
                (story := Story()).show_road(look, is_closed)
                self.assertIn(rule, story.broken_rules())

    def test_only_a_driver_who_is_shut_in_may_drive_through_a_closure(self):
        (story := Story()).calls["detour"].reply["best"].update(segments=[15, 5, 6])
        story.calls["detour"].reply["current"].clear()
        self.assertEqual(story.broken_rules(), set())
        story.calls["detour"].reply["best"].update(segments=[15, 5, 6, 4, 5, 6])
        rules = {"no_route_enters_a_closed_road", "navigation_reports_a_closed_road_ahead"}
        self.assertEqual(story.broken_rules(), rules)

    def test_a_closure_excuses_from_the_snapping_rule_only_points_that_it_bars(self):
        for shut_in, second, is_excused in [([1], 350, True), ([15], 350, False), ([1], 25, False)]:
            with self.subTest(shut_in=shut_in, second=second):
                (story := Story()).survey.shut_in = shut_in
                story.delay(second - 25, "placed")
                story.name_snapshot("placed", second)
                story.place("source", positions=[BACKWARD])
                self.assertEqual("points_get_all_their_positions" not in story.broken_rules(), is_excused)

    def test_a_pickup_is_moved_past_no_open_road(self):
        for segment, nearer, is_right in [(9, [[5, 8], [9, 25]], True), (9, [[7, 23]], False), (5, [], False)]:
            with self.subTest(segment=segment, nearer=nearer):
                (story := Story()).calls["barred"].reply["targetPositions"] = [{"positions": [{"segment": segment}]}]
                story.record.scores[1].nearer = [[], nearer]
                rule = "barred_points_keep_to_their_road_or_go_to_the_nearest_open_one"
                self.assertEqual(rule not in story.broken_rules(), is_right)

    def test_no_route_is_excused_only_if_a_closure_parts_the_map_and_a_matrix_agrees(self):
        self.assertEqual(Story().with_town_cut_off().broken_rules(), set())
        far = [{"lon": 0.1, "lat": 0}]
        for name, plant in {
            "a matrix has a time": lambda s: s.set_times(700, "witness"),
            "far away": lambda s: s.calls["witness"].request.update(sources=far, targets=far),
            "a few streets": lambda s: edit(s.survey, cut_off=[5]),
            "before it": lambda s: s.delay(-20, "cut off"),
            "after it": lambda s: s.name_snapshot("witness", 370),
        }.items():
            with self.subTest(name):
                plant(story := Story().with_town_cut_off())
                self.assertLessEqual(
                    {"connected_places_have_routes", "recorded_calls_succeed_in_calm"}, story.broken_rules()
                )

    def test_no_route_far_from_closures_is_excused_only_if_dijkstra_finds_no_way(self):
        far = [{"lon": 0.1, "lat": 0}]
        for least_ms, is_excused in [(-1, True), (700, False)]:
            with self.subTest(least_ms):
                witness = (story := Story().with_town_cut_off()).calls["witness"]
                witness.request.update(sources=far, targets=far)
                story.record.truths.append(Truth(witness.id, [least_ms]))
                self.assertEqual("connected_places_have_routes" not in story.broken_rules(), is_excused)

    def test_no_way_under_one_snapshot_excuses_no_call_under_another(self):
        far = [{"lon": 0.1, "lat": 0}]
        witness = (story := Story().with_town_cut_off()).calls["witness"]
        witness.request.update(sources=far, targets=far)
        story.record.truths.append(Truth(witness.id, [-1]))
        again = story.call("cut off again", 373, "Route", {"points": far * 2}, {}, code="not_found")
        story.answer("witness again", 374, 370, [-1], witness.request, noRoute=again.id)
        self.assertIn("connected_places_have_routes", story.broken_rules())

    def test_a_lost_export_is_excused_only_if_every_ingest_node_is_short_of_space_and_warns(self):
        warning = "snapshots over {} s old may no longer be exportable".format
        short = [Disk(f"ingest-{n}", 200, 1 << 30) for n in range(3)]

        def is_excused(error="the oldest that is kept is 95", warnings=(warning(200),) * 3, disks=short, snapshot=10):
            (story := Story()).record.disks = disks
            edit(story.record.exports[-1], snapshot=snapshot, begin=390, end=391, error=error, warnings=warnings)
            return "snapshots_stay_exportable" not in story.broken_rules()

        self.assertTrue(is_excused())
        for change in [
            {"error": "the blob is damaged"},
            {"error": "the oldest that is kept is 9"},
            {"error": "the oldest that is kept is 370", "snapshot": 350, "warnings": [warning(1)] * 3}
            | {"disks": [Disk(disk.node, 380, 0) for disk in short]},
            {"warnings": []},
            {"warnings": [warning(200)] * 2},
            {"warnings": [warning(200), "", warning(200)]},
            {"warnings": [warning(800)] * 3},
            {"disks": []},
            {"disks": [*short[:2], Disk("ingest-2", 200, 2 << 30)]},
            {"disks": [*short[:2], Disk("ingest-2", 5, 0), Disk("ingest-2", 395, 0)]},
        ]:
            with self.subTest(change):
                self.assertFalse(is_excused(**change))

    def test_each_clause_of_the_snapping_rule_is_held(self):
        allowed, complete = "positions_are_on_a_road_that_scores_least", "points_get_all_their_positions"

        def roads_of_source(story):
            return story.record.scores[0].candidates[0]

        def score_other_direction(story, score_m):
            roads_of_source(story)[1] = CANDIDATES[1]._replace(score_m=score_m)

        def near_junction(story, along_m, *positions, third_arm_m=0, third_turns=()):
            """Moves the source to some metres from the start of its road, where one-way segment 9 arrives."""
            arms = [
                Candidate(1, 0, 0, False, False, 100, 0, 0, 8, 8),
                Candidate(2, 0, 0, True, False, 100, 1, 0, 8, -8),
                Candidate(9, 5, 0, False, False, 100, 1, third_arm_m, 8, 8, line_m=11, turns=third_turns),
            ]
            roads_of_source(story)[:] = [
                CANDIDATES[0]._replace(share=along_m / 100, ends=(arms, [])),
                CANDIDATES[1]._replace(share=1 - along_m / 100, ends=([], arms)),
            ]
            story.place("source", positions=[{"segment": segment, "offset": offset} for segment, offset in positions])

        on_road, at_junction = [(1, 3277), (2, 62258)], [(1, 0), (2, 65535), (9, 65535)]
        for name, plant, broken in [
            ("at a junction", lambda s: near_junction(s, 5, *at_junction), set()),
            ("short of a junction", lambda s: near_junction(s, 5, *on_road), {allowed, complete}),
            ("too far from a junction", lambda s: near_junction(s, 7, *at_junction), {allowed, complete}),
            ("a missing arm", lambda s: near_junction(s, 5, *at_junction[:2]), {complete}),
            ("an unlikely arm", lambda s: near_junction(s, 5, *at_junction, third_arm_m=11), {allowed}),
            ("past a ban", lambda s: near_junction(s, 5, *at_junction, third_turns=[1, 4]), {allowed}),
            ("held by a ban", lambda s: near_junction(s, 5, *at_junction[:2], third_turns=[1, 4]), set()),
            (
                "offset",
                lambda s: s.place("source", positions=[{**FORWARD, "offset": 13_300}, BACKWARD]),
                {allowed, complete},
            ),
            ("copy as a source", lambda s: s.place("source", positions=[FORWARD, BACKWARD, COPY]), {allowed}),
            ("no copy as a target", lambda s: s.place("target", positions=[FORWARD]), {complete}),
            ("off the kerb", lambda s: s.place("target", positions=[FORWARD, COPY, BACKWARD]), {allowed}),
            ("keeping left", lambda s: edit(s.record.scores[0], keeps_left=True), {allowed, complete}),
            ("19 m more", lambda s: score_other_direction(s, 27), set()),
            ("21 m more", lambda s: score_other_direction(s, 29), {allowed}),
            ("a tie", lambda s: roads_of_source(s).append(CANDIDATES[0]._replace(segment=8, road=4)), {complete}),
        ]:
            with self.subTest(name):
                plant(story := Story())
                self.assertEqual(story.broken_rules(), broken)

    def test_a_change_of_members_excuses_only_calls_to_a_node_that_leaves(self):
        for left, is_excused in [("ingest-0", True), ("ingest-1", False)]:
            with self.subTest(left):
                story = Story()
                story.record.faults.append(Fault("members", [], 90, 105, {"ingest-3": ""}, [left]))
                story.fail("jam", code="no_reply")
                rules = {"pushes_are_taken_while_a_majority_is_up", "recorded_calls_succeed_in_calm"}
                self.assertEqual(story.broken_rules(), set() if is_excused else rules)

    def test_a_majority_is_of_the_members_at_the_time(self):
        change = Fault("members", [], 100, 110, {"ingest-3": "", "ingest-4": ""}, ["ingest-0", "ingest-1"])
        for down, before_during_and_after in [
            (["ingest-0", "ingest-1"], [False, False, True]),
            (["ingest-3", "ingest-4"], [True, False, False]),
            (["ingest-0", "ingest-3"], [True, True, True]),
        ]:
            with self.subTest(down):
                timeline = Timeline(Record(Setup(NODES, 600), [], [change, Fault("kill", down, 0, 200)], [], [], []))
                self.assertEqual([timeline.has_majority(at, at + 1) for at in (50, 105, 150)], before_during_and_after)

    def test_a_closure_is_not_surveyed_while_an_earlier_one_is_in_effect(self):
        for kept, broken in [(98, set()), (97, {"a_closure_takes_its_road_and_no_other"})]:
            story = Story()
            times, pairs = [900, 4000, 5000, 9000], {"sources": [{}] * 2, "targets": [{}] * 2}
            look = story.answer("not yet closed", 341, 339, times, pairs, override="shut", map="city")
            story.show_road("not yet closed", is_closed=False)
            story.record.truths.append(Truth(look.id, times, connected=97, shut_in=[5, 15], cut_off=[5]))
            edit(story.record.exports[0], connected=kept)
            self.assertEqual(story.broken_rules(), broken)

    def test_the_main_network_keeps_only_what_a_detour_can_serve(self):
        """Closing 5 shuts 15 in. A detour would keep that, and add the zone's 16 and 17."""
        for name, kept, changed, is_right in [
            ("no detour opens", 98, {5, 15}, True),
            ("it opens", 101, {5, 16, 17}, True),
            ("the road stays open", 100, set(), False),
            ("it stays open beside the detour", 102, {16, 17}, False),
            ("another zone opens too", 102, {5, 16, 17, 60}, False),
            ("the detour hides the loss of another road", 100, {5, 16, 17, 77}, False),
            ("it hides that exactly", 98, {5, 77}, False),
            ("another road is closed in its place", 98, {76, 77}, False),
        ]:
            for at_first in (set(), {30, 77}):
                with self.subTest(name, at_first=at_first):
                    edit((story := Story()).survey, changed=[5, 15], may_keep=[15, 16, 17])
                    closed, reopened = story.record.exports[:2]
                    edit(closed, connected=kept, changed=sorted(changed ^ at_first))
                    edit(reopened, changed=sorted(at_first))
                    self.assertEqual("a_closure_takes_its_road_and_no_other" not in story.broken_rules(), is_right)

    def test_trouble_is_timed_from_a_faults_end_until_the_next_fault(self):
        faults = [Fault("kill", [], 10, 20), Fault("cut", [], 50, 60)]
        story = Story()
        calls = [story.call("", second, "PushProbes", {}, {}, code="unavailable") for second in (15, 27, 55)]
        calls.append(story.answer("", 90, 80, [700]))
        windows = [Window("load", "route", 22, 24, 1000, 1, 20), Window("load", "route", 24, 26, 1000, 0, 20)]
        self.assertEqual(
            list(recoveries(Record(Setup(NODES, 600), calls, faults, [], [], windows))),
            [(faults[0], 30, [4, None, None, 7, None]), (faults[1], 30, [None, None, None, -5, None])],
        )


if __name__ == "__main__":
    unittest.main()
