// The GeoJSON of an isochrone.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace kestrel::query {

std::string area_feature(uint32_t seconds, std::string_view geometry);
std::string feature_collection(std::span<const std::string> features);
// Takes apart what those two have made, and gives each feature the property `metric`.
std::vector<std::string> features_with_metric(std::string_view collection, std::string_view metric);

}  // namespace kestrel::query
