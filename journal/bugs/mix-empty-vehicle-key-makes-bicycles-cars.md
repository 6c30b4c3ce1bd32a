# One row with both vehicle keys made later bicycles cars

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** After it, `"vehicle":null,"vehicle_type":"bicycle"` had no label. A car's 156 s became 578 s.

**Cause.** [The rule on keys that stand in](link-null-time-takes-shippers-time.md) also emptied optional fields, which refuses no row.

**Fix.** It holds only for the fields that a probe needs.

**Test.** `ProbeReader.MakesNoCarOfAVehicleWhoseFirstKeyIsEmpty`.

**Cost.** None.
