"""The promises about a closed road. When it must be closed is among the rules for overrides."""

from answer_rules import durations_ms, time_cases
from override_rules import ENTERING, LEAVING, closures, moves, open_road
from record import NO_ROUTE
from roads import Stretch, points_of
from rule import case, rule

# A closure is on a trip of about a kilometre between side streets, so what it can cut off is not far from it.
CUT_OFF_M = 3000
# A part of the map that is cut off whole and is this large keeps its own trips, and has no route to the rest.
OWN_NETWORK_SEGMENTS = 1000
# A place has changed if it is a metre from where it was, and the watched points are within 0.2 m of their road.
STAYED_M, MOVED_M = 0.8, 1.2


class Survey:
    """What a closure must do on one map, worked out from a look and an export in which its road was open."""

    def __init__(self, closure, map_id, truths):
        self.closure, self.map = closure, map_id
        looks = [one for one in closure.looks if one.reply["snapshot"]["map"] == map_id]
        self.closed_looks = [look for look in looks if closure.shows_in(look) and closure.is_on_map(look)]
        open_looks = [look for look in looks if open_road(look)]
        self.road = set(open_road(open_looks[0])) if open_looks else set()
        # None if no such snapshot was exported. One with a smaller network still had an earlier closure.
        known = [truths[look.id] for look in open_looks if look.id in truths]
        self.truth = max(known, key=lambda truth: truth.connected or 0, default=None)
        self.open_snapshot = next((look.snapshot for look in open_looks if truths.get(look.id) is self.truth), None)

    def is_near(self, point):
        end = point["lon"], point["lat"]
        return Stretch(self.closure.place, end).metres < CUT_OFF_M

    def may_hold(self, call):
        is_on_map = call.reply["snapshot"]["map"] == self.map
        return is_on_map and self.closure.may_hold(call, call.snapshot)

    def may_bar(self, point, segments):
        if not self.truth:
            return self.is_near(point)
        return not segments.isdisjoint(self.truth.shut_in + self.truth.cut_off)

    def is_way_out(self, call, segments):
        """Whether the route keeps to what is shut in until it has left the closed road for good."""
        if not self.truth:
            return self.is_near(points_of(call.request)[0])
        last = max(index for index, segment in enumerate(segments) if segment in self.road)
        return segments[0] in self.truth.shut_in and self.road.union(self.truth.shut_in).issuperset(segments[:last])

    def parts_a_network(self):
        lost = (self.truth.shut_in, self.truth.cut_off) if self.truth else ()
        return any(len(segments) >= OWN_NETWORK_SEGMENTS for segments in lost)


def surveys(record):
    truths = {truth.call: truth for truth in record.truths}
    return [
        Survey(closure, map_id, truths)
        for closure in closures(record)
        for map_id in {look.reply["snapshot"]["map"] for look in closure.looks}
    ]


def cut_off_calls(record):
    """The calls that rightly got no route: a matrix asked next had no time either, and either a closure had cut off a
    network of its own, or no road nearby was closed and Dijkstra finds no way under that matrix's snapshot.

    That matrix names its snapshot, as an error does not, and is recomputed like any other.
    """
    calls, all_surveys = {call.id: call for call in record.calls}, surveys(record)
    no_way = {truth.call for truth in record.truths if truth.durations_ms == [-1]}
    cut_off = set()
    for call_id, (witness,) in record.grouped("noRoute").items():
        if witness.ok and durations_ms(witness) == [-1] and not witness.reply.get("unplaced"):
            ends = points_of(witness.request)
            nearby = [one for one in all_surveys if any(map(one.is_near, ends))]
            is_apart = not nearby and witness.id in no_way
            if is_apart or any(
                one.parts_a_network() and one.closure.may_hold(calls[call_id], witness.snapshot) for one in nearby
            ):
                cut_off.add(call_id)
    return cut_off


@rule("exact")
def connected_places_have_routes(record, _):
    cut_off, truths = cut_off_calls(record), {truth.call: truth.durations_ms for truth in record.truths}
    least = {call_id: truths.get(witness.id) for call_id, (witness,) in record.grouped("noRoute").items()}
    for call in record.calls:
        if "points" in call.request or call.method == "Navigate":
            is_right = call.code not in NO_ROUTE or call.id in cut_off
            yield case(is_right, call.sent, call, "where Dijkstra finds", least.get(call.id))


