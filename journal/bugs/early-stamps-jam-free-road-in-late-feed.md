# In a late feed, a few fixes that are stamped ahead jam a free road

**Status:** fixed, but for a driver's second fix. A developer (a model) found it while fixing [the same fault in prompt feeds](early-stamps-jam-free-road.md). It was not tried on 0.11.0, but by reading, [counting each fix once](../each-fix-once.md) caused it too.

**How it shows.** All fixes come 45 s late, and each tenth has a time that is 50 s ahead. A free road gets 114 s of delay.

**Cause.** The wrong fix comes only 5 s before its time, so its times alone do not tell it from a prompt fix that has overtaken late ones. `Rewind` follows it in order of its false time.

**Fix.** Its place does tell. When a late fix comes, a lone later one is dropped if it lies on the way that the car has already come. The track's clock then goes by the late fix.
Two first fixes within 150 m are not followed until a third has come.

**Failed attempts.** At first the car had to be 30 m past the place. With a fix every 2 s, or just after a gap, the wrong fix was then followed once more before it was dropped, and 6 of 40 scenes still had a jam.

**Test.** `FixOrder.NorDoTheyInALateFeed` draws 60 scenes. Of 300, two still had a jam (seeds 91 and 109), which was not traced.

**Cost.** A car that really comes back to a place within 75 s loses that fix, if it has overtaken others and is the only one to have. Prompt fixes do no more work.

**What stays.** A second fix with an early stamp is reported as a slow leg when it comes, as one fix gives no pace, and reports are not taken back. By reading, 0.11.0 does that too. `FixOrder.NorDoesAnEarlyStampOnADriversSecondFix` is expected to fail.
