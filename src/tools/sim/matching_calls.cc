#include "tools/sim/matching_calls.h"

#include <future>

#include "net/loop.h"

namespace kestrel::sim {
namespace {

using Reply = Result<v1::MatrixResponse>;

std::future<Reply> ask_for_positions(Service& service, unsigned thread, v1::MatrixRequest request) {
  request.set_with_positions(true);
  const auto promise = std::make_shared<std::promise<Reply>>();
  std::future<Reply> reply = promise->get_future();
  service.loop(thread).post([&service, thread, promise, request = std::move(request)]() mutable {
    service.call(thread, std::move(request), [promise](Reply got) { promise->set_value(std::move(got)); });
  });
  return reply;
}

}  // namespace

void MatchingCalls::fetch_hints(Service& service, size_t calls, uint64_t seed) {
  constexpr size_t kInFlight = 32;
  Random random{seed};
  std::vector<v1::MatrixRequest> hinted(calls);
  std::vector<std::future<Reply>> replies;
  for (size_t call = 0; call < calls; ++call) {
    for (size_t next = replies.size(); next < std::min(calls, call + kInFlight); ++next)
      replies.push_back(ask_for_positions(service, next % service.threads(), hinted[next] = draw(random)));
    const v1::MatrixResponse reply = value_or_fail(replies[call].get());
    for (int driver = 0; driver < std::min(reply.source_positions_size(), hinted[call].sources_size()); ++driver)
      hinted[call].mutable_sources(driver)->set_hint(reply.source_positions(driver).hint());
  }
  hinted_ = std::move(hinted);
}

v1::MatrixRequest MatchingCalls::draw(Random& random) const {
  if (!hinted_.empty()) return hinted_[random.below(hinted_.size())];
  v1::MatrixRequest request = demand_.matching(random);
  request.set_with_distances(with_distances_);
  return request;
}

}  // namespace kestrel::sim