@rule("closures")
def no_route_enters_a_closed_road(record, _):
    """Except as the way out for a driver whom the closure has shut in."""
    routes = {}
    for call in record.answers():
        if segments := call.reply.get("best", call.reply).get("segments"):
            routes.setdefault(call.snapshot, []).append((call, segments))
    for survey in surveys(record):
        closed = {look.snapshot for look in survey.closed_looks}
        for snapshot in closed:
            for call, segments in routes.get(snapshot, []):
                entered = survey.road.intersection(segments[1:])
                is_right = not entered or survey.is_way_out(call, segments)
                yield case(is_right, call.sent, call, "enters", entered)


@rule("closures")
def times_round_a_closed_road_equal_dijkstra(record, _):
    calls = set()
    for survey in surveys(record):
        closed = {look.snapshot for look in survey.closed_looks}
        calls |= {call.id for call in survey.closure.calls if call.snapshot in closed}
    return time_cases(record, [truth for truth in record.truths if truth.call in calls])


@rule("closures")
def a_closure_takes_its_road_and_no_other(record, _):
    """Dijkstra would agree with an export in which too much is closed, or too little.

    So the main network must be that of the open export without the road, but for what detours or a town's exit add.
    """
    exports = {one.snapshot: one for one in record.exports if one.digest}
    for survey in surveys(record):
        for look in survey.closure.on_first_map(survey.closed_looks):
            if survey.truth and survey.open_snapshot in exports and look.snapshot in exports:
                opened, closed, due = exports[survey.open_snapshot], exports[look.snapshot], survey.truth
                odd = set(opened.changed) ^ set(due.changed) ^ set(closed.changed)
                is_right = odd <= set(due.may_keep) and closed.connected == due.connected + len(odd)
                yield case(is_right, look.sent, look, "keeps", closed.connected, "for", due.connected, sorted(odd)[:20])


def looks_with_one_network(record):
    for survey in surveys(record):
        if not survey.parts_a_network():
            for look in survey.closure.on_first_map(survey.closed_looks):
                yield survey, look


@rule("closures")
def a_driver_may_leave_a_closed_road(record, _):
    for _, look in looks_with_one_network(record):
        times = durations_ms(look)
        yield case(times[LEAVING] >= 0, look.sent, look, "gives", times)


@rule("closures")
def a_pickup_on_a_closed_road_is_met_on_an_open_one(record, _):
    for survey, look in looks_with_one_network(record):
        positions = look.reply["targetPositions"][0].get("positions", [])
        segments = {at.get("segment", 0) for at in positions}
        is_right = durations_ms(look)[ENTERING] >= 0 and not segments & survey.road
        yield case(is_right, look.sent, look, "gives", durations_ms(look), positions)


@rule("closures")
def a_moved_pickup_is_listed_with_its_place(record, _):
    for _, look in looks_with_one_network(record):
        place, listed = look.reply["targetPositions"][0], moves(look).get(("target", 0))
        away_m = place.get("distanceM", 0)
        is_right = away_m < MOVED_M
        if listed:
            is_right = away_m > STAYED_M and all(
                listed.get(key) == place.get(key) for key in ("lon", "lat", "distanceM")
            )
        yield case(is_right, look.sent, look, "lists", listed, "for", place)


@rule("closures")
def navigation_reports_a_closed_road_ahead(record, _):
    """Unless the driver is shut in, and the road is the way out that the best route takes too."""
    for survey in surveys(record):
        closure = survey.closure
        if survey.map != closure.calls[0].about["map"]:
            continue
        is_closed = {look.snapshot: closure.shows_in(look) for look in closure.on_first_map(closure.looks)}
        for call in closure.calls:
            if call.method == "Navigate" and call.snapshot in is_closed:
                problem = call.reply.get("current", {}).get("problem")
                is_right = not problem
                if is_closed[call.snapshot]:
                    best = call.reply["best"].get("segments", [0])
                    is_way_out = not survey.road.isdisjoint(best) and survey.is_way_out(call, best)
                    is_right = (problem == "closed" and call.reply.get("changeRoute")) or (is_way_out and not problem)
                yield case(is_right, call.sent, call, "has the problem", problem)
