"""The promises about a closed road. When it must be closed is among the rules for overrides."""

from answer_rules import durations_ms, time_cases
from override_rules import LEAVING, closures
from record import NO_ROUTE
from roads import Stretch, points_of
from rule import case, rule

# A closure is on a trip of about a kilometre between side streets, so what it can cut off is not far from it.
CUT_OFF_M = 3000


def closed_segments(look):
    return {position.get("segment", 0) for position in look.reply["targetPositions"][0]["positions"]}


def closed_looks(closure):
    """A look for each snapshot in which the road was closed."""
    return {look.snapshot: look for look in closure.looks if closure.shows_in(look) and closure.is_on_map(look)}


def cut_off_calls(record):
    """The calls that rightly got no route: a matrix asked next had no time either, and either a road nearby was closed,
    or Dijkstra finds no way under that matrix's snapshot.

    That matrix names its snapshot, as an error does not, and is recomputed like any other.
    """
    calls, all_closures, cut_off = {call.id: call for call in record.calls}, closures(record), set()
    no_way = {truth.call for truth in record.truths if truth.durations_ms == [-1]}
    for call_id, (witness,) in record.grouped("noRoute").items():
        ends = [(point["lon"], point["lat"]) for point in points_of(witness.request)]
        if witness.ok and durations_ms(witness) == [-1] and not witness.reply.get("unplaced"):
            nearby = [one for one in all_closures if any(Stretch(one.place, end).metres < CUT_OFF_M for end in ends)]
            is_apart = not nearby and witness.id in no_way
            if is_apart or any(closure.may_hold(calls[call_id], witness.snapshot) for closure in nearby):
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
    routes = {}
    for call in record.answers():
        if segments := call.reply.get("best", call.reply).get("segments"):
            routes.setdefault(call.snapshot, []).append((call, segments))
    for closure in closures(record):
        for snapshot, look in closed_looks(closure).items():
            for call, segments in routes.get(snapshot, []):
                entered = closed_segments(look).intersection(segments[1:])
                yield case(not entered, call.sent, call, "enters", entered)


@rule("closures")
def times_round_a_closed_road_equal_dijkstra(record, _):
    calls = set()
    for closure in closures(record):
        closed = closed_looks(closure)
        calls |= {call.id for call in closure.calls if call.snapshot in closed}
    return time_cases(record, [truth for truth in record.truths if truth.call in calls])


@rule("closures")
def a_closure_takes_no_other_road(record, _):
    """Dijkstra would agree with an export in which too much is closed."""
    enterable = {export.snapshot: export.enterable for export in record.exports if export.digest}
    for closure in closures(record):
        looks = {look.snapshot: look for look in closure.on_first_map(closure.looks) if look.snapshot in enterable}
        while_open = {enterable[snapshot] for snapshot, look in looks.items() if not closure.shows_in(look)}
        for snapshot, look in looks.items():
            if while_open and closure.shows_in(look):
                lost = {count - enterable[snapshot] for count in while_open}
                yield case(len(closed_segments(look)) in lost, look.sent, look, "has", lost, "segments closed")


@rule("closures")
def a_driver_may_leave_a_closed_road(record, _):
    for closure in closures(record):
        for look in closure.on_first_map(closure.looks):
            if closure.shows_in(look):
                yield case(durations_ms(look)[LEAVING] > 0, look.sent, look, "gives", durations_ms(look))


@rule("closures")
def navigation_reports_a_closed_road_ahead(record, _):
    for closure in closures(record):
        is_closed = {look.snapshot: closure.shows_in(look) for look in closure.on_first_map(closure.looks)}
        for call in closure.calls:
            if call.method == "Navigate" and call.snapshot in is_closed:
                problem = call.reply.get("current", {}).get("problem")
                is_right = (
                    (problem == "closed" and call.reply.get("changeRoute")) if is_closed[call.snapshot] else not problem
                )
                yield case(is_right, call.sent, call, "has the problem", problem)
