#include "query/isochrone/area_features.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace kestrel::query {
namespace {

constexpr std::string_view kFeatureStart = R"({"type":"Feature","properties":{)";
constexpr std::string_view kCollectionEnd = "]}";

}  // namespace

std::string area_feature(uint32_t seconds, std::string_view geometry) {
  return fmt::format(R"({}"seconds":{}}},"geometry":{}}})", kFeatureStart, seconds, geometry);
}

std::string feature_collection(std::span<const std::string> features) {
  return fmt::format(R"({{"type":"FeatureCollection","features":[{}{})", fmt::join(features, ","), kCollectionEnd);
}

std::vector<std::string> features_with_metric(std::string_view collection, std::string_view metric) {
  collection.remove_suffix(kCollectionEnd.size());
  std::vector<std::string> features;
  for (size_t next = collection.find(kFeatureStart); next != std::string_view::npos;) {
    collection.remove_prefix(next + kFeatureStart.size());
    next = collection.find(kFeatureStart);
    const std::string_view up_to_comma = collection.substr(0, next - 1);
    features.push_back(fmt::format(R"({}"metric":"{}",{})", kFeatureStart, metric, up_to_comma));
  }
  return features;
}

}  // namespace kestrel::query
