// From tags to packed map::Signs.
#pragma once

#include <osmium/osm/tag.hpp>
#include <string>
#include <string_view>

namespace kestrel::import {

std::string way_signs(const osmium::TagList& tag_list);

// Empty unless the node is a motorway's exit.
std::string exit_signs(const osmium::TagList& tag_list);

// A ramp's signs, with what they lack taken from those of the exit where it starts.
std::string with_exit(std::string_view ramp, std::string_view exit);

}  // namespace kestrel::import
