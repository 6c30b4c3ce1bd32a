"""Has the roads round each point of some recorded calls scored anew, from the map file."""

import json
import subprocess

from record import Scores
from roads import DEFAULT_RADIUS_M, points_of

# No road can win that is further off than the answer's by more than all penalties together.
PENALTIES_M = 100 + 500 + 500


def placements(call):
    """Where the answer put each point. A route tells only the one position that it used."""
    if call.method == "Route":
        return [{"positions": [position]} for position in call.reply["positions"]]
    return call.reply["sourcePositions"] + call.reply["targetPositions"]


def question_for(call, point, placement):
    reach_m = point.get("radiusM", DEFAULT_RADIUS_M)
    if call.method == "Matrix" and placement.get("positions"):
        reach_m = min(reach_m, placement.get("distanceM", 0) + PENALTIES_M)
    return f"{point['lon']} {point['lat']} {point.get('heading', -1)} {reach_m}\n"


def score(program, map_file, keeps_left, calls):
    """The Scores of each call, all of which were answered on that map."""
    questions = [
        [question_for(call, *pair) for pair in zip(points_of(call.request), placements(call))] for call in calls
    ]
    text = "".join(line for lines in questions for line in lines)
    printed = subprocess.run([program, map_file], input=text, stdout=subprocess.PIPE, text=True, check=True).stdout
    lines = iter(printed.splitlines())
    return [
        Scores(call.id, keeps_left, [json.loads(next(lines)) for _ in asked]) for call, asked in zip(calls, questions)
    ]
