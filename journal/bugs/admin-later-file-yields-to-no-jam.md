# A speed file with a start gave way where there was no jam

Status: fixed, with a gap. Found by a tester (a model) in the [new ranking](../layers.md), before its release.

**Seen.** With no probe at all, a departure in the file's time took 224 s for 72 s, wherever a vendor, the week or free flow was under half the file's speed.

**Cause.** A slot sees only the sealed speeds, and took every one to rest on two cars. For a file that has started, the seal itself shows where a jam prevails.

**Fix.** For a file that the seal lacks, a slot takes a speed for the probes' only if it is under half of what the week and the vendors give now.

**Gap.** That is an inference. By the code, a jam that probes show and that the week or a vendor has too, or a mild one, gives way to the file in slots until the file starts.
The exact way is a blob of the evidence in each seal of a region with such a file, kept for answers and archived. It was not built.

**Test.** `LaterFile.GivesWayToNoRoadThatIsSlowWithoutProbes`. `LaterFile.GivesWayToAMildJamAsOneThatHasStartedDoes` is an expected failure.

**Cost.** Such a region's slots of the next three hours take a second forecast, and read the vendors' blobs.
