"""The promises that calls and commands succeed, each under its own conditions, and fail in the documented ways."""
import bisect
import collections
import math
import statistics

from judge import ONSET, QUERIES, RECOVERY, REPLIES
from rules.traffic import JAMMED

CODES = {404: "not_found", 429: "resource_exhausted", 503: "unavailable", 504: "deadline_exceeded"}
IN_EVERY_RUN = "A1 A8 B1 B2 B4 B5 B7 B9 B12 C2 E6 L5 L6 N1 N2 N5 O1 O4 O10 S2 S12 X1".split()
IN_SOME_RUNS = {
    "has_profiles": "D1 D2 D3 D4 D5 D11 H1 H2 H3 P1 P2".split(),
    "has_old_weeks": "D4 H1 H7 M2".split(),
    "gateways": "A12 S17".split(),
}


def waits_long(call):
    return (call.client or "").startswith(("plain", "floor", "pusher"))


def is_cut_off(judge, event):
    """Whether its node is a query node that has surely reached no other for two seconds."""
    if event.node[0] != "q" or judge.at(event).calm:
        return False
    sure = judge.during(event.t0 - 2, event.t1)
    links = (frozenset((event.node, other)) for other in judge.record.run.urls if other != event.node)
    return not any(f.dialling for f in sure.faults) and sure.cuts.issuperset(links)


def holds_whole_map(state):
    return not state.several and not state.drained


def errors(judge):
    for c in judge.record.of("push", *REPLIES):
        # A receipt that tells of a lost batch is judged with the batch.
        if c.status not in (0, 200) and (c.e, c.code) != ("receipt", "data_loss"):
            judge.holds("E1", c.code == CODES.get(c.status) or c.front == "osrm" and c.status in CODES, c)
        if c.status == 404 and c.name != "random" and c.question != "way out":
            judge.holds("E2", False, c)
        if c.status == 429 and c.front not in ("grpc", "python") and not c.in_batch:
            judge.holds("E3", c.retry_after, c)
        if c.e == "call" and waits_long(c) and (state := judge.at(c)).callable(c.node) and not state.loaded:
            judge.timely("E4", c.t1 - c.t0 < (10.5 if c.floor else 3.5), c)
            if not c.floor and is_cut_off(judge, c):
                if not judge.record.run.without_lease:
                    judge.timely("L14", c.t1 - c.t0 < 0.05, c)
                elif holds_whole_map(state) and not c.refuse:
                    judge.timely("L16", c.status == 200, c)
        if c.id and is_cut_off(judge, c):
            judge.holds("N10", c.no_lease, c)
        if c.counts and c.status == 200:
            judge.holds("S12", c.counts == [2, 1, [1]] and c.receipt, c)
        if c.sent and c.status == 200:
            judge.holds("S12", c.accepted == c.sent and c.receipt, c)
    for x in judge.record.of("stranger"):
        if x.status:
            judge.holds("X1", x.status == 401, x)


def left_drained(judge, call):
    """Whether its node was drained as its cut began, so that it holds no region, and cannot hear that it is to."""
    cuts = [f for f in judge.at(call).faults if any(call.node in link for link in f.cuts or [])]
    return any(f.t0 < cut.t0 < f.t1 for f in judge.faults if call.node in (f.drained or []) for cut in cuts)


def availability(judge):
    for c in judge.record.of(*REPLIES):
        state, ok = judge.at(c), c.status in (200, 404) or c.code == "data_loss"
        if c.refuse:  # It may rightly fail. L6 judges whether answers should have been degraded.
            continue
        if c.front == "python":
            if not state.loaded and len(state.struck_query) <= 1 and len(state.leased) >= len(state.query) - 1:
                judge.timely("C2", ok, c)
        elif state.calm and c.node not in state.down:
            judge.timely("L5" if c.node in state.query else "C1", ok, c, ample=waits_long(c))
        elif (
            c.e == "call"
            and c.node in (state.servable if c.floor else state.servable_without_floor)
            and not state.loaded
        ):
            most_lost = state.is_majority(state.lost & set(state.query), state.query)
            id = "L8" if most_lost else "L3" if state.majority else "L7"
            if not judge.onset(c):
                judge.timely(id, ok, c)
            elif not ok:
                judge.note(f"calls without a retry that failed in the first {ONSET} s of a fault", c)
        elif (
            c.e == "call"
            and c.floor
            and c.client.startswith("floor")
            and not state.several
            and state.callable(c.node)
            and not state.loaded
        ):
            if not state.drained and all(c.t1 < f.ending for f in state.faults) and not left_drained(judge, c):
                judge.timely("L9", ok, c)
        if (
            c.name == "matching"
            and c.node in state.query
            and not state.loaded
            and not state.struck_query
            and c.node not in state.down
            and ok
        ):
            judge.timely("B11", c.t1 - c.t0 < 0.3, c)

    for p in judge.record.of("push"):
        state, ok = judge.at(p), p.status == 200 or p.status == 429 and p.retry_after
        if state.calm and p.node not in state.down:
            judge.timely("L5", p.status == 200, p, ample=waits_long(p))
        elif state.callable(p.node) and state.reaches_majority(p.node) and not state.undated:
            if not judge.onset(p) or p.node[0] == "i" and waits_long(p):
                judge.timely("S7" if "full_disk" in state.kinds else "L1", ok, p)
            elif not ok:
                judge.note(f"pushes without a retry that failed in the first {ONSET} s of a fault", p)
        # A full disk may still have room for a batch, and a node that cannot call its peers may be called.
        if not (sure := judge.during(p.t0, p.t1)).calm and not any(f.dialling or f.running for f in sure.faults):
            if not any(
                sure.is_majority(sure.reached(n, members), members) for members in sure.member_sets for n in members
            ):
                judge.holds("S4", p.status != 200, p)


