#include "traffic/fix.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace kestrel::traffic {
namespace {

static_assert(std::endian::native == std::endian::little);

// A header has the version, the profile and the calendar's time of receipt, from the lowest bit up. Version 2, from
// feature level 3 on, then has the run of the cluster's time, and a bit that says whether the calendar's lead follows.
// Version 3 is version 2 with more after its fixes: the sequences of the first of them, and then a Trailer.
// Version 4, from feature level 4 on, also has a fine byte for each fix, between the sequences and the Trailer.
constexpr uint64_t kLatestVersion = 4;
constexpr int kVersionBits = 4;
constexpr int kProfileBits = 4;
constexpr int kReceivedBits = 44;
static_assert(kVersionBits + kProfileBits + kReceivedBits + kRunTagBits + 1 == 8 * kPartHeaderBytes);
// A smaller lead is not worth its bytes, as fixes' times are rounded by more.
constexpr int64_t kLeastLeadMs = 50;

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
  explicit Bits(std::string_view bytes) { std::memcpy(&bits_, bytes.data(), bytes.size()); }

  void put(uint64_t value, int count) {
    bits_ |= static_cast<__uint128_t>(value & mask(count)) << used_;
    used_ += count;
  }
  int64_t take(int count) {
    used_ += count;
    return static_cast<int64_t>(static_cast<uint64_t>(bits_ >> (used_ - count)) & mask(count));
  }
  void append_to(std::string& bytes, size_t size = kPackedFixBytes) const {
    bytes.append(reinterpret_cast<const char*>(&bits_), size);
  }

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
  // A search by halves, with no branch. Each code but the first begins halfway from the one before.
  static constexpr auto kBeginsAbove = [] {
    std::array<float, kAccuracies.size()> bounds{-1, -1};
    for (size_t i = 2; i < bounds.size(); ++i) bounds[i] = (kAccuracies[i - 1] + kAccuracies[i]) / 2;
    return bounds;
  }();
  uint64_t code = 0;
  for (size_t half = kBeginsAbove.size() / 2; half > 0; half /= 2)
    code += accuracy_m > kBeginsAbove[code + half] ? half : 0;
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

// The nearest value whose lowest four bits are those.
int32_t refined(int32_t units, int bits) { return units + ((bits - units + 8) & 15) - 8; }

struct Header {
  Moment received;
  Profile profile = Profile::kCar;
  size_t bytes = kPartHeaderBytes;
  bool has_trailer = false;
  bool has_fine_bytes = false;
};

struct Trailer {
  size_t sequence_bytes() const { return sequences * sizeof(uint16_t); }

  uint32_t sequences = 0;
  SenderTag sender = 0;
  uint8_t is_backfill = 0;
  uint16_t unused = 0;
};

void pack_header(Moment received, Profile profile, std::string& part) {
  const int64_t lead_ms = received.lead_ms();
  const bool has_lead = std::abs(lead_ms) >= kLeastLeadMs;
  Bits bits;
  bits.put(received.run != 0 || has_lead ? 2 : 1, kVersionBits);
  bits.put(static_cast<uint64_t>(profile), kProfileBits);
  bits.put(received.unix_ms, kReceivedBits);
  bits.put(received.run, kRunTagBits);
  bits.put(has_lead ? 1 : 0, 1);
  bits.append_to(part, kPartHeaderBytes);
  if (has_lead)
    part.append(reinterpret_cast<const char*>(&lead_ms), sizeof lead_ms).append(kPackedFixBytes - sizeof lead_ms, '\0');
}

tl::unexpected<Error> not_whole(std::string_view part) {
  return error(Code::kDataLoss, "{} bytes are not a whole number of packed fixes", part.size());
}

Result<Header> unpack_header(std::string_view part) {
  if (part.size() < kPartHeaderBytes) return not_whole(part);
  Bits bits{part.substr(0, kPartHeaderBytes)};
  const uint64_t version = bits.take(kVersionBits);
  if (version == 0 || version > kLatestVersion) {
    return error(Code::kDataLoss, "fixes are packed in format {}, and this program reads 1 to {}", version,
                 kLatestVersion);
  }
  Header header{.profile = static_cast<Profile>(bits.take(kProfileBits)),
                .has_trailer = version >= 3,
                .has_fine_bytes = version >= 4};
  header.received = bits.take(kReceivedBits);
  header.received.run = static_cast<RunTag>(bits.take(kRunTagBits));
  if (bits.take(1) == 0) return header;
  header.bytes += kPackedFixBytes;
  int64_t lead_ms = INT64_MAX;
  if (part.size() >= header.bytes) std::memcpy(&lead_ms, part.data() + kPartHeaderBytes, sizeof lead_ms);
  constexpr int64_t kMostMs = int64_t{1} << kReceivedBits;
  if (lead_ms < -kMostMs || lead_ms > kMostMs) return error(Code::kDataLoss, "the time of packed fixes is damaged");
  header.received.stamp -= std::chrono::milliseconds{lead_ms};
  return header;
}

}  // namespace

