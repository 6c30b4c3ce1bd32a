# One ranking of overrides and traffic

The borrower, the sealer and the slots each ranked overrides in their own way. Now all call `apply_override` in `src/snapshot/weights/layers.cc`.

## What is lent

Taxis and motorbikes borrow the cars' traffic from before any override, with its evidence, and then apply their own overrides.

| Way to lend it | Verdict |
|---|---|
| Infer it from the sealed speeds | It cannot see beneath `ignore` or a set speed. Used below feature level 2, and by slots |
| Read the cars' checkpoint | It has all of it, but is not made with every seal |
| A blob in the seal, as the difference from the sealed speeds | Built |

That costs one more blob for each seal of the cars' regions, on maps with taxis or motorbikes. Only owners fetch it, and it is kept as briefly as evidence.
Its size on a large map was not measured. Slots do not use it, as every query node and the archive would then need it. So a slot takes a road
whose traffic an override hides now to be as usual once that has ended.

Speed files that 0.9.0 stored are [fitted again](bugs/admin-old-speed-file-misses-taxis.md) at feature level 2, so nobody need load them again.

A speed file that 0.9.0 stored has only the cars' rows. It is still lent, until it is loaded again or fitted to a new map.

## Rules go by the manifest

A metric with `avoid` or a slot is worked out by its reader, so a change of its rules would change what a stored snapshot means. The manifest's
feature level chooses them. Level 1 keeps those of 0.9.0: for overrides in slots, gains, the week's sums, ways off avoided roads, short cuts over shut roads, and the search for a way round a gate.
Live speeds and barriers are stored. But neighbours' barriers must fit together, so owners plan by the cluster's level too.

## A model from the manual

`tests/end_to_end/layers_model.py` was written from the manual, by a model that had not yet read the ranking's code. `layers_test.py` compares it with exports:
228 roads, four profiles, live and in four slots, under mixes of 18 overrides. The manual gives no formula for the estimator or for the fading, so a road with no override
is checked within bounds, and then tells the model what lies beneath its siblings' overrides. No taxi or bicycle sends probes in it, and no feed lags.

| Disagreement | Mended in |
|---|---|
| [A file that is yet to start hid a jam](bugs/admin-later-file-yields-to-no-jam.md) | The product |
| [A vendor's standstill outweighed many cars](bugs/model-vendor-outweighs-probes.md) | The product, and for jams the manual |
| [A vendor slowed the taxis' lane](bugs/model-vendor-slows-taxi-lane.md) | The product |
| [A jam kept a vendor's old speed](bugs/model-jam-keeps-vendors-speed.md) | The product |
| A file that is slower than a jam holds | The manual |
| A closure hides today's traffic from later slots, as other overrides do | The manual |
| A vendor's 0 is 1 km/h, and a vendor takes no profiles or start | The manual |
| Cars at 31.5 km/h under a file of 70 left their deviation in later slots (seed 6) | The model |

A sibling's speed may be 12% off the first road's. The model took only the two ends of that range, though a slot's speed jumps where a file gives way, here at 35 km/h.
So it refused even the first road's own speed. It now takes both sides of each jump within the same range.

## Accuracy

0.9.0 and the code with these fixes replayed [the real cabs](week.md#real-cabs). Every fifth cab was held out, and the tenth are those whose number ends in 1. 0.9.0 gave its earlier figures again.
Live answers lost nothing. [Asked the day before](../docs/measurements.md#accuracy), times are 1.6 points shorter, or 3.0 with a tenth of the cabs.
That was not traced. A guess is the rule that a crawl counts for the week only where two drivers show it. The build lacked the later fixes to storing and importing weeks, and SUMO's worlds were not scored again.
