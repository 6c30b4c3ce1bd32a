# A week forgot its oldest files

Status: fixed. Found by reading the code (a model), and then shown by a test. 0.9.0 has it.

**Seen.** After two years of half hours, a vendor's file and the oldest file of probes each counted again when they were offered again.

**Cause.** `Week::note` kept 20,000 sources, and a vendor's sorts first. It also made room for those that it already had, as when regions merge.

**Fix.** It drops none.

**Test.** `WeekTest.NoFileCountsAgainAfterYearsOfOthers`.

**Cost.** The index grows by about 0.3 MB for each year of imported files. Live half hours take two bytes each before compression.
