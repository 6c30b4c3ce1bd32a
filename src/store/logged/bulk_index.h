#pragma once

#include <list>
#include <map>

#include "store/logged/record.h"

namespace kestrel::store::logged {

// Where the bulk rows' values lie. Each segment's share is stored as one row, so that an opening need not read the log.
class BulkIndex {
 public:
  // The keys of those rows lie between these.
  static constexpr const char* kFirstKey = "&";
  static constexpr const char* kEndKey = "'";

  struct Found {
    SegmentNumber segment = 0;
    pb::Change row;
  };

  Result<> load(const Disk::Row& stored);

  void put(SegmentNumber segment, pb::Change row);
  void erase(std::string_view from, std::string_view until);
  // As in Disk::scan.
  std::vector<Found> find(std::string_view from, std::string_view until, size_t max_bytes) const;

  // Adds what brings the stored rows up to date, and forgets the segments that have no row left.
  void save(std::vector<Disk::Change>& changes);
  bool needs(SegmentNumber segment) const { return segments_.contains(segment); }

 private:
  struct Segment {
    SegmentNumber number = 0;
    std::list<pb::Change> rows;
    bool is_saved = false;
  };
  struct Link {
    Segment* segment = nullptr;
    std::list<pb::Change>::iterator row;
  };
  // The keys are those of the rows.
  using Links = std::map<std::string_view, Link>;

  Links::iterator drop(Links::iterator link);

  std::map<SegmentNumber, Segment> segments_;
  Links links_;
};

}  // namespace kestrel::store::logged
