"""The promises about overrides and closed roads."""
import bisect
import math

from judge import ONSET, Highest

PERIOD = 5


def all_were_down(judge, t0, t1):
    state = judge.state(t0, t1, after=0)
    return any(state.down >= set(members) for members in state.member_sets)


def may_have_ended(judge, change, look, made_after=None):
    """Whether the override can have had its time when the look's snapshot was made.

    Only clocks that step forward while every ingest node is down count against it, as that looks just like a longer
    outage. Unless `made_after` says so, the snapshot is taken to be as old as the look's age allows.
    """
    set_by = change.t1 if change.status == 200 else look.t1
    end = change.t0 + change.lasts - 1
    for step, lead in judge.steps:
        is_set_meanwhile = step.t0 <= set_by and change.t0 <= step.t1
        if lead < 0 and is_set_meanwhile and all_were_down(judge, step.ending, step.t1 + ONSET):
            end += lead
    if end < look.t1:
        return True
    if made_after is None:
        # A marked answer's age is only a lower bound.
        made_after = change.t0 if look.degraded and not judge.at(look).calm else look.t0 - look.age / 1000 - PERIOD
    return any(
        change.t0 <= step.begun + ONSET
        and step.t0 <= look.t1
        and made_after <= step.t1 + ONSET
        and end < min(step.t1 + ONSET, look.t1) + lead
        and all_were_down(judge, step.t0, step.begun + ONSET)
        for step, lead in judge.steps
    )


def uncounted_downtime(judge, change, look):
    """How long all ingest nodes were down since the change, if the clocks, which alone can tell that, have stepped."""
    if judge.leads(change.t0, look.t0) == (0, 0):
        return 0
    faults = [f for f in judge.faults if f.down and change.t0 <= f.t1 and f.t0 <= look.t0]
    return sum(f.t1 - f.t0 + PERIOD for f in faults if all_were_down(judge, f.t0, f.t1))


def overrides(judge):
    for register in sorted({c.register for c in judge.record.events["change"]}):
        changes = [c for c in judge.record.events["change"] if c.register == register]
        looks = [x for x in judge.record.of("register") if x.register == register and x.id and not judge.may_lag(x)]
        acked = [c for c in changes if c.status == 200]

        def source(x):
            """The latest change that the look can be showing. -1 is the street as it was at first."""
            fits = [
                c.step
                for c in changes
                if c.t0 < x.t1 and (c.value == x.value or x.value == "free" and may_have_ended(judge, c, x))
            ]
            return max(fits, default=-1 if x.value == "free" else None)

        steps, by_step = [source(x) for x in looks], {c.step: c for c in changes}
        sure = [(x.t1, step) for x, step in zip(looks, steps) if x.value not in ("free", "closed") and step is not None]
        listed = [
            (x.t1, x.listed[str(register)][0])
            for x in judge.record.of("list")
            if x.listed and x.listed.get(str(register), [0, 0])[1]
        ]
        shown, in_effect = (
            Highest([(t, step) for t, step in given if step in by_step and by_step[step].status == 200])
            for given in (sure, listed)
        )
        for x, step in zip(looks, steps):
            if step is None:
                judge.holds("O1", x.t1 > max(c.t0 for c in changes), x, "nobody set that")
                continue
            timed_out = step in by_step and by_step[step].status != 200
            judge.holds(
                "O8" if timed_out else "O1",
                step >= shown.before(x.t0),
                x,
                f"change {step} came back after {shown.before(x.t0)}",
            )
            judge.holds(
                "O7",
                step >= in_effect.before(x.t0) or timed_out,
                x,
                f"it shows change {step}, and {in_effect.before(x.t0)} was listed as in effect",
            )
            due = max((c for c in acked if c.t1 < x.t0 - 10), key=lambda c: c.step, default=None)
            if due and judge.at(x).calm:
                id = (
                    "O8"
                    if timed_out
                    else "O1"
                    if not judge.state(due.t0, x.t1).calm
                    else "O3"
                    if due.value == "closed"
                    else "O2"
                )
                judge.timely(
                    id,
                    step >= due.step,
                    x,
                    f"it shows change {step}, and {due.step} ({due.value}) was confirmed {x.t0 - due.t1:.1f} s before",
                )
            if (c := by_step.get(step)) and judge.at(x).calm:
                end = c.t1 + c.lasts + uncounted_downtime(judge, c, x)
                if x.value == "free" != c.value:
                    has_ended = may_have_ended(judge, c, x, made_after=x.t0 - 10)
                    judge.timely("O1", has_ended, x, "it has not returned, though the clocks are right", ample=True)
                if x.t0 > end + 10:
                    judge.timely("O6", x.value == "free", x, f"it ended {x.t0 - end:.1f} s before")
            if due and due.step == step and x.map != looks[0].map:
                judge.judged["O5"] += 1


