// protoc-gen-wick: from NAME.proto, makes the lite message classes NAME.pb.h and NAME.pb.cc, and NAME.wick.h
// with a typed stub and a server base class for each service. Wick's own files also get NAME.schema.h.
#include <fmt/format.h>
#include <google/protobuf/compiler/code_generator.h>
#include <google/protobuf/compiler/cpp/cpp_generator.h>
#include <google/protobuf/compiler/cpp/names.h>
#include <google/protobuf/compiler/plugin.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/printer.h>
#include <google/protobuf/io/zero_copy_stream.h>

#include <cctype>
#include <memory>
#include <regex>
#include <set>
#include <stdexcept>
#include <string>

#include "protocol/generator/schemas.h"
#include "wick/options.pb.h"

namespace {

namespace pb = google::protobuf;
using wick::generator::kOptionsFile;

constexpr uint32_t kFirstUsersNumber = 256;

// The keywords of C++, and the usual macros whose names are in lower case.
constexpr std::string_view kReservedWords =
    " alignas alignof and and_eq asm assert auto bitand bitor bool break case catch char char8_t char16_t "
    "char32_t class co_await co_return co_yield compl concept const const_cast consteval constexpr constinit "
    "continue decltype default delete do double dynamic_cast else enum errno explicit export extern false "
    "float for friend goto if inline int linux long mutable namespace new noexcept not not_eq nullptr "
    "operator or or_eq private protected public register reinterpret_cast requires return short signed "
    "sizeof static static_assert static_cast struct switch template this thread_local throw true try typedef "
    "typeid typename typeof union unix unsigned using virtual void volatile wchar_t while xor xor_eq ";

constexpr std::string_view kServiceTemplate = R"(
class {name}Stub {{
 public:
  explicit {name}Stub(::wick::Kernel& kernel) : kernel_(kernel) {{}}
{calls}
 private:
  ::wick::Kernel& kernel_;
}};

class {name}Service : public ::wick::Service {{
 public:
  using ::wick::Service::Service;
  static constexpr uint16_t kNumber = {number};
  uint16_t number() const final {{ return kNumber; }}

 protected:
{handlers}
  ::wick::Result<::wick::Message> dispatch(::wick::Call& call) final {{
    switch (call.operation) {{
{cases}      default:
        return ::wick::fail(::wick::Code::invalid, "{name} has no such operation");
    }}
  }}
}};
)";

constexpr std::string_view kCallTemplate = R"(
  ::wick::Result<{output}> {method}(const ::wick::Capability& capability, const {input}& input,
      const ::wick::Via& via) const {{
    return ::wick::call<{output}>(kernel_, capability, {operation}U, ::wick::Resend::{resend}, input, via);
  }}
)";

constexpr std::string_view kHandlerTemplate =
    "  static constexpr ::wick::Operation k{Method}Call = {operation}U;\n"
    "  virtual ::wick::Result<{output}> {method}(::wick::Call& call, const {input}& input) = 0;\n";

constexpr std::string_view kCaseTemplate = R"(      case {operation}U:
        return ::wick::Service::invoke<{input}>(call, {rights},
            [&](const {input}& input) {{ return this->{method}(call, input); }});
)";

void require(bool holds, const std::string& where, std::string_view complaint) {
  if (!holds) throw std::invalid_argument(fmt::format("{}: {}", where, complaint));
}

std::string method_name(const std::string& name) {
  std::string out = std::regex_replace(name, std::regex("([a-z0-9])([A-Z])"), "$1_$2");
  for (char& letter : out) letter = static_cast<char>(std::tolower(letter));
  return kReservedWords.contains(' ' + out + ' ') ? out + '_' : out;
}

// By default each service's number comes from its name, so that one service's stub runs no operation of
// another. The hash is FNV-1a, and can never change.
uint32_t number_of(const pb::ServiceDescriptor& service) {
  if (const uint32_t declared = service.options().GetExtension(wick::service_number)) return declared;
  uint32_t hash = 2166136261U;
  for (const unsigned char letter : service.full_name()) hash = (hash ^ letter) * 16777619U;
  return 0xffff - hash % (0xffff - kFirstUsersNumber);
}

uint32_t rights_bits(const pb::MethodDescriptor& method, const wick::OperationOptions& options) {
  require(options.has_rights(), method.full_name(), "declare the rights that it needs, or \"\" for none");
  uint32_t bits = 0;
  for (const char letter : options.rights()) {
    const size_t bit = std::string_view("rwdo").find(letter);
    require(bit != std::string_view::npos, method.full_name(), "rights are spelled with r, w, d and o");
    bits |= 1U << bit;
  }
  return bits;
}

// Wick's own idempotent operations do no harm if they run late. That is not known of a user's.
std::string_view resend_class(const wick::OperationOptions& options, uint32_t service) {
  if (options.durable()) return "durable";
  if (options.idempotent() && service >= kFirstUsersNumber) return "repeatable";
  return options.read_only() || options.idempotent() ? "harmless" : "never";
}

