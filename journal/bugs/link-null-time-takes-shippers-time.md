# An empty time or driver was replaced by a key that meant something else

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** With `"timestamp": null`, fixes of unknown age took `@timestamp` and made a live jam. An empty `driver_id` became the phone's model in `device`, even after that key had been reported as ignored.

**Cause.** Empty keys were dropped before the ranking.

**Fix.** A shipper's key, or one that has been reported as ignored, stands in for no empty one.

**Failed attempt.** Letting the empty key always win refused `{"device":"a","device_id":""}`, which 0.9.0 takes (`AnEmptyStringHidesNoOtherKey`). So before the first row that has both keys, the second still stands in.

**Test.** `ProbeReader.LetsNoShippersOrIgnoredKeyStandInForAnEmptyOne`.

**Cost.** A feed that sometimes has both keys, and sometimes an empty first one, has those rows refused. `--field` chooses one.
