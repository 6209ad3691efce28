// Errors are values. Every code but `outcome_unknown`, `handler_failed` and `incomplete` means that the call
// did not take effect and never will.
#pragma once

#include <cstdint>
#include <expected>
#include <optional>
#include <source_location>
#include <string>
#include <string_view>
#include <utility>

#include "wick/address.h"

namespace wick {

// The numbers travel on the wire and are stored in durable replies: add codes, never renumber them.
enum class Code : uint8_t {
  outcome_unknown = 1,  // The server failed or went silent. The call took effect once, or not at all.
  not_found = 2,
  exists = 3,
  version_conflict = 4,
  bad_capability = 5,
  denied = 6,
  unavailable = 7,
  timeout = 8,
  invalid = 9,
  no_space = 10,
  corrupt = 11,
  handler_failed = 12,
  not_directory = 13,
  is_directory = 14,
  not_empty = 15,
  name_too_long = 16,
  too_large = 17,
  fenced = 18,       // The job attempt that made the call has been replaced.
  io = 19,           // The local machine refused something.
  incomplete = 20,   // An operation of several changes stopped partway. What it had done stays done.
  cross_grant = 24,  // The two directories were reached through different shares, so only a copy will do.
  over_quota = 25,   // A tree that the change would add to has more than its quota allows.

  // A server's answers to the calling kernel, which acts on them. `trans` never returns these.
  busy = 64,       // Not executed; try again soon.
  not_here = 65,   // Not executed; try `Error::elsewhere`, or locate the port again.
  forgotten = 66,  // Not executed now, but the call is too old to tell whether it ran before.
};

// The enumerator's name, such as "not_found".
std::string_view code_name(Code code);

struct Error {
  Code code = Code::invalid;
  std::string message;  // One line for a person: the cause and, where there is one, the cure.
  std::optional<Address> elsewhere = std::nullopt;
};

template <typename T>
using Result = std::expected<T, Error>;

inline std::unexpected<Error> fail(Code code, std::string message = {}) {
  return std::unexpected(Error{code, std::move(message)});
}

inline std::unexpected<Error> fail(Error error) { return std::unexpected(std::move(error)); }

// Reports a broken invariant and aborts.
[[noreturn]] void panic(std::string_view what, std::source_location where = std::source_location::current());

}  // namespace wick

// Yields the value of a `Result`, or returns its error from the enclosing function.
#define WICK_TRY(...)                                                    \
  ({                                                                     \
    auto wick_tried = (__VA_ARGS__);                                     \
    if (!wick_tried) return ::wick::fail(std::move(wick_tried).error()); \
    std::move(wick_tried).value();                                       \
  })

// An assertion that stays on in every build. Never use it on input.
#define WICK_CHECK(...) ((__VA_ARGS__) ? static_cast<void>(0) : ::wick::panic(#__VA_ARGS__))
