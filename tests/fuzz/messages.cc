#include "fuzz/messages.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <fstream>

#include "wick/service.h"

namespace wick::fuzz {
namespace {

namespace io = google::protobuf::io;

constexpr uint32_t kRepeated = 3;
enum FieldType : uint8_t {
  kFixed64 = 6,
  kBool = 8,
  kText = 9,
  kMessage = 11,
  kBytes = 12,
  kEnum = 14,
  kSigned64 = 16
};
enum WireType : uint8_t { kVarint = 0, kEightBytes = 1, kCounted = 2 };

constexpr std::array<uint64_t, 16> kEdges{
    255,       256,        4096,           65'535,      65'536,    256 << 10,   1 << 24,        INT32_MAX,
    1U << 31U, UINT32_MAX, UINT32_MAX - 1, 1ULL << 40U, INT64_MAX, 1ULL << 63U, UINT64_MAX - 1, UINT64_MAX};
constexpr std::array<size_t, 10> kSizes{1, 15, 16, 32, 33, 44, 255, 256, 4097, 70'000};

struct Catalogue {
  std::map<std::string, Schema::Type> types;
  std::vector<Method> methods;

  void add(const std::string& scope, const Schema::Type& type) {
    types[scope + '.' + type.name()] = type;
    for (const Schema::Type& nested : type.nested()) add(scope + '.' + type.name(), nested);
  }
};

Catalogue read_catalogue() {
  Schema schema;
  std::ifstream stream(WICK_SCHEMA);
  WICK_CHECK(schema.ParseFromString(std::string(std::istreambuf_iterator(stream), {})));
  Catalogue all;
  for (const Schema::File& file : schema.files()) {
    for (const Schema::Type& type : file.types()) all.add('.' + file.package(), type);
    for (const Schema::Service& service : file.services()) {
      for (const Schema::Method& method : service.methods()) {
        all.methods.push_back({service.name(), method,
                               service.options().number() << 16 | method.options().operation().number()});
      }
    }
  }
  for (const Operation operation :
       {kInfoOperation, kRestrictOperation, kRevokeOperation, kDestroyOperation}) {
    Schema::Method method;
    method.set_input(".wick.proto.Restriction");
    method.set_output(operation == kInfoOperation ? ".wick.proto.Info" : ".wick.proto.Granted");
    all.methods.push_back({"Object", method, operation});
  }
  return all;
}

const Catalogue& catalogue() {
  static const Catalogue all = read_catalogue();
  return all;
}

WireType wire_type(const Schema::Field& field) {
  if (field.type() == kText || field.type() == kMessage || field.type() == kBytes) return kCounted;
  return field.type() == kFixed64 || field.type() == kSigned64 ? kEightBytes : kVarint;
}

uint64_t how_many(const Schema::Field& field, Dice& dice, int depth) {
  if (depth > 4) return 0;
  if (field.label() == kRepeated)
    return depth == 0 && dice.one_in(60) ? 300 : dice.among(std::array{0, 1, 1, 1, 2, 3});
  return dice.one_in(2) ? 1 : 0;
}

template <typename Value>
void keep(std::vector<Value>& values, Value value) {
  if (std::ranges::find(values, value) == values.end()) values.push_back(std::move(value));
}

}  // namespace

const std::vector<Method>& all_methods() { return catalogue().methods; }

uint64_t Messages::number_for(const Schema::Field& field, Dice& dice) const {
  if (field.type() == kBool) return dice.below(2);
  if (field.type() == kEnum)
    return dice.one_in(10) ? dice.among(kEdges) : dice.below(dice.one_in(2) ? 4 : 11);
  const auto seen = numbers_.find(field.name());
  if (seen != numbers_.end() && dice.one_in(2)) return dice.among(seen->second) + (dice.one_in(5) ? 1 : 0);
  return dice.one_in(2) ? dice.among(kEdges) : dice.below(6);
}

std::string Messages::bytes_for(const Schema::Field& field, Dice& dice) const {
  if (dice.one_in(12))
    return std::string(dice.among(kSizes), dice.among(std::string_view("a/.\0\xff\n9", 7)));
  auto seen = bytes_.find(field.name());
  if (seen == bytes_.end() || seen->second.empty() || dice.one_in(12))
    seen = bytes_.find(dice.one_in(2) ? "name" : "capability");
  std::string bytes = dice.among(seen->second);
  if (!bytes.empty() && dice.one_in(20))
    bytes[dice.below(bytes.size())] ^= static_cast<char>(1 << dice.below(8));
  return bytes;
}

std::string Messages::make(const std::string& type, Dice& dice, int depth) const {
  const auto sound = bytes_.find(type);
  const bool spoiling = sound != bytes_.end() && !dice.one_in(4);
  return spoiling ? spoil(type, dice.among(sound->second), dice, depth)
                  : add_fields(type, "", false, dice, depth);
}

// Of two values for a field the later counts, so fields that follow a sound message spoil only themselves.
std::string Messages::spoil(const std::string& type, std::string message, Dice& dice, int depth) const {
  return add_fields(type, std::move(message), true, dice, depth);
}

std::string Messages::add_fields(const std::string& type, std::string message, bool only_some, Dice& dice,
                                 int depth) const {
  const auto& fields = catalogue().types.at(type).fields();
  io::StringOutputStream stream(&message);
  io::CodedOutputStream out(&stream);
  for (const Schema::Field& field : fields) {
    if (only_some && !dice.one_in(fields.size() / 2 + 1)) continue;
    for (uint64_t count = how_many(field, dice, depth); count > 0; --count) {
      out.WriteTag(field.number() << 3 | wire_type(field));
      if (wire_type(field) == kVarint) out.WriteVarint64(number_for(field, dice));
      if (wire_type(field) == kEightBytes) out.WriteLittleEndian64(number_for(field, dice));
      if (wire_type(field) != kCounted) continue;
      const std::string bytes =
          field.type() == kMessage ? make(field.type_name(), dice, depth + 1) : bytes_for(field, dice);
      out.WriteVarint64(bytes.size());
      out.WriteString(bytes);
    }
  }
  out.Trim();
  return {message};
}

void Messages::learn_bytes(const std::string& field, std::string value) {
  if (value.size() <= 2048) keep(bytes_[field], std::move(value));
}

void Messages::learn(const std::string& type, std::string_view message) {
  learn_bytes(type, std::string(message));
  const auto& fields = catalogue().types.at(type).fields();
  io::CodedInputStream in(reinterpret_cast<const uint8_t*>(message.data()), static_cast<int>(message.size()));
  while (const uint32_t tag = in.ReadTag()) {
    const auto field = std::ranges::find(fields, tag >> 3, &Schema::Field::number);
    uint64_t number = 0;
    std::string bytes;
    WICK_CHECK(field != fields.end());
    WICK_CHECK((tag & 7) == kEightBytes ? in.ReadLittleEndian64(&number) : in.ReadVarint64(&number));
    if ((tag & 7) != kCounted) {
      keep(numbers_[field->name()], number);
      continue;
    }
    WICK_CHECK(in.ReadString(&bytes, static_cast<int>(number)));
    field->type() == kMessage ? learn(field->type_name(), bytes) : learn_bytes(field->name(), bytes);
  }
}

}  // namespace wick::fuzz
