// How threads share cores.
#pragma once

namespace kestrel {

// Makes the calling thread give way to calls. On a busy core it still gets about a quarter of the time, so that calls
// cannot starve the staging of snapshots.
void yield_to_calls();
// Makes it give way to those threads too, likewise.
void yield_to_all();

// Since Linux 6.12 a thread that wakes takes its core at once from one with a longer slice, and else waits for that
// slice to end, which is a few milliseconds by default. A short slice gains a thread no more time in all.
enum class Slice { kShortest = 100, kShort = 500 };  // In microseconds.
void ask_for_slice(Slice slice);

}  // namespace kestrel
