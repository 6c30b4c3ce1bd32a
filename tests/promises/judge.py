"""Works out what may have been wrong at each time of a record, and keeps the tally of cases."""

import bisect
import collections
import itertools
import json
import re

RECOVERY = 20  # seconds after a fault, from which everything must work
ONSET = 5  # seconds after a fault begins, in which a call that is never retried may have been on its way to the victim
UNPRINTED = "t t0 t1 header p50Ms p99Ms p999Ms maxMs perSecond asked cells first sum least counts".split()
# Promises that a slow machine can break by itself, beside those that are judged by `Judge.timely`.
TIMED = "B5 B12 B13 L6 N8".split()


class State:
    """What may have been wrong at some time: the faults then and in the 20 s before, taken as all at once."""

    def __init__(self, record, faults, member_sets):
        self.query, self.several, self.member_sets = record.run.query, record.run.teams == "several", member_sets
        self.faults = [f for f in faults if not f.routine]
        self.calm = not self.faults
        self.loaded = any(f.load for f in faults)
        self.down = {node for f in faults for node in f.down or []}
        self.lost = {node for f in self.faults for node in f.down or []}
        self.drained = {node for f in faults for node in f.drained or []}
        self.cuts = {frozenset(link) for f in faults for link in f.cuts or []}
        self.kinds = "+".join(sorted({f.kind for f in faults} - {"absent"})) or "none"
        self.struck_query = {q for q in self.query if q in self.lost or any(q in link for link in self.cuts)}
        self.leased = {
            q
            for q in self.query
            if self.reaches_majority(q) or self.is_majority(self.reached(q, self.query), self.query)
        }
        self.majority = any(self.reaches_majority(node) for node in member_sets[0])
        self.servable = {node for node in record.run.urls if self.can_serve(node, self.leased)}
        # With no majority of ingest nodes, a call with no floor needs every voting query node.
        self.sure = {q for q in self.leased if self.reaches_majority(q) or self.reached(q, self.query) == self.query}
        self.servable_without_floor = {node for node in record.run.urls if self.can_serve(node, self.sure)}

    def linked(self, a, b):
        return not {a, b} & self.down and frozenset((a, b)) not in self.cuts

    def reached(self, node, names):
        return [x for x in names if self.linked(node, x)]

    def is_majority(self, some, names):
        return 2 * len(some) > len(names)

    def callable(self, node):
        return self.linked("clients", node)

    def reaches_majority(self, node):
        """Whether n reaches a majority of ingest nodes that all reach each other."""
        return all(
            any(
                all(self.linked(a, b) for a in some for b in some)
                for some in itertools.combinations(self.reached(node, members), len(members) // 2 + 1)
            )
            for members in self.member_sets
        )

    def can_serve(self, node, leased):
        """Whether every region surely has a replica with a lease that n reaches, itself or by way of an ingest node."""
        relays = self.reached(node, self.member_sets[0]) if node in self.query else []
        good = [q for q in leased - self.drained if self.linked(node, q) or any(self.linked(i, q) for i in relays)]
        enough = len(good) >= len(self.query) - 2 if self.several else bool(good)
        return self.callable(node) and enough and (node in leased or node not in self.query)


class Judge:
    def __init__(self, record, timed=True):
        self.timed = timed
        self.record, self.states, self.edges = record, {}, {}
        self.judged, self.broken, self.notes = (
            collections.Counter(),
            collections.defaultdict(list),
            collections.defaultdict(list),
        )
        self.faults, self.stalls = record.events["fault"], record.events["stall"]
        self.changes_of_members = record.events["members"]
        self.answers = [a for a in record.of("call", "look", "register") if a.id]
        seconds = range(int(record.begin), int(record.end) + 2)
        self.up = list(itertools.accumulate(self.state(t, t + 1, after=0).majority for t in seconds))

    def with_majority(self, t0, t1):
        """The seconds of that time in which a majority of ingest nodes was surely up."""
        return self.up[int(t1) - int(self.record.begin)] - self.up[max(0, int(t0) - int(self.record.begin))]

    def state(self, t0, t1, after=RECOVERY):
        if after not in self.edges:
            ends = [f.t1 + min(after, 3 if f.routine else after) for f in self.faults]
            self.edges[after] = ends, sorted(
                ends + [f.t0 for f in self.faults] + [m.t for m in self.changes_of_members]
            )
        ends, edges = self.edges[after]
        key = after, bisect.bisect(edges, t0), bisect.bisect(edges, t1)  # Nothing changes between two edges.
        if key not in self.states:
            last = max(i for i, m in enumerate(self.changes_of_members) if m.t <= t0 and not m.also_old)
            self.states[key] = State(
                self.record,
                [f for f, end in zip(self.faults, ends) if f.t0 <= t1 and t0 < end],
                [m.names for m in self.changes_of_members[last:] if m.t <= t1],
            )
        return self.states[key]

    def at(self, event):
        return self.state(event.t0, event.t1)

    def onset(self, event):
        return any(f.t0 <= event.t1 and event.t0 <= f.begun + ONSET for f in self.at(event).faults)

    def stalled(self, event):
        return any(s.t0 <= event.t1 and event.t0 - 0.5 <= s.t1 for s in self.stalls)

    def during(self, t0, t1):
        """The faults that were in force from before t0 until after t1, and no others."""
        around = self.state(t0, t1)
        sure = [f for f in around.faults if f.begun <= t0 and t1 <= f.ending]
        key = id(around), tuple(f.t0 for f in sure)
        if key not in self.states:
            self.states[key] = State(self.record, sure, around.member_sets)
        return self.states[key]

    def case(self, event, why="", misses=1):
        """Gives how many calls missed, what such cases have in common, and the line to print."""
        t = event.t0 or event.t
        near = [
            f
            for f in self.faults
            if f.kind not in ("absent", "remove") and f.t0 <= (event.t1 or t) and t <= f.t1 + RECOVERY + 10
        ]

        def when(f):
            return f"{t - f.t1:.1f} s after" if t > f.t1 else f"{t - f.t0:.1f} s into"

        faults = "; ".join(f'{when(f)} {f.kind} {",".join(f.down or [])}'.strip() for f in near) or "no fault"
        fields = {k: v for k, v in event.items() if k not in UNPRINTED and v is not None}
        took = f" took {event.t1 - t:.2f} s" if event.t1 and event.e != "report" else ""
        alike = (
            [f.t0 for f in near if not f.routine],
            event.tool or event.e,
            re.sub(r"[\d.]+", "", str(event.error or (event.errors or [why])[0]))[:60],
        )
        return (
            misses,
            str(alike),
            f"second {t - self.record.begin:.1f}{took} ({faults}) {why} {json.dumps(fields)[:480]}",
        )

    def note(self, title, event, why="", misses=1):
        self.notes[title].append(self.case(event, why, misses))

    def holds(self, id, ok, event, why="", cases=1, misses=1, may_be_slowness=False):
        self.judged[id] += cases
        if not ok and (id in TIMED or may_be_slowness) and not self.timed:
            self.note("misses of a time limit", event, f"{id} {why}", misses)
        elif not ok:
            self.broken[id].append(self.case(event, why, misses))

    def timely(self, id, ok, event, why="", cases=1, misses=1):
        """For rules about time, which a machine that stood still can break by itself."""
        if not ok and not self.timed:
            self.note("misses of a time limit", event, f"{id} {why}", misses)
        elif not ok and self.stalled(event):
            self.note("misses while this machine stood still or had no idle core", event, f"{id} {why}", misses)
        else:
            self.holds(id, ok, event, why, cases, misses)
