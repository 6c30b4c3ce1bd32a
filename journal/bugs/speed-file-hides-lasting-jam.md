# A speed file hides a jam that has lasted a few minutes

Status: open. Found by a developer (a model) while testing borrowed jams.

**Seen.** Cars crawl at 6 km/h along a whole street. After 2.5 minutes a speed file's 28 km/h prevails, for every profile.

**Cause.** `slow_down` in `src/traffic/region_traffic.cc` marks a jammed segment's evidence only if the jam makes it slower. Once the mean speed
is as slow as the jam, the mark goes, and the evidence that is left is under the two cars to which a file gives way. The log showed
6 km/h with the mark, and then 5.5 km/h with evidence of 27 to 30, where two cars have 32.

**To try.** Mark the segment either way.

**Tests.** `Profiles.ALastingJamPrevailsOverASpeedFile`, an expected failure.
