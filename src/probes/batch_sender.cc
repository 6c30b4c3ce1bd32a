#include "probes/batch_sender.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/tell.h"
#include "net/mishaps.h"

namespace kestrel::probes {
namespace {

constexpr size_t kMostNamedVehicles = 50;

// A call turns from a silent node to the next after a share of its deadline, which must come within the patience.
client::Options within(Duration patience, client::Options options) {
  if (patience > 0s) options.push_deadline = std::min(options.push_deadline, patience);
  return options;
}

}  // namespace

BatchSender::BatchSender(client::Options options, Duration patience)
    : patience_(patience), client_(within(patience, std::move(options))) {}

Result<> BatchSender::connect() {
  const Instant deadline = BootClock::now() + patience_;
  while (true) {
    Result<> connected = client_.connect(1s);
    if (connected || client_.knows_nodes()) return {};
    const Error& cause = connected.error();
    const bool is_set_up_wrongly = !is_transient(cause.code) || net::is_mishap(cause, net::kTlsMismatch);
    if (is_set_up_wrongly || BootClock::now() >= deadline) return connected;
    spdlog::warn("trying again: {}", cause.message);
  }
}

std::optional<Result<v1::PushProbesResponse>> BatchSender::operator()(const v1::PushProbesRequest& request,
                                                                      Duration time) {
  using Reply = Result<v1::PushProbesResponse>;
  const auto promise = std::make_shared<std::promise<Reply>>();
  std::future<Reply> future = promise->get_future();
  client_.push_serialized_probes(request.SerializeAsString(),
                                 [promise](Reply reply) { promise->set_value(std::move(reply)); });
  if (future.wait_for(time) == std::future_status::timeout) return std::nullopt;
  Reply reply = future.get();
  if (reply) name_ignored(*reply);
  return reply;
}

void BatchSender::name_ignored(const v1::PushProbesResponse& reply) {
  const std::lock_guard lock{mutex_};
  for (const std::string& label : reply.ignored_vehicles()) {
    if (named_vehicles_.size() < kMostNamedVehicles && named_vehicles_.insert(label).second)
      tell(fmt::format("Ignoring probes whose vehicle is not a car, nor another of the map's profiles: \"{}\"", label));
  }
}

}  // namespace kestrel::probes
