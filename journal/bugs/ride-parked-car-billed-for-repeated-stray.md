# A parked car was billed for strays that repeat one place

Status: fixed. Found by a tester (a model). 0.9.0 has it in one of three examples.

**Seen.** Three fixes at one place 1.5 km off were billed as 3.8 km.

**Cause.** Both steps were timed from the first fix at their place, as after a frozen position, so neither was too fast.

**Fix.** A step back to the place before the repeats has only its own time.

**Test.** `Fare.AlsoIfTheyRepeatOnePlace`.

**Cost.** None seen.
