# A queue that was too slow for a speedometer came and went

Status: fixed. Found in replays by an engineer (a model) while trying [dense queues](traffic-dense-queue-taken-for-rank.md) at other speeds.

**How it showed.** A steady creep at 0.2 m/s cost 744 s, and was answered as 0 to 1,173 s. Phones with no speed got it right.

**Cause.** A car that reports under 0.25 m/s is taken to rest, and only every seventh fix was matched. Its place fell behind its fixes.

**Fix.** A car does not rest while its fix lies more than one GPS error ahead of its place.

**Test.** `PlainJams.SoDoesOneThatIsTooSlowForASpeedometer`.

**Cost.** More fixes of standing cars need a search.
