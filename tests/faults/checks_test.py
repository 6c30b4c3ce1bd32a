#!/usr/bin/env python3
"""The checker passes a sound history, and names the promise that each flaw breaks."""

import unittest
from typing import Any

from checks import Checker, Conditions
from history import NO_FLOOR, Event, Fault, History

SECONDS = 800
MEMBERS = ["ingest-0", "ingest-1", "ingest-2"]


def snapshot_at(time: float) -> int:
    return 1 + int(time // 5)


def answer(kind: str, time: float, **fields: Any) -> Event:
    fields = {"snapshot": snapshot_at(time), "ageS": 5, "asked": 50, "answered": 50} | fields
    return Event(kind, "library", time, time + 0.01, **fields)


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        """A call of each kind every second. Each batch is covered, and shows, 6 s later."""
        self.faults: list[Fault] = []
        self.timings = [{"name": "matching", "count": 9, "failed": 0}] * SECONDS
        self.events: dict[str, dict[int, Event]] = {}
        for t in range(SECONDS):
            events = [answer(kind, t) for kind in ("matching", "across", "route", "exact")]
            events += [answer("fixed", t, digest=str(snapshot_at(t))), answer("push", t, batch=t, subject=str(t))]
            events += [answer("receipt", t + 6, batch=t), answer("look", t + 6, batch=t, slow=[3, 3])]
            for event in events:
                self.events.setdefault(event.kind, {})[t] = event

    def broken(self) -> list[str]:
        load = [{"unixMs": 1000 * t, "timings": [timing]} for t, timing in enumerate(self.timings)]
        events = [event for of_kind in self.events.values() for event in of_kind.values()]
        checker = Checker(History(MEMBERS, events, self.faults, load), Conditions(timed=True))
        return [name for name, check in checker.checks().items() if list(check())]

    def test_a_sound_history_passes(self) -> None:
        self.assertEqual(self.broken(), [])

    def test_a_wrong_time(self) -> None:
        self.events["exact"][7].error = "data_loss"
        self.assertEqual(self.broken(), ["exact"])

    def test_a_call_with_no_floor_is_held_to_what_other_clients_saw(self) -> None:
        self.events["fixed"][-1] = answer("fixed", 5.5, snapshot=1, digest="1", ageS=6)
        self.events["fixed"][-1].client = "header"
        self.assertEqual(self.broken(), [])
        self.events["fixed"][-1].client = NO_FLOOR
        self.assertEqual(self.broken(), ["monotonic"])

    def test_two_answers_under_one_id(self) -> None:
        self.events["fixed"][7].digest = "other"
        self.assertEqual(self.broken(), ["one_meaning"])

    def test_a_batch_that_is_covered_and_never_shows(self) -> None:
        self.events["look"][7].slow = [0, 0]
        self.assertEqual(self.broken(), ["durable"])

    def test_a_batch_must_show_though_it_waited_out_an_outage(self) -> None:
        self.faults = [Fault("kill", 8, 200, MEMBERS, "seen")]
        self.events["receipt"][7] = answer("receipt", 205, batch=7)
        self.events["look"][7] = answer("look", 205, batch=7, slow=[0, 0])
        self.assertEqual(self.broken(), ["durable"])

    def test_one_failure_in_a_thousand_calls_of_the_load(self) -> None:
        self.timings[300] = {"name": "route", "count": 1000, "failed": 1}
        self.assertEqual(self.broken(), ["recovers"])

    def test_a_batch_may_show_in_its_regions_in_turn(self) -> None:
        self.events["look"][-1] = answer("look", 8, batch=7, slow=[3, 0])
        self.events["look"][7].slow = [0, 3]
        self.assertEqual(self.broken(), [])

    def test_a_late_batch_is_excused_only_without_a_majority(self) -> None:
        self.events["receipt"][7] = answer("receipt", 140, batch=7)
        self.faults = [Fault("kill", 10, 40, MEMBERS[:1], "seen")]
        self.assertEqual(self.broken(), ["fresh"])
        self.faults.append(Fault("kill", 10, 40, MEMBERS[1:2], "seen"))
        self.assertEqual(self.broken(), [])

    def test_going_back(self) -> None:
        self.events["route"][16] = answer("route", 16, snapshot=snapshot_at(14), ageS=10)
        self.assertEqual(self.broken(), ["monotonic"])

    def test_an_old_snapshot_must_be_degraded(self) -> None:
        stale = self.events["fixed"][700] = answer("fixed", 700, snapshot=1, digest="1", ageS=700)
        stale.client = "newcomer"
        self.faults = [Fault("cut", 1, 710, ["query-0"], "seen")]
        self.assertEqual(self.broken(), ["honest"])
        stale.degraded, stale.degradedReason = True, "cut off"
        self.assertEqual(self.broken(), [])

    def test_a_new_snapshot_of_old_traffic(self) -> None:
        self.events["look"][7] = answer("look", 40, batch=7, slow=[3, 3])
        self.events["look"][-1] = answer("look", 30, batch=7, slow=[0, 0])
        self.assertEqual(self.broken(), ["honest"])

    def test_half_a_matrix(self) -> None:
        self.events["across"][7].answered = 25
        self.assertEqual(self.broken(), ["whole"])

    def test_half_a_batch(self) -> None:
        self.faults = [Fault("kill", 5, 8, MEMBERS, "seen")]
        self.events["push"][7].error = "unknown"
        del self.events["receipt"][7]
        self.events["look"][7].slow = [3, 0]
        self.events["look"][-1] = answer("look", 40, batch=7, slow=[3, 0])
        self.assertEqual(self.broken(), ["whole"])

    def test_no_pushes_with_a_minority_down(self) -> None:
        self.faults = [Fault("kill", 100, 130, MEMBERS[:1], "seen")]
        for t in range(100, 130):
            self.events["push"][t].error = "unavailable"
        self.assertEqual(self.broken(), ["live"])

    def test_failures_long_after_a_fault(self) -> None:
        self.events["route"][300].error = "unavailable"
        self.assertEqual(self.broken(), ["recovers"])

    def test_a_slow_matching_call_with_one_query_node_down(self) -> None:
        self.faults = [Fault("kill", 100, 130, ["query-0"], "seen")]
        self.events["matching"][101].received += 0.4
        self.assertEqual(self.broken(), ["seamless"])

    def test_a_replaced_node_may_be_silent_but_not_wrong(self) -> None:
        self.faults = [Fault("members", 100, 130, MEMBERS[:1], "seen", MEMBERS[1:] + ["ingest-3"])]
        self.events["watch"] = {t: answer("watch", t, node=MEMBERS[0], error="silent") for t in range(100, SECONDS)}
        self.assertEqual(self.broken(), [])
        self.events["fixed"][300] = answer("fixed", 300, node=MEMBERS[0], digest="other")
        self.assertEqual(self.broken(), ["one_meaning"])

    def test_a_fault_that_did_not_fire(self) -> None:
        self.faults = [Fault("pause", 100, 130, ["query-0"])]
        self.assertEqual(self.broken(), ["meaningful"])


if __name__ == "__main__":
    unittest.main()
