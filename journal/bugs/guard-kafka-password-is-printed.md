# A misshapen setting printed its password

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** `sasl.password: VALUE=` was quoted in the error.

**Cause.** librdkafka's message quotes the name and the value.

**Fix.** Errors quote only a text that has the form of a setting's name, and never a value.

**Tests.** `kafka_test`: `test_a_misshapen_setting_keeps_its_password_secret`.

**Cost.** The error no longer says why a value is refused.
