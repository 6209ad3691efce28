#include "protocol/request_limits.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace wick {

Result<void> check_request_size(std::string_view body, RequestLimits limits) {
  if (body.size() > limits.bytes)
    return fail(Code::too_large, fmt::format("this request can have at most {} KiB", limits.bytes >> 10));
  // A short body cannot have too many fields, since a field takes at least two bytes.
  if (body.size() <= 2 * limits.fields) return {};
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(body.data()),
                                               static_cast<int>(body.size()));
  for (size_t fields = 0; fields <= limits.fields; ++fields) {
    const uint32_t tag = input.ReadTag();
    // Whatever is malformed is left for the parser to refuse.
    if (tag == 0 || !google::protobuf::internal::WireFormatLite::SkipField(&input, tag)) return {};
  }
  return fail(Code::too_large, "the request has too many parts");
}

}  // namespace wick
