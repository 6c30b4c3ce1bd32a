// Child processes, and the signals that ask this one to stop.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace kestrel {

std::filesystem::path this_program();

// A running program, in a process group of its own. It is killed when this object is destroyed, or when the thread
// that started it ends.
class ChildProcess {
 public:
  // `argv[0]` is the program's path. Output is appended to `log`, or shared with this process if that is empty.
  explicit ChildProcess(const std::vector<std::string>& argv, const std::filesystem::path& log = {});
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  // Does nothing once the child has been seen to end, since its id may then be another's.
  void signal(int number) const;
  // Both stop signals, which tell a node not to wait for load balancers. They also reach a paused child.
  void ask_to_end() const;
  // Waits up to `patience`. If the child has ended says how, as in "exited with status 2".
  const std::optional<std::string>& ending(Duration patience = 0s);

 private:
  pid_t pid_;
  std::optional<std::string> ending_;
};

// Holds SIGINT and SIGTERM back, to be waited for. That also goes for threads that are running already.
class StopSignals {
 public:
  StopSignals();

  // Whether one is being held back, for work that comes before the wait.
  static bool is_pending();
  // True once either has come.
  bool wait(Duration patience);
  // Sleeps for `time`, unless one more comes.
  void sleep_until_another(Duration time);

 private:
  bool stopped_ = false;
};

}  // namespace kestrel
