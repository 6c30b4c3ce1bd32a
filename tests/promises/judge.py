"""Works out what may have been wrong at each time of a record, and keeps the tally of cases."""

import bisect
import collections
import itertools
import json
import re
import statistics

RECOVERY = 20  # seconds after a fault, from which everything must work
ONSET = 5  # seconds after a fault begins, in which a call that is never retried may have been on its way to the victim
UNPRINTED = "t t0 t1 header p50Ms p99Ms p999Ms maxMs perSecond first digest kept version next_floor cuts".split()
SEAT = 55  # seconds for which voters that reach no majority of ingest nodes surely keep their seats
LASTING = 15  # seconds of nothing but misses, which no slow machine explains
# Time limits that a moment's stall of the machine does not explain.
IN_SECONDS = "B3 B13 L6 L15 M3 N8 R2 R3 S8".split()
# The events that are replies to queries, and to any call.
QUERIES = (
    "call",
    "look",
    "register",
    "visit",
    "site",
    "sight",
    "survey",
    "journey",
    "borrowed",
    "foreseen",
    "dispatched",
)
REPLIES = *QUERIES, "receipt", "change", "entry", "list", "closing", "placing"


class Highest:
    """The highest value that anyone had been given before some time."""

    def __init__(self, given):
        given = sorted(given)
        self.times, self.values = [t for t, _ in given], list(itertools.accumulate((v for _, v in given), max))

    def before(self, t):
        i = bisect.bisect_left(self.times, t)
        return self.values[i - 1] if i else -1


