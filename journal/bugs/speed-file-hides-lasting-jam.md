# A speed file hid a jam that had lasted a few minutes

Status: fixed. Found by a developer (a model) while testing borrowed jams.

**Seen.** Cars crawled at 6 km/h along a whole street. After 2.5 minutes a speed file's 28 km/h prevailed, for every profile.

**Cause.** `slow_down` marked a jammed segment's evidence only if the jam made it slower. Once the mean speed was as slow as the jam, the mark went, and the evidence that was left was under the two cars to which a file gives way.

**Fix.** A jam that is slower than free flow marks its segment either way.

**Tests.** `Profiles.ALastingJamPrevailsOverASpeedFile`.

**Cost.** More segments are held and dated as jams.
