#include "import/osm_objects.h"

#include <expat.h>

#include <fstream>
#include <osmium/io/bzip2_compression.hpp>
#include <osmium/io/gzip_compression.hpp>
#include <osmium/io/pbf_input.hpp>
#include <osmium/io/xml_input.hpp>
#include <osmium/osm/crc.hpp>
#include <osmium/osm/crc_zlib.hpp>

#include "base/error.h"
#include "base/text.h"

namespace kestrel::import {
namespace {

// By the first bytes, as downloads are often misnamed.
const char* format_of(const std::filesystem::path& file) {
  std::ifstream stream{file, std::ios::binary};
  if (!std::filesystem::is_regular_file(file) || !stream) {
    fail(Code::kInvalidArgument, "cannot read {}: no such readable file", file.string());
  }
  std::string start(64, '\0');
  stream.read(start.data(), std::ssize(start));
  if (start.find("OSMHeader") != std::string::npos) return "pbf";
  if (start.starts_with("\x1f\x8b")) return "osm.gz";
  if (start.starts_with("BZh")) return "osm.bz2";
  if (start.find("<?xml") != std::string::npos || start.find("<osm") != std::string::npos) return "osm";
  fail(Code::kInvalidArgument, "{} is not an OpenStreetMap file; give one in PBF or XML format", file.string());
}

// An absolute path, because the library would take "-" for standard input and "http:..." for a download.
osmium::io::File source_of(const std::filesystem::path& file) {
  return osmium::io::File{std::filesystem::absolute(file).string(), format_of(file)};
}

template <typename Read>
void blame_the_file(const std::filesystem::path& file, Read read) {
  try {
    read();
  } catch (const Failure&) {
    throw;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& problem) {
    fail(Code::kInvalidArgument, "{} is cut short, damaged or not an OpenStreetMap file ({})", file.string(),
         problem.what());
  }
}

using Objects = std::set<std::pair<osmium::item_type, int64_t>>;

void note_if_deleted(void* deleted, const char* element, const char** attributes) {
  std::string_view id;
  std::string_view action;
  for (; *attributes != nullptr; attributes += 2) {
    if (std::string_view{attributes[0]} == "id") id = attributes[1];
    if (std::string_view{attributes[0]} == "action") action = attributes[1];
  }
  if (action != "delete") return;
  static_cast<Objects*>(deleted)->emplace(osmium::char_to_item_type(element[0]), parse_number<int64_t>(id).value_or(0));
}

// JOSM saves what its user deleted with action="delete", which libosmium does not show. Bad XML is left for it to name.
Objects deleted_in(const osmium::io::File& xml) {
  Objects deleted;
  const std::unique_ptr<XML_ParserStruct, void (*)(XML_Parser)> parser{XML_ParserCreate(nullptr), XML_ParserFree};
  XML_SetUserData(parser.get(), &deleted);
  XML_SetStartElementHandler(parser.get(), note_if_deleted);
  const auto in = osmium::io::CompressionFactory::instance().create_decompressor(
      xml.compression(), osmium::io::detail::open_for_reading(xml.filename()));
  for (std::string text; !(text = in->read()).empty();) {
    if (XML_Parse(parser.get(), text.data(), static_cast<int>(text.size()), 0) != XML_STATUS_OK) break;
  }
  return deleted;
}

}  // namespace

OsmFile::Stamp OsmFile::Stamp::of(const osmium::OSMObject& object) {
  osmium::CRC<osmium::CRC_zlib> content;
  content.update_bool(object.visible());
  content.update(object.tags());
  size_t parts = 0;
  if (object.type() == osmium::item_type::node) {
    content.update(static_cast<const osmium::Node&>(object).location());
  } else if (object.type() == osmium::item_type::way) {
    const osmium::WayNodeList& nodes = static_cast<const osmium::Way&>(object).nodes();
    content.update(nodes);
    parts = nodes.size();
  } else {
    const osmium::RelationMemberList& members = static_cast<const osmium::Relation&>(object).members();
    content.update(members);
    parts = members.size();
  }
  return {object.version(), uint32_t{object.timestamp()}, static_cast<uint32_t>(parts),
          static_cast<uint32_t>(content().checksum())};
}

OsmFile::OsmFile(std::filesystem::path file) : file_(std::move(file)) {
  const osmium::io::File source = source_of(file_);
  if (source.format() == osmium::io::file_format::xml) blame_the_file(file_, [&] { deleted_ = deleted_in(source); });
  if (!has_only_rising_ids()) find_repeats();
}

// Then nothing is repeated, and no list of all objects is needed.
bool OsmFile::has_only_rising_ids() const {
  std::map<osmium::item_type, int64_t> last;
  bool rising = true;
  read(osmium::osm_entity_bits::nwr, /*with_versions=*/false, {}, [&](const osmium::OSMObject& object) {
    const auto [before, is_first] = last.try_emplace(object.type(), object.id());
    rising = rising && (is_first || std::exchange(before->second, object.id()) < object.id());
  });
  return rising;
}

void OsmFile::find_repeats() {
  std::vector<std::pair<Key, Stamp>> all;
  read(osmium::osm_entity_bits::nwr, /*with_versions=*/true, {},
       [&](const osmium::OSMObject& object) { all.emplace_back(Key{object.type(), object.id()}, Stamp::of(object)); });
  std::ranges::sort(all, std::greater{});
  for (size_t i = 1; i < all.size(); ++i) {
    const auto& [key, stamp] = all[i];
    if (key != all[i - 1].first) continue;
    const Stamp& newest = newest_of_repeated_.insert(all[i - 1]).first->second;
    if (stamp != all[i - 1].second && stamp.version == newest.version && stamp.unix_s == newest.unix_s) {
      unclear_repeats_.skip(
          fmt::format("{}s that differ from a copy of the same version", osmium::item_type_to_name(key.first)),
          key.second);
    }
  }
}

void OsmFile::for_each_object(osmium::osm_entity_bits::type kinds, const Progress& progress,
                              const std::function<void(const osmium::OSMObject&)>& visit) const {
  std::set<Key> visited;
  read(kinds, /*with_versions=*/!newest_of_repeated_.empty(), progress, [&](const osmium::OSMObject& object) {
    const Key key{object.type(), object.id()};
    if (const auto newest = newest_of_repeated_.find(key); newest != newest_of_repeated_.end()) {
      if (Stamp::of(object) != newest->second || !visited.insert(key).second) return;
    }
    if (object.visible() && !deleted_.contains(key)) visit(object);
  });
}

void OsmFile::read(osmium::osm_entity_bits::type kinds, bool with_versions, const Progress& progress,
                   const std::function<void(const osmium::OSMObject&)>& visit) const {
  blame_the_file(file_, [&] {
    osmium::io::Reader reader{source_of(file_), kinds,
                              with_versions ? osmium::io::read_meta::yes : osmium::io::read_meta::no};
    // Roads that were deleted or closed long ago would come back.
    if (reader.header().has_multiple_object_versions()) {
      fail(Code::kInvalidArgument, "{} is a history or a list of changes; give an extract of the map at one time",
           file_.string());
    }
    while (const osmium::memory::Buffer buffer = reader.read()) {
      for (const osmium::OSMObject& object : buffer.select<osmium::OSMObject>()) visit(object);
      if (progress) progress(static_cast<double>(reader.offset()) / static_cast<double>(reader.file_size()));
    }
    reader.close();
  });
}

}  // namespace kestrel::import
