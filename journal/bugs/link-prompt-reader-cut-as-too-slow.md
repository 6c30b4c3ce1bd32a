# A caller that read fast enough was cut off as too slow

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** In an overload, a reply of 27 MB was cut after 0.4 s, at 12 MB/s.

**Cause.** The 2 s over which pace is measured had begun with an earlier large call, and took in the pause after it. Uploads were refused in the same way.

**Fix.** The period ends when the connection holds no more memory.

**Test.** `CrowdedServer.ThePauseSinceItsLastCallDoesNotMakeACallerSlow`.

**Cost.** None.
