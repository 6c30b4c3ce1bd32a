"""Random calls, and what the oracles say of their answers."""
import base64
import itertools
import random
import re
import time

from clients.callers import osrm_ms, osrm_path
from clients.common import FOLDER, PARKS, URL, WORLD, Roamer, batch, log, note, pause, thread, with_hints
from connection import once
from oracles.snapping import score, snaps_of
from oracles.truth import Truth
from programs import cli
from world import NORTH, metres, point

OFF_THE_MAP = point((0.5, -89))
MAPS = {each["id"]: each for each in WORLD["maps"]}
# By then few more answers will name a snapshot.
SETTLED_S = 9
# The first field of an encoded Snapshot. Its age and marks may differ from moment to moment.
ENCODED_ID = re.compile(rb"\x08[\x80-\xff]*.", re.S)


def random_point(near=None, within_m=1500):
    lon, lat = (near["lon"], near["lat"]) if near else random.choice(WORLD[random.choice(("places", "closed_places"))])
    is_on_node = not near and random.random() < 0.1
    spread = 0 if is_on_node else NORTH * (within_m if near else 15)
    chances = {
        "heading": (0.4, random.randrange(360)),
        "curb": (0.1, True),
        "radiusM": (0.05, random.choice((40, 10_000))),
    }
    options = {name: value for name, (chance, value) in chances.items() if random.random() < chance}
    return point([round(x + random.uniform(-spread, spread), 7) for x in (lon, lat)], **options)


def random_call():
    """A method and its request."""
    draw, first = random.random(), random_point()
    if draw < 0.3:
        drivers = [random_point(first, random.choice((150, 1500))) for _ in range(50)]
        return "Matrix", {"sources": drivers + [OFF_THE_MAP] * (draw < 0.1), "targets": [first], "withPositions": True}
    if draw < 0.5:
        sources, targets = ([random_point() for _ in range(random.randint(1, most))] for most in (3, 30))
        return "Matrix", {"sources": sources, "targets": targets, "withPositions": True, "withDistances": draw < 0.4}
    legs = random.choice((1, 1, 1, 2, 3, 5))
    later = [random_point(first, 4000) if random.random() < 0.8 else random_point() for _ in range(legs)]
    return "Route", {"points": [first, *later], "withSegmentTimes": True}


def ageless(detail):
    value = base64.b64decode(detail["value"] + "==")
    return detail["type"], (ENCODED_ID.match(value)[0] if detail["type"].endswith(".Snapshot") else value).hex()


def differences(*replies):
    """Between two replies under one snapshot, apart from their ages."""
    a, b = (x | {"details": list(map(ageless, x.get("details", [])))} for x in replies)
    return {k: [a.get(k), b.get(k)] for k in (a | b).keys() - {"snapshot"} if a.get(k) != b.get(k)}


def drawn_m(polyline):
    numbers, number, shift = [], 0, 0
    for chunk in (ord(letter) - 63 for letter in polyline):
        number, shift = number | (chunk & 31) << shift, shift + 5
        if chunk < 32:
            numbers.append((~(number >> 1) if number & 1 else number >> 1) / 1e6)
            number = shift = 0
    corners = zip(itertools.accumulate(numbers[1::2]), itertools.accumulate(numbers[::2]))
    return sum(itertools.starmap(metres, itertools.pairwise(corners)))


def recompute_matrix(truth, reply):
    sides = ([x.get("positions", []) for x in reply[side]] for side in ("sourcePositions", "targetPositions"))
    listed = [[x["side"], x.get("index", 0)] for x in reply.get("unplaced", []) + reply.get("unreachable", [])]
    return dict(
        got=reply["durationsMs"], true=truth.matrix(*sides), targets=len(reply["targetPositions"]), listed=listed
    )


def recompute_route(truth, reply, closable):
    got, true, walked, entered, segments = [], [], [], [], iter(reply["segments"])
    for leg in reply["legs"]:
        path = list(itertools.islice(segments, leg["segmentCount"]))
        got.append(leg.get("durationMs", 0))
        true += truth.matrix([[leg["start"]]], [[leg["end"]]])
        walked.append(truth.path(leg["start"], leg["end"], path))
        entered += [b for a, b in itertools.pairwise(path) if b in closable and a not in closable]
    lengths = dict(metres=reply.get("distanceM", 0), drawn=drawn_m(reply.get("polyline", "")))
    return dict(got=got, true=true, walked=walked, total=reply.get("durationMs"), entered=entered, **lengths)


class Network:
    """A map's roads, as in the first export that had none of them closed.

    Dijkstra would agree with an export that closes too much or too little, so later ones are compared with this.
    """

    def __init__(self, truth, size):
        self.truth, self.size = truth, size
        self.apart = {side: truth.segments(side, []) for side in ("shut-in", "cut-off")}

    def without(self, closed):
        return [self.truth.segments(side, closed) - always | closed for side, always in self.apart.items()]

    def faults(self, snap, shut_in, cut_off):
        """A pickup may also be moved past what no car could ever enter, such as the way out of a private road."""
        return snap.faults(shut_in if snap.moved_m is None else shut_in | self.apart["cut-off"], cut_off)

    def lost_in(self, truth):
        return {x for side, always in self.apart.items() for x in truth.segments(side, []) - always if x < self.size}


def closed_in(truth):
    """The segments of those of the recorder's closures that an export has, or None if only some regions have one."""

    def shut(ways):
        return [way for way in ways if not truth.segments("entered", truth.segments("ways", [way]))]

    def is_partly_shut(way):
        segments = truth.segments("ways", [way])
        return set() < truth.segments("entered", segments) < segments

    roads, streets = shut(WORLD["closed"]), [park[5]["way"] for park in PARKS[:3]]
    if roads not in ([], WORLD["closed"]) or any(map(is_partly_shut, streets)):
        return None
    return truth.segments("ways", roads + shut(streets))


