# Bicycles were stored as cars in silence

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A numeric label, a path that led nowhere and an unknown key each dropped the label with no word.

**Cause.** Kafka never asked for the unused keys, and files only for those of their first object.

**Fix.** Every object is looked at, and each unused key or missing path is named once, up to 200. A label may be a whole number.

**Tests.** `ProbeReader.NamesAKeyThatOnlyLaterObjectsHaveOnce`, `ProbeReader.TakesAnIdBeforeADeviceAndANumberAsALabel`, `kafka_test`.

**Cost.** A second pass over each object's keys, which was not timed.
