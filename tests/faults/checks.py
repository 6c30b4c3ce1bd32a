"""Each promise of docs/promises.md as a test of a history. A check yields what it finds wrong."""

import math
import statistics
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from typing import Any, Callable, Iterable, Iterator, TypeVar

from history import NO_FLOOR, QUERIES, Event, History, role_of

Key = TypeVar("Key")
Findings = Iterator[str]

FRESH_WITHIN_S = 120
MATCHING_WITHIN_S = 0.3
# How long a fault may go on costing something after it has ended.
SETTLE_S = 20
WINDOW_S = 15
# In each of a batch's regions. About one street in 50 is slow already, from a jam that was planted nearby.
STREETS_PLANTED = 3
STREETS_NEEDED = 2
# Recorders' clocks start a little apart, and different machines' tick a little apart.
CLOCK_SLACK_S = 0.1
# The matcher may hold a fix back this long, to see where the car goes next.
MATCHING_LAG_S = 3


@dataclass
class Conditions:
    degraded_after_s: float = 600
    # Whether the machines are idle enough to hold the cluster to its 300 ms.
    timed: bool = False


@dataclass
class Batch:
    """A planted batch, and what became of it."""

    push: Event
    covered: Event | None
    looks: list[Event]

    @property
    def acknowledged(self) -> bool:
        return self.push.ok and self.push.answered == self.push.asked

    @property
    def shown(self) -> Event | None:
        """The answer by which each of its regions had shown it. They may do so under different snapshots."""
        regions: set[int] = set()
        for look in self.looks:
            regions |= {region for region, slow in enumerate(look.slow) if slow >= STREETS_NEEDED}
            if len(regions) == len(look.slow):
                return look
        return None

    @property
    def verdict(self) -> Event | None:
        """The first answer that must show it."""
        return next((look for look in self.looks if self.covered and look.snapshot >= self.covered.snapshot), None)


