# A speed file with a start missed taxis and motorbikes

Status: fixed, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** Under a file that started tomorrow, a car's departure got 648 s, and a taxi's 118 s.

**Cause.** The file had no rows for profiles that borrow the cars' live speeds, but slots borrowed nothing.

**Test.** `test_a_speed_file_with_a_start_reaches_every_motor_profile_in_its_time` in `profile_departures_test.py`.
