#include "fuzz/built_requests.h"

#include <google/protobuf/wire_format_lite.h>
#include <pthread.h>

#include <protozero/varint.hpp>
#include <set>

#include "api/usual_calls.h"
#include "cluster/cluster.pb.h"
#include "kestrel/v1/kestrel.pb.h"
#include "net/deflated.h"
#include "net/exchange.h"
#include "net/loop_thread.h"
#include "query/engine/glance.h"
#include "snapshot/snapshot.pb.h"
#include "store/wire.pb.h"

namespace kestrel::fuzz {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using WireFormat = google::protobuf::internal::WireFormatLite;

constexpr size_t kWholeBodyBytes = size_t{16} << 20;
constexpr size_t kSmallStackBytes = size_t{1} << 20;
// A node's allowance for large requests has room for one of this size.
constexpr size_t kMostDecodedBytes = size_t{160} << 20;

// A recipe that has run out gives zeros.
class Recipe {
 public:
  explicit Recipe(std::string_view bytes) : rest_(bytes) {}

  int below(int end) {
    if (rest_.empty()) return 0;
    const int byte = static_cast<uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return byte % end;
  }

  // Half of the counts are 1, and the others are powers of two up to a whole body's bytes.
  size_t count() { return size_t{1} << std::max(below(50) - 25, 0); }

 private:
  std::string_view rest_;
};

// The copies fit in a body, with room for what goes round them. There is at least one.
std::string repeated(std::string_view text, size_t times, std::string_view joint = "") {
  times = std::min(times, kWholeBodyBytes / 8 * 7 / (text.size() + joint.size() + (text.empty() ? 1 : 0)));
  std::string all{text};
  for (size_t copy = 1; copy < times; ++copy) all.append(joint).append(text);
  return all;
}

std::string varint(uint64_t number) {
  std::array<char, protozero::max_varint_length> bytes{};
  return {bytes.data(), static_cast<size_t>(protozero::add_varint_to_buffer(bytes.data(), number))};
}

// These bytes begin a field that holds `size` bytes.
std::string head_of(int number, size_t size) {
  return varint(WireFormat::MakeTag(number, WireFormat::WIRETYPE_LENGTH_DELIMITED)) + varint(size);
}

std::string proto_value(const FieldDescriptor& field, Recipe& recipe) {
  const auto type = WireFormat::WireTypeForFieldType(static_cast<WireFormat::FieldType>(field.type()));
  if (type == WireFormat::WIRETYPE_LENGTH_DELIMITED) {
    const std::string word = repeated("a", recipe.count()).substr(1);
    return head_of(field.number(), word.size()) + word;
  }
  const std::string number(type == WireFormat::WIRETYPE_VARINT ? 1 : type == WireFormat::WIRETYPE_FIXED32 ? 4 : 8, 1);
  if (recipe.below(2) == 0) return varint(WireFormat::MakeTag(field.number(), type)) + number;
  const std::string packed = repeated(number, recipe.count());
  return head_of(field.number(), packed.size()) + packed;
}

std::string proto_of(const Descriptor& type, Recipe& recipe, int depth);

std::string proto_field(const Descriptor& type, Recipe& recipe, int depth) {
  const FieldDescriptor& field = *type.field(recipe.below(type.field_count()));
  if (field.message_type() == nullptr) return proto_value(field, recipe);
  const size_t layers = field.message_type() == &type ? recipe.count() : 1;
  std::string backwards = proto_of(*field.message_type(), recipe, depth + 1);
  std::ranges::reverse(backwards);
  for (size_t layer = 0; layer == 0 || (layer < layers && backwards.size() < kWholeBodyBytes / 8 * 7); ++layer) {
    const std::string head = head_of(field.number(), backwards.size());
    backwards.append(head.rbegin(), head.rend());
  }
  return {backwards.rbegin(), backwards.rend()};
}

// A message is one field, or two that take turns, and that is repeated.
std::string proto_of(const Descriptor& type, Recipe& recipe, int depth) {
  if (type.field_count() == 0 || depth > 5) return "";
  const size_t times = recipe.count();
  const bool has_two = recipe.below(4) == 3;
  std::string fields = proto_field(type, recipe, depth);
  if (has_two) fields += proto_field(type, recipe, depth);
  return repeated(fields, times);
}

std::string json_of(const Descriptor& type, Recipe& recipe, int depth) {
  if (type.field_count() == 0 || depth > 5) return "{}";
  const size_t times = recipe.count();
  recipe.below(4);  // Both encodings read a recipe alike, though JSON has no fields that take turns.
  const FieldDescriptor& field = *type.field(recipe.below(type.field_count()));
  const size_t layers = field.message_type() == &type ? std::min<size_t>(recipe.count(), 1'000'000) : 1;
  const std::string opening = fmt::format(R"("{}":{})", field.json_name(), field.is_repeated() ? "[" : "");
  const std::string closing = field.is_repeated() ? "]" : "";
  std::string value = field.cpp_type() == FieldDescriptor::CPPTYPE_BOOL     ? "true"
                      : field.cpp_type() == FieldDescriptor::CPPTYPE_STRING ? R"("")"
                                                                            : "1";
  if (field.message_type() != nullptr) value = json_of(*field.message_type(), recipe, depth + 1);
  if (layers > 1) value = repeated("{" + opening, layers) + value + repeated(closing + "}", layers);
  if (field.is_repeated()) return "{" + opening + repeated(value, times, ",") + closing + "}";
  return "{" + repeated(opening + value, times, ",") + "}";
}

void run_on_small_stack(std::function<void()> work) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kSmallStackBytes);
  const auto run = [](void* own) -> void* {
    (*static_cast<std::function<void()>*>(own))();
    return nullptr;
  };
  pthread_t thread{};
  KESTREL_CHECK(pthread_create(&thread, &attributes, run, &work) == 0);
  pthread_join(thread, nullptr);
  pthread_attr_destroy(&attributes);
}

