"""A dispatcher's calls, each beside the plainer calls that it must agree with, and what Dijkstra says of its legs."""
import itertools
import random
import time

from clients.common import FOLDER, PARKS, WORLD, Roamer, batch, log, note, pause, thread
from clients.metrics import SLOT_MS, SOON_MS, costs_of
from clients.sampler import MAPS, OFF_THE_MAP, SETTLED_S, differences, drawn_m, export, random_point
from world import PROFILES, free_fixes, point_on

DWELLS_MS = 0, 45_000, 200_000
# Of a park. No test closes or jams them.
FREE_STREETS = 0, 2, 8, 10


def any_profile():
    return {"profile": random.choice(PROFILES) if WORLD.get("has_profiles") else "car"}


def ask_any_node(roamer, method, body):
    """Records the reply for the rules that all answers meet. That of `Place` has no age, and so meets fewer."""
    node, r = roamer.call(method, body)
    note("placing" if method == "Place" else "dispatched", node, r, name="random", front=method.lower())
    return node, r


def ask(roamer, method, body):
    return ask_any_node(roamer, method, body)[1]


def together(roamer, *calls):
    """The results of one `Batch`, or None unless each is an answer or says that there is no route."""
    node, results = batch(roamer.call, calls)
    note("dispatched", node, results[0], name="random", front="batch")
    return results if all(r.status in (200, 404) for r in results) else None


def compare(how, request, a, b):
    found = differences(a, b)
    log("alike", t=time.time(), how=how, differences=found, request=request if found else None)


def place_fleet(roamer):
    """One node places the drivers, and any other is asked about them with those hints and without."""
    pickup, terms = random_point(), any_profile()
    drivers = [random_point(pickup) for _ in range(random.choice((5, 50)))] + [OFF_THE_MAP]
    if (placed := ask(roamer, "Place", {"points": drivers, **terms})).ok:
        places = placed.body["placements"]
        plain = {"sources": drivers, "targets": [pickup], "withPositions": True, "withDistances": True, **terms}
        hinted = plain | {"sources": [p | {"hint": x.get("hint", "")} for p, x in zip(drivers, places, strict=True)]}
        if results := together(roamer, ("Matrix", plain), ("Matrix", hinted)):
            compare("place", hinted, *(r.body for r in results))
            if results[0].id == placed.id:
                compare("place", plain, dict(enumerate(places)), dict(enumerate(results[0].body["sourcePositions"])))


def follow_driver(roamer):
    """Each fix goes to any node, with no heading. The pickup lies behind the car, so its direction decides the time."""
    street, hint, hint_map = random.choice(PARKS)[random.choice(FREE_STREETS)], "", None
    probes = free_fixes(str(random.random()), street, time.time(), cars=1)[1:-2]
    for probe in probes:
        fix = {key: probe[key] for key in ("lon", "lat", "unixMs")} | {"previousHint": hint}
        if not (r := ask(roamer, "Place", {"points": [fix]})).ok:
            return
        if hint:
            log("followed", t=r.t1, of=r.id, ignored="ignoredHints" in r.body, is_new_map=r.body["map"] != hint_map)
            if r.body["map"] != hint_map:
                return
        hint, hint_map = r.body["placements"][0]["hint"], r.body["map"]
    bare, pickup = {"lon": fix["lon"], "lat": fix["lat"]}, point_on(street, 100, heading=270)
    drivers = [bare | {"hint": hint}, bare | {"hint": hint.split("~")[0]}, fix, bare | {"heading": 90}]
    if (r := ask(roamer, "Matrix", {"sources": drivers, "targets": [pickup]})).ok and r.snap["map"] == hint_map:
        log("followed", t=r.t1, of=r.id, ignored="ignoredHints" in r.body, by_hints=r.ms[:3], by_heading=r.ms[3])


def rank_drivers(roamer):
    """Some pairs of a matrix with distances, and the routes of the same drivers, a few of whom must finish first."""
    first, terms = random_point(), any_profile() | random.choice(({}, {}, {"avoid": ["toll"]}))
    drivers = [random_point(first, random.choice((150, 1500, 8000))) for _ in range(50)]
    pickups = [first] + [random_point() for _ in range(random.choice((0, 0, 2)))]
    for driver in drivers[:3]:
        stops = range(random.choice((1, 1, 2, 4)))
        driver["via"] = [random_point(driver) | {"dwellMs": random.choice(DWELLS_MS)} for _ in stops]
    pairs = [(row, random.randrange(len(pickups))) for row in (0, 1, 2, *random.sample(range(3, 50), 3))]
    routes = []
    for row, column in pairs:
        points = [drivers[row], *drivers[row].get("via", []), pickups[column]]
        points = [{key: value for key, value in p.items() if key not in ("via", "dwellMs")} for p in points]
        routes.append({"points": points, "continueStraight": len(points) > 2, "withPositions": True, **terms})
    matrix = {"sources": drivers, "targets": pickups, "withDistances": True, **terms}
    results = together(roamer, ("Matrix", matrix), *(("Route", route) for route in routes))
    for (row, column), request, route in zip(pairs, routes, results[1:]) if results else []:
        cell, via = row * len(pickups) + column, drivers[row].get("via", [])
        found = dict(ms=results[0].ms[cell], metres=results[0].body["distancesM"][cell], via=len(via))
        if route.ok:
            found |= dict(route_ms=route.body.get("durationMs", 0), route_m=route.body.get("distanceM", 0))
            found |= dict(drawn=drawn_m(route.body.get("polyline", "")), dwell=sum(p["dwellMs"] for p in via))
            yield route.body
        log("row", t=route.t1, of=results[0].id, **found, request=request)


