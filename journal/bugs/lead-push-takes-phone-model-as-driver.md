# A phone's model was taken for the driver

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With both `device` and `device_id`, 30 cars were stored as one, and their jam was lost.

**Cause.** `device` ranked above the ids.

**Fix.** It ranks last.

**Tests.** `ProbeReader.TakesAnIdBeforeADeviceAndANumberAsALabel`.

**Cost.** None was seen.
