"""The promises of the other ways to ask: the OSRM paths and the Python library."""

from answer_rules import durations_ms, floor_cases
from record import CONNECT_QUERIES, LIBRARY, OSRM_QUERIES
from rule import case, rule

# OSRM's times are in tenths of a second.
ROUNDING_MS = 50


def twins(record, methods):
    """Each answer by one of the methods, with a Connect answer to the same question under the same snapshot."""
    answers = record.answers()
    native = {(call.question, call.snapshot): call for call in answers if call.method in CONNECT_QUERIES}
    for call in answers:
        if call.method in methods and (twin := native.get((call.question, call.snapshot))):
            yield call, twin


@rule("osrm")
def osrm_times_equal_the_native_ones(record, _):
    for call, twin in twins(record, OSRM_QUERIES):
        times = durations_ms(call), durations_ms(twin)
        is_same = len(times[0]) == len(times[1]) and all(
            abs(rounded - ms) <= ROUNDING_MS and (rounded < 0) == (ms < 0) for rounded, ms in zip(*times)
        )
        yield case(is_same, call.sent, call, "and", twin, "give", times)


@rule("osrm")
def osrm_answers_name_their_snapshot(record, _):
    for call in record.calls:
        if call.ok and call.method in OSRM_QUERIES:
            names = call.header, int(call.reply.get("data_version", 0))
            yield case(call.snapshot and set(names) == {call.snapshot}, call.sent, call, "also names", names)


@rule("osrm")
def osrm_clients_never_go_back(record, _):
    return floor_cases(record, OSRM_QUERIES)


@rule("library")
def the_librarys_times_equal_the_native_ones(record, _):
    for call, twin in twins(record, [LIBRARY]):
        times = durations_ms(call), durations_ms(twin)
        yield case(times[0] == times[1], call.sent, call, "and", twin, "give", times)


@rule("library")
def the_library_never_goes_back(record, _):
    return floor_cases(record, [LIBRARY])


@rule("library")
def the_librarys_floor_follows_its_answers(record, _):
    """A library object stays with one node until that fails, so a floor that it forgot would seldom show otherwise."""
    for call in record.answers():
        if call.method == LIBRARY:
            yield case(call.reply["floor"] >= call.snapshot, call.sent, call, "left the floor at", call.reply["floor"])