def grouped(events: Iterable[Event], key: Callable[[Event], Key]) -> dict[Key, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


def between(events: list[Event], start: float, end: float) -> list[Event]:
    """Of events in the order of sending."""
    return events[bisect_left(events, start, key=lambda e: e.sent) : bisect_left(events, end, key=lambda e: e.sent)]


def describe(event: Event) -> str:
    return f"{event.kind} by {event.client}" + (f" on {event.node}" if event.node else "")


class Checker:
    def __init__(self, history: History, conditions: Conditions) -> None:
        self.history = history
        self.conditions = conditions
        self.when = history.when

    def checks(self) -> dict[str, Callable[[], Findings]]:
        checks = [self.exact, self.one_meaning, self.durable, self.fresh, self.monotonic, self.honest, self.whole]
        checks += [self.live, self.recovers, self.meaningful, self.seamless]
        return {check.__name__: check for check in checks}

    @cached_property
    def batches(self) -> list[Batch]:
        covered = grouped((event for event in self.history.of("receipt") if event.snapshot), lambda e: e.batch)
        looks = grouped((event for event in self.history.of("look") if event.ok), lambda e: e.batch)
        return [
            Batch(push, next(iter(covered[push.batch]), None), looks[push.batch]) for push in self.history.of("push")
        ]

    @cached_property
    def first_seen(self) -> dict[int, float]:
        """For each snapshot, a time by which it had been published."""
        naming = grouped(self.history.answers() + self.history.of("receipt"), lambda e: e.snapshot)
        return {snapshot: min(e.received for e in events) for snapshot, events in naming.items() if snapshot}

    def windows(self) -> Iterator[tuple[float, float]]:
        for start in range(int(self.history.start) + 1, int(self.history.end) - WINDOW_S, WINDOW_S // 3):
            yield start, start + WINDOW_S

    def is_calm(self, start: float, end: float) -> bool:
        return not self.history.faults_in(start - SETTLE_S, end)

    def lost_one_replica_at_most(self, start: float, end: float) -> bool:
        overloaded = any(fault.kind == "overload" for fault in self.history.faults_in(start - SETTLE_S, end))
        lost = [name for name in self.history.impaired_in(start - SETTLE_S, end) if role_of(name) == "query"]
        return len(lost) <= 1 and not overloaded

    def exact(self) -> Findings:
        for event in self.history.of("exact"):
            if event.error:
                yield f"an answer under snapshot {event.snapshot}: {event.message}"

    def one_meaning(self) -> Findings:
        replies = (event for event in self.history.of("export", "fixed") if event.ok)
        for (snapshot, subject), events in grouped(replies, lambda e: (e.snapshot, e.subject)).items():
            if other := next((event for event in events if event.digest != events[0].digest), None):
                yield (
                    f"snapshot {snapshot}, question {subject}: {describe(events[0])} differs from "
                    f"{describe(other)} {self.when(other.sent)}"
                )
        acknowledged = (batch.push for batch in self.batches if batch.acknowledged)
        for receipt, pushes in grouped(acknowledged, lambda e: e.subject).items():
            if len(pushes) > 1:
                yield f"receipt {receipt} was given to batches {[push.batch for push in pushes]}"

    def durable(self) -> Findings:
        for batch in self.batches:
            name = f"batch {batch.push.batch}, acknowledged {self.when(batch.push.received)},"
            if batch.acknowledged and not batch.covered:
                yield f"{name} was never covered"
            elif batch.verdict and not batch.shown:
                # Later than that, other cars may have got through and ended the jam.
                if self.history.time_with_majority(batch.push.sent, batch.verdict.received) <= FRESH_WITHIN_S:
                    yield f"{name} is said to be in snapshot {batch.verdict.snapshot}, but never showed in answers"

    def fresh(self) -> Findings:
        for batch in self.batches:
            for outcome, event in (("was covered", batch.covered), ("showed", batch.shown)):
                if not batch.acknowledged or not event:
                    continue
                waited = self.history.time_with_majority(batch.push.received, event.received)
                if waited > FRESH_WITHIN_S:
                    yield f"batch {batch.push.batch} {outcome} only after {waited:.0f} s, {self.when(event.received)}"

    def monotonic(self) -> Findings:
        """A call with no floor is held to what any client had been told before, and others to what their own had."""
        named = self.history.answers() + [event for event in self.history.of("receipt") if not event.notInService]
        for client, answers in grouped(self.history.answers(), lambda e: e.client).items():
            told = sorted(
                (event.received + CLOCK_SLACK_S * (event.client != client), event.snapshot)
                for event in (named if client == NO_FLOOR else answers)
            )
            floors = list(accumulate((snapshot for _, snapshot in told), max, initial=0))
            for answer in answers:
                floor = floors[bisect_left(told, (answer.sent, 0))]
                if answer.snapshot < floor:
                    yield f"{describe(answer)} {self.when(answer.sent)} got snapshot {answer.snapshot} after {floor}"

    def honest(self) -> Findings:
        for answer in self.history.answers():
            lie = self.lie_about_age(answer, answer.sent - self.first_seen.get(answer.snapshot, answer.sent))
            if lie:
                yield f"{describe(answer)} {self.when(answer.sent)} {lie}"
        for batch in self.batches:
            if not batch.acknowledged or not (shown := batch.shown):
                continue
            for look in batch.looks:
                lacked_s = look.sent - batch.push.received - MATCHING_LAG_S
                if look.snapshot < shown.snapshot and (lie := self.lie_about_age(look, lacked_s)):
                    yield f"an answer without batch {look.batch} {self.when(look.sent)} {lie}"

    def lie_about_age(self, answer: Event, least_age_s: float) -> str:
        if answer.degraded:
            if answer.refuseDegraded:
                return "was degraded, though it asked to be refused"
            return "" if answer.degradedReason else "was degraded with no reason"
        if max(answer.ageS, least_age_s) - CLOCK_SLACK_S > self.conditions.degraded_after_s:
            return f"was not degraded at an age of {max(answer.ageS, least_age_s):.1f} s or more"
        if answer.ageS < least_age_s - CLOCK_SLACK_S:
            return f"claimed an age of {answer.ageS:.1f} s, but it was {least_age_s:.1f} s or more"
        return ""

    def whole(self) -> Findings:
        for answer in self.history.answers():
            if answer.answered != answer.asked or not answer.snapshot:
                yield (
                    f"{describe(answer)} {self.when(answer.sent)} got {answer.answered} of {answer.asked} results, "
                    f"under snapshot {answer.snapshot}"
                )
        for batch in self.batches:
            if batch.push.ok and not batch.acknowledged:
                yield f"good probes were rejected {self.when(batch.push.sent)}: {batch.push.message}"
            halves = [look.received for look in batch.looks if STREETS_PLANTED in look.slow]
            is_lasting = halves and halves[-1] - halves[0] > SETTLE_S and self.is_calm(halves[-1], halves[-1])
            if is_lasting and not batch.shown:
                yield f"batch {batch.push.batch}, sent {self.when(batch.push.sent)}, showed in only one of its regions"

    def live(self) -> Findings:
        pushes, matching = self.history.of("push"), self.history.of("matching")
        for start, end in self.windows():
            if self.history.has_majority(start - SETTLE_S, end):
                if not any(push.ok for push in between(pushes, start, end)):
                    yield f"with a majority up, no push was acknowledged for {WINDOW_S} s {self.when(start)}"
            if self.lost_one_replica_at_most(start, end) and not any(e.ok for e in between(matching, start, end)):
                yield f"no matching call was answered for {WINDOW_S} s {self.when(start)}"
        for node, silences in grouped(self.history.of("watch"), lambda e: e.node).items():
            unexplained = [e for e in silences if node not in self.history.impaired_in(e.sent - SETTLE_S, e.received)]
            for first, tenth in zip(unexplained, unexplained[9:]):
                if tenth.sent - first.sent < WINDOW_S:
                    yield f"{node} fell silent with no fault of its own {self.when(first.sent)}: {first.message}"
                    break

    def recovers(self) -> Findings:
        calls = {kind: self.history.of(kind) for kind in (*QUERIES, "push")}
        for start, end in self.windows():
            if not self.is_calm(start, end):
                continue
            for kind, events in calls.items():
                sent = between(events, start, end)
                bad = [event for event in sent if not event.ok or event.degraded]
                if bad:
                    why = bad[0].message or bad[0].degradedReason
                    yield f"with no fault, {len(bad)} of {len(sent)} {kind} calls went wrong {self.when(start)}: {why}"
            timings = [timing for _, timing in self.load_timings(start, end)]
            failed, count = (sum(timing[field] for timing in timings) for field in ("failed", "count"))
            if failed or not count:
                yield f"with no fault, {failed} of the load's {count} calls failed {self.when(start)}"

    def seamless(self) -> Findings:
        limit_s = MATCHING_WITHIN_S if self.conditions.timed else math.inf
        for call in self.history.of("matching"):
            took = call.received - call.sent
            if (call.error or took > limit_s) and self.lost_one_replica_at_most(call.sent, call.received):
                yield f"a matching call {self.when(call.sent)} took {1000 * took:.0f} ms: {call.message}"
        for time, timing in self.load_timings(self.history.start, self.history.end):
            is_bad = timing["failed"] or timing.get("maxMs", 0) > 1000 * limit_s
            if timing["name"] == "matching" and is_bad and self.lost_one_replica_at_most(time - 1, time):
                yield f"the load's matching calls {self.when(time)}: {timing}"

    def load_timings(self, start: float, end: float) -> Iterator[tuple[float, Any]]:
        for report in self.history.load:
            if start <= (time := int(report["unixMs"]) / 1000) < end:
                yield from ((time, timing) for timing in report["timings"] if timing["name"] != "own lateness")

    def meaningful(self) -> Findings:
        """The checks on the checks: a run in which nothing happened would pass all the others."""
        silences = grouped(self.history.of("watch"), lambda e: e.node)
        for fault in self.history.faults:
            heard = [name for name in fault.impaired if not between(silences[name], fault.start - 1, fault.end)]
            if not fault.evidence and (heard or not fault.impaired):
                yield f"nothing shows that the {fault.kind} {self.when(fault.start)} fired on {heard}"
        for kind in (*QUERIES, "push", "exact"):
            calls = self.history.of(kind)
            if (good := sum(call.ok for call in calls)) <= len(calls) / (4 if kind == "fixed" else 2):
                yield f"only {good} of {len(calls)} {kind} calls succeeded"
        shown = [look for batch in self.batches if (look := batch.shown)]
        if (controls := sum(look.slowControls for look in shown)) > len(shown) / 10 or not shown:
            yield f"{len(shown)} batches showed, and {controls} of their control roads were slow too"

    def figures(self) -> Iterator[str]:
        """What the verdict rests on."""
        history = self.history
        yield f"{history.end - history.start:.0f} s, {len(history.faults)} faults, {len(self.first_seen)} snapshots"
        for kind in (*QUERIES, "push", "export", "exact"):
            calls = history.of(kind)
            yield f"{kind}: {sum(call.ok for call in calls)} of {len(calls)} succeeded"
        yield f"degraded answers: {sum(answer.degraded for answer in history.answers())}"
        acknowledged = [batch for batch in self.batches if batch.acknowledged]
        if waits := [look.received - batch.push.received for batch in acknowledged if (look := batch.shown)]:
            yield (
                f"{len(waits)} of {len(acknowledged)} acknowledged batches showed in answers: "
                f"median {statistics.median(waits):.1f} s, longest {max(waits):.1f} s"
            )
        held = [e for e in history.of("matching") if self.lost_one_replica_at_most(e.sent, e.received)]
        slowest_ms = 1000 * max((call.received - call.sent for call in held), default=0)
        yield f"{len(held)} matching calls with at most one query node lost: slowest {slowest_ms:.0f} ms"
        yield f"windows with no fault: {sum(self.is_calm(*window) for window in self.windows())}"
