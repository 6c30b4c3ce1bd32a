#pragma once

#include "kestrel/v1/kestrel.pb.h"
#include "map/tolls.h"

namespace kestrel::directions {

// Maps from before 0.9.0 do not.
inline bool knows_tolls(const map::Map& map) { return map.version() >= 4; }

void set_lengths(const map::TollRun& run, v1::Toll& toll);

// For a path that starts `start_cm` into its trip. A fix or a stop does not end a piece.
void append_toll_pieces(const map::Map& map, const map::Path& path, uint64_t start_cm,
                        std::vector<map::TollPiece>& pieces);

// Joins a trip's pieces, which are in driving order, into unbroken stretches. `in_detail` adds their lines and ways.
void add_tolls(const map::Map& map, std::span<const map::TollPiece> pieces, bool in_detail,
               google::protobuf::RepeatedPtrField<v1::Toll>& tolls);

// One crossing is one toll, though it may be mapped as a toll road with a booth just off its end, or as a booth and a
// gantry. So this drops the entry of a booth that is close to a toll road, or closer still behind another booth.
void drop_repeated_booths(google::protobuf::RepeatedPtrField<v1::Toll>& tolls);

}  // namespace kestrel::directions
