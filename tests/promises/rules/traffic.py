"""The promises about probes: that they are kept, that they count soon, and that ages are honest."""
import collections
import itertools

from judge import RECOVERY, Highest
from world import CLEAN_MS, FREE_FLOW_MS, GATEWAYS, TOWNS

# The brief's two minutes and ten minutes. No slow machine excuses a miss of either.
FRESH, STALE = 120, 600
# The most by which a forecast is older than its snapshot.
FORECAST_LAG = 65
# A jam must gain half of its delay, or 60 s. A marked batch's cars prove a delay of 124 s.
JAMMED = FREE_FLOW_MS + 60_000
# The floor gives a street 60 s of delay, and a look drives nine tenths of the street.
AT_FLOOR = FREE_FLOW_MS + 54_000
# One driver counts as at most 1.8 times slower than a street with no slow car.
JAMMED_BY_LONE_CAR = 1.8 * CLEAN_MS


def ages(judge):
    limit, first_seen = judge.record.run.degraded_after, {}
    for a in sorted(judge.answers, key=lambda a: a.t1):
        since = a.t0 - first_seen.setdefault(a.id, a.t1)
        judge.holds("A3", a.reason if a.degraded else a.age <= limit * 1000, a)
        if a.refuse:
            judge.holds("A4", not a.degraded, a)
        if since > limit:
            judge.holds("B8", a.degraded, a, f"its snapshot was first seen {since:.1f} s before")
        if since > 30 and (a.client == "python" or not a.floor):
            judge.holds(
                "B12",
                judge.with_majority(a.t0 - since, a.t0) <= FRESH,
                a,
                f"answers have stood still for {since:.0f} s",
            )
        if not a.degraded:
            judge.holds("A1", a.age + 5 >= since * 998, a, f"its snapshot was first seen {since:.1f} s before")
        if a.name and a.name != "random":
            for f in (state := judge.at(a)).faults:
                # A late upload may carry a phone's fast clock.
                if f.silence and f.begun + 3 < a.t0 and a.t1 < f.ending:
                    silent = a.t0 - f.begun
                    judge.holds(
                        "A5", a.degraded or a.age / 1000 >= silent - 1.5, a, f"the feed stopped {silent:.1f} s before"
                    )
            if state.calm and a.node not in state.down:
                # A country road may have no car for longer than a run's short limit.
                is_quiet = a.name not in ("near", "matching") and 0 < a.age <= STALE * 1000
                judge.timely("L6", not a.degraded or is_quiet and a.age >= limit * 1000, a, ample=True)
                judge.timely("B13", a.degraded or a.age < 30000 or is_quiet, a)


def longer_period(judge):
    """Snapshots come no further apart than the period that was set, and at times as far."""
    if rest := judge.record.run.rest:
        firsts = {a.id: a for a in sorted(judge.answers, key=lambda a: -a.t1)}
        pairs = itertools.pairwise(firsts[id] for id in sorted(firsts))
        gaps = [(b.t1 - a.t1, b) for a, b in pairs if judge.state(a.t1, b.t1).calm]
        for gap, b in gaps:
            judge.timely("N8", gap <= 7 + rest, b, f"the last snapshot came {gap:.1f} s before")
        has_rested = any(gap > 3 + rest for gap, _ in gaps)
        judge.holds("check", has_rested, judge.record.events["begin"][0], "the period never grew")


def feeds(judge):
    """By the recorder's own clock and its own list of what it sent, whatever the cluster makes of that."""
    sent, jams = judge.record.events["feed"], judge.record.events["jam"]
    newest = {town: Highest((x.t, x.newest) for x in sent if x.town == town and x.newest) for town in TOWNS}
    last_jam, showed = Highest((x.t, x.t) for x in jams), False
    for a in (a for a in judge.answers if a.e == "visit"):
        least = a.t0 - newest[a.town].before(a.t1)
        if a.town == "parked":
            judge.holds("A8", a.degraded, a, "no car has ever moved there")
        elif least > 10:
            why = f"95% of its cars were last heard of {least:.0f} s before"
            judge.holds("A8", a.degraded or a.age / 1000 >= least - 1.5, a, why)
        elif a.town == "healthy" and judge.at(a).calm and a.t0 > judge.record.begin + RECOVERY:
            judge.timely("L6", not a.degraded, a, ample=True)
        if a.town == "outage" and (unheard := a.t0 - last_jam.before(a.t1)) > STALE and showed:
            judge.holds("A9", a.degraded or not shows(a), a, f"its jam was last heard of {unheard:.0f} s before")
        elif a.town != "parked" and least > STALE:
            judge.holds("A9", a.degraded, a, f"95% of its cars were last heard of {least:.0f} s before")
        showed |= a.town == "outage" and shows(a)


