# Phones with fast clocks that upload in batches hid a loss

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Phones were 20 to 45 s fast, and uploaded each minute. With 80% to 84% of them lost, the age stayed under about 60 s.

**Cause.** An upload's older fixes looked on time and cleared the clock's lead, and its newer ones raised it again. Ticks moved with the lead, so a driver counted twice in some and not in others.

**Fix.** The newest fix that came in the same batch judges the clock. A lead is cleared only if it has fallen by 15 s, so one of about 15 s does not come and go.

**Test.** `FastPhones.*`. Without the fix it fails at a lead of 16 s.

**Cost.** About 0.3% more instructions for each probe. An upload that is split over batches, oldest first, is still judged part by part.
