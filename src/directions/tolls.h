#pragma once

#include "kestrel/v1/kestrel.pb.h"
#include "map/tolls.h"

namespace kestrel::directions {

// Joins a trip's pieces, which are in driving order, into unbroken stretches.
void add_tolls(const map::Map& map, std::span<const map::TollPiece> pieces,
               google::protobuf::RepeatedPtrField<v1::Toll>& tolls);

}  // namespace kestrel::directions
