"""The checker passes a sound record, and names the promise that each flaw breaks."""

import collections
import re
import unittest
from pathlib import Path

from judge import Judge
from record import Event, Record
from rules.traffic import longer_period
from verdict import PROMISES, check
from world import FREE_FLOW_MS

INGEST, QUERY = ["i0", "i1", "i2"], ["q0", "q1", "q2"]
JAM_MS = 300_000
SECOND_SLOT = "1970-01-01T00:30Z"
FAIL = dict(status=503, code="unavailable", id=None, receipt=None)
MARKED = dict(degraded=True, reason="old")
MOVED = {"side": "target", "lon": 1, "distanceM": 100}


def snapshot_at(t):
    return 1 + int(t // 5)


def under(id):
    return dict(id=id, header=str(id))


class Story(Record):
    """A sound record of 900 s with a snapshot every 5 s. Its events have names, by which a test changes them."""

    def __init__(self, timing="strict"):
        urls = dict.fromkeys(INGEST + QUERY)
        self.run = Event(urls=urls, query=QUERY, zones={n: n[1] for n in urls}, degraded_after=40, timing=timing)
        self.events, self.named, self.begin, self.end = collections.defaultdict(list), {}, 0, 900
        self.add("", "begin", 0)
        self.add("", "members", -999, names=INGEST)
        self.calls()
        self.probes()
        self.overrides()
        self.closures()
        self.metrics()
        self.gateways()
        self.trips()
        self.dispatch()
        self.named_callers()

    def add(self, label, e, t, **fields):
        self.named[label] = Event(dict(e=e, t=t, t0=t, t1=t + 0.01, node="q0", status=200), **fields)
        self.events[e].append(self.named[label])
        return self

    def answer(self, label, e, t, **fields):
        return self.add(label, e, t, **under(snapshot_at(t)) | dict(age=6000, map="first") | fields)

    def call(self, label, t, **fields):
        asked = dict(client="plain-q0", front="matrix", name="matching", asked=50)
        return self.answer(label, "call", t, **asked | dict(cells=50, first=700, digest=1, least=700) | fields)

    def fault(self, kind, t0, t1, **what):
        return self.add(kind, "fault", t0, kind=kind, begun=t0, ending=t1, t1=t1, **what)

    def isolate(self, node, t0, t1):
        return self.fault("cut", t0, t1, cuts=[(node, other) for other in self.run.urls if other != node], dropped=9)

    def step(self, t0, t1, leads=(600, 0, 0), **what):
        """The clocks of the three ingest nodes are ahead by these seconds."""
        return self.fault("step", t0, t1, clocks=dict(zip(INGEST, leads)), **what)

    def lapse(self, *free_at):
        """An override of 85 s is set at second 600 and shows. Its street is then seen without it at these times."""
        self.add("", "change", 600, register=5, step=0, value=30, lasts=85)
        for t, value in [(610, 30)] + [(t, "free") for t in free_at]:
            self.answer(f"lapse {t}", "register", t, register=5, value=value)
        return self

    def rest(self, last_gap):
        """The period may grow to 15 s. The only answers are those of three snapshots, the last after that gap."""
        self.run["rest"] = 10
        self.begin, self.end = 850, 900
        for id, t in (200, 851), (201, 856), (202, 856 + last_gap):
            self.call("", t, **under(id))
        return self

    def broken_by(self, rule):
        rule(judge := Judge(self))
        return {id for id, cases in judge.broken.items() if cases}

    def answer_without_lease(self):
        self.run["without_lease"] = "answer"
        return self

    def change(self, *labels, **fields):
        for label in labels:
            self.named[label].update(fields)
        return self

    def broken(self):
        return {id for id, cases in check(self).broken.items() if cases}

    def calls(self):
        for t in 10, 11, 14, 20, 110, 170:
            self.call(f"call {t}", t)
        self.call("floor", 111, client="floor-q0", floor=1)
        self.call("grpc", 12, client="grpc", front="grpc")
        self.call("osrm", 12, client="osrm", front="osrm", version="3")
        self.call("python", 112, client="python", front="python", node="python", next_floor=23)
        self.call("near", 13, name="near", node="i0", client="plain-i0")
        self.add("explained", "explained", 900, of=3, ms=700)
        self.add("matrix", "recomputed", 30, of=3, got=[5, -1], true=[5, -1], targets=1, listed=[["source", 1]])
        self.add(
            "route", "recomputed", 330, of=63, got=[5], true=[5], walked=[5], total=5, metres=90, drawn=90, entered=[]
        )
        self.add("verified", "verified", 901, checked=9, different=0)
        self.add("twin", "twin", 30, native=[749, -1], osrm=[700, -1])
        self.add("results", "batch", 30, of=7, asked=3, ids=[7, None, 7])
        for how in "batch", "hints":
            self.add(f"alike by {how}", "alike", 30, how=how, differences={})
        place = dict(segments=[[7], [7]], apart_m=0.5)
        for how in "hint", "heading":
            self.add(f"trail and {how}", "trail", 30, how=how, heeded=True, ms=90_000, twin=90_000, **place)
        self.add("trace", "trace", 30, driven=280, metres=281)
        self.add("no route", "no-route", 30, ms=-1)
        self.add("placed", "placed", 30, points=9, wrong=[])
        for t in 30, 60:
            self.add("export", "export", t, of=3, hash="abc")
        for tool in "library", "balanced":
            self.add(tool, "report", 110, tool=tool, name="matching", count=1000, failed=0)
        for name in "probes ack", "probes to snap":
            self.add(name, "report", 110, tool="simulate", name=name, count=9, failed=0)
        self.add("stranger", "stranger", 10, status=401)
        self.add("ready", "ready", 110)
        self.add("recovered", "recovered", 890)
        self.add("replaced", "replaced", 800, served=True)
        self.add("stopped", "stopped", 901, code=0)
        self.add("log", "log", 901, lines=[])
        self.add("command", "command", 5, name="switch", code=0, map="first")

    def probes(self):
        self.add("push", "push", 110, client="pusher-i0", node="i0", receipt="a", counts=[2, 1, [1]])
        self.add("batch", "push", 200, client="marks", node="i0", mark=0, receipt="b", sent=9, accepted=9)
        self.add("not yet", "receipt", 204, mark=0)
        self.answer("before", "look", 199, mark=0, street=0, ms=FREE_FLOW_MS, before=True)
        self.answer("lacking", "look", 204, mark=0, street=0, ms=FREE_FLOW_MS)
        for label, t in ("covered", 206), ("later", 240):
            self.add(label, "receipt", t, mark=0, covered=snapshot_at(t))
            for street in 0, 1:
                self.answer(f"{label} {street}", "look", t + 1, mark=0, street=street, ms=JAM_MS)
        self.add("", "push", 200, mark=1, lone=True)
        self.answer("lone", "look", 210, mark=1, ms=FREE_FLOW_MS)
        for town, t in ("thin", 100), ("outage", 100), ("outage", 750):
            self.add("", "feed", t, town=town, newest=t)
        for t in 300, 430:
            self.add("", "standing", t, standstill=0, newest=t)
        self.answer("standstill", "look", 435, standstill=0, ms=JAM_MS)
        self.add("", "jam", 100)
        self.answer("", "visit", 105, town="outage", ms=JAM_MS)
        self.answer("after the outage", "visit", 755, town="outage", ms=FREE_FLOW_MS)
        self.answer("thin", "visit", 130, town="thin", age=30_000)
        self.answer("long thin", "visit", 701, town="thin", **MARKED)
        self.answer("parked", "visit", 130, town="parked", **MARKED)

    def hold_batch_up(self, seconds):
        looks = "lacking", "covered 0", "covered 1", "later 0", "later 1", "taxi lacking", "taxi later"
        for label in "not yet", "covered", "later", *looks:
            event = self.named[label]
            id = snapshot_at(event.t0 + seconds)
            event.update(under(id) | MARKED if event.id else {}, covered=event.covered and id)
            event.update(t0=event.t0 + seconds, t1=event.t1 + seconds)
        return self

    def overrides(self):
        for step, (t, value, lasts) in enumerate([(400, 30, 999), (420, 31, 999), (440, 32, 20)]):
            self.add(f"change {step}", "change", t, register=0, step=step, value=value, lasts=lasts)
            self.answer(f"speed {step}", "register", t + 12, register=0, value=value)
        self.answer("speed again", "register", 436, register=0, value=31)
        self.answer("expired", "register", 475, register=0, value="free")
        self.add("", "entry", 400, entry=1)
        self.add("restored", "restored", 401, of=99, times=[43_200], kept=[1])
        for t in 415, 433:
            self.add(f"list {t}", "list", t, of=snapshot_at(t), kept=[1], listed={"0": [int(t > 420), True]})

    def closures(self):
        for t, closed in (280, False), (295, None), (300, True), (320, None):
            self.add("", "closure", t, closed=closed)
        self.add("closing", "closing", 306, confirmed=295, shows=True)
        self.add("network", "network", 330, of=63, lost=[], entered=[])
        told = [{"side": "source", "index": 2, "reason": "closed"}]
        self.answer("open", "site", 290, site="hamlet", question="drivers", times=[1, 2, 3])
        self.answer("drivers", "site", 310, site="hamlet", question="drivers", times=[1, 2, -1], unreachable=told)
        self.answer(
            "pickups",
            "site",
            310,
            site="detour",
            question="pickups",
            times=[1, 2],
            moved=[MOVED],
            targetPositions=[MOVED],
        )
        self.answer("navigate", "site", 310, question="navigate", route_map="first", problem="closed", changeRoute=True)
        self.add("way out", "site", 310, site="hamlet", question="way out", status=404, code="not_found")

    def metrics(self):
        self.add("by metric", "recomputed", 30, of=3, metric="no-toll", got=[5], true=[5], avoided=[])
        terms = dict(profiles=["taxi"], avoid=["toll"], depart=1_700_000, times=[600_000])
        self.add("named", "named", 30, **terms, metrics=["taxi,no-toll,1970-01-01T00:30Z"])
        self.add("alternatives", "alternatives", 30, least=100, got=[110, 130], walked=[110, 130])
        self.add("fleet", "fleet", 30, mixed=[1, 2], alone=[1, 2])
        for kind in "later", "profile", "week", "vendor":
            self.add(f"{kind} fact", "fact", 500, kind=kind, number=0, measured=495)
            for t in 511, 520:
                seen = dict(kind=kind, number=0, applies=True, shows=True, vendors=["vendor-0"], age=25_000)
                self.answer(f"{kind} {t}", "sight", t, **seen)

    def gateways(self):
        for town in "backfilled", "uploaded", "frozen", "stuck":
            self.add("", "gateway", 100, town=town, newest=128 if town == "uploaded" else 100)
            self.answer(town, "survey", 130, town=town, age=30_000, ms=FREE_FLOW_MS)

    def trips(self):
        self.answer("journey", "journey", 30, true=500, left=510, route_map="first")
        self.add("three metrics", "by-metric", 310, closed=[True, True, True])
        self.answer("taxi lacking", "borrowed", 207, mark=0, street=0, ms=FREE_FLOW_MS, age=8000)
        self.answer("taxi later", "borrowed", 281, mark=0, street=0, ms=JAM_MS)
        self.answer("departure lacking", "foreseen", 251, mark=0, street=0, ms=FREE_FLOW_MS, **MARKED)
        self.answer("departure early", "foreseen", 217, mark=0, street=0, ms=FREE_FLOW_MS, age=18_000)
        self.answer("departure later", "foreseen", 282, mark=0, street=0, ms=JAM_MS)

    def dispatch(self):
        for how in "place", "navigate":
            self.add(f"alike by {how}", "alike", 30, how=how, differences={})
        self.add("followed", "followed", 30, ignored=False, by_hints=[83_000] * 3, by_heading=83_200)
        self.add("on a new map", "followed", 30, ignored=True, is_new_map=True)
        lengths = dict(metres=900, route_m=900, drawn=901)
        self.add("row", "row", 30, via=0, dwell=0, ms=700, route_ms=700, **lengths)
        self.add("row with via", "row", 30, via=1, dwell=45, ms=745, route_ms=700, **lengths)
        self.add("row with no route", "row", 30, via=1, ms=-1, metres=-1)
        for job in "rank_drivers", "plan_tour", "navigate":
            self.add(f"leg of {job}", "leg", 30, job=job, ms=700, least=700, walked=700)
        legs = dict(dwells=[0, 1_500_000], durationMs=[400_000, 9000], arrivalMs=[400_000, 1_909_000], total=409_000)
        metrics = dict(metrics=["", SECOND_SLOT], profile="car")
        self.add("tour", "tour", 110, depart=110_000, age=6000, unlike_plain=[], **legs, **metrics)
        self.add("set off", "set-off", 30, planned=700, left=700, best=700, is_same_start=True)

    def named_callers(self):
        self.call("dispatch", 171, client="dispatch-q0")
        self.add("", "tokens", 20, generation=1)
        self.add("old token", "token", 26, generation=0, method="Matrix", status=401)
        self.add("new token", "token", 26, generation=2, method="Matrix")
        self.add("", "token", 21, generation=0, method="Matrix")
        self.add("push by a caller", "token", 26, generation=1, method="PushProbes", status=403)

    def follow_old_week(self):
        self.run["world"] = {"has_old_weeks": True}
        for kind, t in ("switch", 550), ("rollback", 600):
            self.fault(kind, t, t + 20, routine=True).fault("all_traffic", t + 10, t + 12, down=["t0"])
            self.answer(f"week after {kind}", "sight", t + 30, kind="week", number=0, applies=True, shows=True)
        return self.change("week 511", "week 520", "week after switch", "week after rollback", ms=120_000)


# The promise that breaks if the named events get these fields.
FLAWS = [
    ("A1", ["call 14"], dict(age=100)),
    ("A2", ["lacking"], dict(age=1000)),
    ("A3", ["call 10"], dict(age=41_000)),
    ("A3", ["parked"], dict(reason=None)),
    ("A4", ["call 10"], dict(MARKED, refuse=True)),
    ("A8", ["thin"], dict(age=25_000)),
    ("A8", ["parked"], dict(degraded=None)),
    ("A9", ["long thin"], dict(degraded=None)),
    ("A9", ["after the outage"], dict(ms=JAM_MS)),
    ("A12", ["backfilled"], dict(age=6000)),
    ("A12", ["uploaded"], MARKED),
    ("B1", ["call 10"], dict(header="2")),
    ("B1", ["osrm"], dict(version="2")),
    ("B2", ["matrix"], dict(got=[6, -1])),
    ("B2", ["verified"], dict(different=1)),
    ("B3", ["export"], dict(hash=None)),
    ("B4", ["covered 0", "covered 1"], dict(ms=FREE_FLOW_MS)),
    ("B4", ["covered", "later"], dict(covered=None)),
    ("B5", ["probes to snap"], dict(failed=1)),
    ("B7", ["call 20"], under(2)),
    ("B7", ["library"], dict(went_back=1)),
    ("B8", ["call 110"], under(5)),
    ("B9", ["call 10"], dict(cells=49)),
    ("B9", ["route"], dict(drawn=45)),
    ("B10", ["covered 1", "later 1"], dict(ms=FREE_FLOW_MS)),
    ("B11", ["call 10"], dict(t1=10.31)),
    ("B12", ["call 110", "call 170"], dict(MARKED, **under(5))),
    ("B13", ["call 10"], dict(age=31_000)),
    ("B14", ["library"], dict(failed=1)),
    ("B16", ["later 0"], dict(ms=FREE_FLOW_MS)),
    ("B17", ["standstill"], dict(ms=FREE_FLOW_MS + 50_000)),
    ("C1", ["near"], FAIL),
    ("D1", ["by metric"], dict(got=[6])),
    ("D2", ["named"], dict(profiles=["car"])),
    ("D2", ["named"], dict(avoid=[])),
    ("D2", ["named"], dict(times=[60_000])),
    ("D3", ["by metric"], dict(avoided=[7])),
    ("D4", ["later 520"], dict(applies=False)),
    ("D5", ["alternatives"], dict(walked=[110, 129])),
    ("D5", ["alternatives"], dict(least=90)),
    ("H1", ["week 520"], dict(shows=False)),
    ("H2", ["vendor 511", "vendor 520"], dict(shows=False)),
    ("H3", ["vendor 520"], dict(age=20_000)),
    ("H3", ["vendor 520"], dict(vendors=None)),
    ("P1", ["fleet"], dict(alone=[1, 3])),
    ("P2", ["profile 520"], dict(shows=False)),
    ("D11", ["departure early"], dict(age=16_000)),
    ("D11", ["departure later"], dict(ms=FREE_FLOW_MS, **MARKED)),
    ("P3", ["taxi lacking"], dict(age=6000)),
    ("P3", ["taxi later"], dict(ms=FREE_FLOW_MS, **MARKED)),
    ("C2", ["python"], FAIL),
    ("C2", ["python"], dict(next_floor=22)),
    ("E1", ["call 10"], dict(FAIL, status=500, code="internal")),
    ("E2", ["call 10"], dict(least=-1)),
    ("E2", ["no route"], dict(ms=700)),
    ("E2", ["open"], dict(times=[1, 2, -1])),
    ("E3", ["push"], dict(status=429, code="resource_exhausted")),
    ("E4", ["call 170"], dict(t1=174)),
    ("E6", ["placed"], dict(wrong=[[["wrong road"]]])),
    ("G1", ["results"], dict(ids=[7, 7])),
    ("G1", ["results"], dict(ids=[7, 8, 7])),
    ("G2", ["alike by batch"], dict(differences={"durationMs": [5, 6]})),
    ("G3", ["alike by hints"], dict(differences={"moved": [[MOVED], None]})),
    ("G3", ["trail and hint"], dict(twin=90_001)),
    ("G4", ["trail and heading"], dict(ms=30_000)),
    ("G4", ["trail and heading"], dict(heeded=None)),
    ("G4", ["trail and heading"], dict(segments=[[7, 8], [7]])),
    ("G4", ["trail and heading"], dict(apart_m=4)),
    ("G5", ["trace"], dict(metres=300)),
    ("G6", ["journey"], dict(left=2600)),
    ("G6", ["journey"], dict(problem="off_route")),
    ("G7", ["alike by place"], dict(differences={"durationsMs": [[5], [6]]})),
    ("G8", ["followed"], dict(by_hints=[33_000] * 3)),
    ("G8", ["followed"], dict(by_hints=[83_000, 83_000, 83_001])),
    ("G8", ["followed"], dict(ignored=True)),
    ("G8", ["on a new map"], dict(ignored=False)),
    ("G9", ["row"], dict(metres=900.01)),
    ("G9", ["row with via"], dict(metres=800, route_m=800)),
    ("G10", ["row with via"], dict(ms=700)),
    ("G10", ["row with no route"], dict(ms=700)),
    ("G10", ["leg of rank_drivers"], dict(least=699)),
    ("G11", ["tour"], dict(arrivalMs=[400_000, 409_000])),
    ("G11", ["tour"], dict(total=1_909_000)),
    ("G11", ["tour"], dict(metrics=["", "1970-01-01T00:00Z"])),
    ("G11", ["tour"], dict(metrics=["", ""])),
    ("G11", ["tour"], dict(unlike_plain=["segments"])),
    ("G11", ["tour"], dict(depart=107_000)),
    ("G11", ["leg of plan_tour"], dict(walked=-1)),
    ("G12", ["alike by navigate"], dict(differences={"changeRoute": [True, None]})),
    ("G12", ["set off"], dict(left=690)),
    ("G12", ["set off"], dict(best=710)),
    ("G12", ["set off"], dict(problem="closed")),
    ("G12", ["leg of navigate"], dict(least=699)),
    ("L5", ["call 10"], FAIL),
    ("L5", ["push"], FAIL),
    ("L5", ["library"], dict(name="route", failed=1)),
    ("L6", ["call 10"], MARKED),
    ("L12", ["ready"], FAIL),
    ("L12", ["recovered"], FAIL),
    ("L12", ["log"], dict(lines=["ThreadSanitizer: data race"])),
    ("L15", ["replaced"], dict(t1=891)),
    ("M2", ["command"], dict(map="second")),
    ("M3", ["command"], dict(code=1)),
    ("M4", ["later 0"], dict(ms=FREE_FLOW_MS, map="second")),
    ("M5", ["navigate"], dict(route_map="second")),
    ("M5", ["journey"], dict(problem="other_map")),
    ("N1", ["grpc"], under(2)),
    ("N1", ["floor"], under(22)),
    ("N1", ["later"], dict(covered=999)),
    ("N2", ["call 11"], dict(digest=2)),
    ("N2", ["call 11"], dict(map="second")),
    ("N2", ["export"], dict(hash="other")),
    ("N3", ["after the outage"], under(2**53)),
    ("N4", ["floor"], dict(floor=24)),
    ("N5", ["grpc"], dict(digest=2)),
    ("N5", ["osrm"], dict(first=800)),
    ("N5", ["twin"], dict(osrm=[700, 0])),
    ("N5", ["row"], dict(ms=701)),
    ("N6", ["route"], dict(walked=[-1])),
    ("N9", ["later"], dict(covered=41)),
    ("O1", ["speed again"], dict(value=30)),
    ("O1", ["list 433"], dict(kept=[])),
    ("O2", ["speed 1"], dict(value=30)),
    ("O2", ["list 415"], dict(kept=[])),
    ("O3", ["closing"], dict(shows=False)),
    ("O4", ["drivers"], dict(times=[1, -1, -1])),
    ("O4", ["pickups"], dict(moved=None)),
    ("O4", ["pickups"], dict(moved=[MOVED | {"lon": 2}])),
    ("O4", ["navigate"], dict(problem=None)),
    ("O4", ["network"], dict(lost=[7])),
    ("O6", ["expired"], dict(value=32)),
    ("O7", ["speed again"], dict(value=30)),
    ("O10", ["drivers"], dict(times=[1, 2, 3])),
    ("O10", ["drivers"], dict(unreachable=None)),
    ("O10", ["way out"], dict(status=200)),
    ("O10", ["matrix"], dict(listed=[])),
    ("O11", ["route"], dict(entered=[7])),
    ("O11", ["network"], dict(entered=[7])),
    ("O14", ["three metrics"], dict(closed=[True, True, False])),
    ("R2", ["stopped"], dict(code=-9)),
    ("R3", ["command"], dict(name="drain", code=1)),
    ("S1", ["later"], dict(covered=None)),
    ("S1", ["later"], dict(status=500, code="data_loss")),
    ("S2", ["batch"], dict(receipt="a")),
    ("S3", ["batch"], FAIL),
    ("S3", ["batch"], dict(FAIL, node="q0")),
    ("S5", ["lone"], dict(ms=JAM_MS)),
    ("S8", ["command"], dict(name="members", code=1)),
    ("S9", ["command"], dict(name="init", code=1)),
    ("S12", ["push"], dict(counts=[3, 1, []])),
    ("S16", ["command"], dict(name="backup", code=1)),
    ("S16", ["restored"], dict(kept=[])),
    ("S16", ["restored"], dict(times=[FREE_FLOW_MS])),
    ("S16", ["restored"], dict(of=63)),
    ("S17", ["frozen"], dict(ms=JAM_MS)),
    ("S17", ["stuck"], dict(age=6000)),
    ("V1", ["explained"], dict(ms=None)),
    ("V2", ["explained"], dict(ms=701)),
    ("X1", ["stranger"], dict(status=200)),
    ("X4", ["log"], dict(lines=["planted-driver-1"])),
    ("X8", ["old token"], dict(status=200)),
    ("X8", ["new token"], dict(status=401)),
    ("X8", ["push by a caller"], dict(status=200)),
    ("check", ["before"], dict(ms=JAM_MS)),
    ("check", ["placed"], dict(points=0)),
]
# The same for flaws that take a fault, or several steps.
STORIES = [
    ("A5", lambda s: s.fault("silence", 100, 130, silence=True)),
    ("A7", lambda s: s.step(100, 130, routine=True).change("call 110", **MARKED)),
    ("A7", lambda s: s.step(100, 130, routine=True).change("push", **FAIL)),
    ("A7", lambda s: s.step(100, 130, undated=True)),
    ("A7", lambda s: s.step(150, 180, undated=True)),
    ("A7", lambda s: s.step(100, 130, routine=True).change("tour", depart=102_000)),
    ("A8", lambda s: s.step(100, 140, [-20] * 3).change("thin", age=10_000)),
    ("B5", lambda s: s.hold_batch_up(125).fault("kill", 210, 240, down=["i1"])),
    ("B6", lambda s: s.hold_batch_up(200).change("covered 0", "later 0", ms=FREE_FLOW_MS)),
    ("B10", lambda s: s.change("batch", status=0).change("covered 1", "later 1", ms=FREE_FLOW_MS)),
    ("B12", lambda s: s.hold_batch_up(125).fault("kill", 210, 240, down=["i1"])),
    ("H7", lambda s: s.follow_old_week().change("week after switch", ms=110_000)),
    ("H7", lambda s: s.follow_old_week().change("week after rollback", ms=130_000)),
    ("L1", lambda s: s.fault("kill", 109, 130, down=["i1"]).change("push", **FAIL)),
    ("L2", lambda s: s.fault("kill", 100, 130, down=["i1"]).change("probes ack", failed=1)),
    ("L3", lambda s: s.fault("kill", 100, 130, down=["q1"]).change("call 110", **FAIL)),
    ("L4", lambda s: s.fault("kill", 109, 130, down=["q1"]).change("library", failed=1)),
    ("L7", lambda s: s.fault("kill", 115, 171, down=INGEST).change("call 170", t0=160, t1=161, **FAIL)),
    ("L8", lambda s: s.fault("kill", 100, 130, down=QUERY[1:]).change("call 110", **FAIL)),
    ("L9", lambda s: s.isolate("q0", 100, 130).change("floor", **FAIL)),
    ("L14", lambda s: s.isolate("q0", 100, 130).change("call 110", t1=113, **FAIL)),
    ("L16", lambda s: s.answer_without_lease().isolate("q0", 100, 130).change("call 110", **FAIL)),
    ("L16", lambda s: s.answer_without_lease().isolate("q0", 100, 130).change("ready", **FAIL)),
    ("M1", lambda s: s.fault("switch", 100, 130, routine=True).change("library", failed=1)),
    ("N7", lambda s: s.isolate("q0", 100, 130)),
    ("N8", lambda s: s.hold_batch_up(10)),
    ("N10", lambda s: s.isolate("q0", 100, 130)),
    ("O8", lambda s: s.change("change 0", status=0).change("speed again", value=30)),
    ("R1", lambda s: s.fault("restart", 100, 130, routine=True, down=["q1"]).change("library", failed=1)),
    ("R5", lambda s: s.fault("kill", 100, 130, down=["q1"]).change("balanced", failed=1)),
    ("S4", lambda s: s.fault("kill", 100, 130, down=INGEST[1:])),
    ("S6", lambda s: s.fault("restored_volume", 195, 230).change("later", status=500, code="data_loss")),
    ("S7", lambda s: s.fault("full_disk", 100, 130, down=["i1"]).change("push", **FAIL)),
    ("S18", lambda s: s.fault("restored_unseen", 100, 130, down=INGEST, running=True)),
    ("X7", lambda s: s.fault("greedy", 160, 180, load=True, greedy=True).change("dispatch", **FAIL)),
    ("Z1", lambda s: s.fault("kill_zone", 100, 130, down=["i1", "q1"]).change("balanced", failed=1)),
    ("check", lambda s: s.fault("kill", 100, 130, down=["q0"])),
    ("check", lambda s: s.isolate("q1", 500, 530).change("cut", dropped=0)),
    ("check", lambda s: s.follow_old_week().change("switch", t0=540)),
    ("check", lambda s: s.follow_old_week().change("week after rollback", **FAIL)),
]


class CheckerTest(unittest.TestCase):
    def test_a_sound_record_breaks_no_promise(self):
        self.assertEqual(Story().broken(), set())
        self.assertEqual(Story().follow_old_week().broken(), set())

    def test_each_flaw_breaks_its_promise(self):
        for id, labels, fields in FLAWS:
            with self.subTest(id=id, labels=labels, fields=fields):
                self.assertIn(id, Story().change(*labels, **fields).broken())
        for id, tell in STORIES:
            with self.subTest(id=id):
                self.assertIn(id, tell(Story()).broken())

    def test_each_promise_that_a_rule_names_is_listed_and_has_a_flaw(self):
        rules = "".join(file.read_text() for file in Path(__file__).with_name("rules").glob("*.py"))
        named = set(re.findall(r'"([A-Z]\d+)"', rules))
        self.assertEqual(named - set(PROMISES), set())
        # O5 only counts the cases of O1 and O2 that follow a switch of maps.
        self.assertEqual(named - {id for id, *_ in FLAWS + STORIES}, {"O5"})

    def test_a_miss_of_the_two_minutes_fails_a_run_at_any_timing(self):
        for timing in "loose", "none":
            self.assertEqual(Story(timing).hold_batch_up(125).broken(), {"B5", "B12"})
            self.assertEqual(Story(timing).hold_batch_up(30).broken(), set())

    def test_time_without_a_majority_does_not_count_against_the_two_minutes(self):
        self.assertEqual(Story().hold_batch_up(125).fault("kill", 210, 240, down=INGEST[1:]).broken(), set())

    def test_loose_timing_forgives_a_slow_call_but_no_failed_one_in_calm(self):
        self.assertEqual(Story("loose").change("call 10", t1=10.5).broken(), set())
        self.assertEqual(Story("loose").change("call 10", **FAIL).broken(), {"L5"})
        self.assertEqual(
            Story("loose").fault("kill", 109, 130, down=["q1"]).change("library", failed=1).broken(), {"L4"}
        )

    def test_loose_timing_forgives_a_short_silence_but_no_lasting_one(self):
        for seconds, broken in (10, set()), (20, {"L12"}):
            story = Story("loose")
            for t in range(500, 500 + seconds):
                story.add("", "ready", t, status=0)
            self.assertEqual(story.broken(), broken)

    def test_only_a_call_with_a_floor_may_lag_on_a_node_that_is_cut_off(self):
        story = Story().isolate("q1", 100, 130).change("floor", node="q1", no_lease=True, **under(22))
        self.assertEqual(story.broken(), set())
        self.assertEqual(story.change("floor", floor=None).broken(), {"N1"})

    def test_only_a_marked_answer_may_lag_where_nodes_answer_without_a_lease(self):
        story = Story().answer_without_lease().change("call 110", **under(22), no_lease=True)
        self.assertEqual(story.call("", 109, client="other", **under(23)).broken(), set())
        self.assertEqual(story.change("call 110", no_lease=None).broken(), {"N1"})

    def test_a_receipts_follower_may_go_back_to_its_floor_only_in_a_marked_answer(self):
        story = Story().isolate("q1", 100, 130).change("call 110", "floor", client="mark-0")
        self.assertEqual(story.change("floor", node="q1", no_lease=True, **under(22)).broken(), set())
        self.assertEqual(story.change("floor", node="q0", no_lease=None).broken(), {"B7"})

    def test_roads_may_be_partly_closed_only_while_their_closure_changes(self):
        story = Story().change("network", lost=[7], closing=True)
        self.assertEqual(story.change("network", of=snapshot_at(297)).broken(), set())
        self.assertEqual(story.change("network", of=snapshot_at(290)).broken(), {"O4"})

    def test_a_receipt_binds_no_answer_while_its_snapshot_is_not_in_service(self):
        self.assertEqual(Story().change("later", covered=999, not_in_service=True).broken(), set())

    def test_a_call_with_no_floor_may_fail_a_minute_after_the_majority_is_lost(self):
        self.assertEqual(Story().fault("kill", 114, 180, down=INGEST).change("call 170", **FAIL).broken(), set())

    def test_a_call_with_a_floor_may_fail_on_a_node_that_was_drained_as_it_was_cut_off(self):
        def broken(node, undone):
            story = Story().fault("drain", 90, undone, routine=True, drained=[node]).isolate("q0", 100, 130)
            return story.change("floor", **FAIL).broken()

        self.assertNotIn("L9", broken("q0", 104))
        self.assertIn("L9", broken("q1", 104))
        self.assertIn("L9", broken("q0", 99))

    def test_a_push_may_be_refused_only_while_no_majority_of_clocks_agrees(self):
        self.assertEqual(Story().step(100, 111, undated=True).change("push", **FAIL).broken(), set())
        self.assertEqual(Story().step(100, 111, [90] * 3).change("push", **FAIL).broken(), {"L1"})

    def test_no_nodes_clock_moves_the_start_of_a_tour(self):
        for stepped, depart, broken in ("q0", 105_000, {"A7"}), ("i0", 105_000, {"A7"}), ("q0", 110_000, set()):
            story = Story().fault("step", 100, 130, routine=True, clocks={stepped: -5})
            self.assertEqual(story.change("tour", node=stepped, depart=depart).broken(), broken)

    def test_no_step_of_running_clocks_ends_an_override(self):
        for t0, leads in (612, (0, 600, 1200)), (612, (-600, 0, 1200)), (612, [90] * 3), (590, [-240] * 3):
            with self.subTest(leads=leads):
                self.assertIn("O1", Story().step(t0, 618, leads).lapse(619).broken())

    def test_an_override_that_clocks_end_in_an_outage_must_return_once_they_are_right(self):
        def story(free_at):
            return Story().fault("power", 611, 614, down=INGEST).step(612, 620, [90] * 3).lapse(619, free_at)

        self.assertEqual(story(622).broken(), set())
        self.assertEqual(story(635).broken(), set())
        self.assertEqual(story(637).broken(), {"O1"})
        self.assertEqual(story(637).change("lapse 637", age=15_000).broken(), set())
        self.assertEqual(story(660).broken(), {"O1"})
        self.assertEqual(story(660).change("lapse 660", **MARKED).broken(), {"O1"})
        self.assertEqual(story(660).change("lapse 660", age=280_000, **MARKED).broken(), {"O1"})

    def test_no_step_of_running_clocks_delays_the_end_of_an_override(self):
        for t0, leads in (441, [-20] * 3), (441, (0, 600, 1200)), (439, [3] * 3), (439, [20] * 3):
            with self.subTest(t0=t0, leads=leads):
                self.assertEqual(Story().step(t0, 445, leads).change("expired", value=32).broken(), {"O6"})

    def test_a_run_means_nothing_if_calls_fail_for_most_of_its_time_however_few_they_are(self):
        for times, broken in ([700] * 100, set()), (range(700, 720), {"check"}):
            story = Story().fault("power", 699, 730, down=INGEST + QUERY)
            for t in times:
                story.add("", "look", t, status=0)
            self.assertEqual(story.broken(), broken)

    def test_a_longer_period_must_be_seen_and_kept(self):
        for gap, broken in (15, set()), (18, {"N8"}), (5, {"check"}):
            self.assertEqual(Story().rest(gap).broken_by(longer_period), broken)

    def test_only_a_forecast_lets_a_departure_lack_a_jam_that_calls_for_now_have(self):
        story = Story()
        story.run["no_forecasts"] = True
        self.assertEqual(story.broken(), {"D11"})
        self.assertEqual(story.change("departure early", "departure lacking", ms=JAM_MS).broken(), set())

    def test_slow_clocks_may_hide_none_of_a_feeds_lateness(self):
        for age, broken in (30_000, set()), (10_000, {"A8"}):
            story = Story().step(100, 140, [-20] * 3).add("", "feed", 100, town="late", newest=100)
            self.assertEqual(story.answer("", "visit", 130, town="late", age=age).broken(), broken)

    def test_a_node_that_has_left_may_be_silent_but_not_wrong(self):
        for fields, broken in (FAIL, set()), (dict(digest=2), {"N2"}):
            story = Story().fault("absent", 0, 900, routine=True, down=["i2"])
            self.assertEqual(story.change("call 11", node="i2", **fields).broken(), broken)


if __name__ == "__main__":
    unittest.main()