def gateways(judge):
    sent = judge.record.events["gateway"]
    newest = {town: Highest((x.t, x.newest) for x in sent if x.town == town and x.newest) for town in GATEWAYS}
    for a in (a for a in judge.answers if a.e == "survey"):
        if (least := a.t0 - newest[a.town].before(a.t1)) > 10:
            id, why = "A12" if a.town == "backfilled" else "S17", f"its cars were last heard of {least:.0f} s before"
            judge.holds(id, a.degraded or a.age / 1000 >= least - 1.5, a, why)
            judge.holds(id, not shows(a), a, why)
        elif a.town == "uploaded" and judge.at(a).calm and a.t0 > judge.record.begin + RECOVERY:
            judge.timely("A12", not a.degraded, a, "its own feed is whole", ample=True)


def later_looks(judge, kind, id):
    """Judges the ages of that kind of look at a marked batch's street. Gives each, with the push, the first look for
    now that showed the jam, and the reason for a failure."""
    pushes, first = {p.mark: p for p in judge.record.of("push") if p.receipt and not p.lone}, {}
    for x in sorted((a for a in judge.answers if a.e == "look" and not a.before and shows(a)), key=lambda a: a.id):
        first.setdefault((x.mark, x.street), x)
    for x in (a for a in judge.answers if a.e == kind and not a.before):
        if (push := pushes.get(x.mark)) and (shown := first.get((x.mark, x.street))) and x.t1 < push.t0 + 240:
            why = f"it lacks a batch of {x.t0 - push.t1:.1f} s before, which cars had under {shown.id}"
            is_honest = x.degraded or x.age + 5 >= (x.t0 - push.t1) * 998
            judge.holds(id, x.ms > CLEAN_MS or is_honest, x, why)
            yield x, push, shown, why


def borrowed_jams(judge):
    """Taxis and motorbikes get the cars' jam under the same snapshot or the next, and their ages own up to a lag."""
    ids = sorted({a.id for a in judge.answers})
    for x, push, shown, why in later_looks(judge, "borrowed", "P3"):
        if ids.index(x.id) > ids.index(shown.id) + 1 and judge.state(push.t0, x.t1).calm:
            judge.timely("P3", x.ms > CLEAN_MS, x, why)


def foreseen_jams(judge):
    """A departure gets the jam with calls for now, or at most a forecast's lag later, and its age owns up to that."""
    for x, push, shown, why in later_looks(judge, "foreseen", "D11"):
        if judge.record.run.no_forecasts:
            if x.id >= shown.id and x.map == shown.map and judge.state(push.t0, x.t1).calm:
                judge.holds("D11", x.ms > CLEAN_MS, x, why)
        elif x.t0 > shown.t1 + FORECAST_LAG and judge.state(push.t0, x.t1).calm:
            judge.timely("D11", x.ms > CLEAN_MS, x, why, ample=True)


def standstills(judge):
    """Three drivers had each lost 90 s before their first batch was acknowledged, and have been heard ever since."""
    sent = collections.defaultdict(list)
    for x in judge.record.events["standing"]:
        sent[x.standstill].append(x)
    for a in (a for a in judge.answers if a.standstill is not None):
        before = [x for x in sent[a.standstill] if x.t < a.t0]
        if not before or a.t1 - before[-1].newest > 60:
            continue
        since = before[0].t
        why = f"three drivers had lost 90 s there {a.t0 - since:.0f} s before"
        if judge.with_majority(since, a.t0) > FRESH and not a.degraded:
            judge.holds("B17", a.ms >= AT_FLOOR, a, why)
        elif a.t0 > since + RECOVERY and judge.state(since, a.t1).calm:
            judge.timely("B17", a.ms >= AT_FLOOR, a, why, ample=True)


def shows(look):
    return look.ms >= JAMMED


