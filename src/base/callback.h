#pragma once

#include <concepts>
#include <cstddef>
#include <memory>
#include <type_traits>
#include <utility>

namespace kestrel {

template <typename Signature>
class Callback;

// A std::function that can hold what cannot be copied (C++23's std::move_only_function).
template <typename R, typename... Args>
class Callback<R(Args...)> {
 public:
  Callback() = default;
  Callback(std::nullptr_t) {}
  template <typename F>
    requires(!std::same_as<F, Callback> && std::is_invocable_r_v<R, F&, Args...>)
  Callback(F function) : held_(std::make_unique<Holder<F>>(std::move(function))) {}

  explicit operator bool() const { return held_ != nullptr; }
  R operator()(Args... args) const { return held_->invoke(std::forward<Args>(args)...); }

 private:
  struct Held {
    virtual ~Held() = default;
    virtual R invoke(Args&&... args) = 0;
  };
  template <typename F>
  struct Holder final : Held {
    explicit Holder(F&& from) : function(std::move(from)) {}
    R invoke(Args&&... args) override { return static_cast<R>(function(std::forward<Args>(args)...)); }
    F function;
  };

  std::unique_ptr<Held> held_;
};

}  // namespace kestrel
