"""`python -m clients FOLDER GROUP` runs one group of recorded clients. They judge nothing."""
from clients.batches import batches
from clients.callers import libraries, plain, racers
from clients.common import GROUP
from clients.dispatch import dispatch
from clients.facts import facts
from clients.gateways import gateways
from clients.metrics import metrics
from clients.named import named
from clients.overrides import closures, overrides
from clients.probes import feeds, marks, standstills
from clients.sampler import exact
from clients.trails import trails
from clients.trips import closures_by_metric, journeys
from clients.watch import watch

GROUPS = {
    "plain": [plain],
    "racers": [racers],
    "libraries": [libraries],
    "batches": [batches],
    "probes": [marks, standstills, feeds],
    "overrides": [overrides, closures],
    "exact": [exact, trails],
    "metrics": [metrics],
    "facts": [facts],
    "gateways": [gateways],
    "trips": [journeys, closures_by_metric],
    "dispatch": [dispatch],
    "named": [named],
    "watch": [watch],
}
for thread in [thread for start in GROUPS[GROUP] for thread in start()]:
    thread.join()
