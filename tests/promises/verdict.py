"""Prints what a check found."""

import collections
from pathlib import Path


def report(judge, examples):
    """Prints the verdict, and gives the exit code."""
    page = Path(__file__).with_name("promises.md").read_text().splitlines()
    promises = {cells[1].strip(): cells[2].strip() for cells in (line.split("|") for line in page) if len(cells) == 6}
    promises = {id: text for id, text in promises.items() if id[1:].isdigit()} | {
        "check": "The recorder itself ran without errors"
    }
    print(f'{"id":5} {"judged":>9} {"broken":>7}')
    for id, text in promises.items():
        if judge.judged[id]:
            print(f"{id:5} {judge.judged[id]:9.0f} {sum(case[0] for case in judge.broken[id]):7.0f}  {text[:100]}")
    print("Not judged in this run:", " ".join(id for id in promises if not judge.judged[id] and id != "check"))
    broken = [id for id in promises if judge.broken[id]]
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
    return 1 if broken else 0
