#pragma once

#include <utility>

namespace kestrel {

// Runs a function when its scope is left, by any way.
template <typename F>
class ScopeExit {
 public:
  explicit ScopeExit(F function) : function_(std::move(function)) {}
  ScopeExit(const ScopeExit&) = delete;
  ~ScopeExit() { function_(); }

 private:
  F function_;
};

}  // namespace kestrel
