#include "store/coverage.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"
#include "store/store.pb.h"

namespace kestrel::store {
namespace {

// Reads a hexadecimal field of a receipt and the dash after it.
template <typename T>
bool take_field(std::string_view& text, T& value) {
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), value, 16);
  text.remove_prefix(std::min<size_t>(end - text.data() + 1, text.size()));
  return failure == std::errc{};
}

}  // namespace

MemberId member_at(std::string_view url) { return MemberId{hash64(url) % MemberId::kNone}; }

Result<Receipt> Receipt::parse(std::string_view text) {
  Receipt receipt;
  std::string_view rest = text;
  const bool whole = take_field(rest, receipt.writer.value) && take_field(rest, receipt.position.epoch) &&
                     take_field(rest, receipt.position.index);
  if (whole && receipt.position.epoch != 0 && receipt.text() == text) return receipt;
  return error(Code::kInvalidArgument, "that is not a receipt; pass the string that PushProbes returned");
}

std::string Receipt::text() const {
  return fmt::format("{:08x}-{:x}-{:x}", writer.value, position.epoch, position.index);
}

Coverage::Coverage(const pb::Coverage& stored) {
  for (const pb::Receipt& end : stored.ends()) extend(Receipt{MemberId{end.writer()}, {end.epoch(), end.index()}});
}

void Coverage::save(pb::Coverage& stored) const {
  stored.Clear();
  for (const Receipt& end : ends_) {
    pb::Receipt& saved = *stored.add_ends();
    saved.set_writer(end.writer.value);
    saved.set_epoch(end.position.epoch);
    saved.set_index(end.position.index);
  }
}

Position Coverage::of(MemberId writer) const {
  const auto end = std::ranges::find(ends_, writer, &Receipt::writer);
  return end == ends_.end() ? Position{} : end->position;
}

bool Coverage::covers(const Coverage& other) const {
  return std::ranges::all_of(other.ends_, [this](const Receipt& end) { return covers(end); });
}

void Coverage::extend(const Receipt& receipt) {
  if (covers(receipt)) return;
  const auto place = std::ranges::lower_bound(ends_, receipt.writer, {}, &Receipt::writer);
  if (place != ends_.end() && place->writer == receipt.writer) {
    *place = receipt;
  } else {
    ends_.insert(place, receipt);
  }
}

void Coverage::extend(const Coverage& other) {
  for (const Receipt& end : other.ends_) extend(end);
}

void Coverage::intersect(const Coverage& other) {
  for (Receipt& end : ends_) end.position = std::min(end.position, other.of(end.writer));
  std::erase_if(ends_, [](const Receipt& end) { return end.position == Position{}; });
}

}  // namespace kestrel::store
