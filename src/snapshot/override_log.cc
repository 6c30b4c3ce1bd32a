#include "snapshot/override_log.h"

#include <spdlog/spdlog.h>

#include "snapshot/map_history.h"
#include "snapshot/overrides.h"

namespace kestrel::snapshot {
namespace {

// Whatever is left waits for the next snapshot.
constexpr int kMaxReads = 16;

// Well within what one call to the store can carry.
constexpr size_t kMaxBlobBytes = size_t{16} << 20;

net::Task<bool> is_lost(store::StoreClient& store, store::BlobHash hash) {
  const Result<std::string> blob = co_await store.get_blob(hash);
  co_return !blob && blob.error().code == Code::kNotFound;
}

net::Task<Result<>> enter_change(store::StoreClient& store, std::string_view bytes, pb::Manifest& manifest,
                                 Orders wanted) {
  pb::Order change;
  const bool parsed = change.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  if (parsed && change.has_map_order()) {
    enter_map_order(manifest, change.map_order());
    co_return Result<>{};
  }
  if (wanted == Orders::kOfMapsOnly) co_return Result<>{};
  if (!parsed || (is_active(change.override()) && change.override().fits().empty())) {
    spdlog::error("passing over a change of overrides that is damaged");
    co_return Result<>{};
  }
  if (is_active(change.override())) {
    const Result<store::BlobHash> stored = co_await store.put_blob(change.speeds());
    if (!stored) co_return error_of(stored);
    const Result<> named = co_await put_override_roads(store, change.roads(), *change.mutable_override());
    if (!named) co_return named;
  }
  enter_override(*manifest.mutable_overrides(), change.override());
  co_return Result<>{};
}

}  // namespace

net::Task<Result<std::optional<Instant>>> read_override_changes(store::StoreClient& store, pb::Manifest& manifest,
                                                                Orders wanted) {
  store::pb::Coverage& coverage = *manifest.mutable_overrides()->mutable_coverage();
  for (int reads = 0; reads < kMaxReads; ++reads) {
    std::vector<store::Cursor> cursors{{orders_region(manifest), store::Coverage{coverage}}};
    const Result<std::vector<store::RegionRead>> results = co_await store.read(std::move(cursors));
    if (!results) co_return error_of(results);
    const store::RegionRead& read = results->front();
    if (read.skipped) co_return error(Code::kAborted, "another node has published meanwhile");
    for (const store::RegionRead::Item& item : read.items) {
      const Result<> entered = co_await enter_change(store, item.bytes, manifest, wanted);
      if (!entered) co_return error_of(entered);
    }
    coverage.Clear();
    read.coverage.save(coverage);
    if (!read.more) co_return read.complete_as_of;
  }
  co_return std::optional<Instant>{};
}

net::Task<Result<>> put_override_roads(store::StoreClient& store, std::string_view roads, pb::Override& entry) {
  std::vector<store::BlobHash> parts;
  for (size_t first = 0; first < roads.size(); first += kMaxBlobBytes) {
    std::string part{roads.substr(first, kMaxBlobBytes)};
    const Result<store::BlobHash> stored = co_await store.put_blob(std::move(part));
    if (!stored) co_return error_of(stored);
    parts.push_back(*stored);
  }
  entry.mutable_roads()->Assign(parts.begin(), parts.end());
  co_return Result<>{};
}

net::Task<Result<std::string>> get_override_roads(store::StoreClient& store, const pb::Override& entry) {
  if (entry.roads().empty()) co_return error(Code::kNotFound, "override '{}' names no roads", entry.about().name());
  std::string roads;
  for (const store::BlobHash hash : entry.roads()) {
    const Result<std::string> part = co_await store.get_blob(hash);
    if (!part) co_return part;
    roads += *part;
  }
  co_return roads;
}

net::Task<> drop_lost_overrides(store::StoreClient& store, pb::OverrideTable& table) {
  for (pb::Override& entry : *table.mutable_overrides()) {
    if (!is_active(entry)) continue;
    const bool speeds_lost = co_await is_lost(store, entry.blob());
    if (speeds_lost) {
      spdlog::error("override '{}' is lost from every ingest node; set it again", entry.about().name());
      entry.mutable_about()->set_expires_unix_ms(0);
      continue;
    }
    const Result<std::string> roads = co_await get_override_roads(store, entry);
    if (!roads && roads.error().code == Code::kNotFound) entry.clear_roads();
    for (int fit = entry.fits_size() - 1; fit >= 0; --fit) {
      const bool fit_lost = co_await is_lost(store, entry.fits(fit).blob());
      if (fit_lost) entry.mutable_fits()->DeleteSubrange(fit, 1);
    }
  }
}

}  // namespace kestrel::snapshot
