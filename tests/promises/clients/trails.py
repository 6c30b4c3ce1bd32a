"""A car that drives east along a street of a park and reports no heading, as a trail and as a whole trace."""
import random
import time

from clients.common import PARKS, Roamer, log, pause, thread, with_hints
from world import free_fixes, metres, point_on


def compare_places(*replies):
    places = [r.body["sourcePositions"][0] for r in replies]
    segments = [[at.get("segment", 0) for at in place["positions"]] for place in places]
    return dict(segments=segments, apart_m=metres(*((place["lon"], place["lat"]) for place in places)))


def trails():
    roamer = Roamer(timeout=4)

    def place(street, fixes):
        """The pickup lies behind the car, so that its direction decides the time."""
        last = {"lon": fixes[-1]["lon"], "lat": fixes[-1]["lat"]}
        bare = {"sources": [last], "targets": [point_on(street, 100, heading=270)], "withPositions": True}
        node, r = roamer.call("Matrix", bare | {"sources": [fixes[-1] | {"trail": fixes[:-1]}]})
        if r.ok:
            for how, body in ("hint", with_hints(bare, r.body)), (
                "heading",
                bare | {"sources": [last | {"heading": 90}]},
            ):
                if (twin := roamer.call("Matrix", body)[1]).id == r.id:
                    found = dict(
                        heeded=r.snap.get("withTrails"), ms=r.ms[0], twin=twin.ms[0], **compare_places(r, twin)
                    )
                    log("trail", node=node, t=twin.t1, of=r.id, how=how, **found)

    def match(fixes):
        node, r = roamer.call("Match", {"fixes": fixes})
        if r.status not in (0, 429, 503, 504):
            driven = metres(*((x["lon"], x["lat"]) for x in (fixes[0], fixes[-1])))
            log("trace", node=node, t=r.t1, status=r.status, driven=driven, metres=r.body.get("distanceM", 0))

    def drive():
        while pause(0.5):
            street = random.choice(random.choice(PARKS))
            probes = free_fixes(str(random.random()), street, time.time(), cars=1)[1:-2]
            fixes = [{k: v for k, v in probe.items() if k not in ("driver", "heading")} for probe in probes]
            place(street, fixes)
            match(fixes)

    return [thread(drive)]