bool take(net::Request request, const Descriptor& type) {
  static const net::LoopThread thread{"built"};
  query::urgency_at_a_glance(request);
  net::Exchange exchange{
      thread.loop(), std::move(request), std::make_shared<net::Session>(), {}, [](const net::Response&) {}};
  exchange.be_strict();
  google::protobuf::Arena arena;
  google::protobuf::Message* const message =
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(&type)->New(&arena);
  const google::protobuf::LogSilencer quiet;
  const bool is_accepted = exchange.decode(*message, api::parse_usual_call).has_value();
  KESTREL_CHECK(std::max<size_t>(arena.SpaceAllocated(), message->SpaceUsedLong()) <= kMostDecodedBytes);
  return is_accepted;
}

const google::protobuf::ServiceDescriptor& service() { return *v1::MatrixRequest::descriptor()->file()->service(0); }

struct Call {
  std::string path;
  const Descriptor* type = nullptr;
};

// The API's come first. The calls of tools and nodes have no service in their schemas, so they are known by name.
const std::vector<Call>& calls() {
  static const std::vector<Call> all = [] {
    std::vector<Call> found;
    for (int at = 0; at < service().method_count(); ++at) {
      const google::protobuf::MethodDescriptor& method = *service().method(at);
      found.push_back({fmt::format("/{}/{}", service().full_name(), method.name()), method.input_type()});
    }
    for (const Descriptor* one : {snapshot::pb::SealRequest::descriptor(), store::pb::InitRequest::descriptor(),
                                  cluster::pb::Node::descriptor()}) {
      for (int at = 0; at < one->file()->message_type_count(); ++at) {
        const Descriptor* type = one->file()->message_type(at);
        if (type->name().ends_with("Request")) found.push_back({"/" + type->full_name(), type});
      }
    }
    return found;
  }();
  return all;
}

bool build_and_take(std::string_view bytes) {
  Recipe recipe{bytes};
  const Call& call = calls()[recipe.below(static_cast<int>(calls().size()))];
  const Descriptor& type = *call.type;
  const bool is_json = recipe.below(2) == 1;
  net::Request request{.target = call.path,
                       .body = net::deflated(is_json ? json_of(type, recipe, 0) : proto_of(type, recipe, 0))};
  request.headers.add("Content-Type", is_json ? net::kJsonType : net::kProtoType);
  bool is_accepted = false;
  run_on_small_stack(
      [&] { is_accepted = net::grpc::unwrap(request.body, true, kWholeBodyBytes) && take(std::move(request), type); });
  return is_accepted;
}

// `start` is the recipe that leads to a message of this type.
void add_extremes(const Descriptor& type, const std::string& start, std::set<const Descriptor*>& seen,
                  std::vector<std::string>& recipes) {
  constexpr char kMostTimes = 49;
  if (!seen.insert(&type).second) return;
  for (int at = 0; at < type.field_count(); ++at) {
    const FieldDescriptor& field = *type.field(at);
    const auto index = static_cast<char>(at);
    const std::string once = start + std::string{0, 0, index};
    if (field.is_repeated() || field.real_containing_oneof() != nullptr)
      recipes.push_back(start + std::string{kMostTimes, 0, index});
    if (field.message_type() == &type) recipes.push_back(once + kMostTimes);
    if (field.is_packable()) recipes.push_back(once + std::string{1, kMostTimes});
    if (field.message_type() != nullptr) add_extremes(*field.message_type(), once, seen, recipes);
  }
}

}  // namespace

std::vector<std::string> extreme_recipes() {
  std::vector<std::string> recipes;
  for (const char encoding : {0, 1}) {
    std::set<const Descriptor*> seen;
    for (int method = 0; method < service().method_count(); ++method)
      add_extremes(*service().method(method)->input_type(), {static_cast<char>(method), encoding}, seen, recipes);
  }
  return recipes;
}

Parser built_requests() {
  // The samples are a Matrix with one source, in each encoding.
  return {"built_request", build_and_take, {std::string(8, '\0'), std::string{"\0\1\0\0\0\0\0\0", 8}}};
}

}  // namespace kestrel::fuzz
