# A late feed hid a queue in a tunnel

Status: fixed. Found by a tester (a model).

**Seen.** Under a feed that was 90 s late or more, a delay of 130 s was answered as under 15 s, unmarked.

**Cause.** A car's evidence is judged by its own lag only once it has reported late for 20 s, so that a backlog revives no jam. A car that comes out of a tunnel reports its queue once, so that had faded on arrival.

**Fix.** If its fixes before the tunnel were about as late, it counts as having reported since it went in.

**Test.** `Tunnels.ASlowQueueShowsUnderALateFeedUntilItEnds`.

**Cost.** None seen. By reading, a new owner with only a summary shows it only for cars that it has heard go in.
