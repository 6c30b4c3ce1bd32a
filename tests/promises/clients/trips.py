"""Clients that follow one trip from call to call, or ask about one road under several metrics at once."""
import random
import time

from clients.common import RUN, WORLD, Roamer, batch, going, log, note, pause, thread
from clients.probes import FIX_EVERY_S
from world import COLUMNS, FREE_KMH, LENGTH, NORTH, PROFILES, ROWS, along, point_on

HOUR_MS = 3_600_000
# From 20 m along a ladder's first street to 20 m before the end of its row.
ONE_WAY_M = COLUMNS * LENGTH - 40
STRAY_EVERY, STRAY_M = 10, 1300


def journeys():
    """A driver goes along a street and back. Its fixes have no heading, and it leaves out no segment that it has
    passed. Some are strays, after which only `progress` tells where it is. Any node gets the next call."""
    street = WORLD["towns"]["parked"][ROWS // 2]

    def place(metres):
        at = point_on(street, 20 + min(metres, 2 * ONE_WAY_M - metres))
        return {"lon": at["lon"], "lat": at["lat"]}

    def drive(roamer):
        home, stop = place(0), place(ONE_WAY_M)
        r = roamer.call("Route", {"points": [home, stop, home], "withPositions": True})[1]
        if not r.ok:
            return
        route = {"segments": r.body["segments"], "map": r.snap["map"], "progress": r.body.get("progress", "")}
        step_m = FIX_EVERY_S * FREE_KMH / 3.6
        # The drive is played faster than it happened.
        start_ms = int((time.time() - 2 * ONE_WAY_M / step_m * FIX_EVERY_S) * 1000)
        for step in range(1, int(2 * ONE_WAY_M / step_m)):
            driven = step * step_m
            position = place(driven) | {"unixMs": start_ms + step * FIX_EVERY_S * 1000}
            position["lat"] += STRAY_M * NORTH * (step % STRAY_EVERY == 0)
            request = {"position": position, "destination": home, "stops": [stop] * (driven < ONE_WAY_M)}
            while pause(0.1):
                if RUN.get("dispatch") and random.random() < 0.5:
                    node, (r, *_) = batch(roamer.call, [("Navigate", request | route)])
                else:
                    node, r = roamer.call("Navigate", request | route)
                current = r.body.get("current", {})
                seen = dict(left=current.get("distanceM", 0), problem=current.get("problem")) if r.ok else {}
                note("journey", node, r, true=2 * ONE_WAY_M - driven, route_map=route["map"], **seen)
                # One reply in ten is taken for lost, so that the next call has the `progress` of the one before.
                if r.ok and random.random() < 0.9:
                    break
            if not going() or current.get("problem"):
                return
            route["progress"] = current.get("progress", "")
            if "segments" in current:
                route |= {"segments": current["segments"], "map": r.snap["map"]}

    def again_and_again():
        roamer = Roamer()
        while pause(0.5):
            drive(roamer)

    return [thread(again_and_again)]


def closures_by_metric():
    """One `Batch` asks about a bridge that is closed now and then: for now, for later, and with roads avoided."""

    def compare():
        roamer = Roamer(timeout=4)
        while pause(0.2):
            street = random.choice(list(WORLD["sites"].values()))["bridge"]
            profile = random.choice(PROFILES) if WORLD.get("has_profiles") else "car"
            later = (int(time.time() * 1000) // HOUR_MS + 3) * HOUR_MS + 60_000
            terms = {}, {"avoid": ["toll"]}, {"departUnixMs": later}
            # With any floor, a node that is cut off answers too.
            shared = {"profile": profile, "minSnapshot": random.randrange(2)}
            node, results = batch(roamer.call, [("Matrix", along(street) | shared | each) for each in terms])
            if all(r.ok for r in results):
                first, closed = results[0], ["moved" in r.body or r.ms[0] < 0 for r in results]
                log("by-metric", node=node, t0=first.t0, t1=first.t1, of=first.id, profile=profile, closed=closed)

    return [thread(compare)]
