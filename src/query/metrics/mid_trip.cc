#include "query/metrics/mid_trip.h"

#include "query/joint_age.h"

namespace kestrel::query {
namespace {

using MatrixMidTrip = MidTrip<v1::MatrixRequest, v1::MatrixResponse>;

const std::string& metric_of_pair(const v1::MatrixResponse& reply, int pair) {
  return reply.metrics().empty() ? reply.snapshot().metric()
                                 : reply.metrics(static_cast<int>(reply.metric_indexes(pair)));
}

}  // namespace

std::optional<TimeSlot> MatrixMidTrip::accept(const v1::MatrixRequest& request, TimeSlot slot,
                                              Result<v1::MatrixResponse> reply) {
  const bool is_first = slots_.empty();
  if (!reply || std::ranges::all_of(slots_, [&](TimeSlot own) { return own == slot; })) {
    answer_ = std::move(reply);
    if (!answer_) return std::nullopt;
  } else {
    take_pairs(slot, *reply);
  }
  if (is_first) {
    slots_.reserve(answer_->durations_ms_size());
    for (const int32_t ms : answer_->durations_ms())
      slots_.push_back(TimeSlot::at(request.depart_unix_ms() + std::max(ms, 0) / 2));
  }
  std::optional<TimeSlot> next;
  for (const TimeSlot own : slots_) {
    if (own > slot) next = std::min(own, next.value_or(own));
  }
  return next;
}

void MatrixMidTrip::take_pairs(TimeSlot slot, const v1::MatrixResponse& reply) {
  v1::MatrixResponse& answer = *answer_;
  if (answer.metrics().empty()) answer.add_metrics(answer.snapshot().metric());
  answer.mutable_metric_indexes()->Resize(answer.durations_ms_size(), 0);
  add_age(reply.snapshot(), *answer.mutable_snapshot());
  for (int pair = 0; pair < reply.durations_ms_size(); ++pair) {
    if (slots_[pair] != slot) continue;
    answer.set_durations_ms(pair, reply.durations_ms(pair));
    if (!reply.distances_m().empty()) answer.set_distances_m(pair, reply.distances_m(pair));
    if (!reply.low_ms().empty()) {
      answer.set_low_ms(pair, reply.low_ms(pair));
      answer.set_high_ms(pair, reply.high_ms(pair));
    }
    const std::string& name = metric_of_pair(reply, pair);
    const auto index = std::find(answer.metrics().begin(), answer.metrics().end(), name) - answer.metrics().begin();
    if (index == answer.metrics_size()) answer.add_metrics(name);
    answer.set_metric_indexes(pair, index);
  }
}

}  // namespace kestrel::query
