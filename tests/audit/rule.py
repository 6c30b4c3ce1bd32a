"""What a rule is: a function of a Record and its Timeline, which yields a Case for each thing that it judged."""

from typing import NamedTuple

RULES = []


class Case(NamedTuple):
    holds: bool
    instant: float
    # Printed with spaces between, if it does not hold.
    evidence: tuple


def case(holds, instant, *evidence):
    return Case(bool(holds), instant, evidence)


def rule(promise):
    def register(function):
        RULES.append((promise, function))
        return function

    return register
