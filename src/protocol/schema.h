// Tells whether a serialised message holds only what a version of the protocol defines.
//
// Protobuf's parser passes over fields, cases and enum values that it does not know, and the lite runtime has
// no reflection. So the stub generator describes each type, in NAME.schema.h, and one pass over the bytes
// compares them with that.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "wick/version.h"

namespace wick {

// Protobuf's wire types.
enum class FieldLayout : uint8_t { varint = 0, fixed64 = 1, sized = 2, fixed32 = 5 };

struct SchemaEntry;
// Looks up a message's field, or an enum's value.
using Schema = std::optional<SchemaEntry> (*)(uint32_t number);

struct SchemaEntry {
  ProtocolVersion since = 0;
  FieldLayout layout{};
  bool repeated = false;
  bool retired = false;    // Its number is reserved. Old records may still have it, and it means nothing.
  Schema inner = nullptr;  // Of the field's type, if that is a message or an enum.
};

template <typename Type>
std::optional<SchemaEntry> schema_of(uint32_t number) = delete;

// Nothing if that version defines it all. Otherwise the first part that it does not, such as "field 3.1".
std::optional<std::string> find_unknown(Schema schema, std::string_view message, ProtocolVersion version);

}  // namespace wick
