// What a reader of a part of a chunk puts in a range's subject, and what the answer is.
//
// The subject is the caller's ticket (12), the file's key (12), the chunk (4), the first leaf (1), the number
// of leaves (1), and 1 if the proof is wanted. The answer is that proof, and then the leaves. A proof is the
// chunk's leaf digest and all its leaves' hashes, though a peer's digest is only zeros.
#pragma once

#include "client/files/extent.h"
#include "kernel/ranges/ranges.h"
#include "platform/encoding.h"

namespace wick::files {

// A secret that stands for a pass or for a capability, at the one node that has given it.
using RangeKey = std::array<uint8_t, 12>;

inline RangeKey range_key_from(std::string_view hash) {
  RangeKey key{};
  hash.copy(reinterpret_cast<char*>(key.data()), key.size());
  return key;
}

struct RangeKeys {
  RangeKey caller{};
  RangeKey file{};

  static std::optional<RangeKeys> parse(std::string_view both) {
    if (both.size() != 2 * sizeof(RangeKey)) return std::nullopt;
    return RangeKeys{range_key_from(both), range_key_from(both.substr(sizeof(RangeKey)))};
  }
  std::string wire() const { return std::string(view_of(caller)).append(view_of(file)); }
};

struct PartSubject {
  // A span of the answer, in two.
  struct Cut {
    Extent of_proof;
    Extent of_chunk;
  };

  RangeKeys keys;
  uint64_t chunk = 0;
  Leaves leaves = 0;  // With no gap.
  bool wants_proof = false;

  static std::optional<PartSubject> parse(const kernel::RangeSubject& subject) {
    kernel::Reader in(view_of(subject));
    PartSubject part;
    for (RangeKey* key : {&part.keys.caller, &part.keys.file}) copy_exactly(in.bytes(key->size()), *key);
    part.chunk = in.number<uint32_t>();
    const size_t first = in.number<uint8_t>();
    const size_t count = in.number<uint8_t>();
    if (count == 0 || (first + count) * kLeafSize > kChunkSize) return std::nullopt;
    part.leaves = leaves_of(first * kLeafSize, count * kLeafSize);
    part.wants_proof = in.number<uint8_t>() != 0;
    return part;
  }

  kernel::RangeSubject wire() const {
    kernel::RangeSubject subject{};
    kernel::Writer out(subject.data());
    out.bytes(view_of(keys.caller)).bytes(view_of(keys.file)).number(static_cast<uint32_t>(chunk));
    for (const int field : {std::countr_zero(leaves), std::popcount(leaves), wants_proof ? 1 : 0})
      out.number(static_cast<uint8_t>(field));
    return subject;
  }

  // These need a chunk that the file has.
  size_t proof_size(TreeShape shape) const {
    return wants_proof ? sizeof(Hash) * (1 + (shape.size_at({0, chunk}) + kLeafSize - 1) / kLeafSize) : 0;
  }
  Extent in_chunk(TreeShape shape) const {
    return Extent::of_leaves(0, leaves).within({0, shape.size_at({0, chunk})});
  }

  // Nothing unless the answer has all of the span.
  std::optional<Cut> cut(TreeShape shape, kernel::RangeSpan span) const {
    if (chunk >= shape.count(0)) return std::nullopt;
    const uint64_t proof = proof_size(shape);
    const Extent bytes = in_chunk(shape);
    if (span.end > proof + bytes.size()) return std::nullopt;
    const Extent asked{span.begin, span.end};
    const Extent rest = asked.within({proof, proof + bytes.size()});
    return Cut{asked.within({0, proof}), {rest.begin - proof + bytes.begin, rest.end - proof + bytes.begin}};
  }
};

// For a handler, whose call's bulk is the query.
inline Result<std::pair<PartSubject, kernel::RangeSpan>> parse_range_call(const Bytes& bulk) {
  kernel::Reader in(bulk.view());
  const std::optional<kernel::RangeQuery> query = kernel::RangeQuery::read(in);
  const std::optional<PartSubject> part = query ? PartSubject::parse(query->subject) : std::nullopt;
  if (!part) return fail(Code::invalid, "the range is malformed");
  return std::pair(*part, query->span);
}

inline Bytes joined(const kernel::RangeBytes& bytes) {
  return bytes.head.empty() ? bytes.bulk : Bytes(std::string(bytes.head.view()).append(bytes.bulk.view()));
}

}  // namespace wick::files
