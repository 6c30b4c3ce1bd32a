#include "snapshot/overrides/override_log.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <map>

#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

using Item = store::RegionRead::Item;

// The changes whose blobs are stored side by side.
constexpr size_t kStepChanges = 32;
constexpr size_t kStepBytes = size_t{4} << 20;

// Well within what one call to the store can carry.
constexpr size_t kMaxBlobBytes = size_t{16} << 20;

// A damaged one comes out empty, and changes nothing.
pb::Order parse_order(std::string_view bytes) {
  pb::Order order;
  if (order.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
      !(is_active(order.override()) && order.override().fits().empty())) {
    return order;
  }
  spdlog::error("passing over a change of overrides that is damaged");
  return {};
}

void enter_order(pb::Manifest& manifest, const pb::Order& order) {
  pb::OverrideTable& table = *manifest.mutable_overrides();
  if (order.has_map_order()) enter_map_order(manifest, order.map_order());
  if (order.has_override()) enter_override(table, order.override(), order.checked_through());
  if (order.has_week()) *manifest.add_week_offers() = order.week();
  if (order.has_claim()) enter_claim(table, order.claim());
  table.set_drawn(std::max(table.drawn(), order.drawn()));
  table.set_refused_through(std::max(table.refused_through(), order.refused_through()));
}

void set_coverage(pb::Manifest& manifest, const store::Coverage& coverage) {
  manifest.mutable_overrides()->clear_coverage();
  coverage.save(*manifest.mutable_overrides()->mutable_coverage());
}

net::Task<Result<store::RegionRead>> read_page(store::StoreClient& store, const pb::Manifest& manifest) {
  std::vector<store::Cursor> cursors{{orders_region(manifest), orders_covered(manifest)}};
  Result<std::vector<store::RegionRead>> results = co_await store.read(std::move(cursors));
  if (!results) co_return error_of(results);
  if (results->front().skipped) co_return error(Code::kAborted, "another node has published meanwhile");
  co_return std::move(results->front());
}

// Gives the order back without its blobs, and with its roads named.
net::Task<> put_blobs(store::StoreClient& store, pb::Order order, net::Future<Result<pb::Order>> done) {
  const Result<store::BlobHash> stored = co_await store.put_blob(std::move(*order.mutable_speeds()));
  if (!stored) co_return done.set(error_of(stored));
  const Result<> named = co_await put_override_roads(store, order.roads(), *order.mutable_override());
  if (!named) co_return done.set(error_of(named));
  order.clear_roads();
  done.set(std::move(order));
}

net::Task<Result<>> enter_step(net::Scope& scope, store::StoreClient& store, std::span<const Item> items,
                               pb::Manifest& manifest) {
  std::vector<net::Future<Result<pb::Order>>> storing(items.size());
  for (size_t i = 0; i < items.size(); ++i) {
    pb::Order order = parse_order(items[i].bytes);
    if (is_active(order.override()) && !is_outvoted(manifest.overrides(), order.override(), order.checked_through())) {
      scope.spawn(put_blobs(store, std::move(order), storing[i]));
    } else {
      storing[i].set(std::move(order));
    }
  }
  store::Coverage coverage = orders_covered(manifest);
  for (size_t i = 0; i < items.size(); ++i) {
    const Result<pb::Order> order = co_await storing[i];
    if (!order) co_return error_of(order);
    enter_order(manifest, *order);
    coverage.extend(items[i].receipt);
    set_coverage(manifest, coverage);
  }
  co_return Result<>{};
}

// The items within `first` come first. The logs then take turns, so that none waits for another's backlog.
std::vector<Item> in_turns(const std::vector<Item>& items, const store::Coverage& first) {
  std::multimap<size_t, Item> by_turn;
  std::map<store::MemberId, size_t> turns;
  for (const Item& item : items) by_turn.emplace(first.covers(item.receipt) ? 0 : ++turns[item.receipt.writer], item);
  std::vector<Item> ordered;
  for (const auto& [turn, item] : by_turn) ordered.push_back(item);
  return ordered;
}

size_t step_length(std::span<const Item> items) {
  size_t length = 0;
  for (size_t bytes = 0; length < std::min(items.size(), kStepChanges) && bytes < kStepBytes; ++length) {
    bytes += items[length].bytes.size();
  }
  return length;
}

// How far the read has got if these items of it are left for later.
store::Coverage coverage_without(const store::RegionRead& read, std::span<const Item> left) {
  store::Coverage coverage;
  for (store::Receipt end : read.coverage.ends()) {
    const auto next = std::ranges::find(left, end.writer, [](const Item& item) { return item.receipt.writer; });
    if (next != left.end()) end.position = {next->receipt.position.epoch, next->receipt.position.index - 1};
    coverage.extend(end);
  }
  return coverage;
}

