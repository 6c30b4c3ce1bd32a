#include "ingest/owner/lent_format.h"

#include <algorithm>

#include "snapshot/packed_bytes.h"

namespace kestrel::ingest {
namespace {

constexpr std::string_view kLentMagic = "KLN1";

template <typename To, typename From>
std::vector<To> cast_each(std::span<const From> values) {
  std::vector<To> all(values.size());
  std::ranges::transform(values, all.begin(), [](From value) { return static_cast<To>(value); });
  return all;
}

}  // namespace

std::string encode_lent(std::span<const traffic::Lent> lent) {
  return snapshot::pack_bytes(kLentMagic, cast_each<uint8_t>(lent));
}

Result<std::vector<traffic::Lent>> decode_lent(std::string_view blob, size_t segments) {
  return snapshot::unpack_bytes(kLentMagic, blob, segments).map(cast_each<traffic::Lent, uint8_t>);
}

}  // namespace kestrel::ingest