def marked_batches(judge):
    by_mark = collections.defaultdict(lambda: collections.defaultdict(list))
    for e in judge.record.of("push", "look", "receipt"):
        if e.mark is not None and (e.e == "push" or e.status == 200) and not e.before:
            by_mark[e.mark][e.e].append(e)
    for x in judge.record.of("report"):
        # `simulate` reports a batch that missed its snapshot two minutes later.
        if x.name == "probes to snap" and (state := judge.state(x.t0 - FRESH, x.t1)).majority:
            if "silence" not in state.kinds:
                judge.holds("B5", not x.failed, x, cases=x.count, misses=x.failed)
    lost = {x.mark for x in judge.record.of("receipt") if x.code == "data_loss"}
    for mark in by_mark.values():
        if not mark["push"]:
            continue
        push, looks, receipts = mark["push"][-1], mark["look"], mark["receipt"]
        if push.lone:
            if looks:
                judge.holds(
                    "S5", all(x.ms < JAMMED_BY_LONE_CAR for x in looks), push, "one car, sent five times, made a jam"
                )
            continue
        young = [x for x in looks if x.t1 < push.t0 + 240]
        if {x.street for x in young if x.t0 > push.t1 + 30 and judge.at(x).calm} == {0, 1} and push.status != 200:
            judge.holds(
                "B10",
                len({x.street for x in young if shows(x)}) != 1,
                push,
                "it failed, and shows on one of its two streets",
            )
        if push.status != 200:
            if looks and push.status not in (0, 504):
                judge.holds("S3", not any(map(shows, looks)), push, "it was refused, and shows")
            continue
        if push.mark in lost and "restored_" in judge.at(push).kinds:
            judge.holds("S6", False, push, "its receipt says that it is lost, though a node that had it is back")
            if any(judge.at(x).calm for x in looks):
                judge.holds("B4", {x.street for x in looks if shows(x)} == {0, 1}, push, "it never showed")
            continue
        cover = next((x for x in receipts if x.covered), None)
        waited = (cover.t1 if cover else judge.record.end) - push.t1
        judge.holds("S1", push.mark not in lost, push, "its receipt says that it is lost")
        # The recorder waits for every batch before it ends.
        judge.holds("B4", cover and any(map(shows, looks)), push, "it was never covered, or never showed")
        if cover or judge.with_majority(push.t1, judge.record.end) > FRESH:
            last_no = max([x.t0 for x in receipts if not x.covered and (not cover or x.t1 < cover.t0)], default=push.t1)
            judge.holds(
                "B5",
                judge.with_majority(push.t1, last_no if cover else judge.record.end) <= FRESH,
                push,
                f"it waited {waited:.0f} s",
            )
            if judge.state(push.t0, push.t1 + waited).calm:
                limit = 12 + (judge.record.run.rest or 0)
                judge.timely("N8", last_no - push.t1 <= limit, push, f"it waited {waited:.1f} s")
        served = next((x for x in receipts if x.covered and not x.not_in_service), None)
        for x in receipts:
            if served and x.t0 > served.t1:
                judge.holds("S1", x.covered, x, f"{served.node} had given {served.covered}")
        for street in 0, 1:
            mine = [x for x in looks if x.street == street]
            covered = [x for x in mine if served and x.id >= served.covered and x.t0 > served.t1]
            first = next((x for x in mine if shows(x)), None)
            if covered:
                late = covered[0].t1 - push.t0 > 100
                why = f"the batch, sent at second {push.t0 - judge.record.begin:.1f} to {push.node}, " + (
                    "showed only at another time" if first else "never showed"
                )
                judge.holds("B6" if late else "B4", first if late else shows(covered[0]), covered[0], why)
                if street:
                    other = any(shows(x) for x in looks if not x.street)
                    judge.holds("B10", other == bool(first), covered[0], "it shows on one of its two streets")
            for x in mine:
                if first and x.id < first.id and not shows(x) and x.t0 > push.t1:
                    judge.holds(
                        "A2",
                        x.degraded or x.age + 5 >= (x.t0 - push.t1) * 998,
                        x,
                        f"it lacks a batch of {x.t0 - push.t1:.1f} s before",
                    )
                if first and x.id > first.id and x.t1 < push.t0 + 240:
                    judge.holds(
                        "M4" if x.map != first.map else "B16",
                        shows(x),
                        x,
                        f"the jam had shown {x.t0 - first.t1:.0f} s before",
                    )
            lacking = [x for x in mine if not first or x.t1 < first.t0]
            if lacking and (first or not covered):
                judge.holds(
                    "B12", judge.with_majority(push.t1, lacking[-1].t0) <= FRESH, lacking[-1], "it still lacks the jam"
                )
            if first and judge.state(push.t0, first.t1).calm:  # The batch's cars had been held up for 40 s.
                judge.holds("B12", first.t1 - push.t0 < FRESH - 40, first)
