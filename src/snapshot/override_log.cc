#include "snapshot/override_log.h"

#include <spdlog/spdlog.h>

#include "snapshot/map_history.h"
#include "snapshot/overrides.h"

namespace kestrel::snapshot {
namespace {

// Whatever is left waits for the next snapshot.
constexpr int kMaxReads = 16;

net::Task<Result<>> enter_change(store::Client& store, std::string_view bytes, pb::Manifest& manifest) {
  pb::OverrideChange change;
  const bool parsed = change.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  if (parsed && change.has_map_order()) {
    enter_map_order(manifest, change.map_order());
    co_return Result<>{};
  }
  if (!parsed || change.map() != manifest.map()) {
    spdlog::error("passing over a change of overrides that is not for map {}", manifest.map());
    co_return Result<>{};
  }
  if (is_active(change.override())) {
    const Result<store::BlobHash> stored = co_await store.put_blob(change.speeds());
    if (!stored) co_return error_of(stored);
  }
  enter_override(*manifest.mutable_overrides(), change.override());
  co_return Result<>{};
}

}  // namespace

net::Task<Result<>> read_override_changes(store::Client& store, pb::Manifest& manifest) {
  store::pb::Coverage& coverage = *manifest.mutable_overrides()->mutable_coverage();
  for (int reads = 0; reads < kMaxReads; ++reads) {
    std::vector<store::Cursor> cursors{{orders_region(manifest), store::Coverage{coverage}}};
    const Result<std::vector<store::RegionRead>> results = co_await store.read(std::move(cursors));
    if (!results) co_return error_of(results);
    const store::RegionRead& read = results->front();
    if (read.skipped) co_return error(Code::kAborted, "another node has published meanwhile");
    for (const store::RegionRead::Item& item : read.items) {
      const Result<> entered = co_await enter_change(store, item.bytes, manifest);
      if (!entered) co_return entered;
    }
    coverage.Clear();
    read.coverage.save(coverage);
    if (!read.more) break;
  }
  co_return Result<>{};
}

net::Task<> drop_lost_overrides(store::Client& store, pb::OverrideTable& table) {
  for (pb::Override& entry : *table.mutable_overrides()) {
    if (!is_active(entry)) continue;
    const Result<std::string> blob = co_await store.get_blob(entry.blob());
    if (blob || blob.error().code != Code::kNotFound) continue;
    spdlog::error("override '{}' is lost from every ingest node; set it again", entry.about().name());
    entry.mutable_about()->set_expires_unix_ms(0);
  }
}

}  // namespace kestrel::snapshot
