#include "traffic/fix.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace kestrel::traffic {
namespace {

static_assert(std::endian::native == std::endian::little);

// A header has the version, the profile and the time received, from the lowest bit up.
constexpr uint64_t kVersion = 1;
constexpr int kVersionBits = 4;
constexpr int kKindBits = 8;

// The fields of a packed fix, from the lowest bit up.
constexpr int kTimeBits = 19;
constexpr int kLonBits = 26;
constexpr int kLatBits = 25;
constexpr int kHeadingBits = 7;
constexpr int kSpeedBits = 7;
constexpr int kAccuracyBits = 4;
static_assert(kDriverBits + kTimeBits + kLonBits + kLatBits + kHeadingBits + kSpeedBits + kAccuracyBits ==
              8 * kPackedFixBytes);

constexpr int64_t kTickMs = 100;
constexpr int64_t kTicksBefore = 1 << (kTimeBits - 1);
static_assert(kPackedTimeRangeMs / kTickMs < kTicksBefore - 1);

constexpr int64_t kUnitsPerStep = 100;
constexpr int64_t kWest = -1'800'000'000;
constexpr int64_t kSouth = -900'000'000;

// Code 0 is "unknown" in each of these three.
constexpr float kHeadingStep = 3;
constexpr float kSpeedStep = 0.5;
constexpr std::array<float, 1 << kAccuracyBits> kAccuracies{Fix::kUnknown, 2,   3,  4, 5, 7, 10, 14, 20, 27, 35, 50, 70,
                                                            100,           200, 500};

class Bits {
 public:
  Bits() = default;
  explicit Bits(const char* bytes) { std::memcpy(&bits_, bytes, sizeof bits_); }

  void put(uint64_t value, int count) {
    bits_ |= static_cast<__uint128_t>(value & mask(count)) << used_;
    used_ += count;
  }
  int64_t take(int count) {
    used_ += count;
    return static_cast<int64_t>(static_cast<uint64_t>(bits_ >> (used_ - count)) & mask(count));
  }
  void append_to(std::string& bytes) const { bytes.append(reinterpret_cast<const char*>(&bits_), sizeof bits_); }

 private:
  static constexpr uint64_t mask(int count) { return (uint64_t{1} << count) - 1; }

  __uint128_t bits_ = 0;
  int used_ = 0;
};

int64_t ticks(int64_t unix_ms) { return (unix_ms + kTickMs / 2) / kTickMs; }
int64_t steps(int64_t units) { return (units + kUnitsPerStep / 2) / kUnitsPerStep; }

uint64_t linear_code(float value, float step) {
  constexpr float kHighest = 127;
  return value >= 0 ? static_cast<uint64_t>(std::min(value / step + 1.5F, kHighest)) : 0;
}
float linear_value(int64_t code, float step) { return code == 0 ? Fix::kUnknown : static_cast<float>(code - 1) * step; }

uint64_t accuracy_code(float accuracy_m) {
  if (!(accuracy_m >= 0)) return 0;
  uint64_t code = 1;
  for (size_t i = 2; i < kAccuracies.size(); ++i) code += accuracy_m > (kAccuracies[i - 1] + kAccuracies[i]) / 2;
  return code;
}

Fix unpack_fix(Bits bits, int64_t received_unix_ms) {
  Fix fix;
  fix.driver = bits.take(kDriverBits);
  fix.unix_ms = (bits.take(kTimeBits) - kTicksBefore + ticks(received_unix_ms)) * kTickMs;
  fix.place.x = static_cast<int32_t>(bits.take(kLonBits) * kUnitsPerStep + kWest);
  fix.place.y = static_cast<int32_t>(bits.take(kLatBits) * kUnitsPerStep + kSouth);
  fix.heading = linear_value(bits.take(kHeadingBits), kHeadingStep);
  fix.speed_m_s = linear_value(bits.take(kSpeedBits), kSpeedStep);
  fix.accuracy_m = kAccuracies[bits.take(kAccuracyBits)];
  return fix;
}

}  // namespace

void pack_fix(const Fix& fix, int64_t received_unix_ms, std::string& part, Profile profile) {
  KESTREL_CHECK(std::abs(fix.unix_ms - received_unix_ms) <= kPackedTimeRangeMs);
  if (part.empty()) {
    const uint64_t header = kVersion | static_cast<uint64_t>(profile) << kVersionBits |
                            static_cast<uint64_t>(received_unix_ms) << kKindBits;
    part.append(reinterpret_cast<const char*>(&header), sizeof header);
  }
  Bits bits;
  bits.put(fix.driver, kDriverBits);
  bits.put(ticks(fix.unix_ms) - ticks(received_unix_ms) + kTicksBefore, kTimeBits);
  bits.put(steps(fix.place.x - kWest), kLonBits);
  bits.put(steps(fix.place.y - kSouth), kLatBits);
  bits.put(linear_code(fix.heading, kHeadingStep), kHeadingBits);
  bits.put(linear_code(fix.speed_m_s, kSpeedStep), kSpeedBits);
  bits.put(accuracy_code(fix.accuracy_m), kAccuracyBits);
  bits.append_to(part);
}

Result<int64_t> unpack_fixes(std::string_view part, std::vector<Fix>& fixes, Profile profile) {
  fixes.clear();
  if (part.size() % kPackedFixBytes != kPartHeaderBytes) {
    return error(Code::kDataLoss, "{} bytes are not a whole number of packed fixes", part.size());
  }
  uint64_t header = 0;
  std::memcpy(&header, part.data(), sizeof header);
  if (const uint64_t version = header % (1 << kVersionBits); version != kVersion) {
    return error(Code::kDataLoss, "fixes are packed in format {}, and this program reads {}", version, kVersion);
  }
  const auto received_unix_ms = static_cast<int64_t>(header >> kKindBits);
  if (header % (1 << kKindBits) >> kVersionBits != static_cast<uint64_t>(profile)) return received_unix_ms;
  for (size_t at = kPartHeaderBytes; at < part.size(); at += kPackedFixBytes) {
    fixes.push_back(unpack_fix(Bits{part.data() + at}, received_unix_ms));
  }
  return received_unix_ms;
}

}  // namespace kestrel::traffic
