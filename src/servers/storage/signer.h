// The two things that one file server must be able to believe of another, with no call: that a server has a
// blob on its disk, and that a blob belongs to a file. Both are keyed hashes under the cluster's secret.
#pragma once

#include "client/files/content.h"

namespace wick::files {

// What a sealed blob is.
struct BlobSummary {
  BlobId id{};
  uint64_t size = 0;
  Hash root{};
};

class Signer {
 public:
  explicit Signer(const ClusterKeys& keys)
      : receipt_key_(keys.derive(kPurpose)), tag_key_(keys.derive_lasting(kPurpose)) {}

  proto::Receipt receipt(const BlobSummary& blob, ServerId server, uint64_t run, uint64_t stamp) const;
  bool is_genuine(const BlobSummary& blob, const proto::Receipt& receipt) const;

  Tag tag(const BlobId& blob, uint64_t file) const;
  bool is_genuine(const BlobId& blob, uint64_t file, std::string_view tag) const;

 private:
  static constexpr std::string_view kPurpose = "file signatures";

  Secret receipt_key_;
  Secret tag_key_;  // Every entry for a file stores its tag.
};

// `invalid` unless the bytes are exactly one blob id, hash or the like.
template <typename Array>
Result<Array> fixed_field(std::string_view bytes) {
  Array field;
  if (!copy_exactly(bytes, field)) return fail(Code::invalid, "the request is malformed");
  return field;
}

}  // namespace wick::files
