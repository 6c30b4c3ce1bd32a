// Fuzzes the parser that $KESTREL_PARSER names. With $KESTREL_CORPUS, writes each parser's samples there instead.
#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "fuzz/built_requests.h"

namespace {

using kestrel::fuzz::Parser;
using kestrel::fuzz::parsers;

void write_samples(const std::filesystem::path& corpus) {
  for (const Parser& parser : parsers()) {
    create_directories(corpus / parser.name);
    for (size_t i = 0; i < parser.samples.size(); ++i)
      std::ofstream{corpus / parser.name / fmt::format("sample-{}", i)} << parser.samples[i];
  }
  // Chance seldom finds these, and they take too long for samples.
  for (int count = 0; const std::string& recipe : kestrel::fuzz::extreme_recipes())
    std::ofstream{corpus / kestrel::fuzz::built_requests().name / fmt::format("extreme-{}", count++)} << recipe;
}

const Parser& chosen_parser() {
  if (const char* corpus = std::getenv("KESTREL_CORPUS")) {
    write_samples(corpus);
    std::exit(0);
  }
  const char* name = std::getenv("KESTREL_PARSER");
  const auto found = std::ranges::find(parsers(), name == nullptr ? "" : name, &Parser::name);
  KESTREL_CHECK(found != parsers().end());
  return *found;
}

const Parser* chosen = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's names.
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  chosen = &chosen_parser();
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  chosen->parse({reinterpret_cast<const char*>(bytes), size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
