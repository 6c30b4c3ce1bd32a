#include "traffic/match/fix_log.h"

#include <bit>

namespace kestrel::traffic {
namespace {

// A stored fix has whole numbers of these, which take a byte each. Any other value takes five.
constexpr float kHeadingStep = 3;
constexpr float kSpeedStep = 0.5;
constexpr float kAccuracyStep = 1;
// Nearly every phone that sends every 4 s needs no more. Smaller blocks that it had outgrown would stay in the pool.
constexpr size_t kUsualBytes = 384;
// Neither a fix nor a report takes more.
constexpr size_t kMostFixBytes = 48;
constexpr size_t kMostReportBytes = 5;

uint64_t folded(int64_t value) { return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63); }
int64_t unfolded(uint64_t value) { return static_cast<int64_t>(value >> 1 ^ -(value & 1)); }

// Numbers have seven bits in each byte, and the eighth says that more follow.
void put(uint64_t value, uint8_t*& out) {
  for (; value >= 128; value >>= 7) *out++ = static_cast<uint8_t>(value | 128);
  *out++ = static_cast<uint8_t>(value);
}

uint64_t take(const uint8_t*& in) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    value |= uint64_t{*in & 127U} << shift;
    if (*in++ < 128) return value;
  }
}

// Code 0 is for an unknown reading. The codes from this one on hold a float's own bits.
constexpr uint64_t kStepCodes = 128;

float reading_of(uint64_t code, float step) {
  if (code >= kStepCodes) return std::bit_cast<float>(static_cast<uint32_t>(code - kStepCodes));
  return code == 0 ? Fix::kUnknown : static_cast<float>(code - 1) * step;
}

uint64_t code_of(float reading, float step) {
  const uint64_t code = reading >= 0 && reading < step * (kStepCodes - 2) ? static_cast<int>(reading / step) + 1 : 0;
  const auto bits = std::bit_cast<uint32_t>(reading);
  return std::bit_cast<uint32_t>(reading_of(code, step)) == bits ? code : kStepCodes + bits;
}

}  // namespace

void FixLog::add(const Entry& entry) {
  const Fix& fix = entry.fix;
  boost::container::small_vector<uint8_t, 128> written(kMostFixBytes + kMostReportBytes * entry.reports.size(),
                                                       boost::container::default_init);
  uint8_t* out = written.data();
  put(folded(fix.unix_ms - last_.unix_ms), out);
  put(folded(int64_t{fix.place.x} - last_.place.x), out);
  put(folded(int64_t{fix.place.y} - last_.place.y), out);
  put(code_of(fix.heading, kHeadingStep), out);
  put(code_of(fix.speed_m_s, kSpeedStep), out);
  put(code_of(fix.accuracy_m, kAccuracyStep), out);
  put(entry.reports.size() << 1 | size_t{entry.is_late}, out);
  for (const auto [segment, is_pass] : entry.reports) {
    put(folded(int64_t{segment.value} - last_.segment) << 1 | uint64_t{is_pass}, out);
    last_.segment = segment.value;
  }
  last_.unix_ms = fix.unix_ms;
  last_.place = fix.place;
  if (empty()) first_unix_ms_ = fix.unix_ms;

  const size_t size = bytes_.size() + (out - written.data());
  if (size > bytes_.capacity()) bytes_.reserve(std::max({size, kUsualBytes, bytes_.capacity() * 4 / 3}));
  bytes_.insert(bytes_.end(), written.data(), out);
}

void FixLog::assign(std::span<const Entry> entries) {
  bytes_.clear();
  first_unix_ms_ = 0;
  last_ = {};
  for (const Entry& entry : entries) add(entry);
}

std::vector<FixLog::Entry> FixLog::entries(DriverHash driver) const {
  constexpr size_t kLeastFixBytes = 7;
  std::vector<Entry> all;
  all.reserve(bytes_.size() / kLeastFixBytes);
  Fix fix{.driver = driver};
  uint32_t segment = 0;
  for (const uint8_t* in = bytes_.data(); in != bytes_.data() + bytes_.size();) {
    fix.unix_ms += unfolded(take(in));
    fix.place.x = static_cast<int32_t>(fix.place.x + unfolded(take(in)));
    fix.place.y = static_cast<int32_t>(fix.place.y + unfolded(take(in)));
    fix.heading = reading_of(take(in), kHeadingStep);
    fix.speed_m_s = reading_of(take(in), kSpeedStep);
    fix.accuracy_m = reading_of(take(in), kAccuracyStep);
    const uint64_t head = take(in);
    Entry& entry = all.emplace_back();
    entry.fix = fix;
    entry.is_late = (head & 1) != 0;
    while (entry.reports.size() < head >> 1) {
      const uint64_t report = take(in);
      segment = static_cast<uint32_t>(segment + unfolded(report >> 1));
      entry.reports.push_back({SegmentId{segment}, (report & 1) != 0});
    }
  }
  return all;
}

}  // namespace kestrel::traffic