def random_trip(dwells):
    points = [random_point()]
    for _ in range(random.randint(2, 4) if dwells else random.choice((1, 1, 2))):
        points.append(random_point(points[-1], 4000))
    if dwells:
        points = [p | {"dwellMs": random.choice(DWELLS_MS[index == 1 :])} for index, p in enumerate(points)]
    return {"points": points, "withPositions": True, **any_profile()}


def plan_tour(roamer):
    """A tour that leaves now, just before a slot ends, or as the next begins. It is also asked for with no dwells."""
    departures = {}, {"departUnixMs": SOON_MS - 300_000}, {"departUnixMs": SOON_MS + 120_000}
    request = random_trip(dwells=True) | random.choice(departures) | {"continueStraight": random.random() < 0.3}
    node, r = ask_any_node(roamer, "Route", request)
    if not r.ok:
        return
    points, legs, depart = request["points"], r.body["legs"], int(r.body.get("departUnixMs", 0))
    found = {key: [leg.get(key, 0) for leg in legs] for key in ("durationMs", "arrivalMs")}
    found |= dict(metrics=[leg.get("metric", "") for leg in legs], dwells=[p["dwellMs"] for p in points[:-1]])
    found |= dict(depart=depart, asked=request.get("departUnixMs"), total=r.body.get("durationMs", 0))
    # All legs have the same weights if the tour begins and ends in one slot.
    if found["asked"] and depart // SLOT_MS == (depart + found["arrivalMs"][-1]) // SLOT_MS:
        plain = ask(roamer, "Route", request | {"points": [p | {"dwellMs": 0} for p in points]})
        if plain.id == r.id and plain.status in (200, 404):
            keys = "durationMs", "segments", "positions", "tolls", "moved"
            found["unlike_plain"] = [key for key in keys if plain.body.get(key) != r.body.get(key)]
    log("tour", node=node, t0=r.t0, t1=r.t1, of=r.id, age=r.age, **found, profile=request["profile"], request=request)
    yield r.body


def navigate(roamer):
    """A driver at the start of a new route asks about it, in a `Batch` and alone."""
    is_tour = random.random() < 0.3
    trip = random_trip(is_tour) | {"departUnixMs": SOON_MS - 300_000} if is_tour else random_trip(False)
    if not (route := ask(roamer, "Route", trip)).ok:
        return
    start, *stops, end = trip["points"]
    request = {"position": start | {"unixMs": int(time.time() * 1000)}, "stops": stops, "destination": end}
    request |= {key: trip[key] for key in ("profile", "departUnixMs") if key in trip}
    request |= {"segments": route.body["segments"], "progress": route.body["progress"], "map": route.snap["map"]}
    results, alone = together(roamer, ("Navigate", request), ("Route", trip)), ask(roamer, "Navigate", request)
    if not results or not (r := results[0]).ok:
        return
    if alone.id == r.id:
        compare("navigate", request, r.body, alone.body)
    if r.id == route.id:
        current, best = r.body.get("current", {}), r.body["best"]
        found = dict(planned=route.body.get("durationMs", 0), left=current.get("durationMs", 0))
        found |= dict(best=best.get("durationMs", 0), problem=current.get("problem"), change=r.body.get("changeRoute"))
        is_same_start = best["positions"][0] == route.body["positions"][0]
        log("set-off", t=r.t1, of=r.id, **found, is_same_start=is_same_start, request=trip)
    yield r.body["best"] | {"snapshot": r.snap}


def dispatch():
    waiting, first_seen = {}, {}

    def repeat(job):
        """A job yields the routes that Dijkstra may look at."""
        roamer = Roamer(timeout=4)
        while pause(0.4):
            for route in job(roamer) or []:
                id = int(route["snapshot"]["id"])
                if first_seen.setdefault(id, time.time()) > time.time() - SETTLED_S + 1:
                    waiting.setdefault(id, []).append((job.__name__, route))

    def legs_of(routes):
        for job, route in routes:
            segments = iter(route["segments"])
            for leg in route["legs"]:
                path = list(itertools.islice(segments, leg["segmentCount"]))
                metric = (
                    leg.get("metric", "")
                    if job == "plan_tour"
                    else leg.get("metric", route["snapshot"].get("metric", ""))
                )
                yield costs_of(metric), job, leg, path

    def audit():
        while pause(3):
            if not (due := [id for id in list(waiting) if first_seen[id] < time.time() - SETTLED_S]):
                continue
            routes = waiting.pop(id := random.choice(due))
            legs = list(legs_of(routes))
            costs = random.choice(list({leg[0] for leg in legs}))
            if truth := export(id, MAPS[routes[0][1]["snapshot"]["map"]], f"{FOLDER}/legs", costs):
                for _, job, leg, path in [leg for leg in legs if leg[0] == costs][-60:]:
                    (least,), walked = truth.matrix([[leg["start"]]], [[leg["end"]]]), truth.path(
                        leg["start"], leg["end"], path
                    )
                    log(
                        "leg",
                        t=time.time(),
                        of=id,
                        metric=costs,
                        job=job,
                        ms=leg.get("durationMs", 0),
                        least=least,
                        walked=walked,
                    )
                truth.close()

    jobs = place_fleet, follow_driver, rank_drivers, plan_tour, navigate
    return [thread(repeat, job) for job in jobs] + [thread(audit)]
