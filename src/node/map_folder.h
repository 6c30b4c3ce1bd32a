#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "map/library.h"
#include "node/large_maps.h"
#include "node/map_copies.h"

namespace kestrel::node {

// A node's map files: in a folder of its own, ID.map for the one that it was started with and for each that came later,
// and what LargeMaps keeps beside or in place of that. Every method may be called from any thread.
class MapFolder {
 public:
  // Copies what it needs of the initial map, so that its file may be replaced. If that file is not sound, it starts
  // from a map that an earlier start has left. If there is none and no file either, it fetches the cluster's. Else it
  // throws a Failure. No map is written into the last `reserve_bytes` of the disk.
  MapFolder(const std::filesystem::path& initial, std::filesystem::path folder, uint64_t reserve_bytes = 0,
            const LargeMapOptions& large = {});

  const map::Library& library() const { return library_; }
  LargeMaps& large_maps() { return large_; }
  // Null unless the node has the whole file: for the library, or for old snapshots.
  std::shared_ptr<ChunkReader> reader_of(const std::string& map_id) const;

  // Where to write a whole map that is arriving. Pass it to add() once it is there.
  std::filesystem::path place_for(const std::string& map_id) const;
  uint64_t reserve_bytes() const { return reserve_bytes_; }
  void add(const map::Map& map);
  // Gets what the node needs of a map from other nodes, and adds it. Throws as download_map does.
  void fetch(const net::LoopThread& caller, Download download);
  // A map could not be written. The want lapses within seconds, unless it is noted again.
  void note_want(const NoRoom& want);
  uint64_t room_wanted() const;
  // Opens a map that an earlier start has left, if there is one. A damaged file is removed, and one that cannot be read
  // throws a Failure. Returns whether the library has the map.
  bool reopen(const std::string& map_id);
  void reopen_newest();
  // Removes all other maps, except the initial one, any that was named a moment ago, and any that was never named and
  // has arrived so lately that it may be about to be staged. Of one that `has_snapshots`, the file stays unless room is
  // wanted. For one thread.
  void keep_only(const std::set<std::string>& map_ids, const std::function<bool(const std::string&)>& has_snapshots);

 private:
  std::filesystem::path file_of(const std::string& map_id) const { return folder_ / (map_id + ".map"); }
  map::Map open_first(const std::filesystem::path& initial, const LargeMapOptions& cluster);
  map::Map open_given(const std::filesystem::path& initial);
  map::Map open_own_copy(const std::filesystem::path& initial, const std::string& map_id);
  map::Map fetch_first(const std::filesystem::path& initial, const LargeMapOptions& cluster);
  std::optional<map::Map> open_kept(const std::string& map_id);
  void open_reader(const std::string& map_id);
  bool may_be_needed(const std::string& map_id, bool is_named, std::filesystem::file_time_type arrived);

  const std::filesystem::path folder_;
  const uint64_t reserve_bytes_;
  LargeMaps large_;
  map::Library library_;
  mutable std::mutex mutex_;
  std::map<std::string, Instant> last_named_;
  std::map<std::string, std::shared_ptr<ChunkReader>> readers_;
  uint64_t room_wanted_ = 0;
  Instant wanted_until_;
};

}  // namespace kestrel::node