def ledger(judge):
    """Overrides that are never changed, so that no later change can hide their loss."""
    lists, since = [x for x in judge.record.of("list") if x.status == 200], {}
    entries = [x for x in judge.record.of("entry") if x.entry and x.status == 200]
    for x in sorted(lists, key=lambda x: x.of):
        lost = sorted({entry for entry, id in since.items() if id < x.of} - set(x.kept))
        judge.holds("O1", not lost, x, f"the overrides {lost} were in effect, and are gone")
        since = dict.fromkeys(x.kept, x.of) | since
    for x in lists:
        if judge.at(x).calm:
            lacking = sorted({c.entry for c in entries if c.t1 < x.t0 - 10} - set(x.kept))
            judge.timely("O2", not lacking, x, f"the overrides {lacking} are not in effect")
    for x in judge.record.of("restored"):
        due = {c.entry for c in entries if c.t1 < x.t0}
        judge.holds("S16", due <= set(x.kept), x, f"the backup lacks the overrides {sorted(due - set(x.kept))}")
        if due:  # They set 30 km/h on a trip of 360 m.
            judge.holds("S16", x.times and abs(x.times[0] - 43_200) < 400, x, "the first answer lacks the overrides")
        judge.holds("S16", all(a.id < x.of for a in judge.answers if a.t1 < x.t0), x, "ids went back")


def listed(points):
    return {(x["side"], x.get("index", 0)): x for x in points or []}


def judge_site(judge, x, closed):
    is_shut_in, moved = closed and x.site != "detour", listed(x.moved)
    no_way = listed(x.unreachable) | listed(x.unplaced)
    if x.question == "way out":
        judge.holds("O10" if is_shut_in else "E2", (x.status == 404) == is_shut_in, x, "for a route from the village")
    elif x.question == "drivers":
        on_mainland, on_bridge, in_village = x.times
        judge.holds("O4", min(on_mainland, on_bridge) >= 0, x, "a driver who can get there has no time")
        if is_shut_in:
            is_told = in_village == -1 and no_way.get(("source", 2), {}).get("reason")
            judge.holds("O10", is_told, x, "the third driver is behind a closed bridge")
        else:
            judge.holds("E2", in_village >= 0, x)
    elif x.question == "pickups":
        place, entry = x.targetPositions[0], moved.get(("target", 0))
        judge.holds(
            "O4",
            x.times[0] >= 0 and bool(entry) == closed == (place.get("distanceM", 0) > 1),
            x,
            "for a pickup on the bridge",
        )
        if entry:
            judge.holds(
                "O4",
                all(entry.get(k) == place.get(k) for k in ("lon", "lat", "distanceM")),
                x,
                "it lists another place",
            )
        if closed and x.site in ("hamlet", "town"):
            is_told = ("target", 1) in moved or x.times[1] == -1 and ("target", 1) in no_way
            judge.holds("O10", is_told, x, "the second pickup is behind a closed bridge")
        elif not is_shut_in:
            judge.holds("O4", x.times[1] >= 0 and ("target", 1) not in moved, x, "the village can be reached")
    elif x.route_map != x.map and not x.is_carried_over:
        judge.holds("M5", x.problem == "other_map" and x.changeRoute, x)
    else:
        if x.is_carried_over:
            judge.holds("M5", x.route_map != x.map, x)
        judge.holds(
            "O4",
            x.problem == "closed" and x.changeRoute if closed else not x.problem,
            x,
            "its route crosses the bridge",
        )


def closures(judge):
    """The roads are known to be closed, or open, from when the list says so until the next change is sent."""
    spells = [(-math.inf, None)] + [(x.t, x.closed) for x in judge.record.events["closure"]] + [(math.inf, None)]

    def known(x):
        after = bisect.bisect(spells, x.t0, key=lambda spell: spell[0])
        return spells[after - 1][1] if x.t1 < spells[after][0] and not judge.may_lag(x) else None

    closed_in = {a.id: known(a) for a in judge.answers if not a.floor and known(a) is not None}
    for x in judge.record.of("site"):
        closed = closed_in.get(x.id) if known(x) is None else known(x)
        if closed is not None and (x.status == 200 or x.status == 404 and x.question == "way out"):
            judge_site(judge, x, closed)
    for x in judge.record.of("closing"):
        if x.status == 200 and judge.at(x).calm:
            judge.timely("O3", x.shows or x.t0 < x.confirmed + 10, x)
    for x in judge.record.of("recomputed", "network"):
        if closed_in.get(x.of) and x.entered is not None:
            judge.holds("O11", not x.entered, x, "a route or an allowed turn enters a closed road")
        # While the closure comes or goes, one profile's region can have it and another's not.
        if x.e == "network" and (x.of in closed_in or not x.closing):
            judge.holds("O4", not x.lost, x, "roads that no closure bars have left the network")
