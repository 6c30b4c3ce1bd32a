"""Clients that send probes, and look at what answers make of them."""
import collections
import os
import random
import time
from pathlib import Path

from clients.callers import ask
from clients.common import FOLDER, PARKS, RUN, URL, WORLD, Roamer, going, log, note, pause, starting, thread
from connection import once
from programs import PATIENCE_S
from world import CLEAN_MS, COLUMNS, ROWS, along, circling_fix, fix, free_fixes, jam_fixes, point_on, standing_fixes

# A slow car joins any other in line with it. So this row of each park has no jams, and always the same lone car.
LONE_ROW = 1
# Of a town's cars, and of those among them that stay prompt when its feed is thin, late or repeated.
CARS, PROMPT_CARS = 100, 5
FIX_EVERY_S, OUTAGE_S = 4, 615
LATE_S = {"late": 60, "later": 720}
# Of a town, where none of the circling cars go.
SIDE_STREET = 2 * ROWS - 4


def look(roamer, where, floor=0, **more):
    node, r = roamer.call("Matrix", {**along(where), "minSnapshot": str(floor)})
    note("look", node, r, floor=floor or None, ms=r.ms[0] if r.ok else None, **more)
    if RUN["trips"] and WORLD.get("has_profiles") and "mark" in more:
        profile = random.choice(("taxi", "motorbike"))
        node, other = roamer.call("Matrix", {**along(where), "minSnapshot": str(floor), "profile": profile})
        note(
            "borrowed", node, other, floor=floor or None, ms=other.ms[0] if other.ok else None, profile=profile, **more
        )
    if WORLD.get("has_profiles") and "mark" in more and not more.get("before"):
        terms = {"minSnapshot": str(floor), "departUnixMs": int(time.time() * 1000)}
        node, soon = roamer.call("Matrix", along(where) | terms)
        note("foreseen", node, soon, floor=floor or None, ms=soon.ms[0] if soon.ok else None, **more)
    return r


