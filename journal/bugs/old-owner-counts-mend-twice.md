# An owner of 0.9.0 added a mend whole

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** A damaged week's owner went back to 0.9.0 during an upgrade. After an import, 283 s was 231 s, unmarked.

**Cause.** The command sends a whole file, which only new owners cut down to what was lost.

**Fix.** Below feature level 2 the command refuses to mend.

**Test.** Only the tester's case.

**Cost.** A week is mended only once the upgrade has ended.
