# `no @ (01.06-30.09)` and `no @ (2027-02)` were misread, and not reported

Status: fixed. Found by a tester (a model) while trying ways to write timed rules. Both closed a road in January.

**Cause.** Neither is in the grammar of opening hours. The parser takes a dot for a colon, so the first was 01:06 to 30:09. It took the `02` of the second for a day of December.

**Fix.** The importer treats both kinds as rules that cannot be read: a dotted span whose two ends could be dates, and a range that ends in a day but starts with none. They bar through
traffic, and `map build` reports them. Stored maps may hold such texts, so the parser still reads them as before.

**Test.** `DatedSpans.ThatCouldBeTimesOrOtherDatesAreReported`.

**Cost.** Real times such as `07.05-09.10` are reported too, and bar through traffic all day. `07:05-09:10` and `07.00-09.30` are read. A map must be built again to gain the fix.
