"""The promises that calls succeed, each under its own conditions."""

from closure_rules import cut_off_calls
from rule import case, rule
from timeline import PLANNED, RECOVERY_S

MATCHING_MS = 300
REPLICAS = 3
LIVE_WINDOW_S = 10
LOAD_STREAMS = ("matching", "travel time", "route")
# `simulate` reports a batch that missed its snapshot up to two minutes later, which is the promise of freshness.
MISSED_SNAPSHOT_S = 120


@rule("live")
def pushes_are_taken_while_a_majority_is_up(record, timeline):
    for call in record.calls:
        span = call.sent, call.received
        if call.method == "PushProbes" and record.setup.nodes[call.node]["role"] == "ingest":
            if timeline.has_majority(*span) and call.node not in timeline.away(*span):
                is_told_to_wait = call.code == "resource_exhausted" and call.reply.get("retryAfter")
                yield case(call.ok or is_told_to_wait, call.sent, call)


@rule("live")
def queries_are_answered_while_a_replica_is_up(record, timeline):
    """Some node must answer each trip in every ten seconds in which it was put to three nodes that were up."""
    cut_off = cut_off_calls(record)
    for trip, calls in record.grouped("trip").items():
        windows = {}
        for call in calls:
            windows.setdefault(call.sent // LIVE_WINDOW_S * LIVE_WINDOW_S, []).append(call)
        for begin, tries in windows.items():
            span = begin, begin + LIVE_WINDOW_S
            asked = {call.node for call in tries if not call.request["refuseDegraded"]} - timeline.away(*span)
            if len(timeline.struck(*span, "query")) < REPLICAS and len(asked) >= REPLICAS:
                yield case(
                    any(call.ok or call.id in cut_off for call in tries),
                    begin,
                    "trip",
                    trip,
                    "got nothing but such as",
                    tries[-1],
                )


@rule("seamless")
def matching_calls_survive_the_loss_of_a_query_node(record, timeline):
    for window in record.windows:
        if window.stream == "matching" and len(timeline.failed(window.begin, window.end, "query")) <= 1:
            yield case(window.failed == 0 and window.slowest_ms <= MATCHING_MS, window.end, window)


def is_rightly_refused(call, timeline):
    """A closure is refused during a switch if the next map lacks its road."""
    if call.request.get("close") and any(fault.kind == "switch" for fault in timeline.during(call.sent, call.received)):
        return call.code == "failed_precondition"
    return "tokenless" in call.about and call.code == "unauthenticated"


@rule("recovers")
def recorded_calls_succeed_in_calm(record, timeline):
    cut_off = cut_off_calls(record)
    for call in record.calls:
        if timeline.must_answer(call.node, call.sent, call.received) and call.id not in cut_off:
            holds = call.ok and not call.degraded or is_rightly_refused(call, timeline)
            yield case(holds, call.sent, call, call.reply.get("snapshot", ""))


@rule("tokens")
def admin_calls_need_a_token(record, _):
    for call in record.calls:
        if "tokenless" in call.about:
            yield case(call.code in ("unauthenticated", "no_reply"), call.sent, call)


@rule("recovers")
def the_load_succeeds_in_calm(record, timeline):
    """The promise is for an unchanged load, so a start before the record's may cost single trips and routes."""
    started = {}
    for window in record.windows:
        settled = min(started.setdefault(window.source, window.begin) + RECOVERY_S, record.calls[0].sent)
        is_starting = window.stream in ("travel time", "route") and window.end < settled
        if window.stream in (*LOAD_STREAMS, "probes ack") and timeline.is_calm(window.begin, window.end):
            if not is_starting:
                yield case(window.failed == 0, window.end, window)


@rule("recovers")
def routine_work_completes_in_calm(record, timeline):
    for fault in record.faults:
        if fault.kind in PLANNED and timeline.is_calm(fault.begin, fault.end):
            yield case(not fault.failed, fault.end, fault)


@rule("fresh")
def the_loads_batches_reach_snapshots(record, timeline):
    for window in record.windows:
        if window.stream == "probes to snap" and window.count:
            if window.failed == 0 or timeline.has_majority(window.begin - MISSED_SNAPSHOT_S, window.end):
                yield case(window.failed == 0, window.end, window)
