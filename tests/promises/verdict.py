"""Holds a record against every rule, and prints the verdict. It reads only the record, so it can be run again."""

import collections
import re
from pathlib import Path

from judge import RECOVERY, Judge
from rules import answers, dispatch, metrics, named, overrides, service, traffic, trips

RULES = [answers.snapshots, answers.exactness, answers.batches_and_trails]
RULES += [traffic.ages, traffic.longer_period, traffic.feeds, traffic.standstills, traffic.marked_batches]
RULES += [traffic.gateways, traffic.borrowed_jams, traffic.foreseen_jams, trips.journeys, trips.closures_by_metric]
RULES += [dispatch.rows, dispatch.followed_drivers, dispatch.tours, dispatch.fresh_routes]
RULES += [overrides.overrides, overrides.ledger, overrides.closures]
RULES += [metrics.choices, metrics.facts, metrics.old_weeks]
RULES += [named.shares, named.tokens]
RULES += [service.errors, service.availability, service.clocks, service.anchors]
RULES += [service.tools, service.operations, service.meaningful]
PROMISES = dict(
    re.findall(r"^\| ([A-Z]\d+|check) \| (.*?) \|", Path(__file__).with_name("promises.md").read_text(), re.M)
)


def check(record):
    judge = Judge(record)
    for rule in RULES:
        rule(judge)
    return judge


def print_faults(judge):
    """What each fault did to the clients that keep to a node, to the library's load and to pushes."""
    calls, reports = judge.record.of("call", "push"), judge.record.of("report")
    troubles = {
        "failed": [x for x in calls if x.status not in (200, 404) and x.node not in judge.state(x.t0, x.t1, 0).down],
        "degraded": [x for x in calls if x.degraded and x.name != "random"],
        "library": [x for x in reports if x.failed and x.tool == "library" and x.name == "matching"],
    }
    print("Seconds from each fault's end to the last trouble of each kind, before the next fault:")
    print("second    for", *(f"{title:>8}" for title in troubles))
    faults = sorted((f for f in judge.faults if not f.routine or f.clocks), key=lambda f: f.t0)
    for f in faults:
        until = min((other.t0 for other in faults if other.t0 > f.t1), default=f.t1 + 10 * RECOVERY)
        lasts = [
            max((round(x.t0 - f.t1, 1) for x in kind if f.t0 < x.t1 < until), default="-") for kind in troubles.values()
        ]
        print(
            f"{f.t0 - judge.record.begin:6.0f} {f.t1 - f.t0:6.0f}",
            *(f"{s:>8}" for s in lasts),
            "",
            f.kind,
            *f.down or [],
        )


def report(judge, examples):
    """Prints the verdict, and gives the ids of the promises that broke."""
    print_faults(judge)
    print(f'{"id":5} {"judged":>9} {"broken":>7}')
    for id, text in PROMISES.items():
        if judge.judged[id]:
            print(f"{id:5} {judge.judged[id]:9.0f} {sum(case[0] for case in judge.broken[id]):7.0f}  {text[:100]}")
    print("Not judged in this run:", " ".join(id for id in PROMISES if not judge.judged[id] and id != "check"))
    broken = sorted(id for id in judge.broken if judge.broken[id])
    for title, cases in [(f"BROKEN {id}", judge.broken[id]) for id in broken] + [
        (f"Note: {k}", v) for k, v in judge.notes.items()
    ]:
        groups = collections.defaultdict(list)
        for case in cases:
            groups[case[1]].append(case)
        sized = sorted(((sum(case[0] for case in group), group[0][2]) for group in groups.values()), reverse=True)
        print(f"\n{title}: {sum(n for n, _ in sized):.0f}, of {len(sized)} kinds")
        for n, first in sized[:examples]:
            print(f"  {n:5.0f} from {first}")
    print(f'\nBroken: {" ".join(broken)}' if broken else "\nNo promise broke.")
    return set(broken)
