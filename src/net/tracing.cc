#include "net/tracing.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "net/callers.h"
#include "net/json.h"

namespace kestrel::net {
namespace {

constexpr std::string_view kAsksForTiming = "Kestrel-Timing";
constexpr std::string_view kServerTiming = "Server-Timing";
constexpr std::array<std::string_view, 2> kIdFields{"X-Request-Id", "traceparent"};
// A longer id is ignored, so that it cannot swell a refusal or the log.
constexpr size_t kLongestId = 256;

double exact_ms(Duration time) { return 1000 * to_seconds(time); }

}  // namespace

std::shared_ptr<const Tracing> Tracing::asked_by(const Request& request) {
  Tracing tracing{.wants_timing = request.headers.find(kAsksForTiming) == "1"};
  copy_ids(request.headers, tracing.ids);
  if (!tracing.wants_timing && tracing.ids.text().empty()) return nullptr;
  return std::make_shared<const Tracing>(std::move(tracing));
}

void Tracing::copy_ids(const Headers& from, Headers& to) {
  for (const std::string_view name : kIdFields) {
    if (const auto id = from.find(name); id && id->size() <= kLongestId) to.add(name, *id);
  }
}

bool Tracing::has_field(std::string_view name) {
  return name == kServerTiming || std::ranges::count(kIdFields, name) > 0;
}

void Tracing::add_to(Response& response, Duration took) const {
  copy_ids(ids, response.headers);
  if (!wants_timing) return;
  const Duration waited = std::min(response.waited, took);
  std::string timing = fmt::format("queue;dur={:.3f}, work;dur={:.3f}", exact_ms(waited), exact_ms(took - waited));
  if (response.passed_on_after)
    timing += fmt::format(", hop;dur={:.3f}", exact_ms(took - std::clamp(*response.passed_on_after, waited, took)));
  response.headers.add(kServerTiming, timing);
}

void SlowCallLog::note(const Call& call, Instant now) {
  std::unique_lock lock{mutex_};
  if (paid_until_ > now + (kLinesInABurst - 1) * kUsualGap) {
    ++left_out_;
    return;
  }
  paid_until_ = std::max(paid_until_, now) + kUsualGap;
  const uint64_t left_out = std::exchange(left_out_, 0);
  lock.unlock();

  std::string line = fmt::format("slow call: {} took {} ms, of which {} in queues; status {}", call.route,
                                 to_ms(call.took), to_ms(call.waited), call.status);
  const auto quote = [&line](std::string_view name, std::string_view text) {
    append_json_string(line.append(", ").append(name).append(" "), text);
  };
  if (call.caller.is_named()) quote("caller", call.caller.name());
  if (call.tracing != nullptr) call.tracing->ids.for_each(quote);
  if (left_out > 0) line += fmt::format("; {} slow calls before it were not logged", left_out);
  spdlog::info("{}", line);
}

}  // namespace kestrel::net
