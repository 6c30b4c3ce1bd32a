# A vendor's speeds slowed the taxis' lane

Status: fixed. Found by [a model of the manual's table](../layers.md#a-model-from-the-manual), which a model wrote.

**Seen.** A taxi in a lane of its own had a vendor's live speed and typical week, though it has neither the cars' probes nor their speed files.

**Cause.** The rule that spares such lanes named only speed files.

**Fix.** Vendors' live files and typical weeks spare them too. A typical week that is already imported stays as it is.

**Test.** `layers_test.py`.

**Cost.** None.
