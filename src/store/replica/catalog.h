// A manifest passes three stages, each of which a majority syncs:
//
//   Accepted   A node accepts a manifest if it holds all of its blobs, and if the id is higher, and the term and
//              coverage no lower, than in any that may have been committed. Acceptance by a majority commits it.
//   Decided    The node knows that the manifest is committed, and gives it to whoever asks for its id.
//   Published  The node knows that a majority knows. It gives the manifest out as the newest, and trims probes by it.
//
// Several publishers may therefore work at once. Nodes also compare their lists of manifests every second.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/manifest.h"
#include "store/options.h"
#include "store/replica/storage.h"
#include "store/wire.h"

namespace kestrel::store {

// The manifests that this node holds. Catalogs merge in any order: the union, with each manifest at the
// higher of its stages. Changes are on their way to the disk when a call returns.
class Catalog {
 public:
  using BlobSizes = std::function<uint64_t(BlobHash)>;

  Catalog(net::Scope& scope, Storage& storage, const Budgets& budgets)
      : scope_(scope), storage_(storage), budgets_(budgets) {}

  // Runs when a newer published manifest has been synced.
  std::function<void(const ManifestPtr&)> on_published;

  // Runs before a decided manifest is added that does not follow the newest one so far, as only after a fork.
  std::function<void()> on_fork;

  net::Task<> load();
  bool empty() const { return manifests_.empty(); }

  // This node's vote: fails with `aborted` unless the manifest follows every one that may have been committed.
  Result<> may_accept(const Manifest& manifest) const;
  void add(Manifest manifest, pb::Stage stage, Duration age = {});

  // What the next manifest must follow.
  std::vector<ManifestPtr> furthest() const;
  // These give null if there is none.
  ManifestPtr newest(pb::Stage at_least) const;
  ManifestPtr committed(SnapshotId id) const;
  // A committed one whose maker had seen nothing from `id` on, though its own id is higher.
  ManifestPtr passing_over(SnapshotId id) const;
  // The one on which the first manifest was built that covers `receipt` in any region.
  ManifestPtr last_before(const Receipt& receipt) const;
  // Of any stage. 0 if there is none.
  SnapshotId newest_id() const { return manifests_.empty() ? 0 : manifests_.rbegin()->first.id; }
  std::vector<SnapshotId> committed_ids() const;
  // With one manifest of each.
  std::map<MapKey, ManifestPtr> maps() const;
  SnapshotId oldest_id() const { return manifests_.empty() ? 0 : manifests_.begin()->first.id; }

  pb::Summary summary() const;
  // One page, newest first.
  pb::Catalog missing_from(const pb::Summary& summary) const;
  void merge(const pb::Catalog& other);

  // The blobs that the next snapshot may need, and those with the history's, newest first. They may repeat.
  std::vector<BlobHash> live_blobs() const;
  std::vector<BlobHash> named_blobs() const;

  // Forgets manifests that are out of time or whose blobs are out of room, oldest first. While the disk is short of
  // space, each call gives up an eighth of the history. Those `in_use` stay, outside the budgets.
  void trim(const BlobSizes& size_of, bool short_of_space, const std::set<SnapshotId>& in_use);
  // How far back the history reaches, for as long as it lacks a manifest that went before its time.
  std::optional<Duration> history_cut_to() const;

 private:
  // Two manifests with one id can both be accepted, by different nodes. At most one of them is ever decided.
  struct Key {
    auto operator<=>(const Key&) const = default;

    SnapshotId id = 0;
    uint64_t hash = 0;
  };
  struct Held {
    ManifestPtr manifest;
    pb::Stage stage = pb::STAGE_ACCEPTED;
    Instant arrived;
    // What last_named_by() gave, while this was the next manifest.
    mutable Key next;
    mutable std::vector<BlobHash> last_named;
  };

  static Key key_of(const Manifest& manifest);
  // True of a manifest that no later one needs to be checked against.
  bool is_superseded(const Manifest& manifest) const;
  // Its blobs that the next manifest does not name. Most are named by dozens in a row.
  const std::vector<BlobHash>& last_named_by(std::map<Key, Held>::const_reverse_iterator held) const;
  // From this id on, manifests keep all of their blobs.
  SnapshotId oldest_live_id() const;

  net::Scope& scope_;
  Storage& storage_;
  const Budgets& budgets_;
  std::map<Key, Held> manifests_;
  // Of the stored times of arrival.
  Instant origin_;
  // Keeps peers from handing back what was trimmed.
  SnapshotId oldest_wanted_ = 0;
  // When the newest of the trimmed manifests had arrived.
  std::optional<Instant> trimmed_until_;
  // Of the blobs that the last trim kept.
  uint64_t history_bytes_ = UINT64_MAX;
};

}  // namespace kestrel::store
