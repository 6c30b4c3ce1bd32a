# A replacement was listed as in effect while answers kept what it replaced

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** For about 2 s, with a traffic node unreachable.

**Cause.** Only the replacement's own regions were asked.

**Fix.** It is not in effect while any seal has the old one.

**Tests.** `OverrideList.AReplacementIsNotInEffectWhileASealHasWhatItReplaces`.

**Cost.** None was seen.
