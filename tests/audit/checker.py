"""Holds a record against every rule, and prints the verdict."""

import bisect
from collections import Counter
from dataclasses import dataclass

import answer_rules
import closure_rules
import front_rules
import override_rules
import probe_rules
import service_rules
import snap_rules
from record import NO_ROUTE
from rule import RULES
from timeline import RECOVERY_S, Timeline

# Importing a module enters its rules.
RULE_MODULES = (answer_rules, closure_rules, front_rules, override_rules, probe_rules, service_rules, snap_rules)


@dataclass
class Outcome:
    promise: str
    rule: str
    judged: int
    broken: list


def judge(record):
    timeline, outcomes = Timeline(record), []
    for promise, rule in sorted(RULES, key=lambda entry: entry[0]):
        cases = list(rule(record, timeline))
        outcomes.append(Outcome(promise, rule.__name__, len(cases), [case for case in cases if not case.holds]))
    return outcomes


def print_faults(record):
    """What each fault did to the clients, which shows that it struck."""
    sent = [call.sent for call in record.calls]
    print("SECOND  FOR  CALLS FAILED DEGRADED OLDEST s LOAD FAILED  FAULT")
    for fault in sorted(record.faults, key=lambda fault: fault.begin):
        end = fault.end + RECOVERY_S / 2
        calls = record.calls[bisect.bisect(sent, fault.begin) : bisect.bisect(sent, end)]
        oldest_s = max((call.age_s for call in calls if call.snapshot), default=0)
        load_failed = sum(window.failed for window in record.windows if fault.begin < window.end and window.begin < end)
        print(
            f"{fault.begin - sent[0]:6.0f} {fault.end - fault.begin:4.0f} {len(calls):6}",
            f"{sum(not call.ok for call in calls):6} {sum(call.degraded for call in calls):8} {oldest_s:8.1f}",
            f"{load_failed:11}  {fault.kind} {' '.join([*fault.nodes, *fault.left, *fault.joined])}",
        )


def recoveries(record):
    """Each fault, the seconds from its end to the next fault, and to the last trouble of each kind before that."""
    expected = ("ok", "unauthenticated", *NO_ROUTE)
    failed = [call for call in record.calls if call.code not in expected]
    lossy = [window for window in record.windows if window.failed]
    troubles = (
        [window.end for window in lossy if window.stream in service_rules.LOAD_STREAMS],
        [window.end for window in lossy if window.stream == "probes ack"],
        [call.sent for call in failed if call.method != "PushProbes"],
        [call.sent for call in failed if call.method == "PushProbes"],
        [call.sent for call in record.calls if call.degraded],
    )
    for fault in sorted(record.faults, key=lambda fault: fault.begin):
        until = min((other.begin for other in record.faults if other.begin > fault.end), default=record.calls[-1].sent)
        lasts = [max((at - fault.end for at in kind if fault.begin < at <= until), default=None) for kind in troubles]
        yield fault, until - fault.end, lasts


def print_recoveries(record):
    print("\nSeconds from a fault's end to the next fault, and to the last trouble before that:")
    print(*(f"{title:>8}" for title in ("NEXT", "LOAD", "SIMULATE", "CALL", "PUSH", "DEGRADED")), " FAULT")
    for fault, free_s, lasts in recoveries(record):
        figures = (f"{'-' if seconds is None else round(seconds, 1):>8}" for seconds in (free_s, *lasts))
        print(*figures, "", fault.kind, *fault.nodes[:4])


def print_totals(record):
    answers, load = record.answers(), Counter()
    for window in record.windows:
        load[window.stream] += window.count
    print(
        f"\n{record.calls[-1].received - record.calls[0].sent:.0f} s of calls:",
        dict(Counter(c.code for c in record.calls)),
    )
    print("Answers by map:", dict(Counter(call.reply["snapshot"].get("map") for call in answers)))
    exported = {export.snapshot for export in record.exports if export.digest}
    print(f"Snapshots: {len({call.snapshot for call in answers})} seen, {len(exported)} recomputed")
    print("Background load:", {stream: load[stream] for stream in (*service_rules.LOAD_STREAMS, "probes ack")})


def print_verdict(record, examples):
    """Returns whether every promise was put to the test, and kept."""
    outcomes, timeline = judge(record), Timeline(record)
    print_faults(record)
    print_recoveries(record)
    print_totals(record)
    print(f"\n{'PROMISE':12} {'JUDGED':>8} {'BROKEN':>7}  RULE")
    for outcome in outcomes:
        print(f"{outcome.promise:12} {outcome.judged:8} {len(outcome.broken):7}  {outcome.rule.replace('_', ' ')}")
        broken = sorted(outcome.broken, key=lambda case: case.instant)
        for case in broken[:: -(-len(broken) // max(examples, 1)) or 1][:examples]:
            second = case.instant - record.calls[0].sent
            print(f"    at {second:.1f} s, {timeline.describe(case.instant)}:", *case.evidence)
    broken = sorted({outcome.promise for outcome in outcomes if outcome.broken})
    untested = sorted(
        {outcome.promise for outcome in outcomes} - {outcome.promise for outcome in outcomes if outcome.judged}
    )
    print(f"\nBroken: {', '.join(broken) or 'none'}. Not put to the test: {', '.join(untested) or 'none'}.")
    return not broken and not untested
