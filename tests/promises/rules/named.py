"""The promises to named callers."""
from judge import Highest

# Nodes read their file of callers again within this time.
READ_AGAIN_S = 2


def shares(judge):
    for c in (c for c in judge.record.of("call") if (c.client or "").startswith("dispatch-")):
        state = judge.at(c)
        if state.faults and all(f.greedy for f in state.faults) and c.node not in state.down:
            judge.timely("X7", c.status == 200, c, "it is within its share", ample=c.status == 429)


def tokens(judge):
    """Generation n of the file has the tokens n and n + 1."""
    written = Highest([(0, 0)] + [(x.t1, x.generation) for x in judge.record.events["tokens"]])
    begun = Highest([(0, 0)] + [(x.t0, x.generation) for x in judge.record.events["tokens"]])
    for x in (x for x in judge.record.of("token") if x.status):
        # The node has one of these generations, unless it has been held up.
        least, most = written.before(x.t0 - READ_AGAIN_S), begun.before(x.t1)
        if x.method == "PushProbes":
            judge.holds("X8", x.status in (401, 403), x, "this caller may only query")
        if x.node not in judge.at(x).down and not judge.at(x).loaded:
            if x.generation < least:
                judge.timely("X8", x.status == 401, x, "that token was withdrawn")
            elif most <= x.generation <= least + 1:
                judge.timely("X8", x.status != 401, x, "that token is in the file")
