"""Random calls with profiles, avoided roads, departures and alternatives, and what Dijkstra says of their answers."""
import random
import time

from clients.common import FOLDER, WORLD, Roamer, batch, log, pause, thread
from clients.sampler import MAPS, SETTLED_S, export, note_random, random_call, recompute_matrix, recompute_route
from world import PROFILES

SLOT_MS = 1_800_000
THIS_SLOT_MS = int(time.time() * 1000) // SLOT_MS * SLOT_MS
# Just before a slot ends, so that the longer trips of a call are answered under the next.
SOON_MS = THIS_SLOT_MS + 2 * SLOT_MS - 120_000
# Too far ahead for today's traffic to count.
FAR_MS = THIS_SLOT_MS + 20 * SLOT_MS
COSTS = [{}, {"avoid": ["toll"]}, {"avoid": ["motorway"]}, {"departUnixMs": SOON_MS}]
COSTS += [{"departUnixMs": FAR_MS, "avoid": ["toll"]}]
# Of one snapshot, that are exported.
MOST_METRICS = 3


def varied_call(costs):
    method, body = random_call()
    body |= costs | {"profile": random.choice(("car", *PROFILES))}
    if method == "Matrix" and random.random() < 0.4:
        body["sources"] = [source | {"profile": random.choice(PROFILES)} for source in body["sources"]]
    if method == "Route":
        body |= {"alternatives": 3 * (len(body["points"]) == 2), "withSteps": random.random() < 0.3}
    return method, body


def pairs_of(body, reply):
    """For each pair of a matrix, or for a whole route: the profile asked for, the metric named, and the time."""
    if "points" in body:
        return [body["profile"]], [reply["snapshot"].get("metric", "")], [reply.get("durationMs", 0)]
    profiles = [source.get("profile", body["profile"]) for source in body["sources"] for _ in body["targets"]]
    names = [reply["metrics"][i] for i in reply.get("metricIndexes", [])]
    return profiles, names or [reply["snapshot"].get("metric", "")] * len(profiles), reply["durationsMs"]


def costs_of(metric):
    """An export has every profile."""
    return ",".join(word for word in metric.split(",") if word not in PROFILES)


def examine_matrix(truth, about, reply, is_chosen):
    found = recompute_matrix(truth, reply)
    got, true = ([ms for ms, chosen in zip(found[key], is_chosen) if chosen] for key in ("got", "true"))
    log("recomputed", **about | ({} if got != true else {"request": None}), got=got, true=true)


def examine_route(truth, about, reply, avoided_ways):
    found = recompute_route(truth, reply, truth.segments("ways", WORLD["closed"]))
    avoided = truth.segments("ways", avoided_ways)
    best, *others = (recompute_route(truth, route, avoided) for route in (reply, *reply.get("alternatives", [])))
    entered = [segment for route in (best, *others) for segment in route["entered"]]
    log("recomputed", **about, **found, avoided=entered if avoided_ways else None)
    if others:
        got, walked = [route["total"] for route in others], [route["walked"][0] for route in others]
        log("alternatives", **about, least=best["true"][0], got=got, walked=walked)


def metrics():
    waiting, first_seen = {}, {}

    def compare_fleet(roamer, body):
        fleets = {p: [s for s in body["sources"] if s["profile"] == p] for p in PROFILES}
        parts = [body | {"profile": p, "sources": [s | {"profile": ""} for s in some]} for p, some in fleets.items()]
        parts = [part for part in parts if part["sources"]]
        _, (whole, *rest) = batch(roamer.call, [("Matrix", each) for each in (body, *parts)])
        if all(r.ok for r in (whole, *rest)):
            times = {part["profile"]: iter(r.ms) for part, r in zip(parts, rest)}
            alone = [next(times[profile]) for profile in pairs_of(body, whole.body)[0]]
            request = body if alone != whole.ms else None
            log("fleet", t=whole.t1, of=whole.id, mixed=whole.ms, alone=alone, request=request)

    def sample(client, costs):
        """One for each kind of costs, so that a metric which is slow to make holds up no other."""
        roamer = Roamer(timeout=4)
        while pause(0.5):
            method, body = varied_call(costs)
            node, r = roamer.call(method, body)
            terms = dict(avoid=body.get("avoid", []), depart=body.get("departUnixMs"))
            note_random(client, method, body, node, r, profile=body["profile"], **terms)
            if not r.ok:
                continue
            profiles, names, times = pairs_of(body, r.body)
            log("named", t=r.t1, of=r.id, **terms, profiles=profiles, metrics=names, times=times)
            if first_seen.setdefault(r.id, r.t1) > r.t1 - SETTLED_S + 1:
                waiting.setdefault(r.id, []).append((body, r.body, names))
            if len(set(profiles)) > 1:
                compare_fleet(roamer, body)

    def examine(id, calls):
        served = MAPS[calls[0][1]["snapshot"]["map"]]
        used = list({costs_of(name) for *_, names in calls for name in names})
        for costs in random.sample(used, min(len(used), MOST_METRICS)):
            if not (truth := export(id, served, f"{FOLDER}/metric", costs)):
                continue
            for body, reply, names in calls:
                if any(is_chosen := [costs_of(name) == costs for name in names]):
                    about = dict(t=time.time(), of=id, metric=costs or "live", request=body)
                    if "points" in body:
                        ways = [way for kind in body.get("avoid", []) for way in served["avoidable"][kind]]
                        examine_route(truth, about, reply, ways)
                    else:
                        examine_matrix(truth, about, reply, is_chosen)
            truth.close()

    def audit():
        while pause(1):
            if due := [id for id in list(waiting) if first_seen[id] < time.time() - SETTLED_S]:
                examine(id := random.choice(due), waiting.pop(id)[-60:])

    return [thread(sample, f"metrics-{i}", costs) for i, costs in enumerate(COSTS)] + [thread(audit)]
