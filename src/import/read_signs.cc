#include "import/read_signs.h"

#include <simdjson.h>

#include "import/tag_list.h"
#include "import/tags.h"
#include "import/values.h"
#include "map/signs.h"

namespace kestrel::import {
namespace {

// Nothing checks the encoding of a PBF file, and protobuf refuses a whole reply for one string that is not UTF-8.
std::string as_text(std::string signs) {
  if (!simdjson::validate_utf8(signs))
    std::ranges::replace_if(signs, [](char byte) { return isascii(byte) == 0; }, '?');
  return signs;
}

std::string joined(std::string_view list, std::string_view separator) {
  std::string text;
  if (list.empty()) return text;
  for (const std::string_view item : items_of(list)) {
    if (!is_one_of(item, {"", "none"})) text.append(text.empty() ? "" : separator).append(item);
  }
  return as_text(std::move(text));
}

// A sign with no direction holds only on a road that has one.
std::string destinations_of(const Tags& tags, std::string_view direction, bool is_the_only_one) {
  const auto read = [&](std::string_view key) {
    return joined(is_the_only_one ? tags.first_of({key}, direction) : tags.get(key, direction), ", ");
  };
  const std::string numbers = read("destination:ref");
  std::string places = read("destination");
  if (places.empty()) places = read("destination:street");
  return numbers + (numbers.empty() || places.empty() ? "" : ": ") + places;
}

}  // namespace

std::string way_signs(const osmium::TagList& tag_list) {
  const auto is_sign = [](const osmium::Tag& tag) {
    const std::string_view key = tag.key();
    return key.starts_with("destination") || key.ends_with("ref");
  };
  std::string name = as_text(std::string{road_name(tag_list)});
  if (std::none_of(tag_list.begin(), tag_list.end(), is_sign)) return name;
  const Tags tags{tag_list};
  const std::string_view oneway = tags.get("oneway");
  const bool backward = is_one_of(oneway, {"-1", "reverse"});
  const bool implied = tags.get("highway") == "motorway" || tags.get("highway").ends_with("_link");
  const bool forward = oneway.empty() ? implied : !backward && oneway != "no";
  const std::string ref = joined(tags.get("ref"), "; ");
  const std::string exits = joined(tags.get("junction:ref"), "; ");
  const std::string along = destinations_of(tags, ":forward", forward);
  const std::string against = destinations_of(tags, ":backward", backward);
  return map::Signs{tags.get("name").empty() ? ref : name, ref, exits, {along, against}}.pack();
}

std::string exit_signs(const osmium::TagList& tag_list) {
  if (!tag_list.has_tag("highway", "motorway_junction")) return {};
  const Tags tags{tag_list};
  const std::string exits = joined(tags.get("ref"), "; ");
  const std::string places = joined(tags.get("exit_to"), ", ");
  return map::Signs{.exits = exits, .destinations = {places}}.pack();
}

std::string with_exit(std::string_view ramp, std::string_view exit) {
  map::Signs signs = map::Signs::unpack(ramp);
  const map::Signs more = map::Signs::unpack(exit);
  if (signs.exits.empty()) signs.exits = more.exits;
  if (signs.destinations[0].empty()) signs.destinations[0] = more.destinations[0];
  return signs.pack();
}

}  // namespace kestrel::import
