# A silent jam kept a vendor's speed after its file had gone

Status: fixed. Found by a tester (a model). 0.9.0 did so only when the file grew too old.

**Seen.** A standstill cost 422 s, and 853 s with a vendor's 1 km/h. The town's probes stopped, and the file was then replaced, removed or too old. Answers kept 853 s, unmarked.

**Cause.** `HeldJams` keeps the published speed, which may be the vendor's, and a jam whose cars are unheard never got faster. [The earlier fix](model-jam-keeps-vendors-speed.md) covered only jams that are heard.

**Fix.** If what is expected of a jammed road gets faster, and was under twice the jam's speed, the next estimate is not held back.

**Test.** `Queues.AndGoesThoughTheJamsCarsAreUnheard`.

**What stays.** By the code, a jam that is known only from a seal has no other speed to go back to, as in the 100 s after an outage. That was not run.

**Cost.** A silent jam that is easing off may take one more step when a slow vendor or week changes.
