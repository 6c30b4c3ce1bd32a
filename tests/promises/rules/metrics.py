"""The promises about profiles, avoided roads, departures, imported weeks and vendors."""
from datetime import datetime

from programs import IMPORT_OFFERED_S

SLOT_MS = 1_800_000
# What a region learns live at each half hour may round a road's 11 km/h to the next half km/h.
SPEED_STEP = 0.05
PROMISE_OF = {"profile": "P2", "later": "D4", "week": "H1", "vendor": "H2"}


def is_as_asked(x, profile, metric, ms):
    words = metric.split(",") if metric else []
    if x.depart:
        if not words or not words[-1].endswith("Z"):
            return False
        # The slot is chosen by the time under the departure's slot, which the answer does not give.
        start = datetime.fromisoformat(words.pop()).timestamp() * 1000
        if ms >= 0 and not x.depart + ms / 4 - SLOT_MS < start <= x.depart + ms * 3 / 4:
            return False
    return words == [profile] * (profile != "car") + [f"no-{kind}" for kind in x.avoid]


def choices(judge):
    for x in judge.record.of("named"):
        wrong = [pair for pair in zip(x.profiles, x.metrics, x.times, strict=True) if not is_as_asked(x, *pair)]
        judge.holds("D2", not wrong, x, str(wrong[:3]), cases=len(x.times))
    for x in judge.record.of("recomputed"):
        if x.avoided is not None:
            judge.holds("D3", not x.avoided, x)
    for x in judge.record.of("alternatives"):
        times = [x.least, *x.got, 1.3 * x.least + 1]
        judge.holds("D5", x.got == x.walked and times == sorted(times), x, cases=len(x.got))
    for x in judge.record.of("fleet"):
        judge.holds("P1", x.mixed == x.alone, x)


def facts(judge):
    told, shown_in = {(x.kind, x.number): x for x in judge.record.events["fact"]}, {}
    for x in sorted((a for a in judge.answers if a.e == "sight"), key=lambda a: (a.id, not a.shows)):
        id, fact = PROMISE_OF[x.kind], told.get(key := (x.kind, x.number))
        if not x.applies:
            judge.holds(id, not x.shows, x, "it is not meant for this call")
        elif x.shows or key in shown_in:
            judge.holds(id, x.shows, x, f"it had shown under {shown_in.setdefault(key, x.id)}")
        elif fact and not judge.may_lag(x) and not x.floor:
            why = f"it was confirmed {x.t0 - fact.t1:.1f} s before"
            if x.kind == "week":
                judge.holds(id, x.t0 < fact.t1, x, why)
            elif judge.at(x).calm:
                judge.timely(id, x.t0 < fact.t1 + 10, x, why, ample=x.t0 > fact.t1 + 30)
        if x.kind == "vendor" and fact and not x.degraded:
            is_honest = x.age + 5 >= (x.t0 - fact.measured) * 998 and f"vendor-{x.number}" in (x.vendors or [])
            judge.holds("H3", is_honest, x, f"it was measured {x.t0 - fact.measured:.1f} s before")
    for x in judge.record.of("import"):
        state = judge.at(x)
        if "import again" in x.text and ("switch" in state.kinds or "rollback" in state.kinds):
            judge.note("imports that met a change of map, and were run again", x)
        elif state.calm and x.node not in state.down:
            judge.timely("H1", x.code == 0, x, ample=True)


def old_weeks(judge):
    """Nothing is imported after the first two weeks, so their departures must stay as they were."""
    if not (judge.record.run.world or {}).get("has_old_weeks"):
        return
    changes = sorted((f for f in judge.faults if f.kind in ("switch", "rollback")), key=lambda f: f.t0)
    for week in (x for x in judge.record.events["fact"] if x.kind == "week"):
        sights = [x for x in judge.answers if (x.kind, x.number) == ("week", week.number) and x.t0 > week.t1]
        sights = [x for x in sights if not x.floor and not judge.may_lag(x)]
        for x in sights:
            judge.holds("H7", abs(x.ms / sights[0].ms - 1) <= SPEED_STEP, x, f"it had taken {sights[0].ms} ms")
        late = [f for f in changes if sights and f.t0 > max(week.t1 + IMPORT_OFFERED_S, sights[0].t1)]
        outlasted = {f.kind for f in late if f.t1 < sights[-1].t0}
        judge.holds("check", len(outlasted) == 2, week, "it was not followed through a late switch and a roll-back")
    for change in changes:
        if not any(change.t0 < f.begun < change.t1 for f in judge.faults if not f.routine):
            judge.note("changes of map that ended before a fault struck", change)