def export(id, map, folder, metric=None):
    """Gives the truth under a snapshot, or None if the node that was drawn does not give it."""
    node, t0 = random.choice(list(URL)), time.time()
    if not once(URL[node], "/ready", timeout=0.5).ok:
        return None
    flags = ["--map", map["path"], "--url", URL[node], "--out", folder] + ["--metric", metric] * bool(metric)
    r = cli("snapshot", "export", id, *flags)
    t1, truth = time.time(), Truth(folder, map["car_segments"]) if r.returncode == 0 else None
    error = r.stderr.strip()[-200:] or None
    log("export", node=node, of=id, metric=metric or None, t0=t0, t1=t1, hash=truth and truth.hash, error=error)
    return truth


def note_random(client, method, body, node, r, **more):
    asked = len(body["points"]) - 1 if method == "Route" else len(body["sources"]) * len(body["targets"])
    cells = len(r.body.get("legs", [])) if method == "Route" else len(r.ms)
    note("call", node, r, client=client, front=method.lower(), name="random", asked=asked, cells=cells, **more)


def exact():
    waiting, first_seen, map_of, networks = {}, {}, {}, {}
    roamer = Roamer(timeout=4)

    def call(method, body, is_wanted=False):
        return keep("sampler", method, body, *roamer.call(method, body), is_wanted)

    def keep(client, method, body, node, r, is_wanted=False):
        note_random(client, method, body, node, r)
        if r.ok:
            map_of[r.id] = r.snap["map"]
            is_new = first_seen.setdefault(r.id, r.t1) > r.t1 - SETTLED_S + 1
            if is_new and (is_wanted or len(waiting.get(r.id, [])) < 12):
                waiting.setdefault(r.id, []).append((body, r.body))
        return r

    def sample():
        while pause(0.25):
            method, body = random_call()
            r = call(method, body)
            if r.status == 404 and len(body.get("points", [])) == 2:
                # An error names no snapshot, so the route is asked for again between two matrices that do.
                pair = {"sources": body["points"][:1], "targets": body["points"][1:], "withPositions": True}
                before, again, after = call("Matrix", pair, True), call(method, body), call("Matrix", pair)
                if before.ok and before.id == after.id and again.status == 404:
                    log("no-route", t=again.t1, of=before.id, ms=before.ms[0], request=body)
            elif r.ms and "unplaced" not in r.body:  # OSRM refuses a whole call for one point off the map.
                _, twin = roamer.call(osrm_path("table", body), None)
                if twin.id == r.id:
                    log("twin", t=twin.t1, of=r.id, osrm=osrm_ms(twin.body), native=r.ms)

    def sample_batches():
        """A batch has new calls, and an earlier one both with its hints and without. Some are then sent alone."""
        own, earlier = Roamer(timeout=4), []

        def compare(how, request, a, b):
            if {a.status, b.status} <= {200, 404}:
                found = differences(a.body, b.body)
                log("alike", t=b.t1, of=a.id, how=how, differences=found, request=request if found else None)

        while pause(1):
            calls = [random_call() for _ in range(random.choice((1, 3, 3, 20)))]
            old = random.choice(earlier) if earlier else []
            node, results = batch(own.call, calls + old)
            if len(results) != len(calls + old):
                continue
            for (method, body), r in zip(calls[:2], results):
                if (alone := own.call(method, body)[1]).ok and alone.id == max(x.id for x in results):
                    compare("batch", body, r, alone)
            (method, body), r = calls[0], results[0]
            if r.ok:
                keep("batcher", method, body, node, r)
                earlier.append([(method, body), (method, with_hints(body, r.body))])
            if old:
                compare("hints", old[1][1], *results[-2:])

    def examine(id, truth, calls):
        served = MAPS[map_of[id]]
        closable, closed = truth.segments("ways", WORLD["closed"]), closed_in(truth)
        for body, reply in calls:
            found = recompute_route(truth, reply, closable) if "points" in body else recompute_matrix(truth, reply)
            is_odd = found["got"] != found["true"] or found.get("entered")
            log("recomputed", t=time.time(), of=id, **found, request=body if is_odd else None)
        log("network", t=time.time(), of=id, entered=sorted(truth.segments("entered", closable))[:20])
        if closed == set() and map_of[id] not in networks:
            networks[map_of[id]] = Network(Truth(f"{FOLDER}/export", served["car_segments"]), served["segments"])
        if closed is not None and (network := networks.get(map_of[id])):
            barred = network.without(closed)
            lost = network.lost_in(truth).difference(*barred)
            is_closing = bool(lost & closable)
            log("network", t=time.time(), of=id, lost=sorted(lost)[:20], closing=is_closing or None)
            if is_closing:
                return
            snaps = score(
                served["path"],
                [snap for body, reply in calls for snap in snaps_of(body, reply, network.size)],
                served["car_segments"],
            )
            wrong = [
                [faults, s.is_target, s.point, s.placement, s.nearer]
                for s in snaps
                if (faults := network.faults(s, *barred))
            ]
            log("placed", t=time.time(), of=id, points=len(snaps), closed=len(closed), wrong=wrong)

    def audit():
        while pause(0.5):
            due = [id for id in list(waiting) if first_seen[id] < time.time() - SETTLED_S]
            is_repeat = not due or random.random() < 0.12
            id = random.choice(list(first_seen) if is_repeat else due) if first_seen else None
            if id and (truth := export(id, MAPS[map_of[id]], f"{FOLDER}/export")):
                examine(id, truth, [] if is_repeat else waiting.pop(id))
                truth.close()
            pause(0 if due else 3)

    return [thread(sample), thread(sample_batches), thread(audit)]
