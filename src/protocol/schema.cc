#include "protocol/schema.h"

#include <fmt/format.h>

#include <vector>

namespace wick {
namespace {

// The parser gives up at 100.
constexpr int kDeepest = 64;
constexpr size_t kLongestTagOrSize = 5;
constexpr size_t kLongestNumber = 10;

bool take_varint(std::string_view& rest, size_t longest, uint64_t& value) {
  value = 0;
  for (size_t length = 0; length < longest && length < rest.size(); ++length) {
    const auto byte = static_cast<uint8_t>(rest[length]);
    value |= uint64_t{byte & 0x7fU} << 7 * length;
    if (byte >= 0x80) continue;
    rest.remove_prefix(length + 1);
    return true;
  }
  return false;
}

bool take_bytes(std::string_view& rest, uint64_t size, std::string_view& taken) {
  if (size > rest.size()) return false;
  taken = rest.substr(0, size);
  rest.remove_prefix(size);
  return true;
}

class Walk {
 public:
  explicit Walk(ProtocolVersion version) : version_(version) {}

  bool knows_message(Schema schema, std::string_view rest, int depth) {
    if (depth > kDeepest) return false;
    for (uint64_t tag = 0; !rest.empty();) {
      if (!take_varint(rest, kLongestTagOrSize, tag) || tag > UINT32_MAX) return false;
      const auto number = static_cast<uint32_t>(tag >> 3);
      const std::optional<SchemaEntry> field = schema(number);
      if (has(field) && take_field(*field, static_cast<FieldLayout>(tag & 7), rest, depth)) continue;
      path_.insert(path_.begin(), number);
      return false;
    }
    return true;
  }

  std::string culprit() const {
    return path_.empty() ? "malformed bytes" : fmt::format("field {}", fmt::join(path_, "."));
  }

 private:
  bool has(const std::optional<SchemaEntry>& entry) const { return entry && entry->since <= version_; }

  bool take_field(const SchemaEntry& field, FieldLayout layout, std::string_view& rest, int depth) {
    if (layout != FieldLayout::sized)
      return (layout == field.layout || field.retired) && take_number(layout, field.inner, rest);
    uint64_t size = 0;
    std::string_view contents;
    if (!take_varint(rest, kLongestTagOrSize, size) || !take_bytes(rest, size, contents)) return false;
    if (field.retired) return true;
    if (field.layout == FieldLayout::sized)
      return field.inner == nullptr || knows_message(field.inner, contents, depth + 1);
    while (!contents.empty() && take_number(field.layout, field.inner, contents)) continue;
    return field.repeated && contents.empty();
  }

  // It takes nothing if it fails.
  bool take_number(FieldLayout layout, Schema values, std::string_view& rest) const {
    std::string_view taken;
    if (layout == FieldLayout::fixed64) return take_bytes(rest, sizeof(uint64_t), taken);
    if (layout == FieldLayout::fixed32) return take_bytes(rest, sizeof(uint32_t), taken);
    std::string_view after = rest;
    uint64_t value = 0;
    if (layout != FieldLayout::varint || !take_varint(after, kLongestNumber, value)) return false;
    if (values != nullptr && !has(values(static_cast<uint32_t>(value)))) return false;
    rest = after;
    return true;
  }

  ProtocolVersion version_;
  std::vector<uint32_t> path_;  // The numbers of the fields that lead to what is unknown.
};

}  // namespace

std::optional<std::string> find_unknown(Schema schema, std::string_view message, ProtocolVersion version) {
  Walk walk(version);
  if (walk.knows_message(schema, message, 0)) return std::nullopt;
  return walk.culprit();
}

}  // namespace wick
