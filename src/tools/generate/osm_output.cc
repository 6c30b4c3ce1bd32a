#include "tools/generate/osm_output.h"

#include <osmium/builder/osm_object_builder.hpp>
#include <osmium/io/pbf_output.hpp>
#include <osmium/io/xml_output.hpp>

#include "base/draft_file.h"
#include "base/error.h"

namespace kestrel::generate {
namespace {

using osmium::memory::Buffer;

osmium::io::Header header() {
  osmium::io::Header header;
  header.set("generator", "kestrel");
  header.set("sorting", "Type_then_ID");
  return header;
}

void add_tags(osmium::builder::Builder& object, const Tags& tags) {
  osmium::builder::TagListBuilder list{object};
  for (const auto& [key, value] : tags) list.add_tag(key.data(), key.size(), value.data(), value.size());
}

}  // namespace

void add(Buffer& buffer, const Sketch::Node& node) {
  osmium::builder::NodeBuilder builder{buffer};
  builder.set_id(node.id).set_location(osmium::Location{node.place.x, node.place.y});
  if (node.signal) add_tags(builder, {{"highway", "traffic_signals"}});
}

void add(Buffer& buffer, const Sketch::Way& way) {
  osmium::builder::WayBuilder builder{buffer};
  builder.set_id(way.id);
  add_tags(builder, way.tags);
  osmium::builder::WayNodeListBuilder nodes{builder};
  for (const OsmId node : way.nodes) nodes.add_node_ref(node);
}

void add(Buffer& buffer, const Sketch::Restriction& restriction) {
  using enum osmium::item_type;
  osmium::builder::RelationBuilder builder{buffer};
  builder.set_id(restriction.id);
  add_tags(builder, {{"type", "restriction"}, {"restriction", std::string{restriction.kind}}});
  osmium::builder::RelationMemberListBuilder members{builder};
  members.add_member(way, restriction.from, "from");
  members.add_member(restriction.via_is_way ? way : node, restriction.via, "via");
  members.add_member(way, restriction.to, "to");
}

void write_osm_file(const std::filesystem::path& file, const std::function<void(osmium::io::Writer&)>& write) {
  if (std::filesystem::exists(file) && !std::filesystem::is_regular_file(file)) {
    fail(Code::kInvalidArgument, "cannot write {}: it is not a regular file", file.string());
  }
  const DraftFile draft{file};
  const char* format = file.extension() == ".osm" ? "osm,add_metadata=false" : "pbf,add_metadata=false";
  try {
    osmium::io::Writer writer{osmium::io::File{draft.path().string(), format}, header(), osmium::io::overwrite::allow};
    write(writer);
    writer.close();
    draft.put_in_place(DraftFile::kUnsynced);
  } catch (const std::system_error& problem) {
    fail(Code::kInvalidArgument, "cannot write {}: {}", file.string(), problem.code().message());
  }
}

}  // namespace kestrel::generate
