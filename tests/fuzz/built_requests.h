// Requests that are built from the schemas of the API, the tools and the nodes, so that a new call or field is covered
// with no new code.
#pragma once

#include "fuzz/parsers.h"

namespace kestrel::fuzz {

// Its input is a recipe: a call, an encoding, a path of fields, and how often each is repeated or nested in itself.
// The request, which may fill a whole body, is compressed and then taken as a node takes it, on a small stack.
// That stops the process if the request takes more memory than a node allows for one.
Parser built_requests();
// These recipes fill a body with each list or choice of the schema in turn, and nest each type that holds itself.
std::vector<std::string> extreme_recipes();

}  // namespace kestrel::fuzz
