#!/usr/bin/env python3
"""Tests a recorded history against every promise. Exits with 1 if one was broken."""

import argparse
import sys
from pathlib import Path

from checks import Checker, Conditions
from history import History

FINDINGS_SHOWN = 5


def report(folder: Path, conditions: Conditions) -> list[str]:
    """Prints the verdict, and returns the names of the checks that failed."""
    checker = Checker(History.read(folder), conditions)
    print(*checker.figures(), sep="\n")
    failed = []
    for name, check in checker.checks().items():
        findings = list(check())
        print(f"{name:12} {f'BROKEN ({len(findings)})' if findings else 'ok'}")
        for finding in findings[:FINDINGS_SHOWN]:
            print(f"    {finding}")
        if findings:
            failed.append(name)
    return failed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the history, with its faults.log")
    parser.add_argument("--degraded-after", type=float, default=600, help="as the nodes were given it")
    # Judges the 300 ms too. Off, as a busy machine breaks that by itself. Turn it on where cores are idle. The gain is
    # not measured. See journal/fault-testing.md.
    parser.add_argument("--timed", action="store_true", help="also hold matching calls to 300 ms")
    options = parser.parse_args()
    return 1 if report(options.folder, Conditions(options.degraded_after, options.timed)) else 0


if __name__ == "__main__":
    sys.exit(main())
