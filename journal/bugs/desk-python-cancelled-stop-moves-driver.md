# The Python client put a driver at a stop that had been cancelled

Status: fixed. Found by a tester (a model).

**Seen.** A stop 2.8 km ahead was dropped from `stops`. For four calls the driver was put at that stop, and `best` started there.

**Cause.** The client took fewer stops to mean that one had been made, and left out its leg. The node took a leg that is left out for one that has been driven, however far its end was, and the true fixes for strays.

**Fix.** The client sends every segment that is not passed, as `Journey` does, unless it has no token. The node moves a driver to the end of a leg that is left out only if a car could have got there since the token's fix. So clients of 0.11.0 get `off_route` and a right `best` at once.

**What failed.** The node first asked that the way from the last fix by that end to the new fix be possible. A stray at just that call then lost the driver, which gave about 90 more false `off_route` in 406,184 calls among strays.

**What is left.** If neither the last fix nor the new one has a time, a driver at a place that the route passes again after the dropped stop is put on that later pass. The way on from there is a true one.

**Test.** `Progress.ALegThatIsLeftOutTakesNoDriverToItsEnd`, and `test_python_keeps_the_leg_to_a_dropped_stop_until_the_driver_has_passed_it` in `clients_test.py`.

**Cost.** A caller who never uses `without_first` now sends the legs that have been driven too.
