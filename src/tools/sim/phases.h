// Where the time of single calls went, by the nodes' Server-Timing and the caller's own clock.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/error.h"
#include "net/loop_thread.h"

namespace kestrel::sim {

// These are the phases of a call's last try. The node's phases are 0 if it did not answer.
struct Phases {
  // Takes the node's times from the value of a Server-Timing field.
  void read_server_timing(std::string_view field);

  std::string url;
  unsigned tries = 0;
  Instant sent;
  Instant answered;
  bool has_failed = false;
  uint64_t snapshot = 0;
  Duration queue{};
  // Without the hop.
  Duration work{};
  // From when the node passed the call to another until it had the answer.
  Duration hop{};
};

// A CSV file with a line for each call. Safe to share between threads.
class PhaseLog {
 public:
  // Throws a Failure if the file cannot be made.
  explicit PhaseLog(const std::filesystem::path& file);
  ~PhaseLog();

  // The call was `due`, and its first try was `begun`.
  void add(std::string_view stream, Instant due, Instant begun, const Phases& phases);

 private:
  std::ofstream out_;
  // A write to a busy disk can block for longer than a call may take.
  net::LoopThread writer_{"phases"};
};

}  // namespace kestrel::sim