def clocks(judge):
    """Every other rule holds while clocks are wrong, and takes a wrong minority for calm."""
    for f in (f for f in judge.faults if f.clocks):
        # The nodes need a moment to hear of each other's clocks, and answers follow with the next snapshot.
        during = [x for x in judge.record.of("call", "push", "change") if f.begun + ONSET < x.t0 and x.t1 < f.ending]
        for x in (x for x in during if x.node not in judge.at(x).down and x.name in (None, "near", "matching")):
            if f.routine and judge.at(x).calm and not x.refuse and (x.id or waits_long(x)):
                judge.timely("A7", x.status == 200 and not x.degraded, x, "most clocks are right", ample=True)
            # A node that is away counts with its last reading, so other faults may leave a majority that agrees.
            elif f.undated and judge.at(x).faults == [f]:
                if x.e == "push" or x.e == "change" and x.value != "free":
                    judge.timely("A7", x.status != 200, x, "no two clocks agree", ample=True)
                elif x.id and x.t0 > f.begun + 3 * ONSET:
                    judge.timely("A7", x.degraded, x, "no two clocks agree", ample=True)


def anchors(judge):
    """The only ingest nodes that run are one whose volume was restored, and those that had missed the same writes."""
    for f in (f for f in judge.faults if f.kind in ("restored_volume", "restored_unseen")):
        for p in judge.record.of("push"):
            if f.begun < p.t0 and p.t1 < f.ending and judge.at(p).faults == [f]:
                if all(node in (f.down or []) for members in judge.at(p).member_sets for node in members):
                    judge.holds("S18", p.status != 200, p, "the restored node has voted")


def tools(judge):
    for x in judge.record.of("report"):
        state = judge.at(x)
        failed = x.failed - sum(
            int(text.split()[0]) for text in x.errors or [] if "not_found" in text and text.split()[0].isdigit()
        )

        def none_failed(id):
            is_ample = x.tool in ("library", "simulate") and (state.calm or id in ("L4", "Z1"))
            judge.timely(id, not failed, x, cases=x.count, misses=failed, ample=is_ample)

        # Only the library sends floors.
        leased = state.leased if x.tool == "library" else state.sure
        whole = (
            not state.loaded
            and leased >= set(state.query)
            and not (state.down & set(state.query))
            and all(map(state.callable, state.query))
        )
        one_lost = (
            not state.loaded
            and len(state.struck_query | (state.down & set(state.query))) <= 1
            and len(leased) >= len(state.query) - 1
        )
        one_failed = not state.loaded and len(state.struck_query) <= 1 and state.servable & set(state.query)
        if x.name == "probes ack":
            if state.calm:
                none_failed("R1" if "restart" in state.kinds else "L5")
            elif not state.loaded and state.reaches_majority("clients") and "silence" not in state.kinds:
                if not state.undated:
                    none_failed("L2")
        elif x.name not in ("matching", "travel time", "route"):
            continue
        elif state.calm and (x.tool in ("library", "balanced") or not state.down & set(state.query)):
            kind = next((k for k in ("restart", "drain", "switch", "rollback") if k in state.kinds), None)
            none_failed({"restart": "R1", "drain": "R3", "switch": "M1", "rollback": "M1", None: "L5"}[kind])
            if x.tool == "library" and not kind:
                none_failed("B14")
        elif x.tool in ("library", "balanced") and x.name == "matching" and state.in_one_zone:
            none_failed("Z1")
        elif x.tool == "library" and x.name == "matching" and (one_lost or one_failed):
            none_failed("L4")
        elif x.tool == "library" and (
            whole or one_lost or not state.loaded and state.servable & set(state.query) and not judge.onset(x)
        ):
            none_failed("L3")
        elif x.tool == "balanced" and one_lost and x.name == "matching":
            none_failed("R5")
        elif x.tool in ("http", "grpc") and x.name == "matching" and whole and not state.struck_query:
            none_failed("B11")


