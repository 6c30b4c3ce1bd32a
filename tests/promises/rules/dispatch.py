"""The promises that a dispatcher relies on: followed drivers, distances, `via`, tours and a route's time left."""
import itertools

from record import Event
from rules.metrics import is_as_asked

# Lengths are sums of whole centimetres.
SAME_M = 0.005
PROMISE_OF = {"rank_drivers": "G10", "plan_tour": "G11", "navigate": "G12"}


def followed_drivers(judge):
    for x in judge.record.of("followed"):
        judge.holds("G8", x.ignored == bool(x.is_new_map), x, "a hint is ignored just if it is of another map")
        if x.by_hints:  # A second is a few metres. The other direction is a minute off.
            judge.holds("G8", len(set(x.by_hints)) == 1 and abs(x.by_hints[0] - x.by_heading) <= 1000, x)


def rows(judge):
    for x in judge.record.of("row"):
        if x.route_ms is None:
            judge.holds("G10" if x.via else "E2", x.ms == x.metres == -1, x, "it has no route")
            continue
        judge.holds("G10" if x.via else "N5", x.ms == x.route_ms + x.dwell, x, "the route has another time")
        is_drawn = abs(x.drawn - x.metres) <= 5 + x.metres / 200
        judge.holds("G9", abs(x.metres - x.route_m) <= SAME_M and is_drawn, x, "the route has another length")
    for x in judge.record.of("leg"):
        judge.holds(PROMISE_OF[x.job], x.ms == x.least == x.walked, x, "Dijkstra has another time")


def tours(judge):
    for x in judge.record.of("tour"):
        arrivals = list(itertools.accumulate(map(sum, zip(x.dwells, x.durationMs, strict=True))))
        judge.holds("G11", x.arrivalMs == arrivals and x.total == sum(x.durationMs), x, "its times do not add up")
        for arrival, ms, metric in zip(arrivals, x.durationMs, x.metrics):
            depart = x.depart + arrival - ms if x.asked or arrival > ms else None
            is_right = is_as_asked(Event(depart=depart, avoid=[]), x.profile, metric, ms)
            judge.holds("G11", is_right, x, f"a leg that leaves at {depart} is not in the slot {metric}")
        judge.holds("G11", not x.unlike_plain, x, "it differs from the route with no dwells")
        if x.asked:
            judge.holds("G11", x.depart == x.asked, x, "it leaves at another time")
        elif (state := judge.at(x)).calm:
            id = "A7" if state.stepped else "G11"
            judge.holds(id, x.t0 - 1 <= x.depart / 1000 <= x.t1 + 1, x, "it does not leave now")


def fresh_routes(judge):
    for x in judge.record.of("set-off"):
        judge.holds("G12", not x.problem and x.left == x.planned, x, "its route is as it was planned")
        # Beside a closure or a junction, the best route can start a few metres from where the planned one did.
        if x.is_same_start:
            judge.holds("G12", x.best == x.planned and not x.change, x, "no other route is faster")
