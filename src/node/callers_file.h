// The file that names a node's callers. docs/security.md gives its form.
#pragma once

#include <filesystem>
#include <thread>

#include "net/callers.h"

namespace kestrel::node {

// An error gives the line and the remedy. It never quotes a text that is long enough to be a token.
Result<std::vector<net::CallerSettings>> parse_callers(std::string_view text);

// Keeps a node's callers as the file says. It opens the path anew at each look, so the file may be edited, replaced by
// a rename, or reached through a link that is swapped. A broken file leaves the callers as they were.
class CallersFile {
 public:
  static constexpr Duration kLookPeriod = 500ms;

  // Throws a Failure if the file is broken now.
  explicit CallersFile(std::filesystem::path path);

  const std::shared_ptr<net::Callers>& callers() const { return callers_; }
  // Why the file's present text is not in force. Empty if it is.
  std::string problem() const;

 private:
  Result<std::string> read() const;
  Result<> apply(const Result<std::string>& text);
  void follow(const std::stop_token& stop, Result<std::string> judged);

  const std::filesystem::path path_;
  const std::shared_ptr<net::Callers> callers_ = std::make_shared<net::Callers>();
  mutable std::mutex mutex_;
  std::string problem_;
  std::jthread thread_;
};

}  // namespace kestrel::node
