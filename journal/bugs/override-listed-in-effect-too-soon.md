# An override that was set again was listed as in effect too soon

Status: fixed. Found by a tester (a model) while cutting the leader from a traffic node.

**Seen.** `market` lay under a later `works`, and was set again at the same speed. `list` showed it as in effect, but answers used `works` for 17 s more.

**Cause.** Equal roads and speeds give an equal blob, and the list asked only whether the region's late seal had that blob anywhere.

**Fix.** It also asks that the seal has applied no earlier override after it. Lingering overrides keep their version for that.
A tester then showed the reverse: a removed override left the list too soon if an older one had its blob. A blob's uses are now counted.

**Test.** `OverrideList.OneThatIsSetAgainIsInEffectOnlyOnceTheSealHasItInItsNewPlace`. **Cost.** About 9 bytes in a manifest for each lingering override.
