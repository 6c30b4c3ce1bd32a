"""The promises that answers are exact, whole and in order. They hold whatever fails."""
from judge import Highest


def snapshots(judge):
    receipts = [x for x in judge.record.of("receipt") if x.covered and not x.not_in_service]
    given = [(a.t1, a.id) for a in judge.answers] + [(x.t1, x.covered) for x in receipts]
    newest, own, maps = Highest(given), {}, {}
    for x in receipts:
        if (state := judge.at(x)).calm and x.node not in state.down:
            judge.timely("N9", x.covered >= newest.before(x.t0), x, f"{newest.before(x.t0)} had been given out")
    pushes, batches = {p.mark: p for p in judge.record.of("push") if p.receipt}, {}
    for x in judge.record.of("receipt"):
        if x.covered and (push := pushes.get(x.mark)) and not push.lone:
            judge.holds("S2", x.covered > newest.before(push.t0), x, "that snapshot was in service before the push")
    for p in judge.record.of("push"):
        if p.receipt and not p.lone:
            judge.holds("S2", batches.setdefault(p.receipt, p) is p, p, "another batch had that receipt")
    for a in judge.answers:
        if a.front == "osrm":
            judge.holds("B1", a.version == str(a.id), a, f"its data_version is {a.version}")
        if a.front == "python":
            judge.holds("C2", a.next_floor >= a.id, a, f"it left its floor at {a.next_floor}")
        judge.holds("B1", a.map and a.header in (None, str(a.id)) and (a.header or a.front in ("grpc", "python")), a)
        judge.holds("N2", maps.setdefault(a.id, a.map) == a.map, a, "one id, two maps")
        judge.holds("N3", a.id < 2**53, a)
        if judge.may_lag(a):
            continue
        if a.floor:
            judge.holds("N4", a.id >= a.floor, a)
            if a.id < newest.before(a.t0):
                # Only a node that is out of touch may lag, and a slow machine can put it out of touch too.
                state = judge.at(a)
                if not state.struck_query and not state.down & set(state.query) and not state.seats_lapsed:
                    rule = judge.timely if a.no_lease or a.front == "python" else judge.holds
                    rule("N1", False, a, f"{newest.before(a.t0)} had been given out")
        else:
            judge.holds("N1", a.id >= newest.before(a.t0), a, f"{newest.before(a.t0)} had been given out")
        # A receipt's follower sends the receipt's snapshot as its floor, though it may have seen a newer one.
        if a.client and not (a.client.startswith("mark-") and a.floor and a.no_lease):
            judge.holds("B7", a.id >= own.get(a.client, 0), a, f"it had seen {own.get(a.client)}")
            own[a.client] = max(a.id, own.get(a.client, 0))
    for x in judge.record.of("report"):
        if x.name == "matching" and (x.tool == "library" or not judge.record.run.without_lease):
            judge.holds("B7", not x.went_back, x, cases=x.count)


def rounds_to(ms, osrm_ms):
    """OSRM's times are in tenths of a second."""
    return abs(ms - osrm_ms) <= 50 and (ms < 0) == (osrm_ms < 0)


def batches_and_trails(judge):
    for x in judge.record.of("batch"):
        judge.holds("G1", len(x.ids) == x.asked and set(x.ids) <= {x.of, None}, x)
    for x in judge.record.of("alike"):
        judge.holds({"batch": "G2", "hints": "G3", "place": "G7", "navigate": "G12"}[x.how], not x.differences, x)
    for x in judge.record.of("trail"):
        if x.how == "hint":
            judge.holds("G3", x.ms == x.twin, x)
        else:  # A trail smooths the last fix by up to a metre, which in a jam is worth over a second.
            is_there = x.segments[0] == x.segments[1] and x.apart_m <= 3
            judge.holds("G4", x.heeded and is_there and abs(x.ms - x.twin) <= max(1000, x.twin / 50), x)
    for x in judge.record.of("trace"):
        judge.holds("G5", abs(x.metres - x.driven) <= 0.02 * x.driven, x)


def exactness(judge):
    same, hashes = {}, {}
    for a in judge.answers:
        if a.e == "call":
            judge.holds("B9", a.cells and a.cells == a.asked, a)
        # The second map has lost a road between two metros.
        if a.cells and a.name != "random" and (a.name != "far" or a.map == judge.answers[0].map):
            judge.holds("E2", a.least >= 0, a)
        if a.e == "call" and a.name != "random" and a.cells and a.front != "osrm":
            for id, key in ("N2", (a.id, a.name, a.front)), ("N5", (a.id, a.name)):
                first = same.setdefault(key, a)
                if first is not a and (id == "N2" or first.front != a.front):
                    judge.holds(id, a.digest == first.digest, a, f"{first.node} gave other times")
    for a in judge.answers:
        if a.front == "osrm" and (first := same.get((a.id, a.name))):
            judge.holds("N5", rounds_to(first.first, a.first), a, f"{first.node} gave {first.first}")
    for x in judge.record.of("twin"):
        judge.holds("N5", len(x.native) == len(x.osrm) and all(map(rounds_to, x.native, x.osrm)), x)
    for x in judge.record.of("no-route"):
        judge.holds("E2", x.ms == -1, x, "a route was not found, and a matrix has a time")
    for x in judge.record.of("placed"):
        judge.holds("E6", not x.wrong, x, str(x.wrong[0][0] if x.wrong else ""), cases=x.points, misses=len(x.wrong))
    for x in judge.record.of("recomputed"):
        judge.holds("D1" if x.metric else "B2", x.got == x.true, x, cases=len(x.got))
        if x.walked:
            judge.holds("N6", x.walked == x.got and sum(x.got) == (x.total or 0), x)
            judge.holds("B9", abs(x.drawn - x.metres) <= 5 + x.metres / 200, x, "its line is not as long as it is")
        for row in range(len(x.got) // x.targets) if x.targets else []:
            if max(x.got[row * x.targets :][: x.targets]) < 0:
                is_listed = ["source", row] in x.listed or all(["target", i] in x.listed for i in range(x.targets))
                judge.holds("O10", is_listed, x, f"source {row} has no time, and is not listed")
    for x in judge.record.events["verified"]:
        judge.holds("B2", not x.different, x, cases=x.checked or 0)
        judge.holds("check", x.checked, x, "none of the library's answers was recomputed")
        if x.unchecked:
            judge.note("answers through the library whose snapshot was gone at the end", x, misses=x.unchecked)
    first_seen = {a.id: a.t1 for a in reversed(judge.answers)}
    for x in judge.record.of("export"):
        if x.hash:
            judge.holds("N2", hashes.setdefault((x.of, x.metric), x.hash) == x.hash, x, "two exports differ")
        short = any(f.kind == "full_disk" and first_seen.get(x.of, 0) - 10 < f.t1 and f.t0 < x.t1 for f in judge.faults)
        if (state := judge.at(x)).calm and x.node not in state.down and x.t1 < first_seen.get(x.of, 0) + 880:
            if short and not x.hash:
                judge.note("exports that failed after a disk was full", x)
            else:
                (judge.timely if "in time" in (x.error or "") else judge.holds)("B3", x.hash, x)
    for x in judge.record.events["explained"]:
        short = any(f.kind == "full_disk" and f.t0 - 10 < first_seen.get(x.of, 0) < f.t1 + 10 for f in judge.faults)
        if x.ms or not short:
            judge.holds("V1", x.ms, x, f"first answered at second {first_seen.get(x.of, 0) - judge.record.begin:.0f}")
        if x.ms and (first := same.get((x.of, "near"))):
            judge.holds("V2", x.ms == first.first, x, f"the answer was {first.first}")
