// How threads share cores.
#pragma once

namespace kestrel {

// Makes the calling thread give way to calls. On a busy core it still gets about a quarter of the time, so that calls
// cannot starve the staging of snapshots.
void yield_to_calls();
// Makes it give way to those threads too, likewise.
void yield_to_all();
// Long work calls this every 100 µs or so, with no lock held. It does nothing on other threads than those.
//
// Niceness alone leaves a serving thread only half of a core beside three such threads, and Linux asks whose turn it is
// only every 4 ms. So this hands the core over if it has taken it from calls at work. A thread that falls far short of
// its own share that way stops doing so until it has caught up, and meanwhile only has Linux ask sooner. See
// journal/failures-in-calm.md.
void let_calls_in();

// A serving thread has one while it works on calls. It stands for the core on which it was made.
class CallsAtWork {
 public:
  CallsAtWork();
  CallsAtWork(const CallsAtWork&) = delete;
  CallsAtWork& operator=(const CallsAtWork&) = delete;
  ~CallsAtWork();

 private:
  const unsigned core_;
};

// Since Linux 6.12 a thread that wakes takes its core at once from one with a longer slice, and else waits for that
// slice to end, which is a few milliseconds by default. A short slice gains a thread no more time in all.
enum class Slice { kShortest = 100, kShort = 500 };  // In microseconds.
void ask_for_slice(Slice slice);

}  // namespace kestrel
