// The part of protoc-gen-wick that makes NAME.schema.h. See protocol/schema.h.
#pragma once

#include <fmt/format.h>
#include <google/protobuf/compiler/cpp/names.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/wire_format.h>

#include <string>

#include "wick/options.pb.h"

namespace wick::generator {

namespace pb = google::protobuf;

inline constexpr std::string_view kOptionsFile = "wick/options.proto";

class SchemaHeader {
 public:
  explicit SchemaHeader(const pb::FileDescriptor& file) : source_(file.name()) {
    for (int index = 0; index < file.dependency_count(); ++index) {
      const std::string& imported = file.dependency(index)->name();
      if (imported == kOptionsFile) continue;
      includes_ += fmt::format("#include \"{}.schema.h\"\n", pb::compiler::cpp::StripProto(imported));
    }
    for (int index = 0; index < file.enum_type_count(); ++index) add(*file.enum_type(index));
    for (int index = 0; index < file.message_type_count(); ++index) add(*file.message_type(index));
  }

  std::string text() const {
    return fmt::format(
        "// Generated from {}. Do not edit.\n#pragma once\n\n#include \"{}.pb.h\"\n"
        "#include \"protocol/schema.h\"\n{}\nnamespace wick {{\n\n{}{}\n}}\n",
        source_, pb::compiler::cpp::StripProto(source_), includes_, declarations_, definitions_);
  }

 private:
  void add(const pb::EnumDescriptor& type) {
    std::string body;
    for (int index = 0; index < type.value_count(); ++index) {
      const pb::EnumValueDescriptor& value = *type.value(index);
      body += fmt::format("  if (number == {}U) return SchemaEntry{{.since = {}}};\n",
                          static_cast<uint32_t>(value.number()), value.options().GetExtension(value_since));
    }
    define(pb::compiler::cpp::QualifiedClassName(&type), body);
  }

  void add(const pb::Descriptor& message) {
    for (int index = 0; index < message.enum_type_count(); ++index) add(*message.enum_type(index));
    for (int index = 0; index < message.nested_type_count(); ++index) add(*message.nested_type(index));
    std::string body;
    for (int index = 0; index < message.field_count(); ++index) {
      const pb::FieldDescriptor& field = *message.field(index);
      body += fmt::format(
          "  if (number == {}) return SchemaEntry{{.since = {}, .layout = FieldLayout{{{}}}, .repeated = {}, "
          ".inner = {}}};\n",
          field.number(), field.options().GetExtension(since),
          static_cast<int>(pb::internal::WireFormat::WireTypeForFieldType(field.type())), field.is_repeated(),
          inner_schema(field));
    }
    for (int index = 0; index < message.reserved_range_count(); ++index) {
      body += fmt::format("  if (number >= {} && number < {}) return SchemaEntry{{.retired = true}};\n",
                          message.reserved_range(index)->start, message.reserved_range(index)->end);
    }
    define(pb::compiler::cpp::QualifiedClassName(&message), body);
  }

  static std::string inner_schema(const pb::FieldDescriptor& field) {
    using pb::compiler::cpp::QualifiedClassName;
    if (field.enum_type() != nullptr) return "schema_of<" + QualifiedClassName(field.enum_type()) + ">";
    if (field.message_type() != nullptr) return "schema_of<" + QualifiedClassName(field.message_type()) + ">";
    return "nullptr";
  }

  void define(const std::string& type, const std::string& body) {
    const std::string head = fmt::format(
        "template <> inline std::optional<SchemaEntry> schema_of<{}>([[maybe_unused]] uint32_t number)",
        type);
    declarations_ += head + ";\n";
    definitions_ += fmt::format("\n{} {{\n{}  return std::nullopt;\n}}\n", head, body);
  }

  std::string source_;
  std::string includes_;
  std::string declarations_;
  std::string definitions_;
};

}  // namespace wick::generator
