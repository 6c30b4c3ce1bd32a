"""The promises about answers, which hold whatever fails."""

import bisect
import itertools
import re

from record import CONNECT_QUERIES
from roads import Stretch, decode_polyline
from rule import case, rule

# The recorder's clock and a node's may run at slightly different rates, and ages are whole milliseconds.
CLOCK_SLACK_S = 0.05
HISTORY_S = 15 * 60
# A snapshot may have been published this long before any answer named it.
UNSEEN_S = 60
# With less free space than this, an ingest node may drop all but its newest few snapshots.
SHORT_BYTES = 1536 << 20
ALWAYS_KEPT = 3


def durations_ms(call):
    if call.method == "Matrix":
        return call.reply.get("durationsMs", [])
    if call.method == "table":
        return [-1 if seconds is None else round(seconds * 1000) for row in call.reply["durations"] for seconds in row]
    if call.method == "route":
        return [round(route["duration"] * 1000) for route in call.reply["routes"]]
    return [call.reply.get("best", call.reply).get("durationMs", 0)]


def first_seen(record):
    seen = {}
    for call in record.answers():
        seen[call.snapshot] = min(call.received, seen.get(call.snapshot, call.received))
    return seen


def in_service(call):
    """The snapshot that an answer or a receipt names as in service, or None."""
    if call.ok and call.method == "CheckReceipt" and not call.reply.get("notInService"):
        return int(call.reply.get("snapshotId", 0)) or None
    return call.snapshot


class Floor:
    """The newest snapshot that some calls had named as in service by any instant."""

    def __init__(self, calls):
        naming = sorted(filter(in_service, calls), key=lambda call: call.received)
        self._instants = [call.received for call in naming]
        self._newest = [0, *itertools.accumulate(map(in_service, naming), max)]

    def at(self, instant):
        return self._newest[bisect.bisect_right(self._instants, instant)]


@rule("exact")
def answers_name_their_snapshot(record, _):
    for call in record.calls:
        if call.ok and call.method in CONNECT_QUERIES:
            yield case(call.snapshot and call.snapshot == call.header, call.sent, call, "has the header", call.header)


def time_cases(record, truths):
    calls = {call.id: call for call in record.calls}
    for truth in truths:
        call = calls[truth.call]
        for pair, (answered, least) in enumerate(itertools.zip_longest(durations_ms(call), truth.durations_ms)):
            yield case(answered == least, call.sent, call, "gives pair", pair, answered, "ms, and Dijkstra", least)


@rule("exact")
def times_equal_dijkstra(record, _):
    return time_cases(record, record.truths)


@rule("exact")
def routes_can_be_driven_in_their_time(record, _):
    calls = {call.id: call for call in record.calls}
    for truth in record.truths:
        if truth.path_ms is not None:
            call = calls[truth.call]
            yield case([truth.path_ms] == durations_ms(call), call.sent, call, "has a path of", truth.path_ms, "ms")


def outgrew_budget(record, export, seen, members):
    """Whether the snapshot was trimmed with all older ones by ingest nodes that were short of space, and said so.

    A node that trims for no reason may warn too, so each disk must have been measured as short in the snapshot's life.
    """
    since = seen[export.snapshot]
    oldest = re.search(r"the oldest that is kept is (\d+)", export.error)
    newer = sum(snapshot > export.snapshot and instant <= export.end for snapshot, instant in seen.items())
    limits = [re.match(r"snapshots over (\d+) s old may no longer be exportable", text) for text in export.warnings]
    warning = sum(bool(limit) and int(limit[1]) <= export.end - since for limit in limits)
    short = {disk.node for disk in record.disks if since <= disk.at <= export.end and disk.free < SHORT_BYTES}
    is_trimmed = bool(oldest) and int(oldest[1]) > export.snapshot and newer >= ALWAYS_KEPT
    return is_trimmed and warning == len(limits) >= len(members) and members <= short


@rule("exact")
def snapshots_stay_exportable(record, timeline):
    seen = first_seen(record)
    for export in record.exports:
        is_kept = export.end < seen[export.snapshot] + HISTORY_S - UNSEEN_S
        if is_kept and timeline.must_answer(export.node, export.begin, export.end):
            members = timeline.members(export.begin)
            yield case(not export.error or outgrew_budget(record, export, seen, members), export.begin, export)


