// How each type of field is spelled in a TOML file.
#include <fmt/format.h>

#include "client/connect/node_config.h"
#include "client/connect/text.h"
#include "client/connect/toml_file.h"
#include "platform/encoding.h"

namespace wick {
namespace {

template <typename T>
concept Native =
    std::is_same_v<T, bool> || std::is_same_v<T, std::string> || std::is_same_v<T, std::vector<std::string>>;

// For a type that is written as a string: what it must look like, and the two directions.
template <typename T>
struct Spelling;

template <typename T>
std::optional<T> if_valid(Result<T> result) {
  return result ? std::optional(std::move(*result)) : std::nullopt;
}

template <>
struct Spelling<Duration> {
  static constexpr auto kForm = R"(a time such as "30s", "10m" or "7d")";
  static auto read(const std::string& text) { return if_valid(parse_duration(text)); }
  static std::string write(Duration time) { return fmt::format("{}s", time / 1.0s); }
};

template <>
struct Spelling<ByteSize> {
  static constexpr auto kForm = R"(a size such as "64M" or "2G")";
  static std::optional<ByteSize> read(const std::string& text) {
    const auto bytes = parse_size(text);
    return bytes ? std::optional(ByteSize{*bytes}) : std::nullopt;
  }
  static std::string write(ByteSize size) { return std::to_string(size.bytes); }
};

template <>
struct Spelling<Address> {
  static constexpr auto kForm = R"(an address such as "10.0.0.5:7447")";
  static auto read(const std::string& text) { return Address::parse(text); }
  static std::string write(Address address) { return address.text(); }
};

template <>
struct Spelling<Role> {
  static constexpr auto kForm = R"("server", "processor" or "workstation")";
  static auto read(const std::string& text) { return parse_role(text); }
  static std::string write(Role role) { return std::string(role_name(role)); }
};

template <>
struct Spelling<Port> {
  static constexpr auto kForm = "32 hex digits in quotes";
  static auto read(const std::string& text) { return if_valid(Port::parse(text)); }
  static std::string write(const Port& port) { return port.text(); }
};

template <>
struct Spelling<Capability> {
  static constexpr auto kForm = "a whole capability in quotes, PORT:OBJECT:RIGHTS:CHECK";
  static auto read(const std::string& text) { return if_valid(Capability::parse(text)); }
  static std::string write(const Capability& capability) { return capability.text(); }
};

template <>
struct Spelling<Secret> {
  static constexpr auto kForm = "64 hex digits in quotes";
  static std::optional<Secret> read(const std::string& text) {
    Secret secret;
    const bool valid = copy_exactly(from_hex(text).value_or(""), secret);
    return valid ? std::optional(secret) : std::nullopt;
  }
  static std::string write(const Secret& secret) { return to_hex(view_of(secret)); }
};

// The first secret follows the present one, if they differ.
template <>
struct Spelling<ClusterSecret> {
  static constexpr auto kForm = "64 or 128 hex digits in quotes";
  static constexpr size_t kDigits = 2 * sizeof(Secret);
  static std::optional<ClusterSecret> read(const std::string& text) {
    const auto present = Spelling<Secret>::read(text.substr(0, kDigits));
    const auto first = text.size() > kDigits ? Spelling<Secret>::read(text.substr(kDigits)) : present;
    return present && first ? std::optional(ClusterSecret(*present, *first)) : std::nullopt;
  }
  static std::string write(const ClusterSecret& secret) {
    return Spelling<Secret>::write(secret.present) +
           (secret.is_changed() ? Spelling<Secret>::write(secret.first) : "");
  }
};

template <typename T>
Result<T> expect(const TomlValue& value, std::string_view form) {
  if (const T* held = std::get_if<T>(&value)) return *held;
  return fail(Code::invalid, fmt::format("must be {}", form));
}

}  // namespace

template <typename T>
Result<T> from_toml(const TomlValue& value) {
  if constexpr (std::is_same_v<T, bool>) {
    return expect<T>(value, "true or false");
  } else if constexpr (Native<T>) {
    return expect<T>(value,
                     std::is_same_v<T, std::string> ? "text in quotes" : R"(a list such as ["a", "b"])");
  } else if constexpr (std::is_integral_v<T>) {
    const int64_t number = WICK_TRY(expect<int64_t>(value, "a whole number"));
    if (!std::in_range<T>(number)) return fail(Code::invalid, "is out of range");
    return static_cast<T>(number);
  } else {
    std::string text = WICK_TRY(expect<std::string>(value, Spelling<T>::kForm));
    // Pasting can add spaces, and no valid value of these types has any.
    std::erase_if(text, [](char letter) { return letter == ' ' || letter == '\t'; });
    if (const auto read = Spelling<T>::read(text)) return *read;
    return fail(Code::invalid, fmt::format("must be {}", Spelling<T>::kForm));
  }
}

template <typename T>
TomlValue to_toml(const T& value) {
  if constexpr (Native<T>) {
    return value;
  } else if constexpr (std::is_integral_v<T>) {
    return int64_t{value};
  } else {
    return Spelling<T>::write(value);
  }
}

#define WICK_FIELD_TYPE(T)                           \
  template Result<T> from_toml<T>(const TomlValue&); \
  template TomlValue to_toml<T>(const T&)

WICK_FIELD_TYPE(bool);
WICK_FIELD_TYPE(uint32_t);
WICK_FIELD_TYPE(std::string);
WICK_FIELD_TYPE(std::vector<std::string>);
WICK_FIELD_TYPE(Duration);
WICK_FIELD_TYPE(ByteSize);
WICK_FIELD_TYPE(Address);
WICK_FIELD_TYPE(Role);
WICK_FIELD_TYPE(Port);
WICK_FIELD_TYPE(Capability);
WICK_FIELD_TYPE(Secret);
WICK_FIELD_TYPE(ClusterSecret);

}  // namespace wick
