#include "tools/sim/uplink.h"

namespace kestrel::sim {
namespace {

constexpr double kLostShare = 0.02;
constexpr double kRepeatedShare = 0.01;
constexpr double kLateShare = 0.03;       // By 1 to 20 s, so mostly out of order too.
constexpr double kVeryLateShare = 0.002;  // By up to 3 minutes.
constexpr int64_t kDelayStepMs = 100;

}  // namespace

void write_probe(const Upload& upload, v1::Probe& probe) {
  std::string& id = *probe.mutable_driver();
  id.resize(16);
  for (size_t digit = 0; digit < id.size(); ++digit) id[digit] = "0123456789abcdef"[upload.driver >> (4 * digit) & 15];
  write_reading(upload.reading, probe);
}

void Uplink::transmit(const Upload& upload, Random& random, std::vector<Upload>& arrived) {
  const auto delay = [&](double most_ms) {
    const auto arrives_ms = upload.truth.unix_ms + static_cast<int64_t>(random.uniform(1000, most_ms));
    delayed_[arrives_ms / kDelayStepMs].push_back(upload);
  };
  if (random.chance(kLostShare)) return;
  if (random.chance(kRepeatedShare)) delay(10'000);
  if (random.chance(kLateShare)) return delay(20'000);
  if (random.chance(kVeryLateShare)) return delay(180'000);
  arrived.push_back(upload);
}

void Uplink::deliver(int64_t until_ms, std::vector<Upload>& arrived) {
  while (!delayed_.empty() && delayed_.begin()->first * kDelayStepMs < until_ms) {
    const std::vector<Upload> due = std::move(delayed_.extract(delayed_.begin()).mapped());
    arrived.insert(arrived.end(), due.begin(), due.end());
  }
}

}  // namespace kestrel::sim
