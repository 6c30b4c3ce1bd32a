#include "ingest/intake/receipt.h"

#include <algorithm>

#include "base/text.h"
#include "snapshot/map_history.h"
#include "store/entry.h"

namespace kestrel::ingest {
namespace {

// After the store's receipt comes a bit for each region, four to a digit; and then the map, unless it is the first.
constexpr char kSeparator = '~';
constexpr char kBeforeMap = '.';
constexpr std::string_view kDigits = "0123456789abcdef";

}  // namespace

Result<BatchReceipt> BatchReceipt::parse(std::string_view text) {
  const auto malformed = [] { return error(Code::kInvalidArgument, "this is not a receipt that PushProbes gave"); };
  MapKey map = store::kFirstMap;
  if (const size_t before_map = text.rfind(kBeforeMap); before_map != std::string_view::npos) {
    const std::optional<uint32_t> key = parse_number<uint32_t>(text.substr(before_map + 1));
    if (!key) return malformed();
    map = MapKey{*key};
    text = text.substr(0, before_map);
  }
  const size_t separator = text.rfind(kSeparator);
  if (separator == std::string_view::npos) return malformed();
  const Result<store::Receipt> stored = store::Receipt::parse(text.substr(0, separator));
  const std::string_view digits = text.substr(separator + 1);
  if (!stored || digits.size() * 4 > store::Entry::kMaxRegions) return malformed();

  BatchReceipt receipt{.stored = *stored, .map = map};
  for (size_t region = 0; region < digits.size() * 4; ++region) {
    const size_t bits = kDigits.find(digits[region / 4]);
    if (bits == std::string_view::npos) return malformed();
    if ((bits >> (region % 4)) % 2 == 1) receipt.regions.emplace_back(region);
  }
  return receipt;
}

std::string BatchReceipt::text() const {
  std::vector<uint8_t> nibbles(regions.empty() ? 0 : regions.back().value / 4 + 1);
  for (const RegionId region : regions) nibbles[region.value / 4] |= 1U << (region.value % 4);
  std::string text = stored.text() + kSeparator;
  for (const uint8_t bits : nibbles) text += kDigits[bits];
  return map == store::kFirstMap ? text : fmt::format("{}{}{}", text, kBeforeMap, map.value);
}

bool BatchReceipt::is_covered_by(const snapshot::Snapshot& snapshot) const {
  const auto& seals = snapshot.manifest.seals();
  const auto covers = [this](const snapshot::pb::Seal& seal) {
    return store::Coverage{seal.coverage()}.covers(stored);
  };
  if (regions.empty() || map != snapshot::stored_key(snapshot.manifest))
    return std::all_of(seals.begin(), seals.end(), covers);
  return std::ranges::all_of(regions, [&](RegionId region) {
    return snapshot.freshness.ids().contains(region) && covers(snapshot.seal(region));
  });
}

}  // namespace kestrel::ingest
