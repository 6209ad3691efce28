// Flat TOML files, read and written through one description of their fields:
//
//   void describe(Fields& fields, Thing& thing) { fields.required("name", thing.name); }
//
// A wrong key or value is named with its line. No message repeats a value that could be a secret.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "client/connect/local_files.h"
#include "wick/address.h"
#include "wick/capability.h"
#include "wick/time.h"

namespace wick {

// `std::monostate` stands for any kind of value that no field takes.
using TomlValue = std::variant<std::monostate, std::string, int64_t, bool, std::vector<std::string>>;

// A number of bytes, written like "64M".
struct ByteSize {
  uint64_t bytes = 0;
};

// The two directions for each type of field. Errors complete the sentence "KEY ...".
template <typename T>
Result<T> from_toml(const TomlValue& value);
template <typename T>
TomlValue to_toml(const T& value);

class Fields {
 public:
  // Says what is wrong with a value that has the right type.
  template <typename T>
  using Rule = std::type_identity_t<std::function<Result<void>(const T&)>>;

  template <typename T>
  void required(std::string key, T& value, Rule<T> rule = nullptr) {
    add<T>(std::move(key), true, value, std::move(rule));
  }
  // Left as it is when the key is missing.
  template <typename T>
  void optional(std::string key, T& value, Rule<T> rule = nullptr) {
    add<T>(std::move(key), false, value, std::move(rule));
  }
  template <typename T>
  void optional(std::string key, std::optional<T>& value, Rule<T> rule = nullptr) {
    add<T>(std::move(key), false, value, std::move(rule));
  }

  // `origin` names the text in messages.
  Result<void> parse(std::string text, const std::string& origin) const;
  Result<void> read(const Path& path) const { return parse(WICK_TRY(read_small_file(path)), path); }
  std::string text() const;

 private:
  struct Field {
    std::string key;
    bool required;
    std::function<Result<void>(const TomlValue&)> set;
    std::function<TomlValue()> get;
  };

  template <typename T, typename Stored>
  void add(std::string key, bool required, Stored& stored, Rule<T> rule) {
    auto set = [&stored, rule = std::move(rule)](const TomlValue& given) -> Result<void> {
      T value = WICK_TRY(from_toml<T>(given));
      if (rule) WICK_TRY(rule(value));
      stored = std::move(value);
      return {};
    };
    auto get = [&stored] {
      const std::optional<T> value = stored;
      return value ? to_toml(*value) : TomlValue();
    };
    fields_.push_back({std::move(key), required, std::move(set), std::move(get)});
  }

  std::vector<Field> fields_;
};

// The text with one key set, and all else as it was. `origin` names the text in messages.
Result<std::string> with_value(std::string text, std::string_view key, const TomlValue& value,
                               const std::string& origin);

// For any `T` with a `describe`.
template <typename T>
Result<T> read_toml(const Path& path) {
  T value;
  Fields fields;
  describe(fields, value);
  WICK_TRY(fields.read(path));
  return value;
}

template <typename T>
std::string toml_text(T value) {
  Fields fields;
  describe(fields, value);
  return fields.text();
}

}  // namespace wick
