# A stream that is sent again revives a jam

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** A stream that was rewound by eleven minutes brought its jam back, in unmarked answers.

**Cause.** The time of a fix that repeated a place was not noted. When it came again, it fell into a supposed silence, which was taken for a clock that had been put back. A fix that had been overtaken did the same.

**Fix.** The marks now go by all that was sent, and a mark that one fix has contradicted is dropped.

**Test.** `FixOrder.RepeatsChangeNoSpeedWheneverTheyCome`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