std::string service_code(const pb::ServiceDescriptor& service) {
  const uint32_t number = number_of(service);
  require(number <= 0xffff, service.full_name(), "service_number is at most 65535");
  std::string calls;
  std::string handlers;
  std::string cases;
  std::set<uint32_t> taken;
  std::set<std::string> names;
  for (int index = 0; index < service.method_count(); ++index) {
    const pb::MethodDescriptor& method = *service.method(index);
    const wick::OperationOptions& options = method.options().GetExtension(wick::operation);
    require(options.number() >= 1 && options.number() <= 0xffff && taken.insert(options.number()).second,
            method.full_name(),
            "give it `option (wick.operation)` with a number of its own, from 1 to 65535");
    require(!method.client_streaming() && !method.server_streaming(), method.full_name(),
            "a transaction is one request and one reply, so it cannot be a stream");
    require(names.insert(method_name(method.name())).second, method.full_name(),
            "in C++ it would have another operation's name");
    const auto expand = [&](std::string_view text) {
      return fmt::format(fmt::runtime(text), fmt::arg("method", method_name(method.name())),
                         fmt::arg("Method", method.name()),
                         fmt::arg("input", pb::compiler::cpp::QualifiedClassName(method.input_type())),
                         fmt::arg("output", pb::compiler::cpp::QualifiedClassName(method.output_type())),
                         fmt::arg("operation", number << 16 | options.number()),
                         fmt::arg("rights", rights_bits(method, options)),
                         fmt::arg("resend", resend_class(options, number)));
    };
    calls += expand(kCallTemplate);
    handlers += expand(kHandlerTemplate);
    cases += expand(kCaseTemplate);
  }
  return fmt::format(kServiceTemplate, fmt::arg("name", service.name()), fmt::arg("number", number),
                     fmt::arg("calls", calls), fmt::arg("handlers", handlers), fmt::arg("cases", cases));
}

std::string stub_header(const pb::FileDescriptor& file, const std::string& stem) {
  std::string services;
  for (int index = 0; index < file.service_count(); ++index) services += service_code(*file.service(index));
  if (!file.package().empty()) {
    services = fmt::format("\nnamespace {} {{\n{}\n}}\n",
                           std::regex_replace(file.package(), std::regex("\\."), "::"), services);
  }
  return fmt::format(
      "// Generated from {}. Do not edit.\n#pragma once\n\n#include \"{}.pb.h\"\n#include "
      "\"wick/service.h\"\n{}",
      file.name(), stem, services);
}

// A copy of the file and its imports without services or the import of the options, which would pull the
// full protobuf runtime into every program.
const pb::FileDescriptor* messages_only(const pb::FileDescriptor& file, pb::DescriptorPool& pool) {
  if (const pb::FileDescriptor* done = pool.FindFileByName(file.name())) return done;
  pb::FileDescriptorProto copy;
  file.CopyTo(&copy);
  copy.clear_service();
  copy.clear_dependency();
  copy.clear_public_dependency();
  copy.mutable_options()->set_optimize_for(pb::FileOptions::LITE_RUNTIME);
  for (int index = 0; index < file.dependency_count(); ++index) {
    const pb::FileDescriptor& imported = *file.dependency(index);
    if (imported.name() != kOptionsFile) copy.add_dependency(messages_only(imported, pool)->name());
  }
  const pb::FileDescriptor* built = pool.BuildFile(copy);
  require(built != nullptr, file.name(), "its messages cannot be built for the lite runtime");
  return built;
}

class Generator : public pb::compiler::CodeGenerator {
 public:
  uint64_t GetSupportedFeatures() const override { return FEATURE_PROTO3_OPTIONAL; }

  bool Generate(const pb::FileDescriptor* file, const std::string& /*parameter*/,
                pb::compiler::GeneratorContext* context, std::string* error) const override try {
    const std::string stem = pb::compiler::cpp::StripProto(file->name());
    const auto write = [&](const std::string& name, const std::string& text) {
      const std::unique_ptr<pb::io::ZeroCopyOutputStream> output(context->Open(name));
      pb::io::Printer(output.get(), '$').PrintRaw(text);
    };
    write(stem + ".wick.h", stub_header(*file, stem));
    if (file->package().starts_with("wick."))
      write(stem + ".schema.h", wick::generator::SchemaHeader(*file).text());
    pb::DescriptorPool pool;
    return pb::compiler::cpp::CppGenerator().Generate(messages_only(*file, pool), "", context, error);
  } catch (const std::invalid_argument& complaint) {
    *error = complaint.what();
    return false;
  }
};

}  // namespace

int main(int argc, char** argv) {
  const Generator generator;
  return pb::compiler::PluginMain(argc, argv, &generator);
}
