#include "snapshot/overrides/void_names.h"

#include <algorithm>
#include <unordered_set>

#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// The last blob is written anew with more names, until it is this large.
constexpr size_t kFullBlobBytes = size_t{1} << 20;

bool are_up_to_date(const pb::OverrideTable& table) {
  return table.has_void_names() && table.void_names().through() == table.void_through();
}

}  // namespace

net::Task<Result<>> keep_void_names(store::StoreClient& store, pb::OverrideTable& table, uint64_t through) {
  through = std::max(through, table.void_through());
  if (!are_up_to_date(table)) table.clear_void_names();
  pb::OverrideTable leaving;
  for (const pb::Override& entry : table.overrides()) {
    if (is_active(entry) || through == 0 || entry.version() > through) continue;
    pb::Override& kept = *leaving.add_overrides();
    kept.mutable_about()->set_name(entry.about().name());
    kept.set_version(entry.version());
    kept.set_ballot(entry.ballot());
  }
  if (!table.has_void_names()) {
    if (leaving.overrides().empty()) co_return Result<>{};
    table.mutable_void_names()->set_after(table.void_through());
  }
  pb::VoidNames& names = *table.mutable_void_names();
  names.set_through(through);
  if (leaving.overrides().empty()) co_return Result<>{};

  std::string bytes = leaving.SerializeAsString();
  if (!names.blobs().empty()) {
    const Result<std::string> last = co_await store.get_blob(*names.blobs().rbegin());
    if (last && last->size() < kFullBlobBytes) {
      bytes.insert(0, *last);
      names.mutable_blobs()->RemoveLast();
    }
  }
  const Result<store::BlobHash> stored = co_await store.put_blob(std::move(bytes));
  if (!stored) co_return error_of(stored);
  names.add_blobs(*stored);
  co_return Result<>{};
}

net::Task<Result<pb::OverrideTable>> with_void_names(store::StoreClient& store, pb::OverrideTable table,
                                                     const pb::OverrideTable& wanted) {
  co_await drop_lost_void_names(store, table);
  if (!are_up_to_date(table)) co_return table;
  std::unordered_set<std::string_view> names;
  for (const pb::Override& entry : wanted.overrides()) {
    if (is_active(entry)) names.insert(entry.about().name());
  }
  table.clear_void_through();
  for (const store::BlobHash hash : table.void_names().blobs()) {
    const Result<std::string> blob = co_await store.get_blob(hash);
    if (!blob) co_return error_of(blob);
    pb::OverrideTable kept;
    if (!kept.ParseFromString(*blob)) co_return error(Code::kDataLoss, "a blob of overrides' names is damaged");
    for (const pb::Override& entry : kept.overrides()) {
      if (names.contains(entry.about().name())) enter_override(table, entry);
    }
  }
  table.set_void_through(table.void_names().after());
  co_return table;
}

net::Task<> drop_lost_void_names(store::StoreClient& store, pb::OverrideTable& table) {
  for (const store::BlobHash hash : table.void_names().blobs()) {
    const bool is_lost = co_await store.is_blob_lost(hash);
    if (is_lost) co_return table.clear_void_names();
  }
}

}  // namespace kestrel::snapshot
