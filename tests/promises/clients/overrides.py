"""Clients that set speeds and close roads, and look at those roads."""
import itertools
import random
import time

from clients.common import PARKS, RUN, WORLD, Roamer, going, log, note, pause, starting, thread
from world import along, point_on

# The register that keeps its first speed.
STANDING = 3
# Runs that step the clocks have two more. Their speeds last for these seconds, which a step of 90 s or of 600 s
# outruns, and which leave them time to return after it.
LAPSING_S = {5: 85, 6: 500}


def await_turn():
    """Each change cuts a longer period short. So in a run with one, changes come only in 13 s of every 50."""
    while RUN.get("rest") and time.time() % 50 > 13 and pause(0.5):
        pass
    return going()


def overrides():
    """Each of three streets is a register, which is given speeds, closed, cleared or left to expire.

    A fourth keeps its first speed. Beside them grows a ledger of overrides that are never changed.
    """

    def write(register, street, seen):
        roamer, name = Roamer(timeout=4), f"register-{register}"
        for step in range(10**9):
            while going() and not starting():
                time.sleep(0.5)
            if not await_turn():
                break
            varies = step % 2 and register < STANDING
            kind = random.choice(("speed", "speed", "close", "remove", "short")) if varies else "speed"
            value = {"close": "closed", "remove": "free"}.get(kind, 30 + step % 60 / 2)
            lasts = 20 if kind == "short" else LAPSING_S.get(register, 86400)
            action = {"close": True} if kind == "close" else {"speedKmh": value}
            body = {
                "name": name,
                "durationS": lasts,
                "roads": {"ways": [str(street["way"])]},
                "note": str(step),
                **action,
            }
            node, r = roamer.call(*(("RemoveOverride", {"name": name}) if kind == "remove" else ("SetOverride", body)))
            note("change", node, r, register=register, step=step, value=value, lasts=lasts)
            if r.ok and register == STANDING:
                break
            end = time.time() + (25 if r.ok else 1)
            while going() and time.time() < end and seen[0] != value:
                time.sleep(0.2)
            pause(lasts + 13 if lasts < 86400 and r.ok else random.uniform(0, 3))

    def read(register, street, seen):
        roamer = Roamer()
        while going():
            node, r = roamer.call("Matrix", along(street))
            value = None
            if r.ok:
                kmh = round(2 * 360 * 3600 / max(r.ms[0], 1)) / 2
                seen[0] = value = "closed" if "moved" in r.body else "free" if kmh < 28 else kmh
            note("register", node, r, register=register, value=value)
            time.sleep(0.15)

    def ledger():
        roamer, entry = Roamer(timeout=4), 0
        while pause(5) and await_turn():
            body = {"durationS": 86400, "roads": {"ways": [str(PARKS[4][5]["way"])]}, "speedKmh": 30}
            node, r = roamer.call("SetOverride", {"name": f"kept-{(entry := entry + 1)}", **body})
            note("entry", node, r, entry=entry)

    def lists():
        roamer = Roamer()
        while pause(0.4):
            node, r = roamer.call("ListOverrides", {})
            found = [(*o["name"].split("-", 1), o) for o in r.body.get("overrides", []) if "-" in o["name"]]
            listed = {
                n: [int(o.get("note", 0)), o.get("inEffect", False)] for kind, n, o in found if kind == "register"
            }
            kept = [int(n) for kind, n, o in found if kind == "kept" and o.get("inEffect")]
            note("list", node, r, of=int(r.body.get("snapshotId", 0)), listed=listed, kept=kept)

    registers = [(i, PARKS[i][5], [None]) for i in [*range(4)] + [*LAPSING_S] * bool(RUN.get("own_clocks"))]
    return [thread(job, *r) for r in registers for job in (write, read)] + [thread(lists), thread(ledger)]


def closures():
    """One override closes the sites' bridges and some of the country's roads, again and again."""
    operator = Roamer(timeout=4)

    def change(closed, step, after):
        """Gives a snapshot that has the change, once the list says that answers do."""
        roads = {"ways": list(map(str, WORLD["closed"]))}
        body = {"durationS": 86400, "close": True, "roads": roads, "note": str(step)} if closed else {}
        while pause(0.2):
            node, r = operator.call("SetOverride" if closed else "RemoveOverride", {"name": "closures", **body})
            note("entry", node, r, closed=closed)
            if r.ok:
                break
        while pause(0.3):
            node, listing = operator.call("ListOverrides", {})
            mine = [
                (o.get("note"), o.get("inEffect")) for o in listing.body.get("overrides", []) if o["name"] == "closures"
            ]
            id = int(listing.body.get("snapshotId", 0))
            shows = id > after and mine == [(str(step), True)] * closed
            note("closing", node, listing, confirmed=r.t1, shows=shows)
            if shows:
                return id

    def toggle():
        id = 0
        for step in itertools.takewhile(lambda _: going(), itertools.count()):
            closed = step % 2 == 1
            id, t0 = change(closed, step, id) if step else 0, time.time()
            log("closure", closed=closed, t=t0)
            pause(20 if closed else 15)
            await_turn()
            log("closure", t=time.time())

    def visit():
        roamer, route = Roamer(), None

        def ask(site, question, method, body):
            node, r = roamer.call(method, body)
            seen = {
                key: r.body.get(key) for key in ("unreachable", "unplaced", "moved", "targetPositions", "changeRoute")
            }
            problem = r.body.get("current", {}).get("problem")
            note(
                "site",
                node,
                r,
                site=site,
                question=question,
                times=r.ms,
                problem=problem,
                route_map=body.get("map"),
                is_carried_over="segments" in r.body.get("current", {}),
                **seen,
            )
            return r

        while pause(0.3):
            for name, site in WORLD["sites"].items():
                mainland, village = (point_on(site[part], 200, 270) for part in ("mainland", "village"))
                bridge, pickup = point_on(site["bridge"], 100, 270), point_on(site["mainland"], 100, 270)
                ask(name, "drivers", "Matrix", {"sources": [mainland, bridge, village], "targets": [pickup]})
                ask(
                    name,
                    "pickups",
                    "Matrix",
                    {"sources": [mainland], "targets": [bridge, village], "withPositions": True},
                )
                r = ask(name, "way out", "Route", {"points": [village, pickup], "withPositions": True})
                if name == "detour":
                    if route:
                        ask(name, "navigate", "Navigate", {"position": village, "destination": pickup, **route})
                    if r.ok and r.body["distanceM"] < 1000:  # It crosses the bridge.
                        route = {"segments": r.body["segments"], "map": r.snap["map"]}

    return [thread(toggle), thread(visit)]
