#include "tools/generate/revise.h"

#include <algorithm>
#include <map>
#include <osmium/osm.hpp>
#include <unordered_map>
#include <unordered_set>

#include "base/error.h"
#include "base/random.h"
#include "import/osm_objects.h"
#include "map/lines.h"
#include "tools/generate/osm_output.h"

namespace kestrel::generate {
namespace {

namespace kinds = osmium::osm_entity_bits;

constexpr double kDeadEndM = 60;
constexpr double kMoveM = 4;
constexpr size_t kBufferBytes = 1 << 16;

enum class Edit { kRemove, kReverse, kSplit, kBranch, kMove, kCount };

Coordinate step_from(Coordinate place, double metres, Random& random) {
  const double angle = random.uniform(0, 2 * std::numbers::pi);
  return Plane{place}.to_coordinate({metres * std::cos(angle), metres * std::sin(angle)});
}

// Holds only the ways that it edits, and their nodes.
class Reviser {
 public:
  Reviser(std::filesystem::path file, const ReviseOptions& options)
      : osm_(std::move(file)), share_(options.share), random_(options.seed) {}

  Revisions plan() {
    read(kinds::way, [this](const auto& way) { consider(static_cast<const osmium::Way&>(way)); });
    read(kinds::node, [this](const auto& node) { locate(static_cast<const osmium::Node&>(node)); });
    // A clipped extract lacks some nodes.
    std::erase_if(edited_, [this](const auto& entry) {
      return !std::ranges::all_of(entry.second.nodes, [this](OsmId node) { return places_.contains(node); });
    });
    for (auto& [id, way] : edited_) edit(way);
    return counts_;
  }

  void write(osmium::io::Writer& writer) const {
    read(kinds::node, [&](const osmium::OSMObject& node) {
      if (!moved_.contains(node.id())) return writer(node);
      osmium::memory::Buffer buffer{kBufferBytes};
      osmium::Node& copy = buffer.add_item(static_cast<const osmium::Node&>(node));
      writer(copy.set_location({moved_.at(node.id()).x, moved_.at(node.id()).y}));
    });
    for (const Sketch::Node& node : added_.nodes) write_object(writer, node);
    read(kinds::way, [&](const osmium::OSMObject& way) {
      const auto edited = edited_.find(way.id());
      if (edited == edited_.end()) return writer(way);
      if (!edited->second.nodes.empty()) write_object(writer, edited->second);
    });
    for (const Sketch::Way& way : added_.ways) write_object(writer, way);
    read(kinds::relation, [&](const osmium::OSMObject& relation) { writer(relation); });
  }

 private:
  void read(kinds::type kind, const std::function<void(const osmium::OSMObject&)>& visit) const {
    osm_.for_each_object(kind, [](double) {}, visit);
  }

  template <typename T>
  static void write_object(osmium::io::Writer& writer, const T& object) {
    osmium::memory::Buffer buffer{kBufferBytes};
    add(buffer, object);
    writer(buffer.get<osmium::OSMObject>(buffer.commit()));
  }

  void consider(const osmium::Way& way) {
    last_way_ = std::max(last_way_, way.id());
    for (const osmium::NodeRef& node : way.nodes()) last_node_ = std::max(last_node_, node.ref());
    if (!way.tags().has_key("highway") || way.nodes().size() < 2 || !random_.chance(share_)) return;
    Sketch::Way& copy = edited_[way.id()] = {.id = way.id()};
    for (const osmium::NodeRef& node : way.nodes()) copy.nodes.push_back(node.ref());
    for (const osmium::Tag& tag : way.tags()) copy.tags.emplace_back(*keys_.emplace(tag.key()).first, tag.value());
    wanted_.insert(copy.nodes.begin(), copy.nodes.end());
  }

  void locate(const osmium::Node& node) {
    last_node_ = std::max(last_node_, node.id());
    if (!wanted_.contains(node.id()) || !node.location().valid()) return;
    places_[node.id()] = {node.location().x(), node.location().y()};
  }

  void edit(Sketch::Way& way) {
    switch (static_cast<Edit>(random_.below(static_cast<uint64_t>(Edit::kCount)))) {
      case Edit::kRemove:
        ++counts_.removed;
        return way.nodes.clear();
      case Edit::kReverse:
        ++counts_.reversed;
        return static_cast<void>(std::ranges::reverse(way.nodes));
      case Edit::kSplit:
        return split(way);
      case Edit::kBranch:
        return branch(way);
      default:
        return move_node(way);
    }
  }

  void split(Sketch::Way& way) {
    ++counts_.split;
    const bool at_old_node = way.nodes.size() > 2 && random_.chance(0.5);
    const auto cut = at_old_node ? way.nodes.begin() + 1 + random_.below(way.nodes.size() - 2) : insert_node(way);
    added_.ways.push_back({++last_way_, {cut, way.nodes.end()}, way.tags});
    way.nodes.erase(cut + 1, way.nodes.end());
  }

  void branch(Sketch::Way& way) {
    ++counts_.branched;
    const OsmId junction = *insert_node(way);
    const OsmId end = add_node(step_from(added_.nodes.back().place, kDeadEndM, random_));
    added_.ways.push_back({++last_way_, {junction, end}, {{"highway", "residential"}}});
  }

  void move_node(const Sketch::Way& way) {
    ++counts_.moved;
    const OsmId node = way.nodes[random_.below(way.nodes.size())];
    moved_[node] = step_from(places_.at(node), random_.uniform(0, kMoveM), random_);
  }

  std::vector<OsmId>::iterator insert_node(Sketch::Way& way) {
    const auto next = way.nodes.begin() + 1 + random_.below(way.nodes.size() - 1);
    const Coordinate place = map::between(places_.at(next[-1]), places_.at(next[0]), random_.uniform(0.1, 0.9));
    return way.nodes.insert(next, add_node(place));
  }

  OsmId add_node(Coordinate place) { return added_.nodes.emplace_back(Sketch::Node{++last_node_, place}).id; }

  const import::OsmFile osm_;
  const double share_;
  Random random_;
  // One that is removed has no nodes.
  std::map<OsmId, Sketch::Way> edited_;
  // What the keys of their tags point to.
  std::unordered_set<std::string> keys_;
  std::unordered_set<OsmId> wanted_;
  std::unordered_map<OsmId, Coordinate> places_;
  std::unordered_map<OsmId, Coordinate> moved_;
  Sketch added_;
  OsmId last_node_ = 0;
  OsmId last_way_ = 0;
  Revisions counts_;
};

}  // namespace

Revisions revise_map(const std::filesystem::path& from, const ReviseOptions& options, const std::filesystem::path& to) {
  if (!(options.share >= 0 && options.share <= 1)) {
    fail(Code::kInvalidArgument, "cannot edit a share of {} of the ways; ask for 0 to 1", options.share);
  }
  Reviser reviser{from, options};
  const Revisions revisions = reviser.plan();
  write_osm_file(to, [&](osmium::io::Writer& writer) { reviser.write(writer); });
  return revisions;
}

}  // namespace kestrel::generate
