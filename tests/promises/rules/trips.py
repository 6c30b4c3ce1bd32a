"""The promises about a trip that is followed from call to call, and about one road under several metrics."""

# The manual counts a call as wrong from this error on.
WRONG_M = 120


def journeys(judge):
    for x in (a for a in judge.answers if a.e == "journey"):
        if x.problem == "other_map":
            judge.holds("M5", x.route_map != x.map, x, "the route is of the snapshot's map")
        else:
            judge.holds("G6", not x.problem and abs(x.left - x.true) <= WRONG_M, x)


def closures_by_metric(judge):
    for x in judge.record.of("by-metric"):
        judge.holds("O14", len(set(x.closed)) == 1, x, "for now, with tolls avoided, and for later")