def marks():
    """Marked batches, each the only evidence of a jam in two parks. Their receipts, and looks at their streets."""

    awaited = set()

    def follow(mark, streets, names, lone):
        roamer = Roamer(timeout=1)
        clean = [look(roamer, s, mark=mark, street=i, before=True) for i, s in enumerate(streets)]
        if any(r.ok and r.ms[0] > CLEAN_MS for r in clean) and not lone:
            return awaited.discard(mark)
        probes = [f for name, s in zip(names, streets) for f in jam_fixes(name, s, time.time(), 1 if lone else 8)]
        for _ in range(5 if lone else 1):
            node = random.choice([n for n in URL if n not in roamer.failed] or list(URL))
            r = once(URL[node], "PushProbes", {"probes": probes}, 5)
            note(
                "push",
                node,
                r,
                client="marks",
                mark=mark,
                lone=lone or None,
                receipt=r.body.get("receipt"),
                sent=len(probes),
                accepted=r.body.get("accepted"),
            )
        receipt, covered, sent = r.body.get("receipt"), 0, time.time()

        def check():
            """Gives the snapshot in service that covers the batch, 0 if none does yet, or None if none will."""
            node, r = roamer.call("CheckReceipt", {"receipt": receipt})
            id = int(r.body.get("snapshotId", 0)) if r.ok else 0
            note("receipt", node, r, mark=mark, covered=id or None, not_in_service=r.body.get("notInService"))
            return None if r.body.get("code") == "data_loss" else 0 if r.body.get("notInService") else id

        while receipt and going() and (covered := check()) == 0:
            look(roamer, streets[i := random.randrange(2)], mark=mark, street=i)
            time.sleep(0.5 if time.time() < sent + 20 else 2)
        if covered:  # The receipt binds a call with no floor too, and any front must take it as a floor at once.
            for floor in 0, covered:
                ask(roamer.call, f"mark-{mark}", "near", floor)
        for seconds in (0, 8, 25, 57) if receipt else (12, 25, 40):
            pause(seconds)
            for i, s in enumerate(streets):
                while going() and not look(roamer, s, covered or 0, mark=mark, street=i).ok:
                    time.sleep(0.5)
            awaited.discard(mark)
            if receipt and going():
                check()

    def plant():
        # The first streets are for overrides and commuters.
        free = [[s for i, s in enumerate(park) if i >= 12 and i % ROWS != LONE_ROW] for park in PARKS]
        for mark in range(10**9):
            if not going():
                break
            if starting():
                turn, step = divmod(mark, len(PARKS) // 2)
                parks = (2 * step + turn) % len(PARKS), (2 * step + turn + 1) % len(PARKS)
                lone = mark % 10 == 9  # One car, sent five times, is no jam.
                streets = [PARKS[p][LONE_ROW] if lone else free[p][turn % len(free[p])] for p in parks]
                names = [f"lone-{p}" if lone else f'{RUN["seed"]}-{mark}-{i}' for i, p in enumerate(parks)]
                awaited.add(mark)
                thread(follow, mark, streets, names, lone)
            elif os.path.exists(f"{FOLDER}/wind-down") and not awaited:
                Path(FOLDER, "settled").touch()
            # So that the streets last for the whole run.
            time.sleep(max(1.2, (RUN["seconds"] + PATIENCE_S) / (sum(map(len, free)) / 2)))

    def commute():
        """Streets with no probes lean on those nearby, and would grow ever slower if a park had only jams."""
        roamer = Roamer()
        while going():
            for park in PARKS:
                if not starting():
                    break
                now = time.time()
                roamer.call(
                    "PushProbes", {"probes": [f for k in (0, 2, 8, 10) for f in free_fixes(f"{now}-{k}", park[k], now)]}
                )
                time.sleep(0.5)
            time.sleep(0.1)

    return [thread(plant), thread(commute)]


def standstills():
    """In each park in turn, three cars that have stood for 96 s stand for some minutes more. Nobody passes them."""

    def stand():
        roamer = Roamer()
        for number, park in enumerate(PARKS):
            street, halted, sent_s = park[(COLUMNS - 1) * ROWS + LONE_ROW], time.time() - 96, -28
            while (now_s := int(time.time() - halted)) < 500 and starting():
                seconds = range(sent_s, now_s + 1, FIX_EVERY_S)
                probes = standing_fixes(f'{RUN["seed"]}-standing-{number}', street, halted, seconds) if seconds else []
                if probes and roamer.call("PushProbes", {"probes": probes})[1].ok:
                    sent_s = seconds[-1] + FIX_EVERY_S
                    log("standing", standstill=number, t=time.time(), newest=halted + seconds[-1])
                look(roamer, street, standstill=number)
                pause(1)

    return [thread(stand)]


def feeds():
    """Each town's feed fails in its own way, at the second `feeds_fail`. Only the outage ever ends."""
    outbox, fails_at = collections.deque(), time.time() + RUN["feeds_fail"]

    def batch(name, streets, tick, now, last_whole):
        """What a town sends now, and the time of the fixes that most of its cars have in that."""

        def cars(numbers, at):
            return [circling_fix(f"{name}-{car}", streets, car * 0.618, at) for car in numbers]

        if name == "parked":
            return [fix(f"parked-{k}", point_on(streets[k], 200), 0, now, random) for k in range(3)], None
        few, most = cars(range(PROMPT_CARS), now), range(PROMPT_CARS, CARS)
        if now < fails_at or name == "healthy" or name == "outage" and now > fails_at + OUTAGE_S:
            last_whole[:] = cars(most, now)
            if name == "outage" and now < fails_at and tick % 10 == 0:
                log("jam", town=name, t=now)
                few += jam_fixes(f"{name}-jam-{tick}", streets[SIDE_STREET], now)
            return few + last_whole, now
        if name in LATE_S and now - LATE_S[name] >= fails_at:
            return few + cars(most, now - LATE_S[name]), now - LATE_S[name]
        return {"repeated": few + last_whole, "outage": []}.get(name, few), None

    def drive(name, streets):
        tick, last_whole = 0, []
        while pause(FIX_EVERY_S if tick else 0):
            probes, newest = batch(name, streets, tick := tick + 1, now := time.time(), last_whole)
            log("feed", town=name, t=now, newest=newest)
            outbox.extend([probes] * bool(probes))

    def send():
        """As a gateway does, it keeps each batch until some node has taken it."""
        roamer = Roamer()
        while pause(0.1):
            while outbox and roamer.call("PushProbes", {"probes": outbox[0]})[1].ok:
                outbox.popleft()

    def visit():
        roamer = Roamer()
        while pause(0.5):
            for name, streets in WORLD["towns"].items():
                node, r = roamer.call("Matrix", along(streets[SIDE_STREET]))
                note("visit", node, r, town=name, ms=r.ms[0] if r.ok else None)

    return [thread(drive, *town) for town in WORLD["towns"].items()] + [thread(send), thread(visit)]