void pack_fix(const Fix& fix, Moment received, std::string& part, Profile profile) {
  KESTREL_CHECK(std::abs(fix.unix_ms - received.unix_ms) <= kPackedTimeRangeMs);
  if (part.empty()) pack_header(received, profile, part);
  Bits bits;
  bits.put(fix.driver, kDriverBits);
  bits.put(ticks(fix.unix_ms) - ticks(received.unix_ms) + kTicksBefore, kTimeBits);
  bits.put(steps(fix.place.x - kWest), kLonBits);
  bits.put(steps(fix.place.y - kSouth), kLatBits);
  bits.put(linear_code(fix.heading, kHeadingStep), kHeadingBits);
  bits.put(linear_code(fix.speed_m_s, kSpeedStep), kSpeedBits);
  bits.put(accuracy_code(fix.accuracy_m), kAccuracyBits);
  bits.append_to(part);
}

Coordinate rounded_place(Coordinate place) {
  return {static_cast<int32_t>(steps(place.x - kWest) * kUnitsPerStep + kWest),
          static_cast<int32_t>(steps(place.y - kSouth) * kUnitsPerStep + kSouth)};
}

void declare(const Declared& declared, std::string& part) {
  if (declared.sender == 0 && !declared.is_backfill && declared.sequences.empty() && declared.fine_bytes.empty())
    return;
  const Trailer trailer{static_cast<uint32_t>(declared.sequences.size()), declared.sender, declared.is_backfill};
  part[0] = static_cast<char>(part[0] >> kVersionBits << kVersionBits | (declared.fine_bytes.empty() ? 3 : 4));
  if (trailer.sequences != 0)
    part.append(reinterpret_cast<const char*>(declared.sequences.data()), trailer.sequence_bytes());
  part.append(declared.fine_bytes).append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
}

Result<Moment> unpack_fixes(std::string_view part, std::vector<Fix>& fixes, Profile profile) {
  fixes.clear();
  const Result<Header> header = unpack_header(part);
  if (!header) return error_of(header);
  Trailer trailer;
  if (header->has_trailer) std::memcpy(&trailer, part.data() + part.size() - sizeof trailer, sizeof trailer);
  const size_t other_bytes = header->bytes + (header->has_trailer ? trailer.sequence_bytes() + sizeof trailer : 0);
  const size_t fix_bytes = kPackedFixBytes + (header->has_fine_bytes ? 1 : 0);
  if (part.size() < other_bytes + trailer.sequences * fix_bytes || (part.size() - other_bytes) % fix_bytes != 0)
    return not_whole(part);
  if (header->profile != profile) return header->received;
  const size_t end = header->bytes + (part.size() - other_bytes) / fix_bytes * kPackedFixBytes;
  for (size_t at = header->bytes; at < end; at += kPackedFixBytes) {
    fixes.push_back(unpack_fix(Bits{{part.data() + at, kPackedFixBytes}}, header->received.unix_ms));
  }
  if (!header->has_trailer) return header->received;
  for (size_t at = 0; Fix & fix : fixes) {
    fix.sender = trailer.sender;
    fix.is_backfill = trailer.is_backfill != 0;
    if (at < trailer.sequences) std::memcpy(&fix.sequence, &part[end + at * sizeof fix.sequence], sizeof fix.sequence);
    if (header->has_fine_bytes) {
      const auto fine = static_cast<uint8_t>(part[end + trailer.sequence_bytes() + at]);
      fix.place = {refined(fix.place.x, fine), refined(fix.place.y, fine >> 4)};
    }
    ++at;
  }
  return header->received;
}

Result<Moment> received_at(std::string_view part) {
  return unpack_header(part).map([](const Header& header) { return header.received; });
}

}  // namespace kestrel::traffic
