// How a word of the command line becomes a value: text, a number, a duration such as `10m`, or an optional or
// vector of one of these.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "client/connect/text.h"

namespace wick::cli {

using ValueReader = std::function<Result<void>(const std::string& word)>;

template <typename T>
inline constexpr bool kIsOptional = false;
template <typename T>
inline constexpr bool kIsOptional<std::optional<T>> = true;
template <typename T>
inline constexpr bool kIsVector = false;
template <typename T>
inline constexpr bool kIsVector<std::vector<T>> = true;

template <typename T>
Result<void> read_value(const std::string& word, T& value) {
  if constexpr (kIsOptional<T>) {
    return read_value(word, value.emplace());
  } else if constexpr (kIsVector<T>) {
    return read_value(word, value.emplace_back());
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = WICK_TRY(parse_duration(word));
  } else if constexpr (std::is_arithmetic_v<T>) {
    WICK_TRY(read_number(word, value));
  } else {
    value = word;
  }
  return {};
}

template <typename T>
ValueReader reader_for(T& value) {
  return [&value](const std::string& word) { return read_value(word, value); };
}

template <typename T>
constexpr std::string_view value_name() {
  if constexpr (kIsOptional<T> || kIsVector<T>) {
    return value_name<typename T::value_type>();
  } else if constexpr (std::is_same_v<T, Duration>) {
    return "TIME";
  } else {
    return std::is_arithmetic_v<T> ? "N" : "TEXT";
  }
}

}  // namespace wick::cli