net::Task<> drop_lost_blobs(store::StoreClient& store, pb::Override& entry) {
  if (!is_active(entry)) co_return;
  const bool speeds_lost = co_await store.is_blob_lost(entry.blob());
  if (speeds_lost) {
    spdlog::error("override '{}' is lost from every ingest node; set it again", entry.about().name());
    entry.mutable_about()->set_expires_unix_ms(0);
    co_return end_override(entry);
  }
  const Result<std::string> roads = co_await get_override_roads(store, entry);
  if (!roads && roads.error().code == Code::kNotFound) entry.clear_roads();
  for (int fit = entry.fits_size() - 1; fit >= 0; --fit) {
    const bool fit_lost = co_await store.is_blob_lost(entry.fits(fit).blob());
    if (fit_lost) entry.mutable_fits()->DeleteSubrange(fit, 1);
  }
}

}  // namespace

bool says_the_same(pb::Manifest one, pb::Manifest other) {
  for (pb::Manifest* manifest : {&one, &other}) {
    manifest->clear_id();
    manifest->clear_rest_ms();
    drop_wrapped_keys(*manifest);
    manifest->clear_silent();
    manifest->clear_forecasts();
    manifest->mutable_provenance()->clear_drawn_unix_ms();
    manifest->mutable_timeline()->clear_noted_stamp_ms();
    manifest->mutable_timeline()->clear_senders_lead_ms();
    manifest->mutable_timeline()->clear_has_heard_senders();
    manifest->mutable_timeline()->clear_senders();
    pb::OverrideTable& table = *manifest->mutable_overrides();
    table.clear_coverage();
    table.clear_looming();
    table.clear_looming_in();
  }
  return google::protobuf::util::MessageDifferencer::Equivalent(one, other);
}

net::Task<Result<OrdersRead>> skim_orders(store::StoreClient& store, pb::Manifest& manifest) {
  const Result<store::RegionRead> read = co_await read_page(store, manifest);
  if (!read) co_return error_of(read);
  for (const Item& item : read->items) enter_order(manifest, parse_order(item.bytes));
  set_coverage(manifest, read->coverage);
  co_return OrdersRead{read->complete_as_of, read->more};
}

net::Task<Result<OrdersRead>> read_override_changes(net::Scope& scope, store::StoreClient& store,
                                                    pb::Manifest& manifest, Instant until, store::Coverage at_least) {
  while (true) {
    const Result<store::RegionRead> read = co_await read_page(store, manifest);
    if (!read) co_return error_of(read);
    const std::vector<Item> items = in_turns(read->items, at_least);
    std::span<const Item> left = items;
    // One step is always taken, however long the read took.
    while (!left.empty() && (left.size() == items.size() || scope.now() < until || at_least.covers(left[0].receipt))) {
      const size_t length = step_length(left);
      const Result<> entered = co_await enter_step(scope, store, left.first(length), manifest);
      if (!entered) co_return error_of(entered);
      left = left.subspan(length);
    }
    const store::Coverage coverage = coverage_without(*read, left);
    set_coverage(manifest, coverage);
    if (left.empty() && !read->more) co_return OrdersRead{read->complete_as_of, false};
    if (scope.now() >= until && (coverage.covers(at_least) || !read->more)) co_return OrdersRead{std::nullopt, true};
  }
}

void adopt_orders(pb::Manifest& manifest, const pb::Manifest& other) {
  pb::OverrideTable& table = *manifest.mutable_overrides();
  const pb::OverrideTable& theirs = other.overrides();
  enter_map_order(manifest, other.maps().order());
  for (const pb::Override& entry : theirs.overrides()) enter_override(table, entry);
  table.set_drawn(std::max(table.drawn(), theirs.drawn()));
  table.set_refused_through(std::max(table.refused_through(), theirs.refused_through()));
  skip_orders(manifest, store::Coverage{theirs.coverage()});
}

void skip_orders(pb::Manifest& manifest, store::Coverage lost) {
  lost.extend(orders_covered(manifest));
  set_coverage(manifest, lost);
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
  for (pb::Override& entry : *table.mutable_overrides()) co_await drop_lost_blobs(store, entry);
  auto& lapsed = *table.mutable_lapsed();
  for (pb::Override& entry : lapsed) co_await drop_lost_blobs(store, entry);
  lapsed.erase(std::remove_if(lapsed.begin(), lapsed.end(), std::not_fn(is_active)), lapsed.end());
}

}  // namespace kestrel::snapshot
