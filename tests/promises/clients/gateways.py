"""Gateways that declare what they send. Each feeds a town of its own, and changes at the second `feeds_fail`.

| Town | From then on |
|---|---|
| backfilled | 95% of its cars come only in batches that are declared as backfills, though they are prompt |
| uploaded | Its feed goes on. Beside it come declared backfills of ten times as many drivers |
| frozen | Its gateway has a name, and repeats each car's last place with a new time and a speed of 0 |
| stuck | The same with no name, but each repeat keeps its `sequence` |
"""
import collections
import itertools
import time

from clients.common import RUN, WORLD, Roamer, log, note, pause, thread
from clients.probes import CARS, FIX_EVERY_S, PROMPT_CARS
from world import along, circling_fix

UPLOADS, UPLOADED_CARS, UPLOAD_AGE_S = 3, 10 * CARS, 300


def gateways():
    fails_at = time.time() + RUN["feeds_fail"]

    def requests(name, streets, tick, now, last):
        """What a town sends now, and whether most of its cars are truly heard of in that."""

        def cars(numbers, at):
            return [circling_fix(f"{name}-{car}", streets, car * 0.618, at) for car in numbers]

        terms = {"sender": "planted-driver-gateway"} if name == "frozen" else {}
        if now < fails_at or name == "uploaded":
            last[:] = [fix | ({"sequence": tick} if name == "stuck" else {}) for fix in cars(range(CARS), now)]
            sent = [{"probes": list(last), **terms}]
            if now >= fails_at and now < fails_at + UPLOADS * FIX_EVERY_S:
                others, times = range(CARS, CARS + UPLOADED_CARS), range(0, 60, 20)
                old = [fix for t in times for fix in cars(others, fails_at - UPLOAD_AGE_S + 20 * (now - fails_at) + t)]
                sent.append({"probes": old, "backfill": True})
            return sent, True
        if name == "backfilled":
            few, most = cars(range(PROMPT_CARS), now), cars(range(PROMPT_CARS, CARS), now)
            return [{"probes": few}, {"probes": most, "backfill": True}], False
        return [{"probes": [fix | {"unixMs": str(int(now * 1000)), "speed": 0} for fix in last], **terms}], False

    def drive(name, streets, outbox):
        last = []
        for tick in itertools.count(1):
            sent, is_heard = requests(name, streets, tick, now := time.time(), last)
            log("gateway", town=name, t=now, newest=now if is_heard else None)
            outbox.extend(sent)
            if not pause(FIX_EVERY_S):
                return

    def send(outbox):
        """It sends each batch again until some node has taken it."""
        roamer = Roamer()
        while pause(0.1):
            while outbox and roamer.call("PushProbes", outbox[0])[1].ok:
                outbox.popleft()

    def visit():
        roamer = Roamer()
        while pause(0.5):
            for name, streets in WORLD["gateways"].items():
                node, r = roamer.call("Matrix", along(streets[0]))
                note("survey", node, r, town=name, ms=r.ms[0] if r.ok else None)

    towns = [(name, streets, collections.deque()) for name, streets in WORLD["gateways"].items()]
    return [thread(drive, *town) for town in towns] + [thread(send, town[2]) for town in towns] + [thread(visit)]
