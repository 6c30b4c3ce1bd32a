"""Sends the small calls that threads make at the same time as one Batch."""

import copy
import os
import threading
import time
from dataclasses import dataclass, field

from .calls import Query
from .messages import Message, decode_reply, outcome_of, pb
from .sizes import MAX_WORK
from .transport import LOCK, MAX_TIMEOUT_S, RETRIED_CODES, KestrelError, Transport

# A call leaves at once while fewer requests of its urgency are under way.
MAX_UNDER_WAY = 3
# Otherwise it waits until one of those ends, but no longer than this, and takes along the calls that come meanwhile.
MAX_WAIT_S = 0.001
# After a node has turned down a batch. By then it may have been upgraded.
SINGLE_CALLS_S = 10.0

# None means that the call must go alone.
Outcome = Message | KestrelError | None


@dataclass
class _Group:
    queries: list[Query]
    work: int
    deadline: float
    may_leave: threading.Event = field(default_factory=threading.Event)
    has_ended: threading.Event = field(default_factory=threading.Event)
    outcomes: dict[int, Outcome] = field(default_factory=dict)

    def takes(self, query: Query, deadline: float) -> bool:
        """A batch goes to the next node by its first call's deadline, so the others' must be much the same."""
        is_as_urgent = abs(deadline - self.deadline) <= (deadline - time.monotonic()) / 10
        has_same_floor = query.request.min_snapshot == self.queries[0].request.min_snapshot
        return self.work + query.work <= MAX_WORK and is_as_urgent and has_same_floor


@dataclass
class _Lane:
    """The calls of one urgency."""

    under_way: int = 0
    waiting: _Group | None = None

    def let_go(self) -> None:
        if self.waiting:
            self.waiting.may_leave.set()
            self.waiting = None


class Gatherer:
    """A call gets what it would get alone. Safe to share between threads, and to inherit through a fork."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        # By process, and by whether they are for matching calls.
        self._lanes: dict[tuple[int, bool], _Lane] = {}
        self._single_until = 0.0

    def call(self, query: Query, timeout: float) -> Message:
        now = time.monotonic()
        deadline = now + min(timeout, MAX_TIMEOUT_S)
        # A node sends a tour back to be asked alone, and one of 0.10.0 takes no Navigate in a batch.
        goes_alone = query.is_bulk or query.has_dwells or query.method == "Navigate"
        if goes_alone or not 0 < query.work <= MAX_WORK // 2 or now < self._single_until:
            return self._call_alone(query, timeout)
        with LOCK:
            lane = self._lanes.setdefault((os.getpid(), query.is_matching), _Lane())
            group, place = self._join(lane, query, deadline)
        try:
            if group is None:
                return self._call_alone(query, timeout)
            if place == 0:
                self._lead(lane, group, deadline)
            outcome = group.outcomes.get(place) if group.has_ended.wait(deadline - time.monotonic()) else None
            if isinstance(outcome, KestrelError):
                raise outcome
            return self._call_alone(query, deadline - time.monotonic()) if outcome is None else outcome
        finally:
            if place == 0:
                with LOCK:
                    lane.under_way -= 1
                    lane.let_go()

    @staticmethod
    def _join(lane: _Lane, query: Query, deadline: float) -> tuple[_Group | None, int]:
        """The call's group, if any, and its place there. The first of a group sends it."""
        if lane.waiting and lane.waiting.takes(query, deadline):
            lane.waiting.queries.append(query)
            lane.waiting.work += query.work
            return lane.waiting, len(lane.waiting.queries) - 1
        lane.let_go()
        lane.under_way += 1
        if lane.under_way > MAX_UNDER_WAY:
            lane.waiting = _Group([query], query.work, deadline)
        return lane.waiting, 0

    def _lead(self, lane: _Lane, group: _Group, deadline: float) -> None:
        try:
            group.may_leave.wait(MAX_WAIT_S)
            with LOCK:
                if lane.waiting is group:
                    lane.let_go()
            if len(group.queries) > 1:
                group.outcomes = dict(enumerate(self._call_together(group.queries, deadline - time.monotonic())))
        finally:
            group.has_ended.set()

    def _call_alone(self, query: Query, timeout: float) -> Message:
        return decode_reply(
            query.method, self._transport.call(query.method, query.request.SerializeToString(), timeout)
        )

    def _call_together(self, queries: list[Query], timeout: float) -> list[Outcome]:
        try:
            body = self._transport.call("Batch", batch_of(queries).SerializeToString(), timeout, is_gathered=True)
            outcomes = [outcome_of(result) for result in decode_reply("Batch", body).results]
        except KestrelError as failure:
            if failure.code in ("unavailable", "resource_exhausted"):
                return [copy.copy(failure) for _ in queries]
            # After a time-out, the later calls have a little time left.
            if failure.code != "deadline_exceeded":
                self._single_until = time.monotonic() + SINGLE_CALLS_S
            return []
        return [None if isinstance(one, KestrelError) and one.code in RETRIED_CODES else one for one in outcomes]


def batch_of(queries: list[Query]) -> Message:
    return pb.BatchRequest(calls=[{query.method.lower(): query.request} for query in queries])
