#include "probes/declarer.h"

#include <algorithm>
#include <array>
#include <vector>

namespace kestrel::probes {
namespace {

// Some of a request's probes, with the index of each in the whole.
struct Share {
  v1::PushProbesRequest request;
  std::vector<uint32_t> indexes;
};

void join(const v1::PushProbesResponse& reply, const Share& share, v1::PushProbesResponse& whole) {
  whole.set_receipt(reply.receipt());
  whole.set_accepted(whole.accepted() + reply.accepted());
  whole.set_ignored(whole.ignored() + reply.ignored());
  whole.mutable_ignored_vehicles()->MergeFrom(reply.ignored_vehicles());
  for (const v1::Rejected& rejected : reply.rejected()) {
    if (rejected.index() < share.indexes.size())
      (*whole.add_rejected() = rejected).set_index(share.indexes[rejected.index()]);
  }
}

// As a node would have listed them: the rejected by their index, and the first labels that differ.
void put_in_order(const v1::PushProbesRequest& request, v1::PushProbesResponse& reply) {
  constexpr size_t kMostNames = 8;
  constexpr size_t kLongestName = 40;
  auto& rejected = *reply.mutable_rejected();
  std::sort(rejected.begin(), rejected.end(), [](const auto& a, const auto& b) { return a.index() < b.index(); });
  std::vector<std::string> names(reply.ignored_vehicles().begin(), reply.ignored_vehicles().end());
  std::ranges::sort(names, {}, [&](const std::string& name) {
    const auto has_it = [&](const v1::Probe& probe) {
      return probe.vehicle().size() > kLongestName ? probe.vehicle().starts_with(name) : probe.vehicle() == name;
    };
    const auto& probes = request.probes();
    return std::pair{std::find_if(probes.begin(), probes.end(), has_it) - probes.begin(), std::string_view{name}};
  });
  names.erase(std::ranges::unique(names).begin(), names.end());
  names.resize(std::min(names.size(), kMostNames));
  reply.mutable_ignored_vehicles()->Assign(names.begin(), names.end());
}

}  // namespace

std::optional<Result<v1::PushProbesResponse>> Declarer::send(v1::PushProbesRequest& request, Duration time,
                                                             const Send& by) const {
  const Instant began = BootClock::now();
  const int64_t old_before_unix_ms = !backfill && began < caught_up ? unix_now_ms() - to_ms(kOld) : INT64_MIN;
  const auto is_old = [=](const v1::Probe& probe) { return probe.unix_ms() < old_before_unix_ms; };
  const auto old = std::count_if(request.probes().begin(), request.probes().end(), is_old);
  request.set_sender(sender);
  request.set_backfill(backfill.value_or(old != 0));
  if (old == 0 || old == request.probes_size()) return by(request, time);

  std::array<Share, 2> shares;
  shares.front().request.set_backfill(true);
  for (uint32_t index = 0; const v1::Probe& probe : request.probes()) {
    Share& share = is_old(probe) ? shares.front() : shares.back();
    *share.request.add_probes() = probe;
    share.indexes.push_back(index++);
  }
  v1::PushProbesResponse whole;
  for (Share& share : shares) {
    share.request.set_sender(sender);
    auto reply = by(share.request, began + time - BootClock::now());
    if (!reply || !*reply) return reply;
    join(**reply, share, whole);
  }
  put_in_order(request, whole);
  return whole;
}

}  // namespace kestrel::probes