def operations(judge):
    for x in judge.record.of("command"):
        state = judge.at(x)
        id = {"drain": "R3", "undrain": "R3", "members": "S8", "init": "S9", "backup": "S16"}.get(x.name, "M3")
        # A command that fails is run again, and gets the code -1 if it never succeeds.
        if x.code == 0 or state.calm or x.code == -1:
            (judge.holds if x.code == -1 or x.name == "init" else judge.timely)(id, x.code == 0, x)
        else:
            judge.note("commands that failed during a fault, and were run again", x)
        if x.map and x.code == 0:
            later = [y.t0 for y in judge.record.of("command") if y.map and y.t0 > x.t0]
            for a in judge.answers[bisect.bisect(judge.answers, x.t1, key=lambda a: a.t0) :][:3000]:
                if a.t1 < min(later, default=math.inf) and not a.floor:
                    judge.holds("M2", a.map == x.map, a, f"{x.name} had returned {a.t0 - x.t1:.1f} s before")
    for x in judge.record.of("replaced"):
        judge.holds("L15", x.served, x, "they never served a fresh snapshot")
        judge.timely("L15", x.t1 - x.t0 <= 90, x, ample=True)
    for x in judge.record.of("recovered"):
        judge.holds("L12", x.status == 200, x, "it never worked again")
    for x in judge.record.events["died"]:
        judge.holds("L12", False, x, "it ended by itself")
    for x in judge.record.of("ready"):
        state = judge.state(x.t0, x.t1, after=50 if x.node[0] == "q" else RECOVERY)
        if state.calm and x.node not in state.down:
            judge.timely("L12", x.status == 200, x)
        if x.status and is_cut_off(judge, x):
            if not judge.record.run.without_lease:
                judge.holds("N7", x.status != 200, x)
            elif holds_whole_map(state) and x.node not in state.down:
                judge.holds("L16", x.status == 200, x)
    for x in judge.record.events["stopped"]:
        judge.holds("R2", x.code == 0, x)
        judge.timely("R2", x.t1 - x.t0 < 81, x)
    for x in judge.record.events["log"]:
        judge.holds("X4", not any("planted-driver" in line for line in x.lines), x)
        judge.holds("L12", all("planted-driver" in line for line in x.lines), x, "it reported a bug")


def share_answered(calls):
    """Each second weighs the same, as clients that retry pile up in an outage, and would outweigh the rest of a run."""
    by_second = collections.defaultdict(list)
    for x in calls:
        by_second[int(x.t0)].append(x.status == 200)
    return statistics.fmean(map(statistics.fmean, by_second.values())) if calls else 0


def meaningful(judge):
    """The checks on the check: a run in which nothing happened would pass all the other rules."""
    record, whole = judge.record, judge.record.events["begin"][0]
    for x in record.events["recorder-error"]:
        judge.holds("check", False, x, "the recorder itself failed")
    replies = [x for x in record.of("ready") if x.status]
    for f in (f for f in judge.faults if not f.routine):
        heard = {x.node for x in replies if x.node in (f.down or []) and f.begun + 1 < x.t0 and x.t1 < f.ending}
        judge.holds("check", f.running or not heard, f, f"{heard} went on replying")
        if f.dropped is not None and not f.dialling and f.ending > f.begun + 5 and len(judge.at(f).faults) == 1:
            judge.holds("check", f.dropped, f, "it dropped no packet")
    world = record.run.world or {}
    is_asked = {"sight": "yard" in world, "survey": "gateways" in world, "journey": record.run.trips}
    is_asked["dispatched"] = record.run.dispatch
    is_asked["borrowed"] = record.run.trips and world.get("has_profiles")
    is_asked["foreseen"] = world.get("has_profiles")
    for kind in [kind for kind in (*QUERIES, "push") if is_asked.get(kind, True)]:
        share = share_answered(record.events[kind])
        judge.holds("check", share > 1 / 3, whole, f"only {share:.0%} of the kind {kind} succeeded")
    before = [x.ms >= JAMMED for x in judge.answers if x.before]
    judge.holds(
        "check", sum(before) <= len(before) / 10, whole, f"{sum(before)} streets were jammed before their batch"
    )
    expected = IN_EVERY_RUN + [id for feature, ids in IN_SOME_RUNS.items() if world.get(feature) for id in ids]
    expected += "G7 G8 G9 G10 G11 G12".split() * bool(record.run.dispatch)
    for id in expected + ["G6", "O14"] * bool(record.run.trips) + ["P3"] * bool(is_asked["borrowed"]):
        judge.holds("check", judge.judged[id], whole, f"{id} was never put to the test")
