#include "client/withdrawals.h"

#include <fmt/format.h>

#include <random>

namespace kestrel::client {
namespace {

constexpr Duration kWithdrawalTimeout = 1s;

// Senders count on from random places, so that their tags do not meet. Every tag has 20 digits, which keeps the sizes
// of a simulation's messages the same from run to run.
uint64_t first_tag() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>{uint64_t{10} << 60, uint64_t{15} << 60}(device);
}

}  // namespace

Withdrawer::Withdrawer(net::Loop& loop) : last_tag_(first_tag()), scope_(loop) {}

uint64_t Withdrawer::tag(net::Request& request) {
  request.headers.add(kTagHeader, fmt::format_int{++last_tag_}.c_str());
  return last_tag_;
}

void Withdrawer::withdraw(const std::string& url, uint64_t tag) {
  if (unsent_.empty()) {
    scope_.post([this] {
      for (const auto& [to, request] : std::exchange(unsent_, {}))
        scope_.call(to, kWithdraw, request, kWithdrawalTimeout, [](const auto& /*reply*/) {});
      scope_.loop().flush();
    });
  }
  unsent_[url].add_tags(tag);
}

WithdrawnCalls::WithdrawnCalls(net::Router& router) {
  router.handle(kWithdraw, [this](const auto& call) {
    for (const uint64_t tag : call.request().tags()) tags_[tag % tags_.size()].store(tag, std::memory_order_relaxed);
    call.reply(pb::WithdrawResponse{});
  });
}

WithdrawnCalls::Watch WithdrawnCalls::watch(const net::Request& request) const {
  const std::optional<std::string_view> header = request.headers.find(kTagHeader);
  const uint64_t tag = header ? net::parse_unsigned(*header).value_or(0) : 0;
  return tag != 0 ? Watch{tags_[tag % tags_.size()], tag} : Watch{};
}

}  // namespace kestrel::client
