"""Clients that tell the cluster *facts* which only some calls may see, and keep looking at them.

Each fact has streets of its own and is never taken back, so that nothing later can hide its loss.
"""
import random
import time
from pathlib import Path

from clients.common import FOLDER, RUN, URL, WORLD, Roamer, log, note, pause, starting, thread
from clients.metrics import FAR_MS
from connection import once
from programs import cli
from world import COLUMNS, FREE_FLOW_MS, LENGTH, OUTPOST_ROWS, OUTPOSTS, PROFILES, ROWS, along, point_on

HOUR_S, DAY_S = 3600, 86400
WEEK_M_S, VENDOR_KMH = 3, 50
KINDS = ("profile", "later", "week", "vendor") if WORLD.get("has_profiles") else ("later", "week")


def street_of(kind, number):
    yard, outpost = WORLD["yard"], WORLD["outposts"][number]
    return dict(profile=yard[number], later=yard[2 * ROWS + number], week=outpost[OUTPOST_ROWS], vendor=outpost[-1])[
        kind
    ]


def shows(kind, r):
    if kind == "week":
        return r.ms[0] > 1.3 * FREE_FLOW_MS
    return 0 < r.ms[0] < 0.7 * FREE_FLOW_MS if kind == "vendor" else "moved" in r.body


def override(kind, street, now):
    if kind == "vendor":
        row = "{},{},{}\n".format(*street["nodes"], VENDOR_KMH)
        return {"vendor": {"speedFile": row, "measuredUnixMs": int(now * 1000)}}
    scope = {"profiles": ["motorbike"]} if kind == "profile" else {"startUnixMs": int(now + 5 * HOUR_S) * 1000}
    return {"close": True, "roads": {"ways": [str(street["way"])]}, **scope}


def old_probes(outpost):
    """For a week, cars crawled along its southern edge at the time of day that is asked about."""
    yield "driver,unix_ms,lon,lat,heading,speed\n"
    for day in range(1, 8):
        middle = FAR_MS // 1000 - day * DAY_S
        for start in range(middle - HOUR_S, middle + HOUR_S, 600):
            for second in range(0, COLUMNS * LENGTH // WEEK_M_S, 10):
                at = point_on(outpost[0], second * WEEK_M_S)
                yield f'planted-driver-{start},{start + second}000,{at["lon"]:.7f},{at["lat"]},90,{WEEK_M_S}\n'


def import_week(number):
    """In turn from old probes and from a vendor's typical week. Gives whether the command succeeded."""
    file, node = Path(FOLDER, "week.csv"), random.choice(list(URL))
    if not once(URL[node], "/ready", timeout=0.5).ok:
        return False
    typical = ",".join(map(str, street_of("week", number)["nodes"] + [WEEK_M_S * 3.6] * 7 * 24)) + "\n"
    file.write_text(typical if number % 2 else "".join(old_probes(WORLD["outposts"][number])))
    maps = [word for each in WORLD["maps"] for word in ("--map", each["path"])]
    t0, r = time.time(), cli("history", "import-speeds" if number % 2 else "import", file, "--url", URL[node], *maps)
    log("import", node=node, number=number, t0=t0, t1=time.time(), code=r.returncode, text=(r.stdout + r.stderr)[-300:])
    return r.returncode == 0


def facts():
    begun = []

    def tell(kind):
        roamer = Roamer(timeout=4)

        def send(number, now):
            if kind == "week":
                return import_week(number)
            body = {"name": f"{kind}-{number}", "durationS": DAY_S, **override(kind, street_of(kind, number), now)}
            node, r = roamer.call("SetOverride", body)
            note("entry", node, r)
            return r.ok

        for number in range(OUTPOSTS):
            if not starting():
                return
            begun.append((kind, number))
            t0 = time.time()
            while not send(number, t0):
                if not pause(0.5):
                    return
            log("fact", kind=kind, number=number, t0=t0, t1=time.time(), measured=t0)
            if kind != "week" or not WORLD["has_old_weeks"]:
                pause(max(8, RUN["seconds"] / OUTPOSTS))
            elif number == 1:
                return Path(FOLDER, "imported").touch()

    def look():
        roamer = Roamer(timeout=4)
        while pause(0.05 if begun else 1):
            kind, number = random.choice(random.choice((begun, begun[-8:])))
            profile = random.choice(PROFILES) if kind in ("profile", "later") and WORLD["has_profiles"] else "car"
            is_far = kind == "week" or kind != "vendor" and random.random() < 0.5
            floor = int(random.random() < 0.4)  # With any floor, a node that is cut off answers too.
            terms = {"profile": profile, "departUnixMs": FAR_MS * is_far, "minSnapshot": floor}
            node, r = roamer.call("Matrix", along(street_of(kind, number)) | terms)
            applies = {"profile": profile == "motorbike", "later": is_far}.get(kind, True)
            asked = dict(kind=kind, number=number, profile=profile, applies=applies)
            seen = dict(ms=r.ms[0], shows=shows(kind, r), vendors=r.snap.get("vendors")) if r.ok else {}
            note("sight", node, r, floor=floor or None, **asked, **seen)

    return [thread(tell, kind) for kind in KINDS] + [thread(look)]
