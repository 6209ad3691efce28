// Parsing a request takes time on a server's loop, so its size is checked first.
#pragma once

#include <cstddef>
#include <string_view>

#include "wick/error.h"

namespace wick {

struct RequestLimits {
  size_t bytes = 0;
  size_t fields = 0;  // At the top level. Each element of a repeated message or string is one.
};

// For `DirectoryCache.FetchPaths`.
inline constexpr RequestLimits kPathsRequestLimits{.bytes = 512 << 10, .fields = 8192};

// For users' calls to the run service, and for spawning. The largest holds a command.
inline constexpr RequestLimits kJobRequestLimits{.bytes = 2 << 20, .fields = 32'768};

// `too_large` if the serialised message is past either limit.
Result<void> check_request_size(std::string_view body, RequestLimits limits);

}  // namespace wick
