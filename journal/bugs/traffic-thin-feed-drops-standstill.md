# A feed that had mostly failed ended a standstill

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** With 5% of the feed left, a standstill whose cars had fallen silent became free flow after about six
minutes.

**Cause.** The thin feed became the usual volume, so the jam was no longer held, and its spells had expired.

**Fix.** A silent spell remembers its place's volume. Below half of that, silence counts in proportion, and at least a
twelfth. So the jam stands for up to an hour, or until two cars get through. The thin feed still becomes usual, so that
no town is degraded all night.

**Test.** `BrokenFeed.AFeedThatHasMostlyFailedEndsNoJam`,
`BrokenFeed.ALongLineOnAQuietStreetShowsThoughItSoonFallsSilent`.

**On the way.** The rule that standing cars wait 100 s hid this case's standstill, whose cars stand for under a minute
before the feed fails. A line of six on a road that no probe has lately passed now waits only 30 s.