@rule("one meaning")
def a_trip_has_one_time_under_a_snapshot(record, _):
    for calls in record.grouped("trip").values():
        first = {}
        for call in calls:
            if (
                call.ok
                and call.method in CONNECT_QUERIES
                and (other := first.setdefault(call.snapshot, call)) is not call
            ):
                times = durations_ms(call), durations_ms(other)
                yield case(times[0] == times[1], call.sent, call, "and", other, "give", times)


@rule("one meaning")
def a_snapshot_has_one_map(record, _):
    maps = {}
    for call in record.answers():
        named = call.reply["snapshot"].get("map")
        yield case(maps.setdefault(call.snapshot, named) == named, call.sent, call, "names the map", named)


@rule("one meaning")
def a_snapshot_exports_the_same_each_time(record, _):
    first = {}
    for export in record.exports:
        if export.digest and (other := first.setdefault(export.snapshot, export)) is not export:
            yield case(export.digest == other.digest, export.begin, export, "differs from", other)


def floor_cases(record, methods):
    """Judges the answers by these methods, against all that their client had seen by any."""
    clients = {}
    for call in record.answers():
        clients.setdefault(call.floor or call.id, []).append(call)
    for answers in clients.values():
        floors = Floor(answers)
        for call in (call for call in answers if call.method in methods):
            floor = max(floors.at(call.sent), int(call.request.get("minSnapshot", 0)))
            yield case(call.snapshot >= floor, call.sent, call, "is below its floor of", floor)


@rule("monotonic")
def clients_never_go_back(record, _):
    return floor_cases(record, CONNECT_QUERIES)


def carries_floor(call):
    return call.floor is not None or int(call.request.get("minSnapshot", 0)) > 0


@rule("monotonic")
def no_answer_is_older_than_any_client_has_seen(record, timeline):
    """Only a call with a floor of its own is excused, and only while a query node may be out of touch."""
    floor = Floor(record.calls)
    for call in record.answers():
        if not (carries_floor(call) and timeline.struck(call.sent, call.received, "query")):
            seen = floor.at(call.sent)
            yield case(call.snapshot >= seen, call.sent, call, "was sent after a client had seen", seen)


@rule("monotonic")
def no_receipt_names_an_older_snapshot_than_any_client_has_seen(record, _):
    floor = Floor(record.calls)
    for call in record.calls:
        if call.method == "CheckReceipt" and (named := in_service(call)):
            seen = floor.at(call.sent)
            yield case(named >= seen, call.sent, call, "names", named, "after a client had seen", seen)


@rule("honest")
def ages_are_no_less_than_the_snapshot_has_been_known(record, _):
    seen = first_seen(record)
    for call in record.answers():
        known_s = call.sent - seen[call.snapshot]
        if not call.degraded:
            yield case(call.age_s + CLOCK_SLACK_S >= known_s, call.sent, call, "claims", call.age_s, "s of", known_s)


@rule("honest")
def old_answers_are_marked_with_a_reason(record, _):
    for call in record.answers():
        if call.degraded or call.age_s > record.setup.degraded_after_s:
            is_marked = call.degraded and call.reply["snapshot"].get("degradedReason")
            yield case(is_marked, call.sent, call, "has", call.reply["snapshot"])


@rule("honest")
def degraded_answers_are_refused_on_request(record, _):
    for call in record.calls:
        if call.request.get("refuseDegraded"):
            yield case(not call.degraded, call.sent, call)


@rule("whole")
def matrices_have_every_pair(record, _):
    for call in record.answers():
        if call.method in ("Matrix", "table"):
            pairs = len(call.request["sources"]) * len(call.request["targets"])
            yield case(len(durations_ms(call)) == pairs, call.sent, call, "does not have", pairs, "times")


@rule("whole")
def routes_have_all_their_geometry(record, _):
    for call in record.answers():
        if call.method == "Route" and call.request.get("withPositions"):
            corners = decode_polyline(call.reply.get("polyline", ""))
            drawn_m = sum(Stretch(start, end).metres for start, end in zip(corners, corners[1:]))
            claimed_m = call.reply.get("distanceM", 0)
            yield case(abs(drawn_m - claimed_m) <= 5 + claimed_m / 200, call.sent, call, drawn_m, "m of", claimed_m)
