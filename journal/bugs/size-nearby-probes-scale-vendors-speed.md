# Cars on other roads scaled a vendor's live speed

Status: fixed. Found by a tester (a model).

**Seen.** A fresh file said 15 km/h for an avenue with no probes. Answers had 7.5 where cars nearby took twice their usual time, and 30 where they took half.

**Cause.** A file took the week's place in what was expected, so its roads got their zone's deviation and queues, which a speed of today already has.
The reverse was wrong too. On a file's roads the deviation was measured against the file, and then applied to the week on others. A file that agreed with slow cars
took the road beside them from 24 km/h to free flow, 36.

**Fix.** What is expected keeps the pace that a file has replaced. A zone's deviation is always measured against the week or free flow, and spares a file's roads.
Taxis, motorbikes and slots start from the same estimate, and scale it by no zone's pace again.

**Tests.** `VendorAges.CarsOnOtherRoadsDoNotScaleAVendorsSpeed` and `AFileThatAgreesWithTheCarsLeavesTheirDeviationToOtherRoads`.

**Cost.** Four bytes a segment in the owner of a region with a vendor. Probes no longer correct a vendor's general bias on roads that they have not driven.
No stored format changes.
