# A speed file with a start gave way where there was no jam

Status: fixed. Found by a tester (a model) in the [new ranking](../layers.md), before its release.

**Seen.** With no probe at all, a departure in the file's time took 224 s for 72 s, wherever a vendor, the week or free flow was under half the file's speed.

**Cause.** A slot sees only the sealed speeds, and took every one to rest on two cars. For a file that has started, the seal itself shows where a jam prevails.

**First fix.** For a file that the seal lacked, a slot took a speed for the probes' only if it was under half of what the week and the vendors gave.
That inference hid mild jams, and those that the week has too. The [model of the table](../layers.md#a-model-from-the-manual) showed 33.5 km/h in the next slot, on a road that stood at 8.

**Fix.** The owner is given the region's speed files, started or not. Its seal names a blob that says where a jam prevails over any of them, by the live rule. Slots rank with that, and the inference is gone.
A late seal knows only the files that there were when it was made.

**Not built.** The evidence of every road would spare the owner the files, but would be large and new in each seal.

**Test.** `LaterFile.*`, and `layers_test.py`.

**Cost.** A packed blob in each seal that has a jam under a file, which its query nodes fetch and archives keep. Its size on a large map was not measured. Owners hold pending files too.
