#include "tools/sim/phases.h"

#include <fmt/format.h>

#include "base/text.h"
#include "net/loop.h"

namespace kestrel::sim {
namespace {

Duration duration_named(std::string_view field, std::string_view label) {
  const size_t at = field.find(label);
  if (at == std::string_view::npos) return {};
  field.remove_prefix(at + label.size());
  return from_seconds(parse_number<double>(field.substr(0, field.find(','))).value_or(0) / 1000);
}

}  // namespace

void Phases::read_server_timing(std::string_view field) {
  queue = duration_named(field, "queue;dur=");
  hop = duration_named(field, "hop;dur=");
  work = duration_named(field, "work;dur=") - hop;
}

PhaseLog::PhaseLog(const std::filesystem::path& file) : out_(file) {
  if (!out_) fail(Code::kInvalidArgument, "cannot write {}", file.string());
  out_ << "unix_ms,stream,url,tries,failed,snapshot,caller,retries,network,queue,work,hop\n";
}

PhaseLog::~PhaseLog() {
  writer_.run([] {});
}

void PhaseLog::add(std::string_view stream, Instant due, Instant begun, const Phases& phases) {
  const auto ms = [](Duration time) { return 1000 * to_seconds(time); };
  const Duration network = phases.answered - phases.sent - phases.queue - phases.work - phases.hop;
  std::string line = fmt::format("{},{},{},{},{:d},{},{:.3f},{:.3f},{:.3f},{:.3f},{:.3f},{:.3f}\n", unix_now_ms(),
                                 stream, phases.url, phases.tries, phases.has_failed, phases.snapshot, ms(begun - due),
                                 phases.tries > 1 ? ms(phases.sent - begun) : 0, ms(network), ms(phases.queue),
                                 ms(phases.work), ms(phases.hop));
  writer_.loop().post([this, line = std::move(line)] { out_ << line; });
}

}  // namespace kestrel::sim