class State:
    """What may have been wrong at some time: the faults then and in the 20 s before, taken as all at once."""

    def __init__(self, record, faults, member_sets, seats_lapsed=False):
        self.query, self.several, self.member_sets = record.run.query, record.run.teams == "several", member_sets
        self.faults = [f for f in faults if not f.routine]
        self.calm, self.seats_lapsed = not self.faults, seats_lapsed
        self.undated = any(f.undated for f in faults)
        self.stepped = {node for f in faults for node, lead in (f.clocks or {}).items() if lead}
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
        self.majority = not self.undated and any(self.reaches_majority(node) for node in member_sets[0])
        self.servable = {node for node in record.run.urls if self.can_serve(node, self.leased)}
        # With no majority of ingest nodes, a call with no floor needs every voting query node, and their seats.
        self.sure = {
            q
            for q in self.leased
            if self.reaches_majority(q) or self.reached(q, self.query) == self.query and not seats_lapsed
        }
        self.in_one_zone = any(
            self.strike_only(record.run.zones, zone) for zone in set((record.run.zones or {}).values())
        )
        self.servable_without_floor = {node for node in record.run.urls if self.can_serve(node, self.sure)}

    def strike_only(self, zones, zone):
        inside = {node for node in zones if zones[node] == zone}
        away = self.lost | self.drained | self.down & set(self.query)
        outside = [q for q in self.query if q not in inside]
        is_all = not self.loaded and away <= inside and all(link & inside for link in self.cuts)
        return is_all and "zone" in self.kinds and all(map(self.reaches_majority, outside))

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
    def __init__(self, record):
        self.timing, self.missing = record.run.timing, {}
        self.record, self.states, self.edges = record, {}, {}
        self.judged = collections.Counter()
        self.broken, self.notes = collections.defaultdict(list), collections.defaultdict(list)
        self.faults, self.stalls = record.events["fault"], record.events["stall"]
        self.changes_of_members = record.events["members"]
        self.steps = list(self.wrong_calendars())
        self.answers = [a for a in record.of(*QUERIES) if a.id]
        seconds = range(int(record.begin), int(record.end) + 2)
        self.up = list(itertools.accumulate(self.state(t, t + 1, after=0).majority for t in seconds))

    def with_majority(self, t0, t1):
        """The seconds of that time in which a majority of ingest nodes was surely up."""
        return self.up[int(t1) - int(self.record.begin)] - self.up[max(0, int(t0) - int(self.record.begin))]

    def state(self, t0, t1, after=RECOVERY):
        if after not in self.edges:
            ends = [f.t1 + min(after, 3 if f.routine else after) for f in self.faults]
            self.edges[after] = ends, sorted(
                ends + [f.t0 + s for f in self.faults for s in (0, SEAT)] + [m.t for m in self.changes_of_members]
            )
        ends, edges = self.edges[after]
        key = after, bisect.bisect(edges, t0), bisect.bisect(edges, t1)  # Nothing changes between two edges.
        if key not in self.states:
            last = max(i for i, m in enumerate(self.changes_of_members) if m.t <= t0 and not m.also_old)
            faults = [f for f, end in zip(self.faults, ends) if f.t0 <= t1 and t0 < end]
            # Nodes that have been started again take a moment to confirm a seat.
            until = min(t1, max((f.t1 + ONSET for f in faults if not f.routine), default=0))
            seats_lapsed = any(f.t0 + SEAT <= until for f in faults if not f.routine)
            member_sets = [m.names for m in self.changes_of_members[last:] if m.t <= t1]
            self.states[key] = State(self.record, faults, member_sets, seats_lapsed)
        return self.states[key]

    def at(self, event):
        return self.state(event.t0, event.t1)

    def onset(self, event):
        return any(f.t0 <= event.t1 and event.t0 <= f.begun + ONSET for f in self.at(event).faults)

    def wrong_calendars(self):
        """Gives each step of the clocks that has moved the median of the members', and the seconds that this led by."""
        for f in (f for f in self.faults if f.clocks):
            for members in self.state(f.t0, f.t1).member_sets:
                if lead := statistics.median(f.clocks.get(node, 0) for node in members):
                    yield f, lead

    def leads(self, t0, t1):
        """The least and the most by which the cluster's calendar can have been ahead at any moment of that time."""
        steps = [(f, lead) for f, lead in self.steps if f.t0 <= t1 and t0 <= f.t1 + ONSET]
        # A node that is away counts with its last reading, which may be from before the step.
        is_settled = any(f.begun + ONSET <= t0 and t1 <= f.ending and self.at(f).faults == [f] for f, _ in steps)
        leads = [lead for _, lead in steps] + [0] * (not is_settled)
        return min(leads), max(leads)

    def may_lag(self, reply):
        """Whether it may be from an old snapshot, as its node answers without a lease. An error's mark is not read."""
        is_unsure = reply.no_lease or reply.status == 404 and not self.at(reply).calm
        return self.record.run.without_lease and is_unsure and not reply.floor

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
            event.tool or event.town or event.site or event.e,
            event.question,
            re.sub(r"[\d.]+", "", str(event.error or (event.errors or [why])[0]))[:60],
        )
        return (
            misses,
            str(alike),
            f"second {t - self.record.begin:.1f}{took} ({faults}) {why} {json.dumps(fields)[:480]}",
        )

    def note(self, title, event, why="", misses=1):
        self.notes[title].append(self.case(event, why, misses))

    def holds(self, id, ok, event, why="", cases=1, misses=1):
        """For a rule that no slow machine excuses."""
        self.judged[id] += cases
        if not ok:
            self.broken[id].append(self.case(event, why, misses))

    def has_lasted(self, id, ok, event):
        """Whether such events have done nothing but miss for a long time."""
        key = id, event.e, event.node, event.tool and (event.tool, event.name), event.client, event.register, event.town
        first, last = self.missing.pop(key, (event, event))
        if not ok:
            first = first if event.t0 - last.t1 < ONSET else event
            self.missing[key] = first, event
        return not ok and event.t0 - first.t0 > LASTING

    def timely(self, id, ok, event, why="", cases=1, misses=1, ample=False):
        """For a rule about time. `ample` says that loose timing leaves it seconds to spare, and so judges it too."""
        has_lasted = self.has_lasted(id, ok, event)
        if not ok and (self.timing == "none" or self.timing == "loose" and not ample and not has_lasted):
            self.note("misses of a time limit", event, f"{id} {why}", misses)
        elif not ok and self.timing == "strict" and id not in IN_SECONDS and self.stalled(event) and not has_lasted:
            self.note("misses while this machine stood still or had no idle core", event, f"{id} {why}", misses)
        else:
            self.holds(id, ok, event, why, cases, misses)
