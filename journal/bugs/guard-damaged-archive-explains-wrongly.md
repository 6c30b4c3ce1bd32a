# A damaged archive explained a departure wrongly

Status: fixed. Found by a tester, a model. With one bit of a `.manifest` changed, `explain --metric` gave free flow and exited with 0.

- **Cause:** That file had no checksum, and those of `.speeds` left out its version and overrides.
- **Fix:** Both start with a checksum, in a field that older releases pass over.
- **Test:** `Archive.RefusesAFileWithAnyBitChanged`, for the reader that both share.
- **Cost:** Ten bytes a file. Files of older releases stay unchecked.
